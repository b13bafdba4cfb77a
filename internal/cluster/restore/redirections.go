package restore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: up to cluster version 3, a deployment or a deletion could send a webhook's calls to another message, key or id, and
// connect looked for a repeat under the former ones. From version 4 on it does not.
//
// The invariant: unless an operator accepts that, data does not leave version 3 after such a change. Time is no excuse, because an id
// is remembered for as long as any instance that its call has started or reached.
// The restore of cluster version 4 has a copy of this file, and its tests.

// An address is all within which the cluster knows a repeated call.
type address struct {
	starts           bool
	message, key, id string
}

type route struct {
	address
	condition string
}

type routes map[route]bool

// A webhookHistory is what the versions of one process have made of one webhook.
type webhookHistory struct {
	// versions are the keys of the definitions that have it and are not deleted, oldest first.
	versions []uint64
	inForce  routes
	used     map[address]bool
}

// takeUp puts some routes in force, and reports whether a call may go to one that has gone only to another address.
// Different conditions are taken to overlap.
func (h *webhookHistory) takeUp(next routes) (redirects bool) {
	for r := range next {
		isKept := h.inForce[r]
		tookAll := h.inForce[route{address: r.address}]
		hadOther := len(h.used) > 1 || len(h.used) == 1 && !h.used[r.address]
		redirects = redirects || hadOther && !isKept && !tookAll
	}
	for r := range next {
		h.used[r.address] = true
	}
	h.inForce = next
	return redirects
}

// LastRedirection describes the last such change, or returns an empty string. file returns the content of a source that has a definition.
func LastRedirection(m *catalog.Map, file func(*record.Source, *catalog.Definition) ([]byte, error)) (last string, _ error) {
	histories := map[[2]string]*webhookHistory{}
	webhooks := map[uint64]map[string]routes{}
	apply := func(c *record.Change, d *api.Definition, verb string, edit func(versions []uint64) []uint64) {
		for id := range webhooks[d.Key] {
			name := [2]string{d.ProcessId, id}
			if histories[name] == nil {
				histories[name] = &webhookHistory{used: map[address]bool{}}
			}
			h := histories[name]
			h.versions = edit(h.versions)
			if len(h.versions) > 0 && h.takeUp(webhooks[h.versions[len(h.versions)-1]][id]) {
				at := time.UnixMilli(c.LoggedAt).UTC()
				last = fmt.Sprintf("the %s of version %d of process %s at %s, for the webhook %.256s", verb, d.Version, d.ProcessId, at.Format(time.RFC3339), id)
			}
		}
	}
	for _, c := range m.Changes {
		for _, source := range c.Sources {
			for _, p := range source.Processes {
				d := p.Definition
				if m.Process(d.ProcessId, 2) == nil {
					continue
				}
				content, err := file(source, m.Definition(d.Key))
				if err != nil {
					return "", err
				}
				webhooks[d.Key] = webhooksOf(d, bpmn.Cut(content, p.Excerpt))
				apply(c, d, "deployment", func(versions []uint64) []uint64 { return append(versions, d.Key) })
			}
		}
		if d := m.Definition(c.Deleted); d != nil {
			apply(c, d.Definition, "deletion", func(versions []uint64) []uint64 {
				return slices.DeleteFunc(versions, func(key uint64) bool { return key == c.Deleted })
			})
		}
	}
	return last, nil
}

// webhooksOf returns a definition's routes, by webhook id.
func webhooksOf(d *api.Definition, xml []byte) map[string]routes {
	all := map[string]routes{}
	set, _ := bpmn.Connectors(d.ResourceName, d.ProcessId, xml) // If that fails, connect has served none of them.
	for _, e := range set.Events {
		if e.Type != connector.Webhook {
			continue
		}
		r := route{address: address{starts: e.Starts, message: e.Message, id: fmt.Sprint(e.MessageID)}}
		if !e.Plain {
			r.key = fmt.Sprint(e.CorrelationKey)
		}
		if e.Condition != nil {
			r.condition = e.Condition.String()
		}
		id := strings.Trim(e.Source["inbound.context"].Source, `="/ `)
		if all[id] == nil {
			all[id] = routes{}
		}
		all[id][r] = true
	}
	return all
}
