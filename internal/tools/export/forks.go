package export

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A fork is where a restored cluster's history of some slots leaves that of the cluster that was backed up.
type fork struct {
	From     string
	Commit   uint64
	Setbacks uint32
}

// forks are those of one cursor, by the restored cluster. They form a tree.
type forks map[string]fork

// changeCluster gives the cursors to another cluster, and keeps the fork of the one that they leave.
const changeCluster = `UPDATE millrace_cursors SET cluster = $1, due_at = now(), forks = CASE WHEN backup_commit IS NULL THEN forks
	ELSE forks || jsonb_build_object(cluster, jsonb_build_object('from', restored_from, 'commit', backup_commit, 'setbacks', backup_setbacks)) END
	FROM millrace_export`

// name reports whether a cluster is in the tree.
func (all forks) name(cluster string) bool {
	for restored, f := range all {
		if restored == cluster || f.From == cluster {
			return true
		}
	}
	return false
}

// lineOf returns the restored clusters among one and its ancestors.
func (all forks) lineOf(cluster string) (line []string) {
	for ; all[cluster].From != "" && !slices.Contains(line, cluster); cluster = all[cluster].From {
		line = append(line, cluster)
	}
	return line
}

// between returns the forks that only one of two clusters has taken.
func (all forks) between(a, b string) (taken []fork) {
	for cluster, f := range all {
		if slices.Contains(all.lineOf(a), cluster) != slices.Contains(all.lineOf(b), cluster) {
			taken = append(taken, f)
		}
	}
	return taken
}

// rollBackTo makes it a cursor of a related cluster, and moves away the events that this one has not.
func (c *cursor) rollBackTo(ctx context.Context, tx pgx.Tx, cluster string) (moved int64, err error) {
	var all forks
	if err := tx.QueryRow(ctx, "SELECT forks FROM millrace_cursors WHERE id = $1", c.ID).Scan(&all); err != nil {
		return 0, err
	}
	at, _ := rest.ParseFeedCursor(c.Cursor) // The feed has given it.
	taken := all.between(fmt.Sprintf("%016x", at.Cluster), cluster)
	if len(taken) == 0 {
		return 0, nil // The feed refuses it.
	}
	shared := taken[0].Commit
	for _, f := range taken {
		shared = min(shared, f.Commit)
		at.Setbacks = min(at.Setbacks, f.Setbacks)
	}
	common := min(int(at.Setbacks), len(at.Kept))
	shared = slices.Min(append([]uint64{shared}, at.Kept[common:]...))
	at.Kept = at.Kept[:common]
	at.Cluster, _ = strconv.ParseUint(cluster, 16, 64)
	if at.Progress.Change >= shared {
		at.Progress.Change = shared
		at.Steps = 0
		at.Events = 0
	}
	c.Cursor = rest.FeedCursorOf(at)
	return moveAfter(ctx, tx, c.Cursor, shared)
}
