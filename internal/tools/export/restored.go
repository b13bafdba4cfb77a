package export

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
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
// So one transaction moves those to millrace_lost_events, and hands the cursors to the new cluster, which sets them
// back to the backup. An event well after the backup's time is lost for certain. One near it is looked up in its journal.

// timeSlack is how far a shard's time can be from the clocks before its node reports that.
const timeSlack = 5 * time.Second

var errReplaced = errors.New("another cluster now answers at --address, as after a restore: start the export again")

var cursorsCluster = regexp.MustCompile(`_([0-9a-f]{16})(_|$)`)

// isOfAnotherCluster is for a cursor that the feed has just returned.
func isOfAnotherCluster(cursor, cluster string) bool {
	found := cursorsCluster.FindStringSubmatch(cursor)
	return found != nil && found[1] != cluster
}

// A doubt is an instance's exported events from near the backup's time, in order.
type doubt struct {
	Instance int64
	Versions []int64
	Times    []time.Time
}

func (e *exporter) followRestore(ctx context.Context, tx pgx.Tx) error {
	// This also waits for the copies that still read the old cluster, and leaves them no cursor.
	if _, err := tx.Exec(ctx, "LOCK TABLE millrace_cursors"); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, "UPDATE millrace_cursors SET cluster = $1, due_at = now()", e.Cluster); err != nil {
		return err
	}
	began, err := time.Parse(time.RFC3339, string(e.RestoredFrom.Time))
	until := time.Now().AddDate(1000, 0, 0)
	if err == nil && e.RestoredFrom.Until != "" {
		until, err = time.Parse(time.RFC3339, string(e.RestoredFrom.Until))
	}
	if err != nil {
		return err
	}
	began = began.Add(-timeSlack)
	until = until.Add(timeSlack)
	instances, firstLost, err := e.findLost(ctx, tx, began, until)
	if err != nil {
		return err
	}
	const create = "CREATE TABLE IF NOT EXISTS millrace_lost_events (LIKE millrace_events)"
	const move = `
		WITH late AS (DELETE FROM millrace_events WHERE time > $1 RETURNING *),
		near AS (
			DELETE FROM millrace_events USING unnest($2::bigint[], $3::bigint[]) AS lost (instance, first)
			WHERE process_instance_key = lost.instance AND version >= lost.first AND time <= $1 RETURNING millrace_events.*
		)
		INSERT INTO millrace_lost_events SELECT * FROM late UNION ALL SELECT * FROM near`
	if _, err := tx.Exec(ctx, create); err != nil {
		return err
	}
	moved, err := tx.Exec(ctx, move, until, instances, firstLost)
	if err == nil && moved.RowsAffected() > 0 && !e.AcceptLoss {
		return fmt.Errorf("it has %d events from after the backup that this cluster was restored from: "+
			"give --accept-loss to move them to millrace_lost_events and go on", moved.RowsAffected())
	}
	if err == nil {
		e.Logger.Info("going on after a restore", "from cluster", e.RestoredFrom.Cluster, "events moved to millrace_lost_events", moved.RowsAffected())
	}
	return err
}

// findLost returns the instances that have events between two times, and for each the first of those that the cluster lacks.
func (e *exporter) findLost(ctx context.Context, tx pgx.Tx, from, to time.Time) (instances, firstLost []int64, err error) {
	const near = `SELECT process_instance_key, array_agg(version ORDER BY version), array_agg(time ORDER BY version)
		FROM millrace_events WHERE time BETWEEN $1 AND $2 GROUP BY 1`
	rows, _ := tx.Query(ctx, near, from, to)
	doubts, err := pgx.CollectRows(rows, pgx.RowToStructByPos[doubt])
	if err != nil {
		return nil, nil, err
	}
	const readsPerWorker = 8
	firstLost = make([]int64, len(doubts))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsPerWorker * e.Workers)
	for i, d := range doubts {
		instances = append(instances, d.Instance)
		reads.Go(func() (err error) {
			firstLost[i], err = e.firstLost(ctx, d)
			return err
		})
	}
	return instances, firstLost, reads.Wait()
}

// firstLost goes by the times, since the events of the restored cluster are later than those that it lacks.
func (e *exporter) firstLost(ctx context.Context, d doubt) (version int64, err error) {
	const eventsPerRead = 100
	var unread []rest.Event
	for i, version := range d.Versions {
		if len(unread) == 0 || int64(unread[0].Version) != version {
			page, err := e.Journal(ctx, d.Instance, version, eventsPerRead)
			if problem, _ := errors.AsType[*rest.Problem](err); err != nil && (problem == nil || problem.Status != http.StatusNotFound) {
				return 0, err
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
