package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestOneBrokenLinkLetsTheCatalogComeToRest(t *testing.T) {
	t.Parallel()
	for _, ends := range [][2]int{{2, 3}, {0, 1}} {
		runScript(t, movingPlan(*firstSeed, 5), func(w *world) {
			w.spawn(func() { w.block(record.Partition, w.nodes[ends[0]:][:1], w.nodes[ends[1]:][:1], time.Hour) })
			w.sleep(90 * time.Second)
			before := w.catalog().Version()
			w.sleep(time.Minute)
			w.must(w.catalog().Version()-before < 8, "the catalog has grown from %d to %d", before, w.catalog().Version())
		})
	}
}

func TestADamagedDeploymentIsRepairedFromTheCatalogsOwnStore(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(*firstSeed, 1), func(w *world) {
		w.deploy(sketched("long", "work: serviceTask; job long\nstart -> work -> end"))
		cached := func() *inode {
			return w.nodes[0].process.files.root.find(fmt.Sprintf("%s/catalog/%08d", dataDir, w.catalog().Version()))
		}
		sound := bytes.Clone(cached().data)
		cached().write(len(sound)/2, []byte{sound[len(sound)/2] ^ 1})
		w.must(w.eventually(time.Minute, func() bool { return bytes.Equal(cached().data, sound) }), "the file stays damaged")
		response := w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "long"}}})
		w.must(response.GetCode() == api.Code_OK, "a start got %v", response)
	})
}
