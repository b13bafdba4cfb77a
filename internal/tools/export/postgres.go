package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Postgres exports until ctx ends, or until something is wrong that waiting will not mend.
func Postgres(ctx context.Context, config Config) error {
	pool, err := openDatabase(ctx, config.URL, config.Workers+1)
	if err != nil {
		return err
	}
	defer pool.Close()
	e := &exporter{Config: config, pool: pool}
	err = pool.Ping(ctx) // At first, a wrong URL is likelier than an outage.
	if err == nil {
		err = e.persist(ctx, e.prepare)
	}
	if err == nil && e.RestoredFrom != nil {
		err = e.persist(ctx, e.noteOrigin)
	}
	if err != nil {
		return fmt.Errorf("cannot prepare the database: %w", err)
	}
	e.Logger.Info("exporting", "cluster", e.Cluster)
	workers, working := errgroup.WithContext(ctx)
	workers.Go(func() error { return e.persist(working, mend) })
	for range e.Workers {
		workers.Go(func() error { return e.work(working) })
	}
	return workers.Wait()
}

func mend(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, mending)
	return err
}

// persist repeats a transaction until it has succeeded, ctx has ended, or waiting will not help.
func (e *exporter) persist(ctx context.Context, work func(context.Context, pgx.Tx) error) error {
	return e.repeat(ctx, func() error { return e.transact(ctx, work) })
}

func (e *exporter) repeat(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if ctx.Err() != nil {
			return nil
		}
		if err == nil || isPermanent(err) {
			return err
		}
		e.Logger.Warn("the database failed; trying again", "error", err)
		sleep(ctx, retryAfter)
	}
}

func (e *exporter) work(ctx context.Context) (err error) {
	for err == nil && ctx.Err() == nil {
		// A connection may have gone silent. But moving lost events can take long too, so each attempt may take longer.
		var limit time.Duration
		err = e.repeat(ctx, func() error {
			attempt, cancel := context.WithTimeout(ctx, 2*lockFor+limit)
			defer cancel()
			began := time.Now()
			err := e.transact(attempt, e.advanceNext)
			limit = 2 * time.Since(began)
			if errors.Is(err, pgx.ErrNoRows) {
				sleep(ctx, restFor/2)
				return nil
			}
			return err
		})
	}
	return err
}

// A cursor is a row of millrace_cursors.
type cursor struct {
	ID     int64
	Cursor string
	// HasLost says that it has been set back, or has passed over events.
	HasLost bool
	// These are as in rest.FeedBackup, and nil until a page has had one.
	BackupCommit   *uint64
	BackupSetbacks *uint32
}

const selectCursors = "SELECT id, cursor, lost_at IS NOT NULL, backup_commit, backup_setbacks FROM millrace_cursors"

// advanceNext exports one page for the cursor that has waited longest, among those that no other worker has locked.
func (e *exporter) advanceNext(ctx context.Context, tx pgx.Tx) error {
	const take = selectCursors + " WHERE due_at <= now() AND id <> ALL($1) AND cluster = $2 ORDER BY due_at LIMIT 1 FOR UPDATE SKIP LOCKED"
	turn := e.failing.begin()
	defer turn.end()
	rows, _ := tx.Query(ctx, take, turn.avoided, e.Cluster)
	c, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[cursor])
	if err != nil {
		return err
	}
	turn.took(c.ID)
	page, pause, err := e.read(ctx, c.ID, c.Cursor)
	if err != nil {
		return err
	}
	var unnumbered int64
	if from := page.Provenance; from != nil && from.LastKept != nil {
		unnumbered, err = e.moveUnnumberedAfter(ctx, tx, page.Cursor, *from.LastKept)
		if err != nil {
			return err
		}
	}
	moved, err := e.advance(ctx, tx, c, page, pause)
	moved += unnumbered
	if moved > 0 && err == nil {
		e.Logger.Warn("moving the events that a shard has lost to millrace_lost_events", "cursor", c.Cursor, "events", moved)
	}
	return err
}

// advance stores the page that a cursor has given, and returns how many lost events it has moved away first.
func (e *exporter) advance(ctx context.Context, tx pgx.Tx, c cursor, page rest.Feed, pause time.Duration) (moved int64, err error) {
	if from := page.Provenance; from != nil {
		err = e.keepScope(ctx, tx, &from.Scope)
		if err == nil && from.LastKept != nil {
			moved, err = moveAfter(ctx, tx, page.Cursor, *from.LastKept)
		}
		if from.Backup != nil {
			c.BackupCommit = &from.Backup.Commit
			c.BackupSetbacks = &from.Backup.Setbacks
		}
	}
	if err == nil && (c.HasLost || page.Lost) {
		err = moveReplaced(ctx, tx, page.Events)
	}
	if err == nil && len(page.Events) > 0 {
		err = store(ctx, tx, page)
	}
	if err == nil {
		err = dropErasedData(ctx, tx, page.Events)
	}
	if err == nil {
		const move = `UPDATE millrace_cursors SET cursor = $2, due_at = clock_timestamp() + $3, lost_at = CASE WHEN $4 THEN now() ELSE lost_at END,
			backup_commit = $5, backup_setbacks = $6 WHERE id = $1`
		_, err = tx.Exec(ctx, move, c.ID, page.Cursor, pause, page.Lost, c.BackupCommit, c.BackupSetbacks)
	}
	if err == nil && page.Rest != "" {
		// It goes to the head of the queue. Each new one tells of the next, so at the back they would be found one for each round of all the others.
		const add = `INSERT INTO millrace_cursors (cursor, due_at, cluster, tenants, backup_commit, backup_setbacks, forks)
			SELECT $2, 'epoch', cluster, tenants, backup_commit, backup_setbacks, forks FROM millrace_cursors WHERE id = $1`
		_, err = tx.Exec(ctx, add, c.ID, page.Rest)
	}
	return moved, err
}

// keepScope fails unless the database may have a page of some scope. It locks the row only to change it.
func (e *exporter) keepScope(ctx context.Context, tx pgx.Tx, reads *rest.FeedScope) error {
	var has *rest.FeedScope
	for _, lock := range []string{"", " FOR UPDATE"} {
		has = nil
		if err := tx.QueryRow(ctx, "SELECT scope FROM millrace_export"+lock).Scan(&has); err != nil || isSameScope(has, reads) {
			return err
		}
	}
	if err := e.admit(ctx, has, reads, "database or schema"); err != nil {
		return err
	}
	if has == nil && len(reads.Tenants)+len(reads.Processes) > 0 { // An earlier release kept no scope, so the events must tell.
		rows, _ := tx.Query(ctx, "SELECT DISTINCT ARRAY[tenant_id, process_definition_id] FROM millrace_events")
		processes, err := pgx.CollectRows(rows, pgx.RowTo[[]string])
		if err != nil {
			return err
		}
		if slices.ContainsFunc(processes, func(p []string) bool { return !covers(reads, p[0], p[1]) }) {
			return finalError{fmt.Errorf("the target has other events than those of %s, which this copy reads: use the same roles, or another database or schema", describe(reads))}
		}
	}
	_, err := tx.Exec(ctx, "UPDATE millrace_export SET scope = $1", string(inbound.JSON(reads)))
	return err
}

// dropErasedData takes the data out of all the rows of the instances whose erasures are among some events.
func dropErasedData(ctx context.Context, tx pgx.Tx, events []rest.FeedEvent) error {
	var erased []int64
	for i := range events {
		if events[i].Type == api.EventErased {
			erased = append(erased, int64(events[i].ProcessInstanceKey))
		}
	}
	if len(erased) == 0 {
		return nil
	}
	const drop = " SET event = millrace_without_data(event) WHERE process_instance_key = ANY($1)"
	_, err := tx.Exec(ctx, "WITH lost AS (UPDATE millrace_lost_events"+drop+") UPDATE millrace_events"+drop, erased)
	return err
}

const columns = "process_instance_key, version, type, time, process_definition_id, process_definition_version, business_id, element_id, actor, event, tenant_id, commit_number"

func store(ctx context.Context, tx pgx.Tx, page rest.Feed) error {
	insert := "INSERT INTO millrace_events (" + columns + `)
		SELECT process_instance_key, version, type, time::timestamptz, process_definition_id, process_definition_version,
			nullif(business_id, ''), nullif(element_id, ''), nullif(actor, ''), event::json, tenant_id, commit_number
		FROM unnest($1::bigint[], $2::bigint[], $3::text[], $4::text[], $5::text[], $6::bigint[], $7::text[], $8::text[], $9::text[], $10::text[], $11::text[], $12::bigint[])
			AS page (` + columns + ")"
	if page.Provenance != nil && len(page.Provenance.Scope.Processes) > 0 {
		// A migration into the scope brings the instance's earlier events. An earlier release, or a migration that was lost, may have given those.
		insert += ` WHERE NOT EXISTS (SELECT FROM millrace_events AS has
			WHERE (has.process_instance_key, has.version, has.type, has.time) = (page.process_instance_key, page.version, page.type, page.time::timestamptz))`
	}
	var instances, versions, definitionVersions []int64
	var types, times, processes, businessIDs, elements, actors, wholes, tenants []string
	for i := range page.Events {
		e := &page.Events[i]
		instances = append(instances, int64(e.ProcessInstanceKey))
		versions = append(versions, int64(e.Version))
		types = append(types, string(e.Type))
		times = append(times, string(e.Time))
		processes = append(processes, text(e.ProcessDefinitionID))
		definitionVersions = append(definitionVersions, int64(e.ProcessDefinitionVersion))
		businessIDs = append(businessIDs, text(e.BusinessID))
		elements = append(elements, text(e.ElementID))
		actors = append(actors, text(e.Actor))
		wholes = append(wholes, string(queryable(inbound.JSON(e))))
		tenants = append(tenants, e.TenantID)
	}
	var commits []uint64
	if page.Provenance != nil {
		commits = page.Provenance.Commits
	}
	_, err := tx.Exec(ctx, insert, instances, versions, types, times, processes, definitionVersions, businessIDs, elements, actors, wholes, tenants, commits)
	return err
}
