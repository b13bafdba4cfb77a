// Package why says in plain sentences what an instance is waiting for, and what to do about it.
//
// It stores nothing. It reads the instance and those that it has called, and then whatever bears on their waits: the
// queues of jobs, the messages with the same correlation key, and how earlier instances fared at the same step.
//
// Two rules hold for all findings. One is called fine only on evidence, and not for the lack of any. And no advice tells
// the reader to repeat what may have taken effect already.
//
// Every read but that of the cluster is made with the caller's own roles.
package why

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// These bound one explanation. It reads no further once readTimeout is over, as when it meets shards that are down.
const (
	maxInstances, maxWaits, maxFindings, maxRoots = 200, 500, 50, 10
	readTimeout                                   = 8 * time.Second
)

// An Explanation is what was found out about the instances that one id names.
type Explanation struct {
	Summary string
	// Findings has those with trouble first.
	Findings []*Finding
	// Partial says that a bound has left some instances or waits out.
	Partial bool
}

// A Finding is one wait or one obstacle. Those that say the same of one element of one definition are counted in the first.
type Finding struct {
	// Cause is the kind of a wait, or names what is wrong.
	Cause string
	// Trouble and Fine each need evidence, so most findings have neither.
	Trouble, Fine bool
	// Instance is nil if it could not be read.
	Instance  *api.View
	ElementID string
	Since     int64
	Count     int
	// Text says what is the case, and Advice, which may be empty, what to do.
	Text, Advice string
	// particulars tell it from others of its cause. They are all that it says, but for lengths of time and the engine's keys.
	particulars string
}

// Ask sends a read, and returns its answer.
type Ask func(context.Context, *api.Request) *api.Response

// An inquiry is one explanation in the making.
type inquiry struct {
	Explanation
	ctx      context.Context
	ask      Ask
	deadline time.Time
	visited  map[uint64]bool
	alike    map[likeness]*Finding
	// cluster is read at most once, and is empty if that has failed.
	cluster *api.Cluster
	// limits is read likewise.
	limits             *api.JobLimits
	waits, comparisons int
	// untaken has the messages that lie in the instances examined so far.
	untaken []untaken
	// receivedMessages has the latest messages of those instances whose journals were read for them.
	receivedMessages map[uint64]*receivedMessages
}

type likeness struct {
	definition                    uint64
	elementID, cause, particulars string
	trouble, fine                 bool
}

// Explain takes an instance's key or a business id. The response is a refusal if there is no explanation.
func Explain(ctx context.Context, ask Ask, id string) (*Explanation, *api.Response) {
	q := &inquiry{ctx: ctx, ask: ask, deadline: time.Now().Add(readTimeout), visited: map[uint64]bool{}, alike: map[likeness]*Finding{}, receivedMessages: map[uint64]*receivedMessages{}}
	roots, refusal := q.resolve(id)
	if refusal != nil {
		return nil, refusal
	}
	for _, root := range roots {
		q.walk(root)
	}
	slices.SortStableFunc(q.Findings, func(a, b *Finding) int { return cmp.Compare(b.urgency(), a.urgency()) })
	q.Summary = q.summarize(id, roots)
	return &q.Explanation, nil
}

func (f *Finding) urgency() int {
	switch {
	case f.Trouble:
		return 2
	case f.Cause == "CHILD", f.Cause == "JOIN", f.Cause == "TERMINATION":
		return 0 // What the child or the other paths wait for says more.
	}
	return 1
}

// resolve takes an id for a key only if an instance has that, since a business id may be all digits too. If a shard that
// may have the instance is down, it returns none and notes why.
func (q *inquiry) resolve(id string) ([]*api.Instance, *api.Response) {
	byKey := api.Failure(api.Code_NOT_FOUND, "")
	key, err := strconv.ParseUint(id, 10, 63)
	if err == nil && key != 0 {
		byKey = q.read(key)
		if byKey.Code == api.Code_OK {
			return []*api.Instance{byKey.GetInstance()}, nil
		}
	}
	byID, isCut := q.latestRoots(id)
	found := byID.GetFound()
	missing := found.GetCoverage().GetMissingShards()
	switch {
	case byID.Code != api.Code_OK:
		return nil, byID
	case len(found.Items) > 0:
		q.Partial = isCut
		return q.readRoots(found.Items), nil
	case byKey.Code != api.Code_NOT_FOUND:
		q.noteUnread(key, byKey)
	case len(missing) > 0:
		q.add(shardDown(&Finding{Text: fmt.Sprintf("Shard %d, which would have the business id %q, does not answer.", missing[0], id)}))
	case found.Next != nil:
		return nil, api.Failure(api.Code_UNAVAILABLE, "the search for this business id did not end in time: try again, or give the instance's key")
	default:
		return nil, api.Failure(api.Code_NOT_FOUND, "no instance has %q as its key or its business id: none was started with it, or that is no longer kept", id)
	}
	return nil, nil
}

// latestRoots finds the active instances that were started with a business id, or else the newest one. isCut says that more may be active.
func (q *inquiry) latestRoots(businessID string, conditions ...*api.Condition) (_ *api.Response, isCut bool) {
	response := q.searchRoots(businessID, maxRoots, append(conditions, &api.Condition{Field: api.FieldEndDate, Operator: api.Condition_ABSENT})...)
	found := response.GetFound()
	isCut = found.GetNext() != nil || len(found.GetCoverage().GetMissingShards()) > 0
	if response.Code == api.Code_OK && len(found.Items) == 0 && !isCut {
		response = q.searchRoots(businessID, 1, conditions...)
	}
	return response, isCut
}

// KeyOf answers with the key of the one instance that a business id stands for now. The process may be empty.
func KeyOf(ctx context.Context, ask Ask, businessID, processID string) *api.Response {
	q := &inquiry{ctx: ctx, ask: ask, deadline: time.Now().Add(readTimeout)}
	var conditions []*api.Condition
	if processID != "" {
		conditions = append(conditions, textIs(api.FieldProcessID, processID))
	}
	response, isCut := q.latestRoots(businessID, conditions...)
	switch found := response.GetFound(); {
	case response.Code != api.Code_OK:
		return response
	case len(found.Items) > 1:
		return api.Failure(api.Code_INVALID_STATE, "active instances of several processes have the business id %q: give processDefinitionId too", businessID)
	case len(found.Items) == 1 && (!isCut || processID != ""):
		return &api.Response{Key: found.Items[0].Instance.InstanceKey}
	case isCut || found.Next != nil || len(found.GetCoverage().GetMissingShards()) > 0:
		return api.RefuseForNow(api.Code_UNAVAILABLE, "the shard of this business id has not answered in time")
	}
	return api.Failure(api.Code_NOT_FOUND, "no instance has the business id %q: none was started with it, or that is no longer kept", businessID)
}

func (q *inquiry) searchRoots(businessID string, limit uint32, conditions ...*api.Condition) *api.Response {
	conditions = append(conditions, textIs(api.FieldBusinessID, businessID), &api.Condition{Field: api.FieldParentKey, Operator: api.Condition_ABSENT})
	return q.search(&api.Search{NewestFirst: true, Limit: limit, Conditions: conditions})
}

func (q *inquiry) readRoots(items []*api.Item) (roots []*api.Instance) {
	for _, item := range items {
		if root := q.readOrNote(item.Instance.InstanceKey); root != nil {
			roots = append(roots, root)
		}
	}
	return roots
}

// walk examines an instance and those below it, the nearest first.
func (q *inquiry) walk(root *api.Instance) {
	q.visited[root.Summary.InstanceKey] = true
	for next := q.examine(root); len(next) > 0; next = next[1:] {
		if len(q.visited) >= maxInstances || q.isOver() {
			q.Partial = true
			break
		}
		q.visited[next[0]] = true
		if child := q.readOrNote(next[0]); child != nil {
			next = append(next, q.examine(child)...)
		}
	}
	if q.Partial && root.Summary.HasIncident && root.Summary.RootInstanceKey == 0 {
		q.findIncidents(root.Summary.InstanceKey)
	}
}

// findIncidents examines some of the instances with incidents in a tree that is too large to walk.
func (q *inquiry) findIncidents(root uint64) {
	conditions := []*api.Condition{numberIs(api.FieldRootKey, root), numberIs(api.FieldHasOwnIncident, 1)}
	for _, item := range q.search(&api.Search{Limit: maxRoots, Conditions: conditions}).GetFound().GetItems() {
		if key := item.Instance.InstanceKey; !q.visited[key] && !q.isOver() {
			if stuck := q.readOrNote(key); stuck != nil {
				q.examine(stuck)
			}
		}
	}
}

func (q *inquiry) isOver() bool { return q.ctx.Err() != nil || time.Now().After(q.deadline) }

func (q *inquiry) read(key uint64) *api.Response {
	return q.ask(q.ctx, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key, Brief: true}}})
}

// readOrNote returns nil if it has added a finding instead.
func (q *inquiry) readOrNote(key uint64) *api.Instance {
	response := q.read(key)
	if response.Code != api.Code_OK {
		q.noteUnread(key, response)
	}
	return response.GetInstance()
}

func (q *inquiry) noteUnread(key uint64, refusal *api.Response) {
	f := &Finding{Cause: "UNREADABLE", Text: fmt.Sprintf("Instance %d cannot be read: %s.", key, refusal.Detail)}
	if refusal.Code == api.Code_UNAVAILABLE {
		shardDown(f)
	} else {
		q.Partial = true
	}
	q.add(f)
}

func (q *inquiry) search(op *api.Search) *api.Response {
	return q.ask(q.ctx, &api.Request{Op: &api.Request_Search{Search: op}})
}

func textIs(field, text string) *api.Condition {
	return &api.Condition{Field: field, Operands: []*api.Operand{{Text: text}}}
}

func numberIs(field string, n uint64) *api.Condition {
	return &api.Condition{Field: field, Operands: []*api.Operand{{Number: int64(n)}}}
}

// readCluster reads as the node, so its caller must say only what bears on an instance that the client may see.
func (q *inquiry) readCluster() *api.Cluster {
	if q.cluster == nil {
		response := q.ask(api.AsNode(q.ctx), &api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
		q.cluster = cmp.Or(response.GetCluster(), new(api.Cluster))
		q.Partial = q.Partial || response.GetCluster() == nil
	}
	return q.cluster
}

// add reports false if it has only counted the finding in an earlier one, or has no room for it. Trouble has room of its own.
func (q *inquiry) add(f *Finding) bool {
	kind := likeness{f.Instance.GetDefinition().GetKey(), f.ElementID, f.Cause, f.particulars, f.Trouble, f.Fine}
	switch first := q.alike[kind]; {
	case first != nil:
		first.Count++
		first.Fine = first.Fine && (f.Fine || f.Since >= first.Since) // A comparison says nothing of a longer wait.
	case len(q.Findings) >= 2*maxFindings, len(q.Findings) >= maxFindings && !f.Trouble:
		q.Partial = true
	default:
		f.Count = 1
		q.alike[kind] = f
		q.Findings = append(q.Findings, f)
		return true
	}
	return false
}

func (q *inquiry) summarize(id string, roots []*api.Instance) string {
	subject := fmt.Sprintf("%q", id)
	if len(roots) == 1 {
		root := roots[0].Summary
		subject = fmt.Sprintf("Instance %d of %q", root.InstanceKey, root.Definition.ProcessId)
		if root.State.Ended() {
			how := map[api.State]string{api.State_COMPLETED: "completed", api.State_TERMINATED: "was terminated"}[root.State]
			return fmt.Sprintf("%s %s %s ago, and waits for nothing.", subject, how, span(roots[0].ReadAt-root.EndedAt))
		}
	}
	switch {
	case len(q.Findings) > 0 && q.Findings[0].Trouble:
		return subject + " needs attention."
	case q.Partial:
		return subject + " is waiting. No fault was found in the part that was looked at."
	}
	return subject + " is waiting, and no fault was found."
}

// An elapsed is a length of time in words.
type elapsed string

// span puts some milliseconds into the largest unit of which they are at least two.
func span(millis int64) elapsed {
	d := time.Duration(min(max(millis, 0), int64(100*365*24*time.Hour/time.Millisecond))) * time.Millisecond
	for _, unit := range []struct {
		size time.Duration
		name string
	}{{24 * time.Hour, "days"}, {time.Hour, "hours"}, {time.Minute, "minutes"}, {time.Second, "seconds"}} {
		if d >= 2*unit.size {
			return elapsed(fmt.Sprintf("%d %s", d.Round(unit.size)/unit.size, unit.name))
		}
	}
	return elapsed(fmt.Sprintf("%d ms", d.Milliseconds()))
}
