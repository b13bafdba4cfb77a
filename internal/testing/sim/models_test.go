package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/spread"
)

// TestRandomModels runs models with every element under a seed's faults. The rules of
// verify know only their own models, so it judges these by their journals.
func TestRandomModels(t *testing.T) {
	t.Parallel()
	runRandomModels(t, drawPlan, max(1, *seedCount/10))
}

func TestRandomModelsWithMoves(t *testing.T) {
	t.Parallel()
	runRandomModels(t, drawMovingPlan, max(1, *seedCount/25))
}

func runRandomModels(t *testing.T, draw func(seed uint64) plan, count uint64) {
	name := t.Name()
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("all", func(t *testing.T) {
		for _, seed := range seeds(count) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				p := randomClients{acknowledged: map[uint64][]string{}, startedByConditions: map[string]int{}}
				w := simulate(t, draw(seed), logs(), p.perform)
				require.Empty(t, w.failures, "replay: go test ./internal/testing/sim -run %s$ -seed %d -log -v", name, seed)
				mu.Lock()
				defer mu.Unlock()
				for eventType, n := range p.seen {
					seen[eventType] += n
				}
			})
		}
	})
	t.Logf("events: %v", seen)
	if seen, whole := spread.Total(t, seen); whole && *onlySeed == 0 && count >= 50 {
		require.Subset(t, slices.Collect(maps.Keys(seen)), strings.Fields(`INSTANCE_COMPLETED INSTANCE_MODIFIED INSTANCE_MIGRATED WAIT_CLOSED
			JOIN_OPENED FLOWS_DISCARDED MULTI_INSTANCE_COMPLETED MULTI_INSTANCE_TERMINATED COMPLETION_CONDITION_MET ERROR_CAUGHT ESCALATION_CAUGHT
			COMPENSATION_THROWN TIMER_FIRED SIGNAL_RECEIVED MESSAGE_RECEIVED MESSAGE_CONSUMED CHILD_COMPLETED USER_TASK_CANCELED
			USER_TASK_COMPLETING USER_TASK_CORRECTED AD_HOC_PATH_BEGUN CONDITION_MET FORM_REQUESTED USER_TASK_NOT_CREATED
			USER_TASK_CANCELING ELEMENT_TERMINATING INSTANCE_TERMINATING`))
	}
}

// randomClients are clients that improvise on whatever their instances wait for.
type randomClients struct {
	*world
	callTrees [][]version
	// acknowledged has the ids of the requests that each instance's journal owes.
	acknowledged map[uint64][]string
	// startedByConditions has the number of instances that each evaluation has reported, by its request id.
	startedByConditions map[string]int
	// seen counts the events of the journals by type.
	seen map[string]int
}

type version struct {
	key   uint64
	model *bpmn.Process
}

func (p *randomClients) perform(w *world) {
	p.world = w
	// Of the forms that the models may name, only this one exists.
	p.tell(0, &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: []*api.Resource{{Name: "j.form", Content: []byte(`{"id": "j"}`)}}}}})
	p.deploy("child", bpmntest.Random{Shape: p.rand.Uint64(), Recent: true})
	for n := range 4 {
		shape := p.rand.Uint64()
		id := fmt.Sprint("family", n)
		p.callTrees = append(p.callTrees, []version{
			p.deploy(id, bpmntest.Random{Shape: shape, Trim: shape, Calls: "child"}),
			p.deploy(id, bpmntest.Random{Shape: shape, Trim: shape + 1, Calls: "child", Recent: true}),
		})
	}
	p.persist(p.survey)

	injectors := taskGroup{scheduler: &p.scheduler}
	injectors.spawn(func() { p.keepSpawning(&injectors, p.faultGap, func() { oneOf(p.rand, p.deck...).strike(p.world) }) })
	p.keepSpawning(&p.storyTasks, 2*p.storyGap, p.improvise)
	p.must(p.eventually(time.Hour, injectors.idle), "a fault never ended")
	p.awaitReady()
	if p.reshapes {
		p.settle(settleLimit)
	}
	p.must(p.eventually(5*time.Minute, p.storyTasks.idle), "requests are still under way long after all nodes were ready")

	p.judgeJournals()
	p.endAll()
	p.judgeJournals()
	p.mustLeaveNothing()
}

func (p *randomClients) deploy(processID string, random bpmntest.Random) version {
	xml := bpmntest.Sketch(processID, random.Sketch())
	models, err := bpmn.Parse("model.bpmn", xml)
	p.must(err == nil, "%v", err)
	return version{p.tell(0, &api.Request{Op: deployment(xml)}).GetDeployment().GetDefinitions()[0].Key, models[0]}
}

// tell sends a write until its answer is conclusive. The instance is zero if there is none to show it.
func (p *randomClients) tell(instance uint64, req *api.Request) *api.Response {
	req.RequestId = p.fresh("id")
	_, response := p.ask(req)
	if instance != 0 && response.Code == api.Code_OK {
		p.acknowledged[instance] = append(p.acknowledged[instance], req.RequestId)
	}
	return response
}

func (p *randomClients) instance(key uint64) *api.Instance {
	_, response := p.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}})
	p.must(response.Code == api.Code_OK, "instance %d answers %s", key, response.Detail)
	return response.GetInstance()
}

// document mostly has values that the random models' expressions accept.
func (p *randomClients) document() []byte {
	return fmt.Appendf(nil, `{"a":%s,"b":%s,"c":"PT0.5S","d":%t}`, oneOf(p.rand, `1`, `"x"`, `[1,2]`, `null`), oneOf(p.rand, `"j"`, `"y"`, `1`), p.chance(0.5))
}

func (p *randomClients) improvise() {
	callTree := oneOf(p.rand, p.callTrees...)
	start := &api.Start{DefinitionKey: oneOf(p.rand, callTree...).key, Variables: p.document()}
	if p.chance(0.1) {
		start.StartBefore = []string{oneOf(p.rand, callTree[0].model.Elements...).ID}
	}
	if key := p.tell(0, &api.Request{Op: &api.Request_Start{Start: start}}).Key; key != 0 {
		if p.seed%2 == 0 {
			p.meanwhile(2*time.Second, func() { p.interfere(key, callTree) })
		}
		p.drive(key, callTree)
	}
	if p.chance(0.2) {
		p.startByConditions(callTree)
	}
}

// interfere is a second client of an instance, which may suspend that or a child for a while, or for good.
func (p *randomClients) interfere(key uint64, callTree []version) {
	member := key
	for _, wait := range p.instance(key).Waits {
		if wait.Kind == "CHILD" && wait.Key != 0 && p.chance(0.5) {
			member = wait.Key
		}
	}
	if p.chance(0.7) {
		p.tell(member, suspension(member, false))
	}
	if p.chance(0.8) {
		p.meanwhile(3*time.Second, func() { p.tell(member, suspension(member, true)) })
	}
	p.drive(key, callTree)
}

// startByConditions starts instances by the conditional start events of one definition or of all, and repeats the request.
func (p *randomClients) startByConditions(callTree []version) {
	op := &api.EvaluateConditions{DefinitionKey: oneOf(p.rand, 0, callTree[0].key), Variables: p.document()}
	req := &api.Request{Op: &api.Request_EvaluateConditions{EvaluateConditions: op}}
	first := p.tell(0, req)
	_, again := p.ask(req)
	started := first.GetStartedInstances()
	p.must(first.Code == api.Code_OK && again.Key == first.Key && proto.Equal(again.GetStartedInstances(), started), "an evaluation gave %v, and its repeat %v", first, again)
	p.startedByConditions[req.RequestId] = len(started.GetInstances())
	for _, instance := range started.GetInstances() {
		p.acknowledged[instance.Key] = append(p.acknowledged[instance.Key], req.RequestId)
	}
	if instances := started.GetInstances(); len(instances) > 0 {
		p.drive(oneOf(p.rand, instances...).Key, nil)
	}
}

func (p *randomClients) drive(key uint64, callTree []version) {
	for range 12 {
		p.sleep(p.between(0, 400*time.Millisecond))
		waits := p.instance(key).Waits
		if len(waits) == 0 {
			return
		}
		switch wait := oneOf(p.rand, waits...); {
		case callTree != nil && p.chance(0.1):
			p.tell(key, &api.Request{Op: &api.Request_Migrate{Migrate: p.migration(key, callTree)}})
		case callTree != nil && p.chance(0.1):
			p.tell(key, &api.Request{Op: &api.Request_Modify{Modify: &api.Modify{
				InstanceKey: key,
				Activate:    []*api.Activation{{ElementId: oneOf(p.rand, callTree[0].model.Elements...).ID}}[:p.rand.IntN(2)],
				Terminate:   []*api.Termination{{ElementId: wait.ElementId}},
			}}})
		case p.chance(0.05):
			p.send(key, oneOf(p.rand, "x", "y", "z"))
		default:
			p.answer(key, wait)
		}
	}
}

// migration maps all ids that the versions share to themselves, but for some events.
func (p *randomClients) migration(key uint64, callTree []version) *api.Migrate {
	m := &api.Migrate{InstanceKey: key, DefinitionKey: oneOf(p.rand, callTree...).key}
	for _, e := range callTree[0].model.Elements[1:] {
		if callTree[1].model.Element(e.ID) != nil && e.Scope.Loop == nil && (!triggered(e.ID) || p.chance(0.5)) {
			m.Mappings = append(m.Mappings, &api.ElementMapping{SourceId: e.ID, TargetId: e.ID})
		}
	}
	return m
}

func (p *randomClients) answer(key uint64, wait *api.Wait) {
	doc := p.document()
	switch {
	case wait.Kind == "JOB" && p.chance(0.25):
		p.tell(key, &api.Request{Op: &api.Request_ThrowError{ThrowError: &api.ThrowError{JobKey: wait.Key, ErrorCode: oneOf(p.rand, "E", "F"), Variables: doc}}})
	case wait.Kind == "JOB":
		p.completeJob(key, wait, doc)
	case wait.Kind == "CONDITION":
		p.tell(key, &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: doc}}})
	case wait.Kind == "USER_TASK":
		p.tell(key, &api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: &api.CompleteUserTask{UserTaskKey: wait.ElementInstanceKey, Variables: doc}}})
	case wait.Kind == "MESSAGE" && p.chance(0.5):
		p.send(key, wait.Name)
	case wait.Kind == "MESSAGE":
		p.tell(0, &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: wait.Name, CorrelationKey: wait.CorrelationKey, TimeToLive: 500, Variables: doc}}})
	case wait.Kind == "SIGNAL" && p.chance(0.3):
		p.broadcast(wait.Name, doc)
	case wait.Kind == "INCIDENT":
		p.tell(key, &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: wait.ElementInstanceKey, Variables: doc}}})
		p.tell(key, &api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: wait.Key}}})
	case wait.Kind == "CHILD" && wait.Key != 0:
		p.drive(wait.Key, nil)
	}
}

// completeJob does not know what the job is for, so it tries each kind of result until one is accepted.
func (p *randomClients) completeJob(key uint64, wait *api.Wait, doc []byte) {
	activations := []*api.AdHocActivation{{ElementId: wait.ElementId + "-0", Variables: doc}, {ElementId: wait.ElementId + "-1"}}
	attempts := []*api.CompleteJob{
		{Variables: doc},
		{Verdict: oneOf(p.rand, &api.TaskVerdict{Denied: true}, &api.TaskVerdict{Assignee: new("bob")})},
	}
	if p.chance(0.5) {
		instruction := oneOf(p.rand, &api.AdHocInstruction{Activate: activations}, &api.AdHocInstruction{Complete: true})
		attempts = slices.Insert(attempts, 0, &api.CompleteJob{AdHoc: instruction})
	}
	for _, attempt := range attempts {
		attempt.JobKey = wait.Key
		if p.tell(key, &api.Request{Op: &api.Request_CompleteJob{CompleteJob: attempt}}).Code != api.Code_INVALID_ARGUMENT {
			return
		}
	}
}

func (p *randomClients) send(key uint64, name string) {
	p.tell(key, &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: name, Variables: p.document()}}})
}

func (p *randomClients) broadcast(name string, doc []byte) {
	p.tell(0, &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: name, Variables: doc}}})
}

func (p *randomClients) everyInstance(f func(key uint64)) {
	var keys []uint64
	for _, key := range slices.Sorted(maps.Keys(p.list())) {
		keys = append(keys, uint64(key))
	}
	all(p.world, keys, f)
}

// endAll leaves children to end with their parents.
func (p *randomClients) endAll() {
	p.everyInstance(func(key uint64) {
		if p.instance(key).Summary.ParentInstanceKey == 0 {
			p.tell(key, &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
		}
	})
	// An envelope that a fault has held back may be repeated this late.
	p.sleep(20 * time.Second)
	p.everyInstance(func(key uint64) {
		if p.waitsOnlyForCancelingListeners(key) && p.isTerminating(key) {
			p.tell(key, &api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key, SkipListeners: true}}})
		}
		p.must(p.instance(key).Summary.EndedAt != 0, "an instance has outlived its parent: %v", p.instance(key))
	})
}

func (p *randomClients) waitsOnlyForCancelingListeners(key uint64) bool {
	instance := p.instance(key)
	return len(instance.Waits) > 0 && !slices.ContainsFunc(instance.Waits, func(w *api.Wait) bool {
		if w.ElementInstanceKey == 0 || !slices.Contains([]string{"USER_TASK", "JOB", "INCIDENT"}, w.Kind) {
			return true
		}
		if strings.HasSuffix(w.ElementId, "#cancel") { // It is one of the process's cancel listeners.
			return false
		}
		_, response := p.ask(&api.Request{Op: &api.Request_GetUserTask{GetUserTask: &api.GetUserTask{UserTaskKey: w.ElementInstanceKey}}})
		return response.GetUserTask().GetState() != api.UserTask_CANCELING
	})
}

// isTerminating reports whether the whole instance has been told to end. A boundary event also cancels a user task.
func (p *randomClients) isTerminating(key uint64) bool {
	for from := uint64(1); ; {
		_, response := p.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key, From: from}}})
		events := response.GetJournal().GetEvents()
		if len(events) == 0 {
			return false
		}
		if slices.ContainsFunc(events, func(e *api.Event) bool { return e.Type == "INSTANCE_TERMINATING" }) {
			return true
		}
		from += uint64(len(events))
	}
}

func (p *randomClients) mustLeaveNothing() {
	p.leap(time.Hour)
	// Only a signal takes a shard out of a directory that a late copy of its envelope has put it back in.
	for _, name := range []string{"x", "y", "z", "new", "1"} {
		p.broadcast(name, nil)
	}
	for range 5 {
		p.leap(retention + time.Minute)
	}
	// A shard that was split off or moved also keeps the decision to do so, and which slots are its own.
	const decisionTable, slotsTable = 0x3F, 0xFE
	rows := without(p.spareRows(), func(row []byte) bool { return p.reshapes && (row[0] == decisionTable || row[0] == slotsTable) })
	p.must(len(rows) == 0, "the instances have left %d rows: %.60q", len(rows), rows[:min(len(rows), 20)])
	for _, g := range p.groups() {
		p.compareReplicas(g)
	}
}

func (p *randomClients) judgeJournals() {
	listed := 0
	p.seen = map[string]int{}
	journalsWith := map[string]int{}
	p.everyInstance(func(key uint64) {
		listed += min(1, len(p.acknowledged[key]))
		instance := p.instance(key)
		f := fold{variables: map[string]json.RawMessage{}, inbox: map[string][][]byte{}, active: map[string]int{}, requests: map[string]int{}}
		for f.version < instance.Summary.JournalVersion {
			_, response := p.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{
				InstanceKey: key, From: f.version + 1, Limit: uint32(instance.Summary.JournalVersion - f.version),
			}}})
			p.must(len(response.GetJournal().GetEvents()) > 0, "the journal of %d ends at %d", key, f.version)
			for _, e := range response.GetJournal().GetEvents() {
				p.seen[e.Type]++
				p.must(f.read(e), "the journal of %d cannot go on with %v", key, e)
			}
		}
		p.must(f.gives(instance), "the journal of %d folds to %s and %v, but it is %v", key, f.variables, f.active, instance)
		for id := range f.requests {
			journalsWith[id]++
		}
		for _, id := range p.acknowledged[key] {
			p.must(f.requests[id] == 1, "the journal of %d has %s %d times", key, id, f.requests[id])
		}
	})
	for _, id := range slices.Sorted(maps.Keys(p.startedByConditions)) {
		p.must(journalsWith[id] == p.startedByConditions[id], "the evaluation %s reported %d instances and started %d", id, p.startedByConditions[id], journalsWith[id])
	}
	p.must(listed == len(p.acknowledged), "only %d of %d instances that acknowledged a request are listed", listed, len(p.acknowledged))
}

// A fold reads a journal as docs/events.md says to, without any of the engine's code.
type fold struct {
	version            uint64
	variables          map[string]json.RawMessage
	inbox              map[string][][]byte
	active, requests   map[string]int
	suspended, isChild bool
}

// triggered knows by its id an element of a random model that only its trigger activates.
func triggered(id string) bool {
	return strings.HasSuffix(id, "y") || strings.HasSuffix(id, "z") || strings.HasSuffix(id, "-on")
}

// keepsSuspension reports false if an input is queued, or if an event leaves a suspended instance. A child may end if its parent is suspended too.
func (f *fold) keepsSuspension(e *api.Event) bool {
	switch e.Type {
	case "CALL_RECEIVED":
		f.isChild = true
	case "INSTANCE_SUSPENDED", "INSTANCE_RESUMED":
		f.suspended = e.Type == "INSTANCE_SUSPENDED"
	case "INPUT_QUEUED", "INPUT_LAPSED":
		return false
	case "TIMER_FIRED", "SIGNAL_THROWN":
		return !f.suspended
	case "INSTANCE_COMPLETED":
		return !f.suspended || f.isChild
	}
	return true
}

func (f *fold) read(e *api.Event) (ok bool) {
	f.version++
	if !f.keepsSuspension(e) {
		return false
	}
	f.requests[e.RequestId]++
	doc := e.Variables
	switch e.Type {
	case "MESSAGE_RECEIVED":
		if e.ElementId == "" {
			f.inbox[e.Name] = append(f.inbox[e.Name], doc)
		}
	case "MESSAGE_CONSUMED":
		doc = f.inbox[e.Name][0]
		f.inbox[e.Name] = f.inbox[e.Name][1:]
	}
	switch e.Type {
	case "INSTANCE_STARTED", "ELEMENT_ACTIVATED", "MULTI_INSTANCE_ACTIVATED":
		f.active[e.ElementId]++
	case "MESSAGE_RECEIVED", "MESSAGE_CONSUMED", "SIGNAL_RECEIVED", "TIMER_FIRED", "ERROR_CAUGHT", "ESCALATION_CAUGHT", "CONDITION_MET":
		if triggered(e.ElementId) {
			f.active[e.ElementId]++
		}
	case "ELEMENT_COMPLETED", "ELEMENT_TERMINATED", "MULTI_INSTANCE_COMPLETED", "MULTI_INSTANCE_TERMINATED":
		f.active[e.ElementId]--
	}
	delete(f.active, "")
	return e.Version == f.version && f.active[e.ElementId] >= 0 && (e.Local || len(doc) == 0 || json.Unmarshal(doc, &f.variables) == nil)
}

func (f *fold) gives(instance *api.Instance) bool {
	maps.DeleteFunc(f.active, func(_ string, n int) bool { return n == 0 })
	variables := map[string]json.RawMessage{}
	_ = json.Unmarshal(instance.Variables, &variables) // Whatever is not JSON will not match.
	return maps.EqualFunc(variables, f.variables, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) }) &&
		(instance.Summary.EndedAt == 0 || len(f.active)+len(instance.Waits) == 0) &&
		!slices.ContainsFunc(instance.Waits, func(w *api.Wait) bool {
			return w.ElementId != "" && !triggered(w.ElementId) && f.active[w.ElementId] == 0
		})
}
