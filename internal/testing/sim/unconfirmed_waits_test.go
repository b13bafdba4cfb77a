package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A timer opens the first wait of a sleeper. Whoever sends to it can then overtake nothing.
const sleeperModel = `
nap: intermediateCatchEvent; duration PT4S
paid: receiveTask; message paid =box
hear: intermediateCatchEvent; signal =box
shipped: receiveTask; message shipped =box
start -> nap -> paid -> hear -> shipped`

func publication(name, box string, timeToLive time.Duration) *api.Request {
	return &api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: name, CorrelationKey: box, TimeToLive: timeToLive.Milliseconds()}}}
}

func statusRead(message uint64) *api.Request {
	return &api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: message}}}
}

func (w *world) messageStatus(key uint64) *api.MessageStatus {
	_, response := w.ask(statusRead(key))
	return response.GetMessage()
}

func (w *world) messageState(key uint64) api.MessageStatus_State {
	return w.messageStatus(key).GetState()
}

func (w *world) shardOfBox(box string) group {
	return w.shardOf(record.Key(keys.New(keys.SlotOf(w.catalog().Salt, box), 1)))
}

// withSleepers runs a script on five nodes that have sleeperModel.
func withSleepers(t *testing.T, seed uint64, script func(w *world)) {
	w := simulate(t, plainPlan(seed, 5), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("sleeper", sleeperModel))
		script(w)
	})
	require.Empty(t, w.failures)
}

// A sleeper is an instance of sleeperModel.
type sleeper struct {
	key uint64
	box string
}

// wakeWhileSeparated has many timers open their waits during a partition, and calls f for each instance once its wait is open.
func (w *world) wakeWhileSeparated(f func(sleeper)) []*sleeper {
	sleepers := make([]*sleeper, 8*len(w.layout().Shards))
	for n := range sleepers {
		sleepers[n] = &sleeper{box: w.fresh("box")}
	}
	all(w, sleepers, func(s *sleeper) { s.key = w.startWith("sleeper", fmt.Sprintf(`{"box":%q}`, s.box)) })
	faults := taskGroup{scheduler: &w.scheduler}
	faults.spawn(func() { separations["partition"](w) })
	all(w, sleepers, func(s *sleeper) {
		w.mustHaveEvent(record.Key(s.key), record.MessageWaitOpened)
		f(*s)
	})
	w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
	return sleepers
}

func TestWaitsBehindOneThatWasCutOffCollectWhatTheyMissed(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			sleepers := w.wakeWhileSeparated(func(s sleeper) {
				w.command(publication("paid", s.box, 0))
				w.command(broadcastOf(s.box, nil))
				w.command(publication("shipped", s.box, 0))
			})
			all(w, sleepers, func(s *sleeper) { w.mustHaveEvent(record.Key(s.key), record.InstanceCompleted) })
		})
	})
}

func correlation(name, box string) *api.Request {
	req := publication(name, box, 0)
	req.GetPublish().NeedsReceiver = true
	return req
}

func TestACorrelationIsRefusedOnlyWhileItsWaitIsCutOffAndThenLeavesNothing(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			var refused []sleeper
			sleepers := w.wakeWhileSeparated(func(s sleeper) {
				w.sleep(time.Second) // The REST gateway repeats a correlation for so long.
				if response := w.command(correlation("paid", s.box)); response.Code != api.Code_OK {
					isCutOff := w.shardOfBox(s.box).needs(w.nodes[:2]) != w.shardOf(record.Key(s.key)).needs(w.nodes[:2])
					w.must(response.Code == api.Code_NOT_FOUND && isCutOff, "the message for instance %d got %v", s.key, response)
					refused = append(refused, s)
				}
			})
			w.sleep(15 * time.Second)
			for _, s := range refused {
				w.must(w.countEvents(record.Key(s.key), record.MessageReceived) == 0, "instance %d took a message that was refused", s.key)
				w.command(correlation("paid", s.box))
			}
			all(w, sleepers, func(s *sleeper) { w.mustHaveEvent(record.Key(s.key), record.MessageReceived) })
		})
	})
}

func TestAMessageThatAWaitMayYetTakeHasNoFinalStatus(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			old := w.command(publication("paid", w.fresh("box"), 0)).Key
			var statuses []*api.MessageStatus
			w.wakeWhileSeparated(func(s sleeper) {
				message := w.command(publication("paid", s.box, 0)).Key
				w.sleep(time.Second)
				status := w.messageStatus(message)
				statuses = append(statuses, status)
				w.must(w.messageState(old) == api.MessageStatus_EXPIRED, "a message that nobody waits for does not read as expired")
			})
			w.must(slices.ContainsFunc(statuses, func(s *api.MessageStatus) bool { return s.State == api.MessageStatus_EXPIRED }), "no wait was cut off")
			w.sleep(15 * time.Second)
			for _, early := range statuses {
				w.must(early.Final == (early.State == api.MessageStatus_DELIVERED), "a message with a taker had the status %v", early)
				last := w.messageStatus(early.Key)
				w.must(last.Final && last.State == api.MessageStatus_DELIVERED, "a message with a taker ends with the status %v", last)
			}
		})
	})
}

func TestAMessageNeedsOnlyTheShardsOfItsKeyAndItsTakers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "two-dead", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			former := w.deploy(sketched("former", "wait: receiveTask; message former =box\nstart -> wait")).Definitions[0]
			w.command(&api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: former.Key}}})
			w.deploy(sketched("anything", "wait: receiveTask; message =name =box\nstart -> wait"))
			w.withOneShardDown(func(via *node, liveBox func() string) {
				box := liveBox()
				awake := w.command(startAt("sleeper", liveBox(), box)).Key
				w.sleep(5 * time.Second)
				for _, req := range []*api.Request{
					publication("paid", box, time.Hour), publication("paid", liveBox(), time.Hour),
					publication("never caught", liveBox(), time.Hour), publication("former", liveBox(), time.Hour),
				} {
					_, response := w.exchange(via, req)
					w.must(response.GetKey() != 0 && response.Code == api.Code_OK, "%v got %v", req, response)
				}
				w.must(w.countEvents(record.Key(awake), record.MessageReceived) == 1, "the message was not taken")
			})
		})
	})
}

// startAt starts an instance on the shard of a business id.
func startAt(processID, businessID, box string) *api.Request {
	return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: processID, BusinessId: businessID, Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}}
}

func TestAWorkersMessagesAreTakenAlthoughTheStartIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	missed := 0
	withSleepers(t, 1, func(w *world) {
		w.deploy(sketched("asker", "ask: serviceTask; job ask\nfirst: receiveTask; message first =box\nsecond: receiveTask; message second =box\n"+
			"start -> ask\nstart -> first -> second"))
		faults := taskGroup{scheduler: &w.scheduler}
		faults.spawn(func() { separations["partition"](w) })
		w.sleep(3 * time.Second)
		all(w, slices.Repeat(w.nodes, 30), func(via *node) {
			w.exchange(via, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "asker", Variables: fmt.Appendf(nil, `{"box":%q}`, w.fresh("box"))}}})
		})
		all(w, w.activate("ask", 150), func(job *api.Job) {
			var variables struct{ Box string }
			require.NoError(t, json.Unmarshal(job.Variables, &variables))
			w.command(publication("first", variables.Box, time.Hour))
			second := w.command(publication("second", variables.Box, 0)).Key
			w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
			w.sleep(15 * time.Second)
			if w.messageState(second) != api.MessageStatus_DELIVERED {
				missed++
			}
		})
	})
	require.Zero(t, missed)
}

// The job comes before the wait here. Its result is not acknowledged, but the journal shows that the wait is open.
func TestAReadersMessagesAreTakenAlthoughTheResultIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	missed := 0
	withSleepers(t, 1, func(w *world) {
		w.deploy(sketched("asker", "ask: serviceTask; job ask\nfirst: receiveTask; message first =box\nsecond: receiveTask; message second =box\n"+
			"start -> ask -> first -> second"))
		all(w, slices.Repeat(w.nodes, 30), func(*node) { w.startWith("asker", fmt.Sprintf(`{"box":%q}`, w.fresh("box"))) })
		var jobs []*api.Job
		w.must(w.eventually(time.Minute, func() bool {
			jobs = append(jobs, w.activate("ask", 150)...)
			return len(jobs) >= 150
		}), "some jobs were not handed out")
		faults := taskGroup{scheduler: &w.scheduler}
		faults.spawn(func() { separations["partition"](w) })
		w.sleep(3 * time.Second)
		all(w, jobs, func(job *api.Job) {
			var variables struct{ Box string }
			require.NoError(t, json.Unmarshal(job.Variables, &variables))
			faults.spawn(func() {
				w.command(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}})
			})
			w.must(w.eventually(time.Minute, func() bool { return w.countEvents(record.Key(job.InstanceKey), record.MessageWaitOpened) > 0 }), "no wait opens")
			w.command(publication("first", variables.Box, time.Hour))
			second := w.command(publication("second", variables.Box, 0)).Key
			w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
			w.sleep(15 * time.Second)
			if w.messageState(second) != api.MessageStatus_DELIVERED {
				missed++
			}
		})
	})
	require.Zero(t, missed)
}

// The key's shard and the sender's node are cut off from the catalog during a deployment. If the reader has begun to wait
// before the first message is sent, it must get the second too. Otherwise its deployment must not have been acknowledged.
func TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment(t *testing.T) {
	t.Parallel()
	for name, h := range map[string]hiddenDeployment{
		"a new name":                          {},
		"a name that an older process takes":  {earlier: "older"},
		"a name that an older version has":    {earlier: "reader"},
		"a name that a failed deployment had": {attempts: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) { withSleepers(t, seed, h.run) })
		})
	}
}

type hiddenDeployment struct {
	// earlier is the id of a process with the same waits that is deployed before the partition.
	earlier string
	// attempts counts the deployments during the partition, if there are several.
	attempts int
}

// run sends two messages, each once the last is acknowledged.
func (h hiddenDeployment) run(w *world) {
	const model = "first: receiveTask; message first =box\nsecond: receiveTask; message second =box\nstart -> first -> second"
	isOutsideCatalog := func(n *node) bool { return !slices.Contains(w.groups()[0].nodes, n) }
	var box string
	var pair []*node
	for !slices.ContainsFunc(pair, isOutsideCatalog) {
		box = w.fresh("box")
		pair = w.shardOfBox(box).nodes[:2]
	}
	start := func(processID, businessID string) *api.Request { return startAt(processID, businessID, box) }
	if h.earlier != "" {
		w.deploy(sketched(h.earlier, model+" -> end"))
	}
	if h.earlier == "older" {
		w.command(start("older", box))
	}
	rest := w.others(pair...)
	heal := w.sever(pair, rest)
	w.sleep(10 * time.Second)
	var deploy *api.Request
	var deployed *api.Response
	for range max(1, h.attempts) {
		deploy = &api.Request{RequestId: w.fresh("id"), Op: deployment(sketched("reader", model).Content)}
		_, deployed = w.exchange(rest[0], proto.CloneOf(deploy))
	}
	w.must(deployed.GetCode() == api.Code_OK || h.earlier != "reader", "a deployment with no new name got %v", deployed)
	_, started := w.exchange(rest[0], start("reader", w.boxOutside(pair)))
	sender := taskGroup{scheduler: &w.scheduler}
	var messages []uint64
	sender.spawn(func() {
		for _, req := range []*api.Request{publication("first", box, time.Hour), publication("second", box, 0)} {
			req.RequestId = w.fresh("id")
			messages = append(messages, w.sendUntilAnswered(req, pair[0]).GetKey())
		}
	})
	w.sleep(10 * time.Second)
	heal()
	w.must(w.eventually(time.Minute, sender.idle), "a publication was never answered")
	w.sleep(15 * time.Second)
	if started.GetCode() == api.Code_NOT_FOUND {
		w.must(deployed.GetCode() == api.Code_UNKNOWN, "the process is unknown, but its deployment got %v", deployed)
		version := w.sendUntilAnswered(deploy, rest[0]).GetDeployment().Definitions[0].Version
		w.must(version == 1, "the repeat has made version %d", version)
		w.command(start("reader", w.boxOutside(pair)))
		messages[1] = w.command(publication("second", box, 0)).Key
	}
	for _, message := range messages {
		w.must(slices.Contains(w.takersOf(message), "reader"), "the reader has not taken message %d", message)
	}
}

func (w *world) takersOf(message uint64) (processIDs []string) {
	for _, d := range w.messageStatus(message).GetDeliveries() {
		processIDs = append(processIDs, d.ProcessId)
	}
	return processIDs
}

// withOneShardDown kills two replicas of a shard, and gives f a live node and a source of correlation keys on live shards.
func (w *world) withOneShardDown(f func(via *node, liveBox func() string)) {
	dead := w.groups()[1].nodes[:2]
	defer w.stopAll(record.Kill, dead...)()
	w.sleep(10 * time.Second)
	f(w.others(dead...)[0], func() string { return w.boxOutside(dead) })
}

// needs reports whether a group has no majority without two nodes.
func (g group) needs(pair []*node) bool {
	return slices.Contains(g.nodes, pair[0]) && slices.Contains(g.nodes, pair[1])
}

// boxOutside returns a correlation key whose shard does not depend on two nodes.
func (w *world) boxOutside(pair []*node) string {
	return w.boxWhere(func(g group) bool { return !g.needs(pair) })
}

// boxWhere returns a new correlation key or business id whose shard suits.
func (w *world) boxWhere(suits func(group) bool) string {
	for {
		if box := w.fresh("box"); suits(w.shardOfBox(box)) {
			return box
		}
	}
}

func TestEarlyPublicationsBesideADeadShardCrowdOutNoOtherRequest(t *testing.T) {
	t.Parallel()
	withSleepers(t, 1, func(w *world) {
		w.withOneShardDown(func(via *node, liveBox func() string) {
			senders := taskGroup{scheduler: &w.scheduler}
			for range 45 {
				req := publication("paid", liveBox(), time.Hour)
				req.GetPublish().Variables = fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 1_000_000))
				senders.spawn(func() { w.exchange(via, req) })
				w.sleep(100 * time.Millisecond)
			}
			_, response := w.exchange(via, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "sleeper", BusinessId: liveBox()}}})
			w.must(response.GetCode() == api.Code_OK, "a start on a live shard got %v", response)
			w.must(w.eventually(time.Minute, senders.idle), "a publication was never answered")
		})
	})
}

// Each request queues at an instance of its own, whose wait gets no answer.
func TestRequestsThatWaitForADeadShardCrowdOutNoOtherRequest(t *testing.T) {
	t.Parallel()
	started := startBesideHeldWrites(t, 100*time.Millisecond)
	require.Equal(t, api.Code_OK, started.GetCode(), started.GetDetail())
}

func TestAFloodOfWritesForADeadShardCrowdsOutNoStart(t *testing.T) {
	t.Parallel()
	started := startBesideHeldWrites(t, 25*time.Millisecond)
	require.NotNil(t, started)
	require.Contains(t, []api.Code{api.Code_OK, api.Code_RESOURCE_EXHAUSTED}, started.Code, knownissue.Worse)
	knownissue.Expect(t, "held-writes-refuse-starts", "too many requests under way", func(t testing.TB) { require.Equal(t, api.Code_OK, started.Code, started.Detail) })
}

// startBesideHeldWrites sends one node 45 publications of 1 MB that wait for a dead shard. It returns that node's
// answer to a start on a live shard.
func startBesideHeldWrites(t *testing.T, interval time.Duration) *api.Response {
	large := fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 1_000_000))
	var started *api.Response
	withSleepers(t, 1, func(w *world) {
		w.deploy(sketched("stuck", "nap: intermediateCatchEvent; duration PT8S\nfar: receiveTask; message far =far\n"+
			"paid: receiveTask; message paid =box\nstart -> nap -> far\nstart -> paid"))
		dead := w.groups()[1].nodes[:2]
		far := w.boxWhere(func(g group) bool { return g.needs(dead) })
		var boxes []string
		for len(boxes) < 45 {
			box := w.boxOutside(dead)
			if key := w.startWith("stuck", fmt.Sprintf(`{"box":%q,"far":%q}`, box, far)); !w.shardOf(record.Key(key)).needs(dead) {
				boxes = append(boxes, box)
			}
		}
		w.withOneShardDown(func(via *node, liveBox func() string) {
			senders := taskGroup{scheduler: &w.scheduler}
			for _, box := range boxes {
				req := publication("paid", box, time.Hour)
				req.GetPublish().Variables = large
				senders.spawn(func() {
					_, response := w.exchange(via, req)
					w.must(response.GetCode() != api.Code_OK, "a publication has not had to wait")
				})
				w.sleep(interval)
			}
			_, started = w.exchange(via, startAt("sleeper", liveBox(), liveBox()))
			w.must(w.eventually(time.Minute, senders.idle), "a publication was never answered")
			_, later := w.exchange(via, startAt("sleeper", liveBox(), liveBox()))
			w.must(later != nil && later.Code == api.Code_OK, "after the publications had ended, a start got %v", later)
		})
	})
	return started
}

func TestAFullNodeAcknowledgesTheWritesWhoseHoldsEndInTime(t *testing.T) {
	t.Parallel()
	large := fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 1_000_000))
	withSleepers(t, 1, func(w *world) {
		paused := w.groups()[1].nodes[:2]
		sleepers := make([]sleeper, 30)
		for n := range sleepers {
			box := w.boxOutside(paused)
			start := startAt("sleeper", w.boxWhere(func(g group) bool { return g.needs(paused) }), box)
			sleepers[n] = sleeper{w.command(start).Key, box}
		}
		all(w, sleepers, func(s sleeper) { w.mustHaveEvent(record.Key(s.key), record.MessageWaitOpened) })
		w.sleep(time.Second) // The correlation buffers hear of the waits.
		faults := taskGroup{scheduler: &w.scheduler}
		faults.spawn(func() { all(w, paused, func(n *node) { w.pause(n, 3*time.Second) }) })
		began := w.now
		all(w, sleepers, func(s sleeper) {
			req := publication("paid", s.box, time.Hour)
			req.GetPublish().Variables = large
			_, response := w.exchange(w.others(paused...)[0], req)
			w.must(response != nil && response.Code == api.Code_OK, "after %v, a publication got %v", w.now-began, response)
			w.must(w.now-began >= 3*time.Second, "a publication has not had to wait")
		})
		w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
	})
}
