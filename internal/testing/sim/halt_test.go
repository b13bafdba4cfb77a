package sim

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	shardrecord "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// plantBug starts an instance with a timer, and makes its row unreadable on all replicas alike, so
// that whatever loads it panics. The instance is in no record, since no promise can hold for it.
func (w *world) plantBug(timer time.Duration) (instance, shard uint64) {
	w.expectsPanics = true
	start := w.waiter()
	start.Delay = timer
	_, response := w.ask(requestFor(start))
	instance = response.Key
	shard = w.catalog().Owner(keys.Slot(instance)).Id
	w.sleep(3 * w.sizes.CheckpointEvery)
	var restarts []func()
	for _, n := range w.nodes {
		restarts = append(restarts, w.stop(record.Kill, n))
		const instanceTable = 12
		rows := w.openStore(n, n.disk, int(shard))
		key := keys.AppendByAge([]byte{instanceTable}, instance)
		w.must(rows.Get(key) != nil, "%s has not checkpointed instance %d", n, instance)
		rows.Put(key, []byte{0})
		w.must(rows.Freeze(rows.Durable()).Write() == nil && rows.Close() == nil, "cannot plant a row")
	}
	for _, restart := range restarts {
		restart()
	}
	w.awaitReady()
	return instance, shard
}

// awaitHalt waits until some nodes' replicas of a shard have halted, and returns what the last says.
func (w *world) awaitHalt(limit time.Duration, shard uint64, nodes []*node) (whyNotReady string) {
	for _, n := range nodes {
		hasHalted := func() bool {
			health, _ := n.health()
			for _, r := range health.Replicas {
				if r.Group == shard {
					whyNotReady = r.Trouble
					return r.Halted && strings.Contains(whyNotReady, "has halted") && !n.ready()
				}
			}
			return false
		}
		w.must(w.eventually(limit, hasHalted), "the replica on %s has not halted, and says %q", n, whyNotReady)
	}
	return whyNotReady
}

// panics returns how often a node's replicas have panicked since it started.
func (n *node) panics() (count uint64) {
	health, _ := n.health()
	for _, r := range health.Replicas {
		count += r.Panics
	}
	return count
}

// setAside repeats the order until it has an answer, as the command line does.
func (w *world) setAside(via *node, shard uint64, order *shardrecord.SetAside) (response *api.Response) {
	w.eventually(time.Minute, func() bool {
		response, _ = await(&w.scheduler, clientTimeout, func(give func(*api.Response)) { via.process.engine.SetAside(shard, order, give) })
		return response.Code != api.Code_UNKNOWN && response.Code != api.Code_UNAVAILABLE
	})
	return response
}

func (w *world) mustSetAside(via *node, shard uint64, order *shardrecord.SetAside) {
	response := w.setAside(via, shard, order)
	w.must(response.Code == api.Code_OK, "setting %v aside got %v", order, response)
}

// named returns the number that a replica's status suggests for a flag.
func (w *world) named(whyNotReady, flag string) uint64 {
	match := regexp.MustCompile(flag + ` (\d+)`).FindStringSubmatch(whyNotReady)
	w.must(match != nil, "%q does not suggest %s", whyNotReady, flag)
	number, _ := strconv.ParseUint(match[1], 10, 64)
	return number
}

func TestAPanicHaltsOneShardUntilItsCauseIsSetAside(t *testing.T) {
	t.Parallel()
	eachSeed(t, "planted", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			const timer = 3 * time.Minute
			others := w.startWaiters()
			instance, shard := w.plantBug(timer)

			// A request makes the replicas panic. They stay halted while the third is away, and the other shards go on.
			restart := w.stop(record.Kill, w.nodes[2])
			w.sleep(5 * time.Second)
			cancel := func() *api.Request {
				return requestFor(record.Request{Op: record.Cancel, ID: "fatal", Target: record.Key(instance)})
			}
			e, _ := w.exchange(w.nodes[0], cancel())
			w.must(e.Status == http.StatusGatewayTimeout, "the fatal request got %s", e)
			whyNotReady := w.awaitHalt(10*time.Second, shard, w.nodes[:2])
			w.must(strings.Contains(whyNotReady, "unreadable row"), "%q does not give the cause", whyNotReady)
			panics := w.nodes[0].panics()
			for _, c := range others {
				if w.catalog().Owner(keys.Slot(uint64(c.Key))).Id != shard {
					w.mustKeep([]*record.Call{c})
				}
			}
			w.stop(record.Kill, w.nodes[1])()
			w.sleep(20 * time.Second)
			w.awaitHalt(time.Second, shard, w.nodes[:2])
			w.must(w.nodes[0].panics() == panics, "a halted replica keeps panicking")

			// The request is set aside, also for a replica that is restarted before its next checkpoint.
			w.mustSetAside(w.nodes[1], shard, &shardrecord.SetAside{Command: w.named(whyNotReady, "--command")})
			w.stop(record.Kill, w.nodes[0])()
			restart()
			w.awaitReady()
			e, _ = w.ask(cancel())
			w.must(e.Status == http.StatusConflict, "the repeat of the fatal request got %s", e)
			w.mustKeep(others)

			// The instance's timer halts the shard again. It is set aside while one replica is away.
			whyNotReady = w.awaitHalt(timer, shard, w.nodes)
			w.must(w.named(whyNotReady, "--instance") == instance, "%q does not name instance %d", whyNotReady, instance)
			restart = w.stop(record.Kill, w.nodes[2])
			w.mustSetAside(w.nodes[0], shard, &shardrecord.SetAside{Instance: instance})
			w.mustKeep(others)
			restart()
			w.awaitReady()
			e, _ = w.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: instance}}})
			w.must(e.Status == http.StatusNotFound, "reading the instance got %s", e)
			w.mustKeep(w.startWaiters())
		})
	})
}

func TestAPanicOutsideAnyEntryLeavesTimeToSetItsInstanceAside(t *testing.T) {
	t.Parallel()
	eachSeed(t, "view", func(t *testing.T, seed uint64) {
		mustHold(t, plainPlan(seed, 3), func(w *world) {
			others := w.startWaiters()
			instance, shard := w.plantBug(lasting)

			// A read panics each leader that it reaches, and the shard recovers by itself.
			w.exchange(w.nodes[0], &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: instance}}})
			w.must(w.nodes[0].panics()+w.nodes[1].panics()+w.nodes[2].panics() > 0, "the read did not panic")
			w.awaitReady()
			w.mustKeep(others)

			for _, n := range w.nodes {
				n.process.engine.SteerView(shard, shardhost.RebuildView, func(shardhost.ViewStatus, error) {})
			}
			w.sleep(time.Second)
			w.mustSetAside(w.nodes[1], shard, &shardrecord.SetAside{Instance: instance})
			// The answer says that the order is committed. A replica may panic until it has applied it.
			w.mustKeep(others)
			w.awaitReady()
			w.compareReplicas(w.groups()[shard])
			for _, n := range w.nodes {
				panics := n.panics()
				n.process.engine.SteerView(shard, shardhost.RebuildView, func(shardhost.ViewStatus, error) {})
				w.sleep(5 * time.Second)
				w.must(n.panics() == panics, "the view on %s still panics", n)
			}
		})
	})
}
