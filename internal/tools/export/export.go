// Package export copies the change feed into PostgreSQL or Kafka.
//
// The target holds the cursors beside the events, and one transaction stores a page and moves
// its cursor on. So each event is written once however a copy ends. In PostgreSQL that transaction
// also locks the cursor, so that copies share the work without knowing of each other.
package export

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

const (
	// restFor is the pause before a cursor that has caught up is read again.
	restFor = 200 * time.Millisecond
	// The pause after a failure is retryAfter. It doubles up to longestRetry while a cursor keeps failing.
	retryAfter, longestRetry = time.Second, 8 * time.Second
	// A copy that freezes or is cut off loses its cursor to the others after lockFor.
	// Reading the feed takes less.
	lockFor, readFor = 30 * time.Second, 20 * time.Second
)

// ErrPassed says that retention has deleted events which were not exported, or that a shard has lost some that were.
var ErrPassed = errors.New("retention has passed the export, or a restore or millrace recover has set a shard back, and some events are gone")

// Config describes one copy of the export.
type Config struct {
	// URL is PostgreSQL's connection string. The tables go into its default schema. Kafka does not use it.
	URL string
	// Cluster is the id of the cluster that Read reads.
	Cluster string
	// Tenants lists those that the command or its token names. A target keeps to one list.
	Tenants string
	// AllTenants returns those that exist, for a copy that may read all.
	AllTenants func(context.Context) ([]string, error)
	// Read returns a page of the feed.
	Read func(ctx context.Context, cursor string, acceptLoss bool) (rest.Feed, error)
	// RestoredFrom is nil unless that cluster began from a backup. Journal then returns some of an instance's events.
	RestoredFrom *rest.RestoredFrom
	Journal      func(ctx context.Context, instance int64, from, limit int64) (rest.Journal, error)
	// Workers is how many cursors this copy follows at a time.
	Workers    int
	AcceptLoss bool
	Logger     *slog.Logger
}

type exporter struct {
	Config
	pool    *pgxpool.Pool
	failing failures
}

// A finalError is one that waiting will not mend.
type finalError struct{ error }

// isPermanent reports whether an error is in the request, the data or the tables.
func isPermanent(err error) bool {
	if problem, ok := errors.AsType[*rest.Problem](err); ok {
		return problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests && problem.Status != http.StatusRequestTimeout
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		const badData, brokenConstraint, badStatementOrRights = "22", "23", "42"
		class := refusal.Code[:2]
		return class == badData || class == brokenConstraint || class == badStatementOrRights
	}
	_, isFinal := errors.AsType[finalError](err)
	return isFinal || errors.Is(err, ErrPassed) || errors.Is(err, errReplaced)
}

// read returns an empty page for a shard that is down, so that its cursor goes to the
// back of the queue and the other shards are exported meanwhile.
func (e *exporter) read(ctx context.Context, id int64, cursor string) (page rest.Feed, pause time.Duration, err error) {
	reading, cancel := context.WithTimeout(ctx, readFor)
	defer cancel()
	page, err = e.Read(reading, cursor, e.AcceptLoss)
	problem, _ := errors.AsType[*rest.Problem](err)
	switch {
	case err == nil && isOfAnotherCluster(page.Cursor, e.Cluster):
		return page, 0, errReplaced
	case problem != nil && problem.Status == http.StatusConflict:
		return page, 0, ErrPassed
	case err != nil && (isPermanent(err) || ctx.Err() != nil):
		return page, 0, err
	case err != nil:
		e.Logger.Warn("cannot read the feed; trying again", "cursor", cursor, "error", err)
		return rest.Feed{Cursor: cursor}, e.failing.note(id), nil
	case page.Lost:
		e.Logger.Warn("retention has passed the export, or a shard has been set back; going on without some events", "cursor", cursor)
	}
	e.failing.forget(id)
	if page.CaughtUp {
		pause = restFor
	}
	return page, pause, nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
