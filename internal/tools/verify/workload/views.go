package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// surveyRate is how many of surveys begin each second. Each asks every shard.
const surveyRate = 3

// surveyed are the processes whose instances end in all ways, and do not pile up.
var surveyed = []string{errand, fork, helper, summoned}

var surveys = []func(*actor){
	func(a *actor) { a.listActive(oneOf(a, surveyed...)) },
	func(a *actor) { a.count(oneOf(a, surveyed...)) },
}

// slotBits is how many low bits of a key are not its slot.
const slotBits = 45

// position is a record.Position in the API's words.
type position record.Position

func (p *position) UnmarshalText(text []byte) error {
	for _, field := range strings.FieldsFunc(string(text), func(r rune) bool { return r == ',' }) {
		var first, last, commits uint64
		if _, err := fmt.Sscanf(field, "%d-%d:%d", &first, &last, &commits); err != nil {
			return fmt.Errorf("the position %q: %w", text, err)
		}
		*p = append(*p, record.Part{First: record.Key(first << slotBits), Last: record.Key((last+1)<<slotBits - 1), Commits: commits})
	}
	return nil
}

func (p position) String() string {
	var fields []string
	for _, part := range p {
		fields = append(fields, fmt.Sprintf("%d-%d:%d", part.First>>slotBits, part.Last>>slotBits, part.Commits))
	}
	return strings.Join(fields, ",")
}

// reflection is what every answer to a question for all shards has.
type reflection struct {
	Position      position
	MissingShards []int
}

func (a *actor) answer(r reply, got reflection, asked position) record.Answer {
	a.position.Store(&got.Position)
	return record.Answer{Exchange: r.Exchange, Position: record.Position(got.Position), Asked: record.Position(asked), Missing: got.MissingShards}
}

// demand returns no position, an earlier one, or now and then one that a shard will never reach.
func (a *actor) demand() position {
	earlier := a.position.Load()
	if earlier == nil || len(*earlier) == 0 || a.auditing.Load() || a.chance(0.6) {
		return nil
	}
	p := slices.Clone(*earlier)
	if a.chance(0.1) {
		p[a.random.IntN(len(p))].Commits += math.MaxInt32
	}
	return p
}

// searchPath returns that of a default search half of the time. Its empty page means that nothing more matches, whatever else it says.
func (a *actor) searchPath() (path string, isDefault bool) {
	if a.chance(0.5) {
		return "/v2/process-instances/search", true
	}
	return "/v2/process-instances/search?allowPartial=true", false
}

// listActive pages through a search, each page through another node.
func (a *actor) listActive(process string) {
	search := record.Search{Process: a.prefix + process}
	page := object{"limit": oneOf(a, 3, 100)}
	path, isDefault := a.searchPath()
	for asked := a.demand(); ; asked = nil {
		var got struct {
			reflection
			Items []struct {
				summary
				ProcessInstanceKey record.Key
			}
			Page struct {
				HasMore   bool
				EndCursor string
			}
		}
		body := object{"filter": object{"processDefinitionId": search.Process, "state": "ACTIVE"}, "page": page}
		if asked != nil {
			body["minPosition"] = asked.String()
		}
		reply := a.exchange(a.ctx, a.anyNode(), post(path, body), &got)
		if !reply.OK() {
			return
		}
		if isDefault && len(got.Items) == 0 {
			got.MissingShards = nil
			got.Page.HasMore = false
		}
		search.Pages = append(search.Pages, a.answer(reply, got.reflection, asked))
		for _, item := range got.Items {
			search.Keys = append(search.Keys, item.ProcessInstanceKey)
			a.note(item.read(reply, record.FromSearch, item.ProcessInstanceKey))
		}
		if !got.Page.HasMore {
			a.log.Write(record.Entry{Search: &search})
			return
		}
		// While a shard is missing each page takes seconds, and they would pile up.
		page["after"] = got.Page.EndCursor
		if len(got.MissingShards) > 0 {
			page["limit"] = 1000
		}
	}
}

func (a *actor) count(process string) record.Count {
	var got struct {
		reflection
		Definitions []struct {
			ProcessDefinitionID           string
			Active, Completed, Terminated int
		}
	}
	m := get("/api/v1/counts")
	asked := a.demand()
	if asked != nil {
		m.path += "?minPosition=" + url.QueryEscape(asked.String())
	}
	reply := a.exchange(a.ctx, a.anyNode(), m, &got)
	count := record.Count{Answer: a.answer(reply, got.reflection, asked), Process: a.prefix + process}
	for _, d := range got.Definitions {
		if d.ProcessDefinitionID == count.Process {
			count.Active = d.Active
			count.Completed = d.Completed
			count.Terminated = d.Terminated
		}
	}
	if reply.OK() {
		a.log.Write(record.Entry{Count: &count})
	}
	return count
}

// auditViews asks until every shard answers, when the bounds on each answer have closed.
func (a *actor) auditViews() {
	for _, process := range surveyed {
		a.persist(func() record.Exchange {
			count := a.count(process)
			if len(count.Missing) > 0 {
				return record.Exchange{}
			}
			return count.Exchange
		})
		a.listActive(process)
	}
}

// meddleWithViews stalls and rebuilds the views of single replicas, mostly leaders, until ctx ends.
func (a *actor) meddleWithViews(ctx context.Context) {
	for nap.For(ctx, a.between(2*time.Second, 10*time.Second)) {
		layout := a.Layout()
		shard := oneOf(a, layout.Shards...)
		replica := oneOf(a, shard.Replicas...)
		victim := a.nodeAt(layout.Address(cmp.Or(oneOf(a, shard.Leader, shard.Leader, replica), replica)))
		order := func(verb string) reply {
			return a.exchange(a.ctx, victim, post(fmt.Sprintf("/api/v1/shards/%d/view/%s", shard.ID, verb), object{}), nil)
		}
		fault := record.Fault{From: record.Now().UTC(), Kind: record.RebuildView, Note: fmt.Sprintf("shard %d on %s", shard.ID, victim.name)}
		var ordered reply
		if a.chance(0.5) {
			ordered = order("rebuild")
		} else {
			fault.Kind = record.StallView
			ordered = order("pause")
			nap.For(ctx, a.between(time.Second, 8*time.Second))
			for !ordered.Refused() && !order("resume").Conclusive() && nap.For(a.ctx, 200*time.Millisecond) {
			}
		}
		fault.Until = record.Now().UTC()
		if ordered.OK() {
			fault.Effect = "the node obeyed"
		}
		a.log.Write(record.Entry{Fault: &fault})
	}
}

// nodeAt returns the node that the cluster lists under an address.
func (w *Workload) nodeAt(address string) node {
	if i := slices.IndexFunc(w.nodes, func(n node) bool { return n.name == address }); i >= 0 {
		return w.nodes[i]
	}
	return node{dial: address, name: address}
}
