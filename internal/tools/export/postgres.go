// Package export copies the change feed into PostgreSQL or Kafka.
//
// The target holds the cursors beside the events, and one transaction stores a page and moves
// its cursor on. So each event is written once however a copy ends. In PostgreSQL that transaction
// also locks the cursor, so that copies share the work without knowing of each other.
package export

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

//go:embed schema.sql
var schema string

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
	// Tenants lists those that Read is limited to, and is empty for all. Cursors pass the others' events, so a target keeps to one list.
	Tenants string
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

// Postgres exports until ctx ends, or until something is wrong that waiting will not mend.
func Postgres(ctx context.Context, config Config) error {
	settings, err := pgxpool.ParseConfig(config.URL)
	if err != nil {
		return err
	}
	settings.MaxConns = int32(config.Workers)
	settings.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	pool, err := pgxpool.NewWithConfig(ctx, settings)
	if err != nil {
		return err
	}
	defer pool.Close()
	e := &exporter{Config: config, pool: pool}
	if err := pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error { return e.prepare(ctx, tx) }); err != nil {
		return fmt.Errorf("cannot prepare the database: %w", err)
	}
	e.Logger.Info("exporting", "cluster", e.Cluster)
	workers, working := errgroup.WithContext(ctx)
	for range e.Workers {
		workers.Go(func() error { return e.work(working) })
	}
	return workers.Wait()
}

// prepare makes the tables and the first cursor, unless another copy has.
func (e *exporter) prepare(ctx context.Context, tx pgx.Tx) error {
	if err := checkEncoding(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock(hashtext('millrace_cursors'));"+schema); err != nil {
		return err
	}
	var cluster, tenants string
	switch err := tx.QueryRow(ctx, "SELECT cluster, tenants FROM millrace_cursors LIMIT 1").Scan(&cluster, &tenants); {
	case errors.Is(err, pgx.ErrNoRows):
		return e.addCursor(ctx, tx, "")
	case err == nil && tenants != e.Tenants:
		return e.otherTenants(tenants, "database or schema")
	case err == nil && e.RestoredFrom != nil && cluster == e.RestoredFrom.Cluster:
		return e.followRestore(ctx, tx)
	case err == nil && cluster != e.Cluster:
		return fmt.Errorf("it has the events of cluster %s, and this is cluster %s: use another database or schema", cluster, e.Cluster)
	default:
		return err
	}
}

func (e *exporter) otherTenants(has, target string) error {
	const none = "no named tenant"
	return fmt.Errorf("the target has the events of %s, and this copy reads those of %s: use another %s", cmp.Or(has, none), cmp.Or(e.Tenants, none), target)
}

// addCursor puts a cursor at the head of the queue. Each new one tells of the next, so at the back they would be
// found one for each round of all the others.
func (e *exporter) addCursor(ctx context.Context, tx pgx.Tx, cursor string) error {
	_, err := tx.Exec(ctx, "INSERT INTO millrace_cursors (cluster, tenants, cursor, due_at) VALUES ($1, $2, $3, 'epoch')", e.Cluster, e.Tenants, cursor)
	return err
}

func (e *exporter) work(ctx context.Context) error {
	for {
		var pause time.Duration
		switch err := pgx.BeginFunc(ctx, e.pool, func(tx pgx.Tx) error { return e.advanceCursor(ctx, tx) }); {
		case ctx.Err() != nil:
			return nil
		case err == nil:
		case errors.Is(err, pgx.ErrNoRows):
			pause = restFor / 2
		case isPermanent(err):
			return err
		default:
			e.Logger.Warn("the database failed; trying again", "error", err)
			pause = retryAfter
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// isPermanent reports whether an error is in the request, the data or the tables.
func isPermanent(err error) bool {
	if problem, ok := errors.AsType[*rest.Problem](err); ok {
		return problem.Status < http.StatusInternalServerError
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		const badData, brokenConstraint, badStatementOrRights = "22", "23", "42"
		class := refusal.Code[:2]
		return class == badData || class == brokenConstraint || class == badStatementOrRights
	}
	return errors.Is(err, ErrPassed) || errors.Is(err, errReplaced)
}

// advanceCursor exports one page for the cursor that has waited longest, among those that no other
// worker has locked.
func (e *exporter) advanceCursor(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, fmt.Sprint("SET LOCAL idle_in_transaction_session_timeout = ", lockFor.Milliseconds())); err != nil {
		return err
	}
	var id int64
	var cursor string
	const take = "SELECT id, cursor FROM millrace_cursors WHERE due_at <= now() AND id <> ALL($1) AND cluster = $2 ORDER BY due_at LIMIT 1 FOR UPDATE SKIP LOCKED"
	turn := e.failing.begin()
	defer turn.end()
	if err := tx.QueryRow(ctx, take, turn.avoided, e.Cluster).Scan(&id, &cursor); err != nil {
		return err
	}
	turn.took(id)
	page, pause, err := e.read(ctx, id, cursor)
	if err == nil && len(page.Events) > 0 {
		err = store(ctx, tx, page.Events)
	}
	if err == nil && page.Rest != "" {
		err = e.addCursor(ctx, tx, page.Rest)
	}
	if err == nil {
		const move = "UPDATE millrace_cursors SET cursor = $2, due_at = clock_timestamp() + $3, lost_at = CASE WHEN $4 THEN now() ELSE lost_at END WHERE id = $1"
		_, err = tx.Exec(ctx, move, id, page.Cursor, pause, page.Lost)
	}
	return err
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

var columns = []string{
	"process_instance_key", "version", "type", "time", "process_definition_id", "process_definition_version", "business_id", "element_id", "actor", "event",
	"tenant_id",
}

func store(ctx context.Context, tx pgx.Tx, events []rest.FeedEvent) error {
	_, err := tx.CopyFrom(ctx, pgx.Identifier{"millrace_events"}, columns, pgx.CopyFromSlice(len(events), func(i int) ([]any, error) {
		e := &events[i]
		at, badTime := time.Parse(time.RFC3339, string(e.Time))
		whole, badEvent := json.Marshal(e)
		return []any{
			int64(e.ProcessInstanceKey), int64(e.Version), e.Type, at, text(e.ProcessDefinitionID), e.ProcessDefinitionVersion,
			text(e.BusinessID), text(e.ElementID), text(e.Actor), queryable(whole), e.TenantID,
		}, errors.Join(badTime, badEvent)
	}))
	return err
}
