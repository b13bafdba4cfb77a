//go:build postgres

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/export"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

func (db *database) awaitCluster(c *cluster) {
	id := answer[rest.Cluster](c.endpoint(0), get("/api/v1/cluster")).ID
	await(db.t, "the export follows the cluster", func() bool { return db.number("SELECT count(*) FROM millrace_cursors WHERE cluster = '"+id+"'") > 0 })
}

func (db *database) run(statements ...string) {
	for _, sql := range statements {
		_, err := query[int](db, sql)
		require.NoError(db.t, err)
	}
}

// pageOf makes up a page with an event of one instance for each type, from a version on. Each has its version as its commit.
func pageOf(from int, types ...string) rest.Feed {
	page := rest.Feed{Cursor: fmt.Sprintf("0-9:%d.0", from+len(types)-1), CaughtUp: true, Provenance: new(rest.FeedProvenance)}
	for i, eventType := range types {
		e := rest.FeedEvent{ProcessInstanceKey: 1, Definition: rest.Definition{ProcessDefinitionID: "p", TenantID: "acme"}}
		e.Version = uint64(from + i)
		e.Type = eventType
		e.ElementID = "e"
		e.Time = rest.Time(fmt.Sprintf("2027-01-01T00:00:%02d.000Z", from+i))
		page.Events = append(page.Events, e)
		page.Provenance.Commits = append(page.Provenance.Commits, uint64(from+i))
	}
	return page
}

// exportPage runs a copy whose feed has one page more than the database, until ctx ends or that page is stored. first, if
// given, is the page at the beginning of the feed.
func exportPage(ctx context.Context, url string, page rest.Feed, first ...rest.Feed) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	config := export.Config{URL: url, Cluster: "c", Workers: 1, Logger: slog.New(slog.DiscardHandler)}
	config.AllTenants = func(context.Context) ([]string, error) { return []string{"<default>", "acme"}, nil }
	config.Read = func(_ context.Context, cursor string, _ bool) (rest.Feed, error) {
		if cursor == "0-9:0.0" {
			return first[0], nil
		}
		if cursor == page.Cursor {
			stop()
		}
		return page, ctx.Err()
	}
	config.Journal = func(context.Context, int64, int64, int64) (rest.Journal, error) {
		return rest.Journal{Events: []rest.Event{first[0].Events[0].Event}}, nil
	}
	return export.Postgres(ctx, config)
}

// stalling returns the URL of a relay that passes nothing on once a client has sent some text, and a channel that says so.
func (db *database) stalling(text string) (url string, stalled <-chan struct{}) {
	address, stalled := stallingRelay(db.t, "unix", filepath.Join(db.dir, ".s.PGSQL.5432"), text, bothWays)
	return "postgres://test@" + address + "/postgres?sslmode=disable", stalled
}

func TestPostgresIsWrittenBesideAnExporterThatFreezesInAPage(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	c := launch(t, localcluster.Config{Nodes: 1})
	d := c.endpoint(0)
	d.deploySketch("box", "start -> end")
	d.startAs("box", "a", object{"note": strings.Repeat("LONG", 10_000)})
	url, stalled := db.stalling("LONGLONG")
	first := c.export(db, "--database", url)
	defer first.stop(syscall.SIGKILL)
	<-stalled
	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	require.NotZero(t, db.number("SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL"), "it holds its cursor")
	second := c.export(db)
	c.requireExported(db)
	second.stop(syscall.SIGTERM)
}

func TestPostgresTakesACursorFromACopyThatStallsInAPage(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	page := pageOf(1, strings.Repeat("LONG", 10_000))
	url, stalled := db.stalling("LONGLONG")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var ended atomic.Bool
	go func() { ended.Store(exportPage(ctx, url, page) == nil) }()
	<-stalled
	stop()
	require.NoError(t, exportPage(boundedContext(t), db.url(), page))
	require.Equal(t, 1, db.events())
	require.True(t, ended.Load(), "a copy stops although its database is silent")
}

func TestPostgresSetsAsideWhatAShardHasLost(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	require.NoError(t, exportPage(boundedContext(t), db.url(), pageOf(1, "KEPT", "OLD", "LOST", "LOST")))
	db.run("UPDATE millrace_events SET commit_number = NULL WHERE version <= 2")
	again := pageOf(2, "NEW")
	again.Lost = true
	again.Provenance.LastKept = new(uint64(1))
	require.NoError(t, exportPage(boundedContext(t), db.url(), again, pageOf(1, "KEPT")))
	require.ElementsMatch(t, []string{"1 KEPT", "2 NEW"}, db.rowsOf(1, "millrace_events", "version", "type"))
	require.ElementsMatch(t, []string{"2 OLD", "3 LOST", "4 LOST"}, db.rowsOf(1, "millrace_lost_events", "version", "type"))
}

func TestPostgresSetsAsideTheLostRowsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	require.NoError(t, exportPage(boundedContext(t), db.url(), pageOf(1, "KEPT", "LOST")))
	db.run("UPDATE millrace_events SET commit_number = NULL")
	nothing := pageOf(2)
	nothing.Lost = true
	nothing.Provenance.LastKept = new(uint64(1))
	require.NoError(t, exportPage(boundedContext(t), db.url(), nothing, pageOf(1, "KEPT")))
	require.Equal(t, []string{"1 KEPT"}, db.rowsOf(1, "millrace_events", "version", "type"))
}

func TestPostgresPassesOverWhatAMigrationBringsAgain(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	export := func(types ...string) error {
		page := pageOf(1, types...)
		page.Provenance.Scope.Processes = []string{"p"}
		return exportPage(boundedContext(t), db.url(), page)
	}
	require.NoError(t, export("EARLY"))
	require.NoError(t, export("EARLY", "MIGRATED"))
	require.Equal(t, 2, db.events())
	require.ErrorContains(t, export("OTHER", "MIGRATED", "LATE"), "duplicate key")

	db.run("UPDATE millrace_events SET time = now() - (version - 1) * interval '1 day'")
	lost := pageOf(2)
	lost.Lost = true
	lost.Provenance = &rest.FeedProvenance{LastKept: new(uint64(1)), Scope: rest.FeedScope{Processes: []string{"p"}}}
	require.NoError(t, exportPage(boundedContext(t), db.url(), lost))
	require.Equal(t, 1, db.events(), "a lost commit may have brought old events")
}

func TestPostgresKeepsAnErasedInstanceThroughARestore(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	backups := t.TempDir()
	c := found(t, 1, "--backup-dir", backups)
	d := c.endpoint(0)
	d.deploySketch("box", "start -> end")
	keys := []rest.Key{d.startAs("box", "a", nil), d.startAs("box", "b", nil)}
	e := c.export(db)
	c.requireExported(db)
	e.stop(syscall.SIGTERM)
	db.run(fmt.Sprint("UPDATE millrace_events SET commit_number = NULL WHERE process_instance_key = ", keys[0]))
	for _, key := range keys {
		d.must(post(nil, "/v2/process-instances/%d/deletion", key))
	}
	d.run("backup")
	taken, err := filepath.Glob(filepath.Join(backups, "[^.]*"))
	require.NoError(t, err)

	c = launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", taken[0]}})
	e = c.export(db, "--accept-loss")
	db.awaitCluster(c)
	e.stop(syscall.SIGTERM)
	require.Equal(t, 2, db.number("SELECT count(*) FROM millrace_instances WHERE state = 'COMPLETED'"))
}

func TestPostgresRefusesACopyThatMaySeeOtherEvents(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 1, Secure: true})
	d := c.endpoint(0)
	db := startDatabase(t)
	d.run("deploy", "testdata/order.bpmn")
	copies := 0
	as := func(roles string) *exporter {
		copies++
		token := strings.TrimSpace(d.run("token", fmt.Sprint("copy-", copies), "--tokens", c.TokensFile(), "--role", roles))
		login := []string{"--ca", c.Admin.CA, "--token", token}
		await(t, "the node knows the token", func() bool {
			return exec.CommandContext(t.Context(), binary, append([]string{"instances", "--address", c.Nodes[0].HTTP}, login...)...).Run() == nil
		})
		return c.export(db, login...)
	}
	for i, roles := range []string{"read", "read,tenant:*"} { // With no other tenant yet, the second has missed nothing.
		d.run("start", "order")
		e := as(roles)
		await(t, "the instance is exported", func() bool { return db.number("SELECT count(*) FROM millrace_instances") == i+1 })
		e.stop(syscall.SIGTERM)
	}
	for _, roles := range []string{"read", "read:order,tenant:*"} {
		e := as(roles)
		defer context.AfterFunc(boundedContext(t), func() { _ = e.Process.Kill() })()
		require.Error(t, e.Wait())
		require.Contains(t, e.log.String(), "has the events of all processes in all tenants")
	}
}

func TestPostgresMendsTheRowsOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	require.NoError(t, exportPage(boundedContext(t), db.url(), pageOf(1, "ELEMENT_COMPLETED", "ELEMENT_ACTIVATED", "ELEMENT_COMPLETED")))
	require.ElementsMatch(t, []string{"1", "2 00:00:01"}, db.rowsOf(1, "millrace_elements", "run", "ended_at - started_at"), "an end without an activation is a run of its own")

	db.run(`UPDATE millrace_events SET commit_number = NULL, tenant_id = '<default>',
		event = '{"tenantId":"acme","variables":{"note":"\u0000 \\u0000 \ud800 \udc00 \ud83d\ude00"}}'`, "UPDATE millrace_export SET mended = false")
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	idle := func(_ context.Context, cursor string, _ bool) (rest.Feed, error) {
		return rest.Feed{Cursor: cursor, CaughtUp: true}, nil
	}
	go func() {
		ended <- export.Postgres(ctx, export.Config{URL: db.url(), Cluster: "c", Workers: 1, Read: idle, Logger: slog.New(slog.DiscardHandler)})
	}()
	await(t, "the rows are mended", func() bool { return db.number("SELECT mended::int FROM millrace_export") == 1 })
	stop()
	require.NoError(t, <-ended)
	require.Equal(t, []string{"acme \uFFFD \\u0000 \uFFFD \uFFFD \U0001F600"}, db.rowsOf(1, "millrace_variables", "tenant_id", "value #>> '{}'"))
	_, err := query[int](db, "INSERT INTO millrace_events VALUES (2, 1, 'T', now(), 'p', 1, NULL, NULL, NULL, '{}')")
	require.ErrorContains(t, err, "tenant_id", "an exporter that knows no tenants is refused")
}

func TestPostgresRidesOutATokenServiceAndASilentNode(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	db := startDatabase(t)
	var tokens, calls atomic.Int64
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if asked := tokens.Add(1); asked > 4 && asked < 10 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, `{"access_token":"t","expires_in":1}`)
	}))
	defer issuer.Close()
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		calls.Add(1)
		panic(http.ErrAbortHandler)
	}))
	defer silent.Close()
	e := exportThrough(t, db, []string{silent.URL, c.Nodes[0].HTTP}, "--oauth-url", issuer.URL, "--oauth-client-id", "a", "--oauth-client-secret", "b")
	await(t, "many pages are read", func() bool { return tokens.Load() > 40 })
	c.endpoint(0).start(order{ref: "o-1"})
	c.requireExported(db)
	e.stop(syscall.SIGTERM)
	require.Less(t, calls.Load(), int64(10), "it keeps to the node that answers")
}
