package export

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// Going on after a restore.
//
// The problem: the database may have events from after the backup. The restored cluster has not, and gives their
// versions to other events.
//
// So one transaction hands the cursors to the new cluster and reads a page of each, which sets it back to the backup and
// moves the events after that to millrace_lost_events; see lost.go. If the backup is not of the cursors' own cluster,
// they are first set back to the last commit that the two share, where they mean the same in both; see forks.go.
//
// The rows of earlier releases have no commit. One well after the backup's time is lost for certain, and one near it is
// looked up in its journal.

// timeSlack is how far a shard's time can be from the clocks before its node reports that.
const timeSlack = 5 * time.Second

var errReplaced = errors.New("another cluster now answers at --address, as after a restore: start the export again")

// isOfAnotherCluster is for a cursor that the feed has just returned.
func isOfAnotherCluster(cursor, cluster string) bool {
	at, ok := rest.ParseFeedCursor(cursor)
	return ok && at.Cluster != 0 && fmt.Sprintf("%016x", at.Cluster) != cluster
}

// A borderline is an instance's exported events from near the backup's time, in order.
type borderline struct {
	Instance int64
	Versions []int64
	Times    []time.Time
}

const selectBorderlines = "SELECT process_instance_key, array_agg(version ORDER BY version), array_agg(time ORDER BY version) FROM millrace_events "

func (e *exporter) followRestore(ctx context.Context, tx pgx.Tx) error {
	// This also waits for the copies that still read the old cluster, and leaves them no cursor.
	if _, err := tx.Exec(ctx, "LOCK TABLE millrace_cursors"); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, changeCluster, e.Cluster); err != nil {
		return err
	}
	moved, err := e.moveByTime(ctx, tx)
	var hasLost bool
	for last := int64(0); err == nil; {
		var c cursor
		var count int64
		c, count, err = e.followCursor(ctx, tx, last)
		last = c.ID
		moved += count
		hasLost = hasLost || c.HasLost
	}
	switch {
	case !errors.Is(err, pgx.ErrNoRows):
		return err
	case moved > 0 && !e.AcceptLoss:
		return finalError{fmt.Errorf("it has %d events from after the backup that this cluster was restored from: "+
			"give --accept-loss to move them to millrace_lost_events and go on", moved)}
	case hasLost && !e.AcceptLoss:
		return ErrPassed
	}
	e.Logger.Info("going on after a restore", "from cluster", e.RestoredFrom.Cluster, "events moved to millrace_lost_events", moved)
	return e.noteOrigin(ctx, tx)
}

func (e *exporter) noteOrigin(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, "UPDATE millrace_export SET restored_from = $1 WHERE restored_from <> $1", e.RestoredFrom.Cluster)
	return err
}

// followCursor exports a page of the first cursor after some id. Its HasLost then says whether that page met a loss.
func (e *exporter) followCursor(ctx context.Context, tx pgx.Tx, after int64) (c cursor, moved int64, err error) {
	rows, _ := tx.Query(ctx, selectCursors+" WHERE id > $1 ORDER BY id LIMIT 1", after)
	c, err = pgx.CollectOneRow(rows, pgx.RowToStructByPos[cursor])
	if err == nil && isOfAnotherCluster(c.Cursor, e.RestoredFrom.Cluster) && isOfAnotherCluster(c.Cursor, e.Cluster) {
		moved, err = c.rollBackTo(ctx, tx, e.RestoredFrom.Cluster)
	}
	if err != nil {
		return c, 0, err
	}
	reading, cancel := context.WithTimeout(ctx, readFor)
	defer cancel()
	page, err := e.Read(reading, c.Cursor, true)
	if err != nil {
		return c, 0, err
	}
	more, err := e.advance(ctx, tx, c, page, 0)
	c.HasLost = page.Lost
	return c, moved + more, err
}

// moveByTime moves the lost rows that have no commit.
func (e *exporter) moveByTime(ctx context.Context, tx pgx.Tx) (int64, error) {
	began, err := time.Parse(time.RFC3339, string(e.RestoredFrom.Time))
	until := time.Now().AddDate(1000, 0, 0)
	if err == nil && e.RestoredFrom.Until != "" {
		until, err = time.Parse(time.RFC3339, string(e.RestoredFrom.Until))
	}
	if err != nil {
		return 0, err
	}
	if err := e.dropUselessCommits(ctx, tx, began.Add(-timeSlack)); err != nil {
		return 0, err
	}
	const near = selectBorderlines + "WHERE time BETWEEN $1 AND $2 AND commit_number IS NULL GROUP BY 1"
	rows, _ := tx.Query(ctx, near, began.Add(-timeSlack), until.Add(timeSlack))
	borderlines, err := pgx.CollectRows(rows, pgx.RowToStructByPos[borderline])
	if err != nil {
		return 0, err
	}
	var moved int64
	const instancesPerStatement = 1000 // The database must hear from this copy within lockFor.
	for some := range slices.Chunk(borderlines, instancesPerStatement) {
		count, err := e.moveUnlessInJournals(ctx, tx, some, began)
		if err != nil {
			return 0, err
		}
		moved += count
	}
	late, err := moveLost(ctx, tx, "WHERE time > $1 AND commit_number IS NULL", until.Add(timeSlack))
	return moved + late, err
}

// dropUselessCommits takes the commits from the rows since some time, if the restored cluster runs an earlier release.
// Its feed does not say which commit was the last to be kept.
func (e *exporter) dropUselessCommits(ctx context.Context, tx pgx.Tx, since time.Time) error {
	reading, cancel := context.WithTimeout(ctx, readFor)
	defer cancel()
	page, err := e.Read(reading, "", true)
	if err == nil && page.Provenance == nil {
		_, err = tx.Exec(ctx, "UPDATE millrace_events SET commit_number = NULL WHERE time >= $1 AND commit_number IS NOT NULL", since)
	}
	return err
}

func (e *exporter) moveUnlessInJournals(ctx context.Context, tx pgx.Tx, borderlines []borderline, backedUp time.Time) (int64, error) {
	const readsPerWorker = 8
	var instances []int64
	firstLost := make([]int64, len(borderlines))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(readsPerWorker * e.Workers)
	for i, d := range borderlines {
		instances = append(instances, d.Instance)
		reads.Go(func() (err error) {
			firstLost[i], err = e.firstLost(reading, d, backedUp)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return moveFrom(ctx, tx, instances, firstLost)
}

// firstLost goes by the times, since the events of the restored cluster are later than those that it lacks.
func (e *exporter) firstLost(ctx context.Context, d borderline, backedUp time.Time) (version int64, err error) {
	const eventsPerRead = 100
	var unread []rest.Event
	for i, version := range d.Versions {
		if len(unread) == 0 || int64(unread[0].Version) != version {
			page, err := e.Journal(ctx, d.Instance, version, eventsPerRead)
			if problem, _ := errors.AsType[*rest.Problem](err); err != nil && (problem == nil || problem.Status != http.StatusNotFound) {
				return 0, err
			}
			if err != nil && d.Times[i].Before(backedUp) { // The instance has expired since, or was erased.
				continue
			}
			unread = page.Events
		}
		if len(unread) == 0 {
			return version, nil
		}
		if at, err := time.Parse(time.RFC3339, string(unread[0].Time)); err != nil || !at.Equal(d.Times[i]) {
			return version, err
		}
		unread = unread[1:]
	}
	return math.MaxInt64, nil
}
