package export

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A restore or an accepted loss takes back a shard's last commits, and gives the versions of their events to others. Each
// row has the number of its commit, and the feed names the last commit that was kept. The rows after that go to
// millrace_lost_events, in the transaction that sets the cursor back.

// moveLost moves the rows that the rest of a DELETE statement selects, and returns how many they are.
func moveLost(ctx context.Context, tx pgx.Tx, selection string, args ...any) (int64, error) {
	moved, err := tx.Exec(ctx, "WITH lost AS (DELETE FROM millrace_events "+selection+" RETURNING millrace_events.*) "+
		"INSERT INTO millrace_lost_events ("+columns+") SELECT "+columns+" FROM lost", args...)
	return moved.RowsAffected(), err
}

// moveAfter moves the rows of a cursor's slots that come after a commit.
func moveAfter(ctx context.Context, tx pgx.Tx, cursor string, kept uint64) (int64, error) {
	first, last := keysOf(cursor)
	const ofSlots = "WHERE process_instance_key BETWEEN $1 AND $2 AND time >= $3 AND commit_number"
	// No lost row is older than one that was kept. A recent one of those spares reading the whole table. That does not hold
	// for an export of some processes, to which a migration brings old events.
	const ifWhole = " AND EXISTS (SELECT FROM millrace_export WHERE scope->'processes'->0 IS NULL)"
	since := time.Unix(0, 0)
	for _, back := range []time.Duration{time.Hour, 24 * time.Hour, 30 * 24 * time.Hour} {
		err := tx.QueryRow(ctx, "SELECT time FROM millrace_events "+ofSlots+" <= $4"+ifWhole+" LIMIT 1", first, last, time.Now().Add(-back), kept).Scan(&since)
		if err == nil {
			break
		}
		if !errors.Is(err, pgx.ErrNoRows) {
			return 0, err
		}
	}
	return moveLost(ctx, tx, ofSlots+" > $4", first, last, since.Add(-time.Hour), kept)
}

// moveUnnumberedAfter is moveAfter for the rows of an earlier release, which have no commit. A shard's time never goes
// back, so it goes by the time of the last event that was kept.
func (e *exporter) moveUnnumberedAfter(ctx context.Context, tx pgx.Tx, cursor string, kept uint64) (int64, error) {
	first, last := keysOf(cursor)
	const ofSlots = "WHERE process_instance_key BETWEEN $1 AND $2 AND commit_number IS NULL"
	var hasAny bool
	if err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM millrace_events "+ofSlots+")", first, last).Scan(&hasAny); err != nil || !hasAny {
		return 0, err
	}
	at, isKnown, err := e.timeOfLastEvent(ctx, cursor, kept)
	if !isKnown {
		return 0, err
	}
	rows, _ := tx.Query(ctx, selectBorderlines+ofSlots+" AND time = $3 GROUP BY 1", first, last, at)
	borderlines, err := pgx.CollectRows(rows, pgx.RowToStructByPos[borderline])
	if err != nil {
		return 0, err
	}
	moved, err := e.moveUnlessInJournals(ctx, tx, borderlines, at)
	if err != nil {
		return 0, err
	}
	late, err := moveLost(ctx, tx, ofSlots+" AND time > $3", first, last, at)
	return moved + late, err
}

// timeOfLastEvent reads ever further back from a commit. The time is not known if retention has passed that event.
func (e *exporter) timeOfLastEvent(ctx context.Context, cursor string, commit uint64) (at time.Time, isKnown bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, readFor)
	defer cancel()
	from, _ := rest.ParseFeedCursor(cursor) // The feed has given it.
	from.Steps = 0
	from.Events = 0
	for back := uint64(1); ; back *= 8 {
		from.Progress.Change = commit - min(commit, back)
		isTrimmed := false
		for next := from; next.Progress.Change < commit; {
			page, err := e.Read(ctx, rest.FeedCursorOf(next), true)
			for i := 0; err == nil && i < len(page.Events) && page.Provenance.Commits[i] <= commit; i++ {
				at, err = time.Parse(time.RFC3339, string(page.Events[i].Time))
			}
			if err != nil {
				return at, false, err
			}
			isTrimmed = isTrimmed || page.Lost
			next, _ = rest.ParseFeedCursor(page.Cursor)
		}
		if !at.IsZero() || isTrimmed || back >= commit {
			return at, !at.IsZero() || !isTrimmed, nil
		}
	}
}

// keysOf returns the first and the last instance key of a cursor's slots.
func keysOf(cursor string) (first, last int64) {
	at, _ := rest.ParseFeedCursor(cursor) // The feed has given it.
	return int64(keys.New(at.Progress.FirstSlot, 0)), int64(keys.New(at.Progress.LastSlot, 0) + keys.New(1, 0) - 1)
}

// moveReplaced moves the rows of an earlier release whose versions come again. Those have no commit by which to tell sooner.
func moveReplaced(ctx context.Context, tx pgx.Tx, events []rest.FeedEvent) error {
	var instances, versions []int64
	for i, e := range events {
		if i == 0 || e.ProcessInstanceKey != events[i-1].ProcessInstanceKey {
			instances = append(instances, int64(e.ProcessInstanceKey))
			versions = append(versions, int64(e.Version))
		}
	}
	_, err := moveFrom(ctx, tx, instances, versions)
	return err
}

// moveFrom moves the rows without a commit of some instances, each from a version on.
func moveFrom(ctx context.Context, tx pgx.Tx, instances, versions []int64) (int64, error) {
	if len(instances) == 0 {
		return 0, nil
	}
	return moveLost(ctx, tx, `USING unnest($1::bigint[], $2::bigint[]) AS again (instance, first)
		WHERE process_instance_key = again.instance AND version >= again.first AND commit_number IS NULL`, instances, versions)
}
