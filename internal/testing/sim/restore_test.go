package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// inLife runs a script on a cluster of one that begins from a backup, if one is named.
func inLife(t *testing.T, p plan, life uint64, backup string, script func(*world)) {
	p.seed += life << 40
	if backup != "" {
		p.restore = backupDir + "/" + backup
	}
	require.Empty(t, simulate(t, p, logs(), func(w *world) {
		w.names = int(life * 1000)
		w.awaitReady()
		w.persist(w.survey)
		script(w)
	}).failures)
}

// Each cluster is backed up before it does anything, and the first backup is restored twice.
func TestARestoredClusterUsesNoKeyThatWasHandedOutAfterTheBackup(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-node", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 1)
		blocks := map[uint64]bool{}
		definitions := map[uint64]bool{}
		deployments := map[uint64]bool{}
		backups := []string{""}
		for life, from := range []int{0, 1, 2, 1} {
			inLife(t, p, uint64(life), backups[from], func(w *world) {
				if life == 0 {
					w.open()
				}
				backups = append(backups, w.awaitBackup(w.beginBackup()).Name)
				w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: life}))
				definition := w.catalog().Process(revised, 0).Definition.Key
				w.must(!definitions[definition], "the definition key %d is used again", definition)
				definitions[definition] = true
				deployed := w.deploy(sketched(fmt.Sprint("of-life-", life), "start -> end")).Key
				w.must(!deployments[deployed], "the deployment key %d is used again", deployed)
				deployments[deployed] = true
				block := keys.Block(uint64(w.mustStart(record.Request{Process: revised})))
				w.must(!blocks[block], "the block %d is used again", block)
				blocks[block] = true
			})
		}
	})
}

func TestEachRestoreOfAClustersBackupsGetsItsOwnRangeOfKeys(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	var backups []string
	inLife(t, p, 0, "", func(w *world) {
		for range 2 {
			backups = append(backups, w.awaitBackup(w.beginBackup()).Name)
		}
	})
	var generations []uint32
	for life, from := range []int{1, 1, 0} {
		inLife(t, p, uint64(life+1), backups[from], func(w *world) { generations = append(generations, w.catalog().Restored().Generation) })
	}
	require.Equal(t, []uint32{1, 2, 3}, generations)
}

func TestARestoredClusterGoesOnWithTheOldCursorsOfTheFeed(t *testing.T) {
	t.Parallel()
	eachSeed(t, "1-node", func(t *testing.T, seed uint64) {
		read := func(w *world, cursor *api.FeedCursor, acceptLoss bool) *api.Response {
			_, response := w.ask(&api.Request{Op: &api.Request_ReadFeed{ReadFeed: &api.ReadFeed{Cursor: cursor, AcceptLoss: acceptLoss}}})
			return response
		}
		p := reliablePlan(seed, 1)
		var backup string
		var before, after, ofSibling *api.FeedCursor
		inLife(t, p, 0, "", func(w *world) {
			w.open()
			w.startWaiters()
			before = read(w, nil, false).GetFeed().Next
			backup = w.awaitBackup(w.beginBackup()).Name
			w.startWaiters()
			after = read(w, before, false).GetFeed().Next
		})
		inLife(t, p, 1, backup, func(w *world) {
			w.startWaiters()
			w.startWaiters()
			w.must(read(w, after, false).Code == api.Code_INVALID_STATE, "a cursor from after the backup goes on unawares")
			unbroken := read(w, before, false).GetFeed()
			resumed := read(w, after, true).GetFeed()
			w.must(!unbroken.Lost && resumed.Lost && len(resumed.Steps) > 0, "the pages are %v and %v", unbroken, resumed)
			w.must(fmt.Sprint(unbroken.Steps) == fmt.Sprint(resumed.Steps), "the two cursors get different events")
			ofSibling = resumed.Next
			w.must(read(w, ofSibling, false).Code == api.Code_OK, "the cursor is set back again")
		})
		inLife(t, p, 2, backup, func(w *world) {
			w.must(read(w, ofSibling, true).Code == api.Code_INVALID_ARGUMENT, "the cursor of another restore is taken")
		})
	})
}
