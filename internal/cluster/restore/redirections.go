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
// The invariant: unless an operator accepts that, data leaves version 3 only when the ids from before such a change have run out.
// The restore of cluster version 4 has a copy of this file, and its tests.

// A Redirection is such a change. The zero value stands for none.
type Redirection struct {
	// Change describes it.
	Change string
	// StoredUntil is when the last message from before it expires. Its id lasts a dedup window longer.
	StoredUntil time.Time
}

// An address is all within which the cluster knows a repeated call.
type address struct {
	starts           bool
	message, key, id string
}

type route struct {
	address
	condition string
}

// routes has the time to live of each.
type routes map[route]time.Duration

// A webhookHistory is what the versions of one process have made of one webhook.
type webhookHistory struct {
	// versions are the keys of the definitions that have it and are not deleted, oldest first.
	versions   []uint64
	inForce    routes
	used       map[address]bool
	timeToLive time.Duration
}

// takeUp puts some routes in force, and reports whether a call may go to one that has gone only to another address.
// Different conditions are taken to overlap.
func (h *webhookHistory) takeUp(next routes) (redirects bool) {
	for r := range next {
		_, isKept := h.inForce[r]
		_, tookAll := h.inForce[route{address: r.address}]
		hadOther := len(h.used) > 1 || len(h.used) == 1 && !h.used[r.address]
		redirects = redirects || hadOther && !isKept && !tookAll
	}
	for r, timeToLive := range next {
		h.used[r.address] = true
		h.timeToLive = max(h.timeToLive, timeToLive)
	}
	h.inForce = next
	return redirects
}

// LastRedirection returns the one whose earlier calls are remembered longest. file returns the content of a source that has a definition.
func LastRedirection(m *catalog.Map, file func(*record.Source, *catalog.Definition) ([]byte, error)) (last Redirection, _ error) {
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
			at := time.UnixMilli(c.LoggedAt).UTC()
			until := at.Add(h.timeToLive)
			if len(h.versions) > 0 && h.takeUp(webhooks[h.versions[len(h.versions)-1]][id]) && until.After(last.StoredUntil) {
				last = Redirection{fmt.Sprintf("the %s of version %d of process %s at %s, for the webhook %.256s", verb, d.Version, d.ProcessId, at.Format(time.RFC3339), id), until}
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
					return Redirection{}, err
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
		all[id][r] = max(all[id][r], e.TimeToLive)
	}
	return all
}
