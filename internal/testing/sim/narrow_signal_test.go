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

const narrowListener = `
host: serviceTask; job never
news: boundaryEvent; on host; non-interrupting; signal narrow
start -> host
news -> end`

// startWhere starts listeners until one is on a shard that suits, and cancels the others.
func (w *world) startWhere(suits func(group) bool) record.Key {
	for {
		key := w.command(startOf("listener")).Key
		if suits(w.shardOf(record.Key(key))) {
			return record.Key(key)
		}
		w.command(&api.Request{Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}})
	}
}

func (w *world) signalsReceived(key record.Key) (count int) {
	_, events := w.journal(key)
	for _, e := range events {
		if e.Type == "SIGNAL_RECEIVED" {
			count++
		}
	}
	return count
}

// The name's shard can commit the signal and nothing after it. Its next leader therefore sends the signal
// again, long after the acknowledgement.
func TestASignalIsAcknowledgedAfterTwoCommitsAndItsRepeatReachesNobody(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, fmt.Sprint(stop), func(t *testing.T, seed uint64) {
			runScript(t, reliablePlan(seed, 6), func(w *world) {
				w.deploy(sketched("listener", narrowListener))
				named := w.shardOf(record.Key(keys.New(keys.SlotOf(w.catalog().Salt, "narrow"), 1)))
				leader := named.nodes[0]
				w.must(w.eventually(time.Minute, func() bool { return leader.replica(named.id).Leading }), "%s does not lead", leader)
				early := w.startWhere(func(g group) bool { return !slices.Contains(g.nodes, leader) })
				listening := w.shardOf(early)

				// The envelope is on its way for so long that the name's shard can be broken up meanwhile.
				w.eachLink([]*node{leader}, listening.nodes, func(l *link) { l.lastArrival = w.now + 200*time.Millisecond })
				var restart func()
				w.after(100*time.Millisecond, func() { restart = w.stopAll(stop, named.nodes[1:]...) })
				signal := broadcastOf("narrow", nil)
				signal.RequestId = "once"
				_, acknowledged := w.exchange(leader, signal)
				w.must(acknowledged.GetCode() == api.Code_OK, "the signal got %v", acknowledged)
				w.must(w.signalsReceived(early) == 1, "the acknowledged signal has not reached its subscriber")

				restartLeader := w.stop(stop, leader)
				late := w.startBeside(early, "listener")
				restart()
				restartLeader()
				w.must(w.sendUntilAnswered(signal, w.nodes...).Key == acknowledged.Key, "the repeat got another key")
				status := &api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: acknowledged.Key}}}
				w.must(w.eventually(time.Minute, func() bool { return w.command(status).GetSignal().Complete }), "the signal is never complete")
				w.must(w.signalsReceived(early) == 1 && w.signalsReceived(late) == 0, "the signal was delivered again")
			})
		})
	}
}

// startBeside starts an instance on the shard of another, and needs no other shard for that.
func (w *world) startBeside(other record.Key, process string) record.Key {
	for {
		id := w.fresh("neighbour")
		if slot := keys.SlotOf(w.catalog().Salt, id); w.shardOf(record.Key(keys.New(slot, 1))).id == w.shardOf(other).id {
			return record.Key(w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: process, BusinessId: id}}}).Key)
		}
	}
}

func TestTheStatusOfAnAcknowledgedSignalIsComplete(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 6), func(w *world) {
		w.deploy(sketched("listener", narrowListener))
		named := w.shardOf(record.Key(keys.New(keys.SlotOf(w.catalog().Salt, "narrow"), 1)))
		for range 20 {
			w.startWhere(func(g group) bool { return g.id != named.id })
			signal := broadcastOf("narrow", nil)
			signal.RequestId = w.fresh("signal")
			_, acknowledged := w.exchange(named.nodes[0], signal)
			_, read := w.exchange(named.nodes[0], &api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: acknowledged.Key}}})
			w.must(read.GetSignal().GetComplete() && read.GetSignal().Delivered > 0, "the acknowledged signal reads as %v", read)
		}
	})
}
