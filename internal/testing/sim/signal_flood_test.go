package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func broadcastOf(name string, variables []byte) *api.Request {
	return &api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: name, Variables: variables}}}
}

func startOf(process string) *api.Request {
	return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: process}}}
}

func TestAFloodOfOneSignalIsRefusedAloneAndWhatIsAcceptedArrivesInTime(t *testing.T) {
	t.Parallel()
	const listeners, signals = 6, 200
	const listener = `
host: serviceTask; job never
news: boundaryEvent; on host; non-interrupting; signal %s
costly: scriptTask; script n =count(for i in 1..10000 return i)
start -> host
news -> costly -> end`
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		for _, name := range []string{"flooded", "quiet"} {
			w.deploy(sketched(name, fmt.Sprintf(listener, name)))
			for range listeners {
				w.command(startOf(name))
			}
		}
		send := func(name string) (accepted bool) {
			sent := w.now
			_, response := w.exchange(w.anyNode(), broadcastOf(name, nil))
			if response.Code == api.Code_RESOURCE_EXHAUSTED {
				return false
			}
			w.sleep(sent + 5*time.Second - w.now)
			status := w.command(&api.Request{Op: &api.Request_GetSignal{GetSignal: &api.GetSignal{SignalKey: response.Key}}}).GetSignal()
			w.must(status.GetDelivered() == listeners, "5 s after it was sent, a signal's status is %v", status)
			return true
		}
		w.must(send("flooded"), "the first signal was refused")

		refused := 0
		for range signals {
			w.meanwhile(100*time.Millisecond, func() {
				if !send("flooded") {
					refused++
				}
			})
		}
		w.sleep(100 * time.Millisecond)
		w.must(send("quiet"), "a signal of another name was refused")
		w.must(w.eventually(time.Minute, w.storyTasks.idle), "the flood does not end")
		w.must(refused > 0 && refused < signals, "%d of %d signals were refused", refused, signals)
		w.must(send("flooded"), "the name is still refused after the flood")
	})
	require.Empty(t, w.failures)
}

// The signal cannot be acknowledged, because it leads to a child for which the disks have no room. The shard
// of its name is well all the same, so no other shard needs to hear of it.
func TestASlowSignalTouchesNoShardWithoutSubscribers(t *testing.T) {
	t.Parallel()
	const size = 512 << 10
	w := simulate(t, reliablePlan(*firstSeed, 9), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(
			sketched("parent", "news: intermediateCatchEvent; signal slow\ncall: callActivity; call child propagateAllParentVariables false; each x =[1]\nstart -> news -> call"),
			sketched("child", "more: intermediateCatchEvent; signal more\nstart -> more"))
		parent := w.command(startOf("parent")).Key
		nameShard := w.shardOf(record.Key(keys.New(keys.SlotOf(w.catalog().Salt, "slow"), 1)))
		uninvolved := w.others(slices.Concat(nameShard.nodes, w.shardOf(record.Key(parent)).nodes)...)[0]
		for _, n := range w.nodes {
			n.space.tight = true
		}
		w.sleep(3 * time.Second)

		before := uninvolved.spent.bytes
		_, response := w.exchange(nameShard.nodes[0], broadcastOf("slow", fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", size))))
		w.must(response.Code == api.Code_UNKNOWN, "the signal got %v", response)
		w.must(uninvolved.spent.bytes-before < size, "%s carried %d bytes", uninvolved, uninvolved.spent.bytes-before)
	})
	require.Empty(t, w.failures)
}
