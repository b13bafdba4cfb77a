package bench

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/variables"
)

func startedEvent(start client.StartRequest) client.Event {
	return client.Event{Type: "INSTANCE_STARTED", RequestID: start.RequestID, Variables: raw(start.Variables)}
}

func jobEvents(element string, result client.CompleteJobRequest) events {
	return events{
		{Type: "JOB_CREATED", ElementID: element},
		{Type: "JOB_COMPLETED", ElementID: element, RequestID: result.RequestID, Variables: raw(result.Variables)},
	}
}

func messageEvent(element string, message client.PublishRequest) client.Event {
	return client.Event{Type: "MESSAGE_RECEIVED", ElementID: element, RequestID: message.RequestID, Variables: raw(message.Variables)}
}

func ended(parts ...events) events {
	return renumber(append(slices.Concat(parts...), client.Event{Type: "INSTANCE_COMPLETED"}))
}

func requireWhole(t *testing.T, w *workload, it item, journal events) {
	t.Helper()
	got, err := w.story(it, finished).read(journal)
	require.NoError(t, err)
	require.Empty(t, got.awaited)
}

func requireWrong(t *testing.T, w *workload, it item, journal events, want string) {
	t.Helper()
	_, err := w.story(it, finished).read(renumber(journal))
	require.ErrorContains(t, err, want)
}

// itemsWhere returns the first two items of a role that pass a test.
func itemsWhere(of role, test func(item) bool) (first, second item) {
	var found []item
	for n := 0; len(found) < 2; n++ {
		if test(item{of, n}) {
			found = append(found, item{of, n})
		}
	}
	return found[0], found[1]
}

func mixedItems(w *workload, test func(mixedPlan) bool) (first, second item) {
	return itemsWhere(mixed, func(it item) bool { return test(w.mixedPlan(it)) })
}

func TestOnlyAShipmentWithAnEarlyMessageMayLackItsSignalWait(t *testing.T) {
	w := testWorkload()
	w.publishesEarly = true
	early, other := itemsWhere(travelling, w.clearsEarly)
	late, _ := itemsWhere(travelling, func(it item) bool { return !w.clearsEarly(it) })
	requireWhole(t, w, early, shipmentJournal(w, early))
	requireWhole(t, w, early, renumber(slices.Delete(shipmentJournal(w, early), 4, 5)))
	requireWrong(t, w, late, slices.Delete(shipmentJournal(w, late), 4, 5), "instead of SIGNAL_WAIT_OPENED")
	requireWrong(t, w, early, slices.Delete(shipmentJournal(w, early), 4, 6), "instead of MESSAGE_RECEIVED")
	requireWrong(t, w, early, slices.Replace(shipmentJournal(w, early), 5, 6, shipmentJournal(w, other)[5]), "MESSAGE_RECEIVED has request id")

	count := 0
	for n := range 10_000 {
		if w.clearsEarly(item{travelling, n}) {
			count++
		}
	}
	require.InDelta(t, 5000, count, 150)
}

func TestAMessageWithoutATakerMustStayBufferedAndReachNoOtherProcess(t *testing.T) {
	w := testWorkload()
	it := item{stray, 3}
	sent := w.clearance(it)
	status := func(state, key string, deliveries ...client.Delivery) client.MessageStatus {
		return client.MessageStatus{Name: sent.Name, CorrelationKey: key, State: state, PublishedAt: time.Now(), Deliveries: deliveries}
	}
	require.NoError(t, w.checkStray(it, status("BUFFERED", sent.CorrelationKey)))
	require.Error(t, w.checkStray(it, status("EXPIRED", sent.CorrelationKey)))
	require.Error(t, w.checkStray(it, status("BUFFERED", "another")))
	require.Error(t, w.checkStray(it, status("BUFFERED", sent.CorrelationKey, client.Delivery{InstanceKey: 1})))

	waiter := item{returning, 3}
	requireWhole(t, w, waiter, ended(events{startedEvent(w.start(waiter)), messageEvent("await-customs", w.clearance(waiter))}))
	requireWrong(t, w, waiter, events{startedEvent(w.start(waiter)), messageEvent("await-customs", sent)}, "has request id")
}

func TestAChainsPayloadIsOrdinaryJSONOfTheSizeAsked(t *testing.T) {
	w := testWorkload()
	c := chainCourse{w}
	for _, w.payload = range []int{leastPayload, 333, mostPayload, defaultPayload} {
		doc := c.order(item{chained, 5})
		require.Len(t, doc, w.payload)
		require.True(t, json.Valid(doc), "%s", doc)
	}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = packer.Write(c.order(item{chained, 5}))
	require.NoError(t, packer.Close())
	require.InDelta(t, 0.2, float64(packed.Len())/defaultPayload, 0.1)
}

func TestAChainMustPassEachResultOnAndSkipNoTask(t *testing.T) {
	w := testWorkload()
	w.payload = 500
	c := chainCourse{w}
	it := item{chained, 5}
	journal := events{startedEvent(c.start(it))}
	for n := range 10 {
		journal = append(journal, jobEvents(fmt.Sprint("task-", n+1), c.linkResult(it, n))...)
	}
	requireWhole(t, w, it, ended(journal))
	requireWrong(t, w, it, ended(journal[:7], journal[9:]), "found JOB_CREATED at task-5 instead of JOB_CREATED at task-4")

	job := client.Job{ElementID: "task-2", Variables: c.order(it)}
	_, err := c.serve(it, job)
	require.Error(t, err, "the first task's result is missing")
	job.Variables = fold(journal[:3])
	_, err = c.serve(it, job)
	require.NoError(t, err)
	_, err = c.serve(item{chained, 6}, job)
	require.Error(t, err, "the payload is another instance's")
}

// Figures of different builds can be compared only while the work stays the same.
func TestTheModelsAndSharesOfMixedAreFixed(t *testing.T) {
	w := testWorkload()
	digest := xxhash.New()
	fmt.Fprint(digest, mixedSketches())
	var byRank [mixedProcesses]int
	wide := 0
	for n := range 100_000 {
		p := w.mixedPlan(item{mixed, n})
		fmt.Fprint(digest, p)
		byRank[p.rank]++
		if p.width >= 100 {
			wide++
		}
	}
	require.InEpsilon(t, 27_300, byRank[0], 0.03)
	require.InEpsilon(t, 470, byRank[39], 0.15)
	require.InEpsilon(t, 1000, wide, 0.15)
	require.Equal(t, "ec5fa6754fa9883c", fmt.Sprintf("%x", digest.Sum64()))
}

func TestAMultiInstanceMustCollectEachResultOnceInItsPlace(t *testing.T) {
	w := testWorkload()
	c := mixedCourse{w}
	it, other := mixedItems(w, func(p mixedPlan) bool { return p.pattern() == manyJobs && p.width == 2 })
	job := func(of item, part int) events { return jobEvents("each", c.taskResult(of, "each", part)) }
	collected := func(first, second int) events {
		value := func(part int) []byte { return variables.Get(job(it, part)[1].Variables, "each") }
		return events{{Type: "VARIABLES_SET", Variables: fmt.Appendf(nil, `{"results":[%s,%s]}`, value(first), value(second))}}
	}
	start := events{startedEvent(c.start(it))}
	requireWhole(t, w, it, ended(start, job(it, 2), job(it, 1), collected(1, 2)))
	requireWrong(t, w, it, ended(start, job(it, 2), job(it, 1), collected(2, 1)), "the variable results is")
	requireWrong(t, w, it, ended(start, job(it, 2), job(it, 2), collected(1, 2)), "has request id")
	requireWrong(t, w, it, ended(start, job(it, 2), job(other, 1), collected(1, 2)), "has request id")
	requireWrong(t, w, it, ended(start, job(it, 2), collected(1, 2)), "found INSTANCE_COMPLETED")

	serve := func(of item, jobType string) error {
		_, err := c.serve(of, client.Job{Type: jobType, ElementID: "each", Variables: start[0].Variables})
		return err
	}
	require.NoError(t, serve(it, c.start(it).ProcessID))
	require.ErrorContains(t, serve(it, "mixed-02"), "has no job")
	require.ErrorContains(t, serve(other, c.start(other).ProcessID), "the variable consignee is")
}

func TestADecisionMustChooseTheRightLane(t *testing.T) {
	w := testWorkload()
	c := mixedCourse{w}
	it, _ := mixedItems(w, func(p mixedPlan) bool {
		return p.pattern() == deciding && p.country == "US" && p.price*p.quantity < 150
	})
	decided := func(lane string) events {
		return events{startedEvent(c.start(it)), {Type: "DECISION_EVALUATED", ElementID: "decide"}, {Type: "VARIABLES_SET", Variables: []byte(`{"lane":"` + lane + `"}`)}}
	}
	job := func(task string) events { return jobEvents(task, c.taskResult(it, task, 0)) }
	requireWhole(t, w, it, ended(decided("orange"), job("second")))
	requireWrong(t, w, it, ended(decided("green"), job("second")), "the variable lane is")
	requireWrong(t, w, it, ended(decided("orange"), job("first"), job("second")), "found JOB_CREATED at first")
}

func TestALoopMustTakeItsMessagesInOrder(t *testing.T) {
	w := testWorkload()
	c := mixedCourse{w}
	it, _ := mixedItems(w, func(p mixedPlan) bool { return p.pattern() == looping && p.updates == 3 })
	taking := func(order ...int) events {
		journal := append(events{startedEvent(c.start(it))}, jobEvents("prepare", c.taskResult(it, "prepare", 0))...)
		for _, n := range order {
			journal = append(journal, messageEvent("update", c.message(it, n)))
		}
		return ended(journal)
	}
	requireWhole(t, w, it, taking(0, 1, 2))
	for _, order := range [][]int{{1, 0, 2}, {0, 2}, {0, 1, 1, 2}} {
		requireWrong(t, w, it, taking(order...), "MESSAGE_RECEIVED has request id")
	}
}

func TestAMessageToABusyKeyMustReachOneInstanceOfItsQueue(t *testing.T) {
	r := testRun(t)
	c := mixedCourse{&r.workload}
	queue := func(depot int) (item, item) {
		return mixedItems(&r.workload, func(p mixedPlan) bool { return p.rank == int(queueing) && p.depot == depot })
	}
	first, second := queue(0)
	elsewhere, _ := queue(1)
	take := func(it item, e client.Event) error { return r.checkMixed(it, events{e}, nil) }
	messageFor := func(it item) client.Event { return messageEvent("turn", c.message(it, 0)) }
	require.NoError(t, take(first, messageFor(second)))
	require.ErrorContains(t, take(second, messageFor(second)), "and so did")
	require.ErrorContains(t, take(second, messageFor(elsewhere)), "but took")
	require.ErrorContains(t, take(second, client.Event{Type: "MESSAGE_RECEIVED", ElementID: "turn"}), "never sent")
	changed := messageFor(first)
	changed.RequestID = "another"
	require.ErrorContains(t, take(second, changed), "has request id")
}

func TestEachCallMustHaveOneWholeChild(t *testing.T) {
	r := testRun(t)
	c := mixedCourse{&r.workload}
	it, other := mixedItems(&r.workload, func(p mixedPlan) bool { return p.pattern() == manyCalls && p.width == 2 })
	child := func(of item, part int) events {
		journal := events{{Type: "INSTANCE_STARTED", Variables: variables.Append(c.cargo(of), []byte("part"), fmt.Append(nil, part))}}
		for _, task := range []string{"first", "second", "third"} {
			journal = append(journal, jobEvents(task, c.taskResult(of, task, part))...)
		}
		return ended(journal)
	}
	check := func(children ...events) error {
		parent := events{{Type: "CHILD_STARTED", Key: 0}, {Type: "CHILD_STARTED", Key: 1}}
		return r.checkMixed(it, parent, func(key int64) (events, error) { return children[key], nil })
	}
	require.NoError(t, check(child(it, 2), child(it, 1)))
	require.ErrorContains(t, check(child(it, 2), child(it, 2)), "two children for part 2")
	require.ErrorContains(t, check(child(it, 2), child(other, 1)), "has request id")
	require.ErrorContains(t, check(child(it, 2), child(it, 1)[:5]), "never reached JOB_CREATED at third")

	r.cohorts = []*cohort{{role: mixed, first: it.number, keys: []int64{7}}}
	r.checkChildren(map[item]int{it: 2})
	require.Zero(t, r.wrongCount)
	r.checkChildren(map[item]int{it: 3})
	require.Equal(t, 1, r.wrongCount, "a child that its parent does not know")
}
