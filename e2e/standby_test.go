package e2e

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// The simulation has standbys with faults, splits and damaged points; see its standby_test.go.

func TestTheRunbookForALostRegion(t *testing.T) {
	t.Parallel()
	loseRegionAndGoBack(t, t.TempDir())
}

func TestOnlyOneOfTwoStandbysIsPromoted(t *testing.T) {
	t.Parallel()
	promoteTwoAtOnce(t, t.TempDir())
}

// It would serve its stale rows, and report a promotion that has claimed nothing.
func TestARestoredClusterRefusesToRunAsAStandby(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	found(t, 1, "--backup-dir", backups, "--backup-every", "300ms").endpoint(0).awaitPoint(backups)
	drill := found(t, 1, "--restore", backups)
	n := drill.Nodes[0]
	n.Kill()
	n.Flags[slices.Index(n.Flags, "--restore")] = "--standby-of"
	require.Contains(t, drill.refusesToRun(n), "has never been a standby")
}

// The primary's --backup-dir is a link, which comes to lead elsewhere.
func TestAPrimaryThatCannotSeeTheClaimIsToldOfIt(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	link := filepath.Join(t.TempDir(), "backups")
	require.NoError(t, os.Symlink(backups, link))
	old := found(t, 3, "--cores", "1", "--backup-dir", link, "--backup-every", "300ms")
	standby := startProcesses(t, localcluster.Config{Nodes: 1, Flags: []string{"--cores", "1", "--standby-of", backups}})
	standby.awaitStandby()
	require.NoError(t, os.Symlink(t.TempDir(), link+".new"))
	require.NoError(t, os.Rename(link+".new", link))
	standby.endpoint(0).run("promote", "--accept-data-loss", "--timeout", hangTimeout.String())
	old.awaitSuperseded()
	require.Contains(t, old.refusesToRun(old.Nodes[0]), "a standby has been promoted")
}

func TestAPromotionNamesTheNewerFullBackupThatItPassesOver(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	old := found(t, 1, "--cores", "1", "--backup-dir", backups, "--backup-every", "1h").endpoint(0)
	await(t, "the primary has a point", func() bool { return exec.Command(binary, "backup", "verify", backups).Run() == nil })
	standby := startProcesses(t, localcluster.Config{Nodes: 1, Flags: []string{"--cores", "1", "--standby-of", backups}})
	folder := decode[rest.Backup](t, old.run("backup", "--json")).Name
	await(t, "the standby names the full backup", func() bool {
		output, _ := exec.Command(binary, "promote", "--address", standby.Nodes[0].HTTP).Output()
		return strings.Contains(string(output), folder)
	})
	require.Contains(t, standby.endpoint(0).run("promote", "--accept-data-loss", "--timeout", hangTimeout.String()), folder)
}

// awaitStandby returns once all nodes have loaded a point that begins from now on.
func (c *cluster) awaitStandby() {
	now := time.Now()
	for _, n := range c.Nodes {
		await(c.t, "the standby has a new point", func() bool {
			output, err := exec.Command(binary, "promote", "--json", "--address", n.HTTP).Output()
			if err != nil {
				return false
			}
			point := decode[rest.Promotion](c.t, string(output)).Point
			if point == nil {
				return false
			}
			loaded, err := time.Parse(time.RFC3339, string(point.Time))
			require.NoError(c.t, err)
			return loaded.After(now)
		})
	}
}

func (c *cluster) awaitSuperseded() {
	for _, n := range c.Nodes {
		select {
		case <-n.Exited():
		case <-boundedContext(c.t).Done():
			c.t.Fatalf("%s goes on running", n.Name)
		}
		require.ErrorContains(c.t, n.ExitError(), "a standby has been promoted")
	}
}

// followRunbook starts a standby, and promotes it after before has run.
func followRunbook(t *testing.T, backups string, flags []string, before func(standby *cluster)) *cluster {
	b := openRunbook(t, "A region is lost")
	b.set("BACKUPS", backups)
	c := startProcesses(t, b.nodes(3, flags...))
	c.awaitStandby()
	before(c)
	require.Contains(t, b.run(c.endpoint(1)), "Nothing was changed")
	require.Regexp(t, `(?s)after \d{4}-\S+Z may be lost.*3 of 3 shards have a leader`, b.run(c.endpoint(1)))
	require.NoError(t, c.WaitReady(boundedContext(t)))
	for _, n := range c.Nodes {
		require.Equal(t, 3, strings.Count(string(c.log(n)), "rows are ready from the standby"), n.Name)
	}
	return c
}

func loseRegionAndGoBack(t *testing.T, backups string) {
	flags := []string{"--cores", "1", "--backup-dir", backups, "--backup-every", "500ms"}
	var certain, all map[rest.Key][]string
	old := found(t, 3, flags...)
	l := old.load()
	l.advance(100)
	second := followRunbook(t, backups, flags, func(standby *cluster) {
		d := standby.endpoint(0)
		require.Contains(t, d.try(deployment(orderModel)).body, "is of a standby")
		require.Contains(t, d.try(get("/readyz")).body, "it has the writes of cluster "+old.endpoint(0).cluster().ID)
		require.Contains(t, d.refuses("init", "--timeout", "1s"), "millrace promote")
		require.Contains(t, d.send(post(object{}, "/api/v1/cluster/promotion")).body, "set acceptDataLoss")
		require.Positive(t, d.series()["millrace_standby_timestamp_seconds"])
		standby.Nodes[2].Kill()
		l.advance(100)
		require.NoError(t, standby.Nodes[2].Start())
		certain = l.sofar()
		standby.awaitStandby()
		old.killAll()
		all = l.sofar()
	})
	d := second.endpoint(0)
	kept := d.census()
	require.Subset(t, kept, slices.Collect(maps.Keys(certain)))
	for _, key := range kept {
		d.resume(key, certain[key])
	}
	second.digests()
	orders := d.startOrders()
	for key := range orders {
		require.NotContains(t, all, key)
	}
	require.Contains(t, old.refusesToRun(old.Nodes[0]), "a standby has been promoted")

	// The nodes keep their flags, and the way back is the same, from a primary that is still running.
	second.Nodes[0].Kill()
	second.revive(second.Nodes[0])
	third := followRunbook(t, backups, flags, func(*cluster) {})
	second.awaitSuperseded()
	require.Len(t, third.endpoint(0).census(), len(kept)+len(orders))
	third.endpoint(0).finishOrders(orders)
}

func promoteTwoAtOnce(t *testing.T, backups string) {
	flags := []string{"--cores", "1", "--backup-dir", backups, "--backup-every", "300ms"}
	old := found(t, 1, flags...)
	orders := old.endpoint(0).startOrders()
	require.Contains(t, old.endpoint(0).refuses("promote", "--accept-data-loss"), "not of a standby")
	var standbys [2]*cluster
	for i := range standbys {
		standbys[i] = startProcesses(t, localcluster.Config{Nodes: 1, Flags: append(flags, "--standby-of", backups)})
		standbys[i].awaitStandby()
	}
	var failures [2]error
	var promotions sync.WaitGroup
	for i, c := range standbys {
		promotions.Go(func() {
			failures[i] = exec.Command(binary, "promote", "--accept-data-loss", "--timeout", hangTimeout.String(), "--address", c.Nodes[0].HTTP).Run()
		})
	}
	promotions.Wait()
	won := slices.Index(failures[:], nil)
	require.NotEqual(t, -1, won, "%v", failures)
	require.Error(t, failures[1-won])
	old.awaitSuperseded()

	winner := standbys[won].endpoint(0)
	require.Contains(t, winner.awaitPoint(backups).Folder, winner.cluster().ID)
	loser := standbys[1-won]
	loser.Nodes[0].Kill()
	require.NoError(t, loser.Nodes[0].Start())
	loser.endpoint(0).must(get("/healthz"))
	require.Contains(t, loser.endpoint(0).refuses("promote", "--accept-data-loss"), "a standby has been promoted")
	winner.finishOrders(orders)
}
