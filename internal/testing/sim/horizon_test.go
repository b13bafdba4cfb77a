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
	"github.com/millrace-io/millrace/internal/testing/verify/record"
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

func (w *world) messageState(key uint64) api.MessageStatus_State {
	_, response := w.ask(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: key}}})
	return response.GetMessage().GetState()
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
func (w *world) wakeWhileSeparated(f func(sleeper)) {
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
}

func TestAMessageForAWaitThatATimerOpenedIsTakenBeforeItIsAcknowledged(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			w.wakeWhileSeparated(func(s sleeper) {
				w.command(publication("paid", s.box, 0))
				w.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: s.box}}})
				w.command(publication("shipped", s.box, 0))
				w.mustHaveEvent(record.Key(s.key), "INSTANCE_COMPLETED")
			})
		})
	})
}

func TestACorrelationIsNotRefusedBesideAWaitThatATimerOpened(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			w.wakeWhileSeparated(func(s sleeper) {
				req := publication("paid", s.box, 0)
				req.GetPublish().NeedsReceiver = true
				response := w.command(req)
				w.must(response.Code == api.Code_OK, "the message for instance %d got %s: %s", s.key, response.Code, response.Detail)
			})
		})
	})
}

// No timer is needed here, since the starts are not acknowledged.
func TestAMessageReadsExpiredOnlyOnceNoWaitCanTakeIt(t *testing.T) {
	t.Parallel()
	eachSeed(t, "partition", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			w.deploy(sketched("reader", "read: receiveTask; message letter =box\nstart -> read"))
			old := w.command(publication("letter", w.fresh("box"), 0)).Key
			w.sleep(time.Second)
			w.must(w.messageState(old) == api.MessageStatus_EXPIRED, "a message that nobody waits for has not expired")

			faults := taskGroup{scheduler: &w.scheduler}
			faults.spawn(func() { separations["partition"](w) })
			w.sleep(3 * time.Second)
			var expired, messages []uint64
			all(w, slices.Repeat(w.nodes, 8), func(via *node) {
				box := w.fresh("box")
				w.exchange(via, &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "reader", Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}})
				message := w.command(publication("letter", box, 0)).Key
				messages = append(messages, message)
				w.sleep(time.Second)
				if w.messageState(message) == api.MessageStatus_EXPIRED {
					expired = append(expired, message)
				}
				w.must(w.messageState(old) == api.MessageStatus_EXPIRED, "an outage has made an expired message read as buffered again")
			})
			w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
			w.sleep(15 * time.Second)
			for _, message := range messages {
				state := w.messageState(message)
				w.must(state != api.MessageStatus_BUFFERED, "message %d neither expires nor is taken", message)
				w.must(state == api.MessageStatus_EXPIRED || !slices.Contains(expired, message), "message %d has expired, and was then delivered", message)
			}
		})
	})
}

func TestOnlyAMessageThatAWaitMayYetTakeNeedsEveryShard(t *testing.T) {
	t.Parallel()
	eachSeed(t, "two-dead", func(t *testing.T, seed uint64) {
		var early api.Code
		withSleepers(t, seed, func(w *world) {
			dead := w.groups()[1].nodes[:2]
			isLive := func(g group) bool { return !slices.Contains(g.nodes, dead[0]) || !slices.Contains(g.nodes, dead[1]) }
			liveBox := func() string { return w.boxOutside(dead) }
			var awake sleeper
			for awake.key == 0 || !isLive(w.shardOf(record.Key(awake.key))) {
				awake.box = liveBox()
				awake.key = w.startWith("sleeper", fmt.Sprintf(`{"box":%q}`, awake.box))
			}
			defer w.stopAll(record.Kill, dead...)()
			w.sleep(10 * time.Second)
			mustGet := func(want api.Code, req *api.Request) {
				_, response := w.exchange(w.others(dead...)[0], req)
				w.must(response.GetCode() == want, "%v got %v", req, response)
			}
			mustGet(api.Code_OK, publication("paid", awake.box, time.Hour))
			mustGet(api.Code_OK, publication("never caught", liveBox(), time.Hour))
			_, response := w.exchange(w.others(dead...)[0], publication("paid", liveBox(), time.Hour))
			early = response.GetCode()
		})
		require.Contains(t, []api.Code{api.Code_OK, api.Code_UNKNOWN}, early, "the message is stored")
		knownissue.Expect(t, "early-message-needs-all-shards", func(t testing.TB) { require.Equal(t, api.Code_OK, early) })
	})
}

// The process never had an instance, so no wait for its message can ever open.
func TestAMessageForADeletedProcessNeedsNoOtherShard(t *testing.T) {
	t.Parallel()
	var code api.Code
	withSleepers(t, 1, func(w *world) {
		deployment := w.deploy(sketched("former", "wait: receiveTask; message former =box\nstart -> wait"))
		w.command(&api.Request{Op: &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: deployment.Definitions[0].Key}}})
		w.withOneShardDown(func(via *node, liveBox func() string) {
			_, response := w.exchange(via, publication("former", liveBox(), time.Hour))
			code = response.GetCode()
		})
	})
	require.Contains(t, []api.Code{api.Code_OK, api.Code_UNKNOWN}, code, "the message is stored")
	knownissue.Expect(t, "early-message-needs-all-shards", func(t testing.TB) { require.Equal(t, api.Code_OK, code) })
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
	start := func(processID, businessID string) *api.Request {
		return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: processID, BusinessId: businessID, Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}}
	}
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
	_, response := w.ask(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: message}}})
	for _, d := range response.GetMessage().GetDeliveries() {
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

// boxOutside returns a correlation key whose shard does not depend on two nodes.
func (w *world) boxOutside(pair []*node) string {
	for {
		box := w.fresh("box")
		if nodes := w.shardOfBox(box).nodes; !slices.Contains(nodes, pair[0]) || !slices.Contains(nodes, pair[1]) {
			return box
		}
	}
}

func TestPublicationsThatWaitForAShardCrowdOutNoOtherRequest(t *testing.T) {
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

func TestANodeThatHasMissedADeploymentStillAsksEveryShard(t *testing.T) {
	t.Parallel()
	eachSeed(t, "restart", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			dead := w.groups()[1].nodes[:2]
			late := w.others(dead...)[0]
			restart := w.stop(record.Kill, late)
			w.deploy(sketched("reader", "nap: intermediateCatchEvent; duration PT1S\nread: receiveTask; message letter =box\nstart -> nap -> read"))
			w.sleep(5 * time.Second)
			box := w.boxOutside(dead)
			defer w.stopAll(record.Kill, dead...)()
			restart()
			senders := taskGroup{scheduler: &w.scheduler}
			for range 200 {
				senders.spawn(func() {
					_, response := w.exchange(late, publication("letter", box, time.Hour))
					w.must(response == nil || response.Code != api.Code_OK, "a message was acknowledged without word from a shard")
				})
				w.sleep(5 * time.Millisecond)
			}
			w.must(w.eventually(time.Minute, senders.idle), "a publication was never answered")
		})
	})
}

// Each publication is logged twice in its own shard. No other shard has any part in them, apart from the queries.
func TestAShardsQueriesDoNotGrowWithThePublications(t *testing.T) {
	t.Parallel()
	withSleepers(t, 1, func(w *world) {
		const lasting = 500 * time.Millisecond
		box := w.fresh("box")
		bystander := w.groups()[1]
		for w.shardOfBox(box).id == bystander.id {
			box = w.fresh("box")
		}
		applied := func() uint64 { return bystander.nodes[0].replica(bystander.id).Applied }
		before := applied()
		began := w.now
		senders := taskGroup{scheduler: &w.scheduler}
		for w.now-began < lasting {
			senders.spawn(func() { w.exchange(w.nodes[0], publication("paid", box, time.Hour)) })
			w.sleep(200 * time.Microsecond)
		}
		w.must(w.eventually(time.Minute, senders.idle), "a publication was never answered")
		rounds := uint64((w.now - began) / (time.Duration(len(w.layout().Shards)) * time.Millisecond))
		entries := applied() - before
		w.must(0 < entries && entries <= rounds, "a shard has logged %d entries, and there was time for %d rounds", entries, rounds)
	})
}
