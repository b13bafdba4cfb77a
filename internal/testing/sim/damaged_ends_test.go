package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A logDamage harms what a segment of the log has gained since it had some earlier contents.
type logDamage func(segment *inode, earlier []byte)

// zeroEnd leaves the first bytes of a batch, as a torn write can.
func zeroEnd(segment *inode, earlier []byte) {
	const remains = 24
	same := 0
	for same < len(earlier) && segment.data[same] == earlier[same] {
		same++
	}
	clear(segment.data[min(same+remains, len(segment.data)):])
}

func vanishEnd(segment *inode, earlier []byte) { segment.data = earlier }

// startAndDamage has A and B acknowledge a start without C. At once some of the two lose power, and with that all
// writes to their commit records that are not synced. Their logs are damaged from the start on. It returns copies of their sound
// disks, and a function that restarts them and C.
func (w *world) startAndDamage(damage logDamage, victims ...*node) (starts []*record.Call, sound []*inode, restart func()) {
	w.revise(w.nodes[0], 1)
	w.startRevised(w.nodes[0])
	restarts := []func(){w.stop(record.Kill, w.nodes[2])}
	w.sleep(5 * time.Second)
	var before []*inode
	for _, n := range victims {
		before = append(before, n.process.files.root.logDir().clone())
	}
	starts = []*record.Call{w.insist(w.identify(record.Request{Op: record.Start, Process: revised}))}
	for i, n := range victims {
		n.process.files.root.logDir().entries["receipt"].loseWrites(w.rand, false)
		restarts = append(restarts, w.stop(record.Reboot, n))
		sound = append(sound, n.backUp())
		n.disk.logDir().damageSince(before[i], damage)
	}
	return starts, sound, func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

// damageSince harms what a log's folder has gained since a copy was made of it.
func (n *inode) damageSince(before *inode, damage logDamage) {
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		switch earlier := before.entries[name]; {
		case !strings.HasSuffix(name, ".log"):
		case earlier == nil:
			n.replace(name, nil)
		default:
			damage(n.entries[name], earlier.data)
		}
	}
}

func (n *inode) logDir() *inode { return n.find(n.nodeDir() + "/log") }

var logDamages = map[string]logDamage{"zeroed": zeroEnd, "vanished": vanishEnd}

func TestTwoLogsWithDamagedEndsMakeTheShardWait(t *testing.T) {
	t.Parallel()
	for name, damage := range logDamages {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				pair := w.nodes[:2]
				starts, sound, restart := w.startAndDamage(damage, pair...)
				endWait := w.logWait("two bad disks", pair)
				restart()
				w.sleep(5 * time.Second)
				w.mustNotDeny(pair[1], starts)
				for _, n := range pair {
					w.mustSay(n, "has lost its data, and so have nodes")
				}
				w.exchangeDisks(record.Kill, pair, sound)
				endWait()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// A is dead, B reboots with a damaged log, and the operator answers the wait with --trust-disks.
func TestDisksThatAreTrustedAfterTheRebootLoseNothingToDamage(t *testing.T) {
	t.Parallel()
	for name, damage := range logDamages {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				b := w.nodes[1]
				starts, _, restart := w.startAndDamage(damage, b)
				restartA := w.stop(record.Kill, w.nodes[0])
				endDamage := w.logFault(record.Tear, "", []*node{b}, nil)
				w.trustDisks = true
				restart()
				w.sleep(5 * time.Second)
				w.mustNotDeny(b, starts)
				restartA()
				endDamage()
				w.awaitReady()
				w.mustKeep(starts)
			})
		})
	}
}

// The commit records of all three nodes are late, and the power fails as soon as the start is acknowledged. The shard goes on
// by itself, or waits for its true disks.
func TestAStartSurvivesABlackoutThatDamagesItOnTwoOrThreeDisks(t *testing.T) {
	t.Parallel()
	for name, damage := range logDamages {
		for _, spared := range []int{0, 1} {
			eachSeed(t, fmt.Sprint(name, "-on-", 3-spared), func(t *testing.T, seed uint64) {
				p := reliablePlan(seed, 3)
				p.syncLatency = 5 * time.Millisecond
				mustHold(t, p, func(w *world) { w.damageInBlackout(damage, w.others(w.nodes[seed%3:][:spared]...)) })
			})
		}
	}
}

func (w *world) damageInBlackout(damage logDamage, victims []*node) {
	w.revise(w.nodes[0], 1)
	for range 20 {
		w.startRevised(w.nodes[0])
	}
	w.sleep(5 * time.Second)
	before := map[*node]*inode{}
	for _, n := range w.nodes {
		before[n] = n.process.files.root.logDir().clone()
		n.process.commitRecordLoop().stall(150 * time.Millisecond)
	}
	starts := []*record.Call{w.insist(w.identify(record.Request{Op: record.Start, Process: revised}))}
	restart := w.stopAll(record.Reboot, w.nodes...)
	var sound []*inode
	for _, n := range victims {
		sound = append(sound, n.backUp())
		n.disk.logDir().damageSince(before[n], damage)
	}
	endDamage := w.logWait("bad disks", victims)
	restart()
	w.sleep(5 * time.Second)
	w.mustNotDeny(victims[0], starts)
	if !w.eventually(10*time.Second, victims[0].ready) {
		w.exchangeDisks(record.Kill, victims, sound)
	}
	endDamage()
	w.awaitReady()
	w.mustKeep(starts)
}

// A replica that reboots drops an entry without a commit record, so nothing may rest on one, however new it is.
func TestNothingIsAcknowledgedWithoutCommitRecords(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.startWaiters()
		w.sleep(time.Second)
		for _, n := range w.nodes[1:] {
			n.process.commitRecordLoop().stall(time.Hour)
		}
		c := w.call(w.nodes[0], w.waiter())
		w.must(!c.OK(), "a start was acknowledged")
	})
	require.Empty(t, w.failures)
}

// commitRecordLoop follows the loops for the catalog's cache and for the log's batches.
func (p *process) commitRecordLoop() *serial { return p.loopsOf(loop.Sync)[2] }
