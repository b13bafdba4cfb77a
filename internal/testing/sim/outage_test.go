package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A doomedCell is the last of three, which has at most one replica of the catalog. The cluster has no other clients, so
// most of its nodes do not talk to each other.
type doomedCell struct {
	*world
	cell      []*node
	shards    []uint64
	slots     []uint32
	outsiders []*node
}

func withDoomedCell(t *testing.T, name string, script func(doomedCell)) {
	eachSeed(t, name, func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 9)
		p.cores = 2
		runScript(t, p, func(w *world) {
			w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"),
				sketched("summoned", "start: startEvent; message summons\nwork: serviceTask; job long\nstart -> work -> end"))
			groups := w.groups()
			d := doomedCell{world: w, cell: groups[len(groups)-1].nodes}
			d.outsiders = w.others(d.cell...)
			for _, shard := range w.catalog().Shards {
				if slices.Contains(w.nodesOf(w.catalog(), shard.Replicas), d.cell[0]) {
					d.shards = append(d.shards, shard.Id)
					d.slots = append(d.slots, shard.FirstSlot)
				}
			}
			slices.Sort(d.shards)
			w.sleep(6 * time.Second)
			for _, via := range w.nodes[1:] { // The first node has never used these shards.
				all(w, d.slots, func(slot uint32) { w.readShard(via, slot) })
			}
			w.sleep(5 * time.Second)
			script(d)
		})
	})
}

func (d doomedCell) has(key uint64) bool {
	return slices.Contains(d.shards, d.shardOf(record.Key(key)).id)
}

// eachOutage runs a script for each way in which the cell can lose its majority.
func eachOutage(t *testing.T, script func(d doomedCell, strike func() (live []*node, mend func()))) {
	for victims := 2; victims <= 3; victims++ {
		withDoomedCell(t, fmt.Sprint(victims, "-killed"), func(d doomedCell) {
			script(d, func() ([]*node, func()) {
				return d.others(d.cell[:victims]...), d.stopAll(record.Kill, d.cell[:victims]...)
			})
		})
	}
	withDoomedCell(t, "split", func(d doomedCell) {
		script(d, func() ([]*node, func()) {
			healFirst := d.sever(d.cell[:1], d.cell[1:])
			healRest := d.sever(d.cell[1:2], d.cell[2:])
			return d.nodes, func() {
				healFirst()
				healRest()
			}
		})
	})
}

func (w *world) mustAnswerWithin(limit time.Duration, via *node, req *api.Request, code api.Code) *api.Response {
	began := w.now
	_, response := w.exchange(via, req)
	w.must(response.GetCode() == code && w.now-began <= limit, "%v through %s got %v after %s", req, via, response, w.now-began)
	return response
}

// mustServe demands that each of the cell's shards answers a write through each of some nodes.
func (d doomedCell) mustServe(nodes []*node) {
	all(d.world, nodes, func(via *node) {
		all(d.world, d.slots, func(slot uint32) {
			d.mustAnswerWithin(5*time.Second, via, cancellation(keys.New(slot, 1<<30)), api.Code_NOT_FOUND)
		})
	})
}

const atOnce = 100 * time.Millisecond

func TestAShardWithoutAMajorityIsRefusedAtOnceUntilItIsBack(t *testing.T) {
	t.Parallel()
	eachOutage(t, func(d doomedCell, strike func() ([]*node, func())) {
		doomed := without(d.startMany("long", 60), func(key uint64) bool { return !d.has(key) })
		live, mend := strike()
		d.sleep(5 * time.Second)
		// Without a survivor to ask, a node that has sent the cell nothing must wait for itself.
		first := time.Second
		if len(live) == len(d.outsiders) {
			first = 4 * time.Second
		}
		all(d.world, live, func(via *node) {
			d.mustAnswerWithin(first, via, cancellation(doomed[0]), api.Code_UNAVAILABLE)
			d.sleep(time.Second)
			for _, key := range doomed {
				d.mustAnswerWithin(atOnce, via, cancellation(key), api.Code_UNAVAILABLE)
				d.mustAnswerWithin(atOnce, via, &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}, api.Code_UNAVAILABLE)
			}
			found := d.mustAnswerWithin(atOnce, via, &api.Request{Op: &api.Request_Search{Search: &api.Search{Limit: 1}}}, api.Code_OK)
			counted := d.mustAnswerWithin(atOnce, via, &api.Request{Op: &api.Request_Count{Count: new(api.Count)}}, api.Code_OK)
			for _, coverage := range []*api.Coverage{found.GetFound().Coverage, counted.GetCounts().Coverage} {
				d.must(slices.Equal(coverage.MissingShards, d.shards), "shards %v are down, and %v are missing", d.shards, coverage.MissingShards)
			}
		})
		d.sleep(10 * time.Second)
		mend()
		d.must(d.eventually(time.Minute, func() bool {
			return !slices.ContainsFunc(d.shards, func(id uint64) bool { return !slices.ContainsFunc(d.cell, func(n *node) bool { return n.leads(id) }) })
		}), "the shards elect no leaders")
		d.mustServe(d.outsiders)
		d.sleep(10 * time.Second)
		got := d.pollFor(d.nodes[0], "long", 60, time.Minute)
		d.must(got == 60, "every cancellation was refused, but only %d of 60 instances have their jobs", got)
	})
}

func TestAShardThatCannotElectIsRefusedAtOnceAfterOneFullWait(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "reboot-beside-dead", func(d doomedCell) {
		d.stop(record.Kill, d.cell[0])
		d.comeBack(record.Reboot, d.cell[1], nil)
		d.sleep(5 * time.Second)
		for _, limit := range []time.Duration{8 * time.Second, atOnce} {
			d.mustAnswerWithin(limit, d.outsiders[0], cancellation(keys.New(d.slots[0], 1)), api.Code_UNAVAILABLE)
			d.sleep(time.Second)
		}
	})
}

func TestHintsFromDeadShardsKeepNoWorkerFromOtherJobs(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "2-killed", func(d doomedCell) {
		via := d.outsiders[1]
		d.pollFor(via, "long", 1, time.Second) // Every shard hears of this worker, and then tells its node of jobs.
		d.startMany("long", 400)
		d.sleep(500 * time.Millisecond)
		d.stopAll(record.Kill, d.cell[:2]...)
		got := d.pollFor(via, "long", 200, 6*time.Second)
		d.must(got >= 200, "the worker got %d jobs", got)
	})
}

func TestAShardThatCanBeServedIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	restartEach := func(d doomedCell) {
		for _, n := range d.cell {
			restart := d.stop(record.Kill, n)
			d.sleep(5 * time.Second)
			restart()
			d.awaitReady()
		}
	}
	for name, fault := range map[string]func(d doomedCell){
		"rolling-restart": restartEach,
		"link-in-cell":    func(d doomedCell) { d.sever(d.cell[:1], d.cell[1:2]) },
		"links-to-two":    func(d doomedCell) { d.sever(d.outsiders, d.cell[:2]) },
		"links-to-all":    func(d doomedCell) { d.sever(d.outsiders[:2], d.cell) },
		"with-the-minority": func(d doomedCell) {
			d.sever([]*node{d.outsiders[0], d.outsiders[1], d.cell[0]}, d.cell[1:])
		},
		"cut-off-and-restarts": func(d doomedCell) {
			d.sever(d.outsiders[1:2], d.cell)
			d.sleep(5 * time.Second)
			restartEach(d)
		},
		"brief-pause-of-all": func(d doomedCell) {
			d.sleep(5900 * time.Millisecond)
			all(d.world, d.cell, func(n *node) { d.pause(n, 2*time.Second) })
		},
	} {
		for _, gap := range []time.Duration{300 * time.Millisecond, 6 * time.Second} {
			withDoomedCell(t, fmt.Sprint(name, "-", gap), func(d doomedCell) {
				d.meanwhile(0, func() { fault(d) })
				for end := d.now + 20*time.Second; d.now < end; {
					d.sleep(gap)
					d.mustServe(d.outsiders[:3])
				}
			})
		}
	}
}

func TestARequestThatNeedsNoParticularShardGoesToALiveOne(t *testing.T) {
	t.Parallel()
	eachOutage(t, func(d doomedCell, strike func() ([]*node, func())) {
		const each = 10
		live, mend := strike()
		d.sleep(5 * time.Second)
		all(d.world, live, func(via *node) {
			for range each {
				d.mustAnswerWithin(5*time.Second, via, startOf("long"), api.Code_OK)
				d.mustAnswerWithin(5*time.Second, via, publication("summons", "", 0), api.Code_OK)
			}
		})
		refused := 0
		for range 30 {
			named := startOf("long")
			named.RequestId = d.fresh("id")
			_, response := d.exchange(live[0], named)
			if response.GetCode() == api.Code_UNAVAILABLE {
				refused++
			}
		}
		d.must(refused > 0, "starts with their clients' own ids have left their shards")
		mend()
		d.awaitReady()
		want := 2*each*len(live) + 30 - refused
		got := d.pollFor(d.nodes[0], "long", want+1, 15*time.Second)
		d.must(got == want, "%d requests were acknowledged, and %d instances started", want, got)
	})
}

// The shard logs the starts, but no reply gets out before it dies.
func TestAStartThatIsInDoubtStaysWithItsShard(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "2-killed", func(d doomedCell) {
		const starts = 60
		via := d.outsiders[1]
		all(d.world, make([]int, starts), func(int) { d.mustAnswerWithin(time.Second, via, startOf("long"), api.Code_OK) })
		heal := d.cut(d.cell, d.outsiders)
		var restart func()
		d.meanwhile(0, func() {
			d.sleep(200 * time.Millisecond)
			restart = d.stopAll(record.Kill, d.cell[:2]...)
			heal()
		})
		codes := map[api.Code]int{}
		all(d.world, make([]int, starts), func(int) {
			_, response := d.exchange(via, startOf("long"))
			codes[response.GetCode()]++
		})
		d.must(codes[api.Code_UNKNOWN] > 0 && codes[api.Code_UNKNOWN]+codes[api.Code_OK] == starts, "the starts got %v", codes)
		restart()
		d.awaitReady()
		got := d.pollFor(via, "long", 2*starts+1, 15*time.Second)
		d.must(got <= 2*starts && got > starts+codes[api.Code_OK], "the later starts got %v, and there are %d instances", codes, got)
	})
}

func TestAChildsIncidentIsAcknowledgedWhileTheShardOfItsParentIsDown(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "", func(d doomedCell) {
		d.deploy(sketched("fleet", "legs: callActivity; call long; each x =for i in 1..12 return i\nstart -> legs"))
		var parent uint64
		var jobs []*api.Job
		for parent == 0 || !d.has(parent) {
			parent = d.startMany("fleet", 1)[0]
			for jobs = nil; len(jobs) < 12; {
				jobs = append(jobs, d.takeJobs("long")...)
			}
		}
		mend := d.stopAll(record.Kill, d.cell[:2]...)
		jobs = without(jobs, func(job *api.Job) bool { return d.has(job.Key) })
		failure := func(job *api.Job, retries int32) *api.Request {
			return &api.Request{RequestId: "failure", Op: &api.Request_FailJob{FailJob: &api.FailJob{JobKey: job.Key, Retries: retries}}}
		}
		d.mustAnswerWithin(atOnce, d.outsiders[0], failure(jobs[0], 2), api.Code_OK)
		for _, job := range jobs[1:] {
			d.mustAnswerWithin(750*time.Millisecond, d.outsiders[0], failure(job, 0), api.Code_OK)
			d.must(d.describe(job.InstanceKey).Summary.HasIncident, "the failure has not taken effect")
		}
		mend()
		d.sleep(10 * time.Second)
		shown := d.command(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: parent}}})
		d.must(shown.GetInstance().Summary.HasIncident, "the parent of %d failed jobs shows no incident", len(jobs))
	})
}

// All instances are of one process. A timer leads each to a wait for its own signal, and to a deadline.
func TestOnlyTheCallTreesThatWaitForTheShardOfASignalHaveLateTimers(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "", func(d doomedCell) {
		d.deploy(sketched("lookout", "nap: intermediateCatchEvent; duration PT5S\nrest: serviceTask; job rest\n"+
			"hear: boundaryEvent; on rest; signal =name\ndue: boundaryEvent; on rest; duration PT2S\nstart -> nap -> rest"))
		instances := map[bool][]uint64{}
		for len(instances[true]) < 5 || len(instances[false]) < 5 {
			name := d.fresh("port")
			if key := d.startWith("lookout", fmt.Sprintf(`{"name":%q}`, name)); !d.has(key) {
				isDoomed := slices.Contains(d.shards, d.shardOfBox(name).id)
				instances[isDoomed] = append(instances[isDoomed], key)
			}
		}
		mend := d.stopAll(record.Kill, d.cell[:2]...)
		d.sleep(12 * time.Second)
		d.mustEachHave(instances[false], record.TimerFired, times(2))
		d.mustEachHave(instances[true], record.TimerFired, times(1))
		mend()
		d.sleep(15 * time.Second)
		d.mustEachHave(instances[true], record.TimerFired, times(2))
	})
}

func TestAMessageOnOfferToASilentShardDoesNotReadAsBuffered(t *testing.T) {
	t.Parallel()
	withDoomedCell(t, "", func(d doomedCell) {
		d.deploy(sketched("taker", "take: receiveTask; message m =box\nstart -> take"))
		var box string
		var instance, previous uint64
		for instance == 0 || !d.has(instance) || d.has(previous) {
			box = d.fresh("box")
			previous = d.command(publication("other", box, 0)).Key
			instance = d.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "taker", Variables: fmt.Appendf(nil, `{"box":%q}`, box)}}}).Key
		}
		defer d.stopAll(record.Kill, d.cell...)()
		d.mustAnswerWithin(8*time.Second, d.outsiders[0], publication("m", box, time.Hour), api.Code_UNKNOWN)
		message := keys.New(keys.Slot(previous), keys.Block(previous)+1)
		d.mustAnswerWithin(5*time.Second, d.outsiders[0], &api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: message}}}, api.Code_UNAVAILABLE)
	})
}
