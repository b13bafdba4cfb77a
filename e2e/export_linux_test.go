//go:build postgres

package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/export"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A database is a PostgreSQL of the test's own, reached through a socket in its folder.
type database struct {
	t        *testing.T
	dir, bin string
	owner    *syscall.Credential
	server   *exec.Cmd
}

func startDatabase(t *testing.T) *database {
	initdb, err := exec.LookPath("initdb")
	if err != nil {
		found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
		require.NotEmpty(t, found, "this test needs PostgreSQL's programs: install them, or put initdb on the PATH")
		initdb = found[0]
	}
	// The test's own temporary folder is closed to other users.
	dir, err := os.MkdirTemp("", "millrace-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	db := &database{t: t, dir: dir, bin: filepath.Dir(initdb)}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		nobody, err := user.Lookup("nobody")
		require.NoError(t, err)
		uid, _ := strconv.Atoi(nobody.Uid)
		db.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(uid)}
		require.NoError(t, os.Chown(dir, uid, uid))
	}
	output, err := db.program("initdb", "--no-sync", "--auth=trust", "--username=test", "--encoding=UTF8", "--locale=C").CombinedOutput()
	require.NoError(t, err, "%s", output)
	db.start()
	t.Cleanup(db.crash)
	return db
}

func (db *database) program(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(db.bin, name), append(args, "-D", filepath.Join(db.dir, "data"))...)
	cmd.Dir = db.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: db.owner}
	return cmd
}

func (db *database) url() string { return "postgres://test@/postgres?host=" + db.dir }

func (db *database) start() {
	db.server = db.program("postgres", "-h", "", "-k", db.dir)
	require.NoError(db.t, db.server.Start())
	await(db.t, "PostgreSQL answers", func() bool { return db.number("SELECT 1") == 1 })
}

// crash stops the server at once, so that it has to recover from its log.
func (db *database) crash() {
	require.NoError(db.t, db.server.Process.Signal(syscall.SIGQUIT))
	_ = db.server.Wait()
}

func query[T any](db *database, sql string) ([]T, error) {
	conn, err := pgx.Connect(db.t.Context(), db.url())
	if err != nil {
		return nil, err
	}
	defer conn.Close(db.t.Context())
	rows, _ := conn.Query(db.t.Context(), sql)
	return pgx.CollectRows(rows, pgx.RowTo[T])
}

// number returns zero while the query cannot be answered.
func (db *database) number(sql string) int {
	numbers, err := query[int](db, sql)
	if err != nil {
		return 0
	}
	return numbers[0]
}

func (db *database) events() int { return db.number("SELECT count(*) FROM millrace_events") }

// An exporter is a copy of `millrace export postgres`.
type exporter struct {
	*exec.Cmd
	t   *testing.T
	log strings.Builder
}

func (c *cluster) export(db *database, flags ...string) *exporter {
	return exportThrough(c.t, db, c.HTTPAddresses(), flags...)
}

func exportThrough(t *testing.T, db *database, addresses []string, flags ...string) *exporter {
	args := append([]string{"export", "postgres", "--database", db.url(), "--workers", "2", "--address", strings.Join(addresses, ",")}, flags...)
	e := &exporter{Cmd: exec.CommandContext(t.Context(), binary, args...), t: t}
	e.Stderr = &e.log
	require.NoError(t, e.Start())
	return e
}

// stop requires that the copy was still at work.
func (e *exporter) stop(with syscall.Signal) {
	require.NoError(e.t, e.Process.Signal(with))
	_ = e.Wait()
	require.NotEqual(e.t, 1, e.ProcessState.ExitCode(), e.log.String())
}

// requireExported waits until the database has as many events as the journals, and compares them.
func (c *cluster) requireExported(db *database) {
	var want []rest.FeedEvent
	for _, key := range c.endpoint(0).census() {
		instance := c.endpoint(0).instance(key)
		for _, e := range c.endpoint(0).journal(key) {
			want = append(want, rest.FeedEvent{ProcessInstanceKey: key, BusinessID: string(instance.BusinessID), Definition: instance.Definition, Event: e})
		}
	}
	await(c.t, fmt.Sprint(len(want), " events are exported"), func() bool { return db.events() >= len(want) })
	got, err := query[rest.FeedEvent](db, "SELECT event FROM millrace_events ORDER BY process_instance_key, version")
	require.NoError(c.t, err)
	require.Equal(c.t, want, got)

	counts := map[string]int{}
	for _, e := range want {
		counts[e.Type]++
	}
	require.Equal(c.t, counts["INSTANCE_STARTED"], db.number("SELECT coalesce(sum(started), 0)::int FROM millrace_daily"))
	require.Equal(c.t, counts["INSTANCE_COMPLETED"], db.number("SELECT coalesce(sum(completed), 0)::int FROM millrace_daily"))
	require.Equal(c.t, counts["INCIDENT_RAISED"], db.number("SELECT count(*) FROM millrace_incidents"))
}

func TestPostgresGetsEachEventOnceWhateverFails(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	db := startDatabase(t)
	l := c.load()
	progress := func() {
		l.advance(150)
		goal := db.events() + 100
		await(t, "the export goes on", func() bool { return db.events() > goal })
	}
	copies := []*exporter{c.export(db), c.export(db), c.export(db)}
	for turn := range 9 {
		progress()
		copies[turn%3].stop(syscall.SIGKILL)
		copies[turn%3] = c.export(db)
	}
	progress()
	c.Nodes[0].Kill()
	progress()
	c.revive(c.Nodes[0])
	db.crash()
	db.start()
	progress()
	l.audit()
	c.requireExported(db)

	// PostgreSQL's text and jsonb cannot hold these.
	odd := object{"processDefinitionId": "order", "businessId": "a\x00b", "variables": object{"ref": "\x00", "queue": "none"}}
	c.endpoint(0).must(post(odd, "/v2/process-instances"))
	await(t, "the odd start can be queried", func() bool {
		return db.number("SELECT count(*) FROM millrace_events WHERE version = 1 AND event->>'businessId' = 'a\uFFFDb' AND event->'variables'->>'ref' = '\uFFFD'") == 1
	})
	for _, e := range copies {
		e.stop(syscall.SIGINT)
	}

	other := found(t, 1).export(db)
	require.Error(t, other.Wait())
	require.Contains(t, other.log.String(), "use another database")

	_, err := query[int](db, "CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0")
	require.NoError(t, err)
	latin := c.export(db, "--database", db.url()+"&dbname=latin")
	require.Error(t, latin.Wait())
	require.Contains(t, latin.log.String(), "its encoding is LATIN1")
}

func TestPostgresFollowsAClusterBackToTheLastRelease(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	backups := t.TempDir()
	released := earlierBuilds(t)
	c := foundWith(t, released, 1, "--backup-dir", backups, "--backup-every", "500ms")
	start := func() {
		c.endpoint(0).must(post(object{"processDefinitionId": "order", "variables": object{"ref": "r", "queue": "none"}}, "/v2/process-instances"))
	}
	start()
	chosen := c.endpoint(0).awaitPoint(backups)
	c.replace(c.Nodes[0], binary)
	c.awaitVersion(record.ClusterVersion, c.Nodes...)
	start()
	e := c.export(db)
	c.requireExported(db)
	e.stop(syscall.SIGINT)
	c.killAll()

	c = launch(t, localcluster.Config{Nodes: 1, Binary: released, Flags: []string{"--restore", backups, "--restore-at", chosen.Time.Format(time.RFC3339Nano)}})
	e = c.export(db, "--accept-loss")
	db.awaitCluster(c)
	c.requireExported(db)
	e.stop(syscall.SIGINT)
}

func TestPostgresGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	backups := t.TempDir()
	var chosen listedBackup
	t.Run("export", func(t *testing.T) {
		c := found(t, 3, "--backup-dir", backups, "--backup-every", "500ms")
		l := c.load()
		e := c.export(db)
		l.advance(300)
		chosen = c.endpoint(0).awaitPoint(backups)
		late := fmt.Sprintf("SELECT count(*) FROM millrace_events WHERE time > '%s'", chosen.Time.Add(6*time.Second).Format(time.RFC3339))
		await(t, "much later events are exported", func() bool { return db.number(late) > 0 })
		e.stop(syscall.SIGKILL)
	})
	exported := db.events()

	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--restore", backups, "--restore-at", chosen.Time.Format(time.RFC3339Nano)}})
	for _, key := range c.endpoint(0).census() { // They get other events under the versions that were lost.
		c.endpoint(0).resume(key, nil)
	}
	e := c.export(db)
	require.Error(t, e.Wait())
	require.Contains(t, e.log.String(), "give --accept-loss")
	require.Equal(t, exported, db.events())

	e = c.export(db, "--accept-loss")
	await(t, "the lost events are set aside", func() bool { return db.number("SELECT count(*) FROM millrace_lost_events") > 0 })
	c.requireExported(db)
	e.stop(syscall.SIGINT)

	// The latest point has events that the first restore has set aside.
	c.killAll()
	c = launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--restore", backups}})
	e = c.export(db, "--accept-loss")
	db.awaitCluster(c)
	c.requireExported(db)
	e.stop(syscall.SIGINT)
}

func TestPostgresFollowsARestoreOfAnyClusterThatItHasRead(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	var backups []string
	// The fourth cluster goes back two generations, and the fifth to the branch that the fourth has left.
	for i, from := range []int{-1, 0, 1, 0, 2} {
		backups = append(backups, t.TempDir())
		flags := []string{"--backup-dir", backups[i]}
		if from >= 0 {
			flags = append(flags, "--restore", backups[from])
		}
		c := launch(t, localcluster.Config{Nodes: 1, Flags: flags})
		d := c.endpoint(0)
		d.must(deployment(string(ct.Process("p", ct.Start("", nil)))))
		e := c.export(db, "--accept-loss")
		d.run("start", "p")
		d.run("backup")
		d.run("start", "p")
		if from >= 0 {
			db.awaitCluster(c)
		}
		c.requireExported(db)
		e.stop(syscall.SIGINT)
		c.killAll()
	}
}

func TestPostgresIsToldWhenRetentionHasPassedIt(t *testing.T) {
	t.Parallel()
	c := found(t, 1, "--retention", "1s")
	db := startDatabase(t)
	d := c.endpoint(0)
	o := order{ref: "o-1"}
	e := c.export(db)
	key := d.start(o)
	await(t, "the start is exported", func() bool { return db.events() > 0 })
	e.stop(syscall.SIGKILL)
	d.pack(key)
	d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	await(t, "the instance is deleted", func() bool { return d.send(get("/api/v1/instances/%d", key)).status == 404 })

	e = c.export(db)
	require.Error(t, e.Wait())
	require.Contains(t, e.log.String(), "--accept-loss")

	e = c.export(db, "--accept-loss")
	key = d.start(order{ref: "o-2"})
	await(t, "the export goes on", func() bool {
		return db.number(fmt.Sprint("SELECT count(*) FROM millrace_events WHERE process_instance_key = ", key)) > 0
	})
	require.Equal(t, 1, db.number("SELECT count(lost_at) FROM millrace_cursors"))
	e.stop(syscall.SIGINT)
}

// The feed is made up. Its first shards are down, and each read of them takes long to fail.
func TestPostgresFindsManyShardsOnceAndGoesOnBesideDeadOnes(t *testing.T) {
	t.Parallel()
	const shards, dead, workers = 1000, 8, 4
	var mu sync.Mutex
	reads := map[int]int{}
	var total, readsToFindAll, retrying, mostRetrying int
	read := func(ctx context.Context, cursor string, _ bool) (rest.Feed, error) {
		shard, _ := strconv.Atoi(cursor)
		mu.Lock()
		defer mu.Unlock()
		reads[shard]++
		total++
		page := rest.Feed{Cursor: strconv.Itoa(shard), CaughtUp: true}
		switch {
		case reads[shard] == 1 && shard < shards-1:
			page.Rest = strconv.Itoa(shard + 1)
		case reads[shard] == 1:
			readsToFindAll = total
		case shard < dead && reads[shard] == 2:
			return page, errors.New("the shard has just gone down")
		case shard < dead:
			retrying++
			mostRetrying = max(mostRetrying, retrying)
			mu.Unlock()
			time.Sleep(100 * time.Millisecond)
			mu.Lock()
			retrying--
			return page, errors.New("the shard is still down")
		}
		return page, nil
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	config := export.Config{URL: startDatabase(t).url(), Cluster: "c", Read: read, Workers: workers, Logger: slog.New(slog.DiscardHandler)}
	go func() { ended <- export.Postgres(ctx, config) }()
	await(t, "every shard is read again", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return reads[shards-1] >= 2 && reads[dead-1] >= 4
	})
	stop()
	require.NoError(t, <-ended)
	require.Less(t, readsToFindAll, 4*workers*shards)
	require.Equal(t, 1, mostRetrying)
}
