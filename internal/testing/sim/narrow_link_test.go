package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestSnapshotsCrossANarrowLinkOnce(t *testing.T) {
	t.Parallel()
	const instances, each, bytesPerSecond = 120, 100 << 10, 1 << 20
	const stored = 2 * instances * each // The variables are in the journal and in the instance snapshot.
	for name, arrive := range map[string]func(w *world) *node{
		"wiped": func(w *world) *node {
			n := w.nodes[2]
			n.kill()
			n.disk.replace(dataDir, nil)
			n.revive()
			return n
		},
		"new": func(w *world) *node { return w.join(1)[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := reliablePlan(*firstSeed, 3)
			p.cores = 2
			p.sizes.CheckpointBytes = 16 << 20
			w := simulate(t, p, logs(), func(w *world) {
				w.open()
				w.awaitReady()
				w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
				for range instances {
					response := w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long", Variables: w.noise(each)}}})
					w.must(response.Code == api.Code_OK, "a start got %v", response)
				}
				w.sleep(15 * time.Second)

				n := arrive(w)
				n.narrow.bytesPerSecond = bytesPerSecond
				var longest time.Duration
				began := w.now
				done := w.eventually(time.Minute, func() bool {
					longest = max(longest, n.narrow.backlog(w.now))
					return w.now-began > 10*time.Second && n.ready() && w.atRest()
				})
				w.must(done, "the transfers have not ended after %d bytes", n.narrow.carried)
				w.must(n.narrow.carried > stored/4 && n.narrow.carried < stored*5/4, "the link carried %d bytes", n.narrow.carried)
				w.must(longest < 600*time.Millisecond, "heartbeats were held up for %s", longest)
			})
			require.Empty(t, w.failures)
		})
	}
}
