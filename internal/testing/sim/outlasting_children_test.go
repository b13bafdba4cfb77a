package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A cancelled root ends at once, while its child waits for a listener that no worker serves.
func TestAChildThatOutlastsItsRootIsFoundByBusinessID(t *testing.T) {
	t.Parallel()
	var found *api.Found
	withSleepers(t, 1, func(w *world) {
		w.deploy(sketched("claim", "approve: userTask; with userTask; listen canceling unserved\nstart -> approve"))
		w.deploy(sketched("order", "c: callActivity; call claim\nstart -> c"))
		root := w.command(startAt("order", "O-1", "")).Key
		w.cancelInstance(root)
		find := func(c *api.Condition) *api.Found {
			return w.askAllShards(searchFor(api.Search_INSTANCES, c)).GetFound()
		}
		byID := textIs(api.FieldBusinessID, "O-1")
		w.leap(retention - time.Hour)
		w.must(len(find(byID).Items) == 2, "while the root is kept, the search finds %v", find(byID))
		w.leap(2 * time.Hour)
		w.sleep(10 * time.Second)
		left := find(keyIs(api.FieldRootKey, root)).Items
		w.must(len(left) == 1 && left[0].Instance.State == api.State_ACTIVE, "the tree has %v", left)
		found = find(byID)
	})
	require.Len(t, found.Items, 1, "the active child is missed")
}
