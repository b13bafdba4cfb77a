package e2e

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// The simulation has the same with faults, moves and late gossip; see its backup_test.go.
func TestABackupUnderLoadRestoresIntoAFreshCluster(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	var folder string
	var certain map[rest.Key][]string
	t.Run("back up", func(t *testing.T) {
		l := found(t, 6, "--backup-dir", backups).load()
		l.advance(1000)
		certain = l.sofar()
		folder = filepath.Join(backups, decode[rest.Backup](t, l.endpoint(0).run("backup", "--json")).Name)
		l.audit()
		require.Contains(t, l.endpoint(0).run("backup", "verify", folder), "is whole")
	})

	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--restore", folder, "--backup-dir", backups}})
	d := c.endpoint(0)
	await(t, "the shards have come to rest", func() bool { return d.cluster().Settled })
	restored := d.census()
	require.Subset(t, restored, slices.Collect(maps.Keys(certain)))
	for _, key := range restored {
		d.resume(key, certain[key])
	}
	c.digests()
	await(t, "a search finds every restored instance", func() bool {
		search := post(object{"filter": object{"state": "COMPLETED"}, "page": object{"limit": 1}}, "/v2/process-instances/search")
		return answer[struct{ Page struct{ TotalItems int } }](d, search).Page.TotalItems == len(restored)
	})

	// A restored cluster goes on like any other, without its backup.
	require.NoError(t, os.RemoveAll(folder))
	wiped := c.Nodes[1]
	wiped.Kill()
	require.NoError(t, os.RemoveAll(wiped.DataDir))
	wiped.Flags = []string{"--backup-dir", backups}
	c.revive(wiped)
	o := order{ref: "new"}
	c.endpoint(1).finish(c.endpoint(1).start(o), o)
	require.EqualValues(t, 2, answer[rest.Deployment](d, deployment(orderModel+"<!-- 2 -->")).Deployments[0].ProcessDefinition.ProcessDefinitionVersion)
	d.run("backup")
}

func (l *load) sofar() map[rest.Key][]string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.acknowledged)
}

// resume takes a restored order to its end. It repeats no write that is known to be in the backup.
func (d endpoint) resume(key rest.Key, certain []string) {
	ref := decode[struct{ Ref string }](d.t, string(d.instance(key).Variables)).Ref
	if !slices.Contains(certain, "pay-"+ref) {
		payment := post(object{"name": "paid", "correlationKey": ref, "timeToLive": time.Hour.Milliseconds(), "variables": object{"price": 2}}, "/v2/messages/publication")
		payment.id = "pay-" + ref
		d.must(payment)
	}
	if slices.ContainsFunc(d.instance(key).Waits, func(w rest.Wait) bool { return w.Kind == "JOB" }) {
		d.pack(key)
	}
	d.awaitState(key, "COMPLETED")
	events := requireFolds(d, key)
	steps := map[string]int{}
	for _, e := range events {
		steps[e.Type]++
	}
	for _, once := range []string{"INSTANCE_STARTED", "JOB_COMPLETED", "MESSAGE_RECEIVED", "TIMER_FIRED"} {
		require.Equal(d.t, 1, steps[once], "%s of instance %d", once, key)
	}
	for _, id := range certain {
		require.Equal(d.t, 1, causedBy(events, id), "%s in instance %d", id, key)
	}
}

// refusesToRun starts a node, and returns what it says as it ends.
func (c *cluster) refusesToRun(n *localcluster.Node) string {
	c.t.Helper()
	require.NoError(c.t, n.Start())
	select {
	case <-n.Exited():
	case <-boundedContext(c.t).Done():
		c.t.Fatalf("%s goes on running", n.Name)
	}
	return n.ExitError().Error()
}

func TestABackupOrARestoreThatCannotWorkSaysWhy(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	c := launch(t, localcluster.Config{Nodes: 3, Prepare: func(n *localcluster.Node) error {
		if n.Index > 0 {
			n.Flags = []string{"--backup-dir", backups}
		}
		return nil
	}})
	lacking := c.Nodes[0]
	await(t, "the node without a folder leads a shard", func() bool {
		picture := c.endpoint(0).cluster()
		return slices.ContainsFunc(picture.Shards, func(s rest.Shard) bool { return s.Leader != nil && *s.Leader == picture.Self })
	})
	require.Contains(t, c.endpoint(0).refuses("backup"), "no --backup-dir")
	require.Regexp(t, `shard \d+ was not written by node \d: it has no --backup-dir`, c.endpoint(1).refuses("backup"))
	partial, err := filepath.Glob(filepath.Join(backups, "*"))
	require.NoError(t, err)
	require.Contains(t, c.endpoint(0).refuses("backup", "verify", partial[0]), "has no part that begins with slot")

	require.NoError(t, lacking.Stop())
	lacking.Flags = []string{"--restore", partial[0]}
	require.Contains(t, c.refusesToRun(lacking), "has no part that begins with slot")
	lacking.Flags = []string{"--restore", filepath.Join(backups, decode[rest.Backup](t, c.endpoint(1).run("backup", "--json")).Name)}
	require.Contains(t, c.refusesToRun(lacking), "did not begin from backup")
}

// The nodes agree on a time that is seven hours behind the machine's, so the machine's clock is the wrong one.
func TestTheScheduleOfBackupsGoesByTheAgreedTime(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	clock := filepath.Join(t.TempDir(), "clock")
	require.NoError(t, os.WriteFile(clock, []byte("-7h"), 0o600))
	d := found(t, 3, "--backup-dir", backups, "--backup-every", "6h", "--test-clock-file", clock).endpoint(0)
	await(t, "the first backup is whole", func() bool { return d.series()["millrace_backup_timestamp_seconds"] > 0 })
	time.Sleep(2 * time.Second) // The schedule is looked at several times a second.
	require.Len(t, d.backups(backups), 1)
}

func TestPointsInSeparateFoldersAreReportedAndRestoreOnceCopiedTogether(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c := launch(t, localcluster.Config{Nodes: 3, Prepare: func(n *localcluster.Node) error {
		n.Flags = []string{"--backup-dir", filepath.Join(root, n.Name), "--backup-every", "300ms"}
		return os.MkdirAll(filepath.Join(root, n.Name), 0o700)
	}})
	d := c.endpoint(0)
	d.must(deployment(orderModel))
	orders := d.startOrders()
	now := time.Now()
	await(t, "a later point is written", func() bool {
		return slices.ContainsFunc(c.Nodes, func(n *localcluster.Node) bool {
			return slices.ContainsFunc(d.backups(filepath.Join(root, n.Name)), func(b listedBackup) bool {
				return b.Time.After(now) && b.Kind == "incomplete"
			})
		})
	})
	await(t, "a node says what is wrong", func() bool {
		return slices.ContainsFunc(c.Nodes, func(n *localcluster.Node) bool {
			return bytes.Contains(c.log(n), []byte("give all nodes the same storage"))
		})
	})
	var calledWhole []float64
	for i := range c.Nodes {
		calledWhole = append(calledWhole, c.endpoint(i).series()["millrace_backup_timestamp_seconds"])
	}
	c.killAll()
	// A point is whole in one folder if that node led all the groups.
	whole := []float64{0}
	for _, n := range c.Nodes {
		for _, b := range d.backups(filepath.Join(root, n.Name)) {
			if b.Kind != "incomplete" {
				whole = append(whole, float64(b.Time.UnixMilli())/1000)
			}
		}
	}
	require.Subset(t, whole, calledWhole)
	together := t.TempDir()
	for _, n := range c.Nodes {
		output, err := exec.Command("cp", "-R", filepath.Join(root, n.Name)+"/.", together).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	launch(t, localcluster.Config{Nodes: 1, Flags: []string{"--restore", together}}).endpoint(0).finishOrders(orders)
}

// A listedBackup is a line of `millrace backup list`.
type listedBackup struct {
	Time   time.Time
	Kind   string
	Folder string
}

func (d endpoint) backups(place string) []listedBackup {
	return decode[[]listedBackup](d.t, d.run("backup", "list", place, "--json"))
}

// awaitPoint returns the first point that begins from now on.
func (d endpoint) awaitPoint(place string) (next listedBackup) {
	now := time.Now()
	await(d.t, "another point is whole", func() bool {
		return slices.ContainsFunc(d.backups(place), func(b listedBackup) bool {
			next = b
			return b.Time.After(now)
		})
	})
	return next
}
