package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/lane"
)

// The node's defaults.
const dedupWindow, retention = 24 * time.Hour, 7 * 24 * time.Hour

// A plan is all that sets one run apart from another.
type plan struct {
	seed uint64

	size int
	// joinList is how many of the first nodes are named in --join.
	joinList int
	cores    uint32
	// lanes, if not zero, is the count of every node. Otherwise each start draws one.
	lanes lane.Count
	// timePerWork is how long a node takes for one unit of the meter's work.
	timePerWork time.Duration
	// workPerRowByte is what a follower spends on each byte of a write set, and workPerFrameByte what any node spends on each that it receives.
	workPerRowByte, workPerFrameByte float64
	// realCores, if set, is how many cores a node has for its work, whatever it declares.
	realCores int
	// neighbours is how many busy programs share each node's core.
	neighbours int
	sizes      engine.Sizes
	trustDisks bool
	// idle says that the nodes always have the batch interval of one with time to spare.
	idle bool
	// reshapes says that shards will split and move.
	reshapes     bool
	replaceAfter time.Duration
	// zones has the nodes' zones by their addresses, if they have any.
	zones map[string]string
	// leaderZone is the flag of the nodes that start from now on.
	leaderZone string
	// arbiters has every node offer itself as an arbiter, and onlyArbitrates is the address of one that does nothing else.
	arbiters       bool
	onlyArbitrates string
	// firstSpeeds has those with which the first machines begin.
	firstSpeeds []float64

	// archive is the disk for backups, and restore the one there that the cluster begins from.
	archive vfs.FS
	restore string
	// standby makes the nodes a standby of that.
	standby bool
	// restoreAt chooses a point there. backupEvery and backupKeep are the flags of the continuous backup.
	restoreAt               time.Time
	backupEvery, backupKeep time.Duration

	// These hold all the time, and excuse no deadline.
	linkLatency, syncLatency time.Duration
	baseLinkQuality          linkQuality
	lostReplies              float64

	// For this long, stories and faults begin at random, so far apart on average.
	length, storyGap, faultGap time.Duration
	// deck has the kinds of fault, some of them more than once.
	deck []fault
	// roughStart lets the faults begin before the cluster is founded.
	roughStart bool

	// These break the system on purpose, to show that the checks notice.
	skipLogSyncs, dropRequestIDs bool
	// plantsRows says that a script makes replicas differ. Otherwise it is a failure if they find
	// that they do, since their repair would hide the fault from the check at the end.
	plantsRows bool
	// onLoopback says that the nodes found a cluster without an operator's order.
	onLoopback bool
	// keepsNotes gives the nodes a --state-dir, which they share and which no fault touches.
	keepsNotes bool
	// trustsNotes lets that vouch for their disks.
	trustsNotes   bool
	maxClockError time.Duration
	// clockShift is how far all the wall clocks have been stepped together. Scripts change it.
	clockShift time.Duration
}

// writeSetSeeds is the first of the seeds whose followers apply their leaders' write sets. Below it
// followers run all commands, since only then do the digests show that each gets the same rows from
// the log.
const writeSetSeeds = 1_000_000_000

func writeSetInterval(seed uint64) time.Duration {
	if seed < writeSetSeeds {
		return 0
	}
	return []time.Duration{400, 100, 10, 100}[seed%4] * time.Millisecond
}

// everyNodeArbitrates is set by the flag -arbiters.
var everyNodeArbitrates bool

// plainPlan is for scripts, which bring their own faults.
func plainPlan(seed uint64, size int) plan {
	return plan{
		seed: seed, size: size, joinList: min(size, 3), cores: 1, timePerWork: 10 * time.Nanosecond, archive: vfs.NewMem(),
		arbiters: everyNodeArbitrates,
		sizes: engine.Sizes{
			BlockCache: 1 << 20, InstanceCache: 64 << 10, CheckpointBytes: 64 << 10, CheckpointEvery: 5 * time.Second,
			LogSegment: 16 << 10, LogSpare: 64 << 10, DirectPeers: engine.DefaultSizes.DirectPeers, WriteSetEvery: writeSetInterval(seed),
			ScrubEvery: 20 * time.Second, CompareEvery: engine.DefaultSizes.CompareEvery, AuditOneIn: engine.DefaultSizes.AuditOneIn,
		},
		linkLatency: 500 * time.Microsecond, syncLatency: 2 * time.Millisecond,
		storyGap: 300 * time.Millisecond, lostReplies: 0.03,
	}
}

// drawPlan leaves half of the kinds of fault out, so that a rare one is not always
// drowned by the others.
func drawPlan(seed uint64) plan {
	const ms = time.Millisecond
	r := rand.New(rand.NewPCG(seed, 0))
	p := plainPlan(seed, oneOf(r, 1, 3, 3, 3, 3, 4, 4, 5, 5, 7))
	if p.size <= 3 {
		p.cores = oneOf[uint32](r, 1, 1, 2)
	}
	p.sizes = engine.Sizes{
		BlockCache: oneOf(r, 64<<10, 4<<20), InstanceCache: oneOf(r, 0, 16<<10, 1<<20),
		CheckpointBytes: oneOf(r, 24<<10, 64<<10, 1<<20), CheckpointEvery: oneOf(r, 2000*ms, 5000*ms, 15000*ms),
		LogSegment: oneOf[int64](r, 8<<10, 16<<10, 64<<10), LogSpare: oneOf[int64](r, 16<<10, 16<<10, 64<<10, 1<<20),
		DirectPeers: p.sizes.DirectPeers, WriteSetEvery: p.sizes.WriteSetEvery,
		ScrubEvery: p.sizes.ScrubEvery, CompareEvery: 2 * time.Second, AuditOneIn: 10,
	}
	if seed%2 == 0 {
		p.sizes.KeepLogFor = engine.DefaultSizes.KeepLogFor
	}
	p.trustDisks = r.IntN(6) == 0
	p.keepsNotes = seed%3 == 0
	p.trustsNotes = seed%6 == 0 && !p.trustDisks
	p.roughStart = r.IntN(6) == 0
	p.linkLatency = oneOf(r, ms/5, ms, 10*ms)
	p.syncLatency = oneOf(r, ms/2, 4*ms, 20*ms)
	p.baseLinkQuality = oneOf(r, linkQuality{}, linkQuality{reorders: 0.05, delay: 20 * ms}, linkQuality{repeats: 0.02, delay: 15000 * ms})
	p.lostReplies = oneOf(r, 0.01, 0.05, 0.3)
	p.length = oneOf[time.Duration](r, 20, 30, 60) * time.Second
	p.storyGap = oneOf(r, 150*ms, 300*ms, 600*ms)
	p.faultGap = oneOf(r, 1000*ms, 3000*ms, 8000*ms)
	for len(p.deck) == 0 {
		for _, f := range faults {
			if p.size >= f.leastNodes {
				p.deck = append(p.deck, slices.Repeat([]fault{f}, oneOf(r, 0, 0, 1, 2))...)
			}
		}
	}
	return p
}

// drawRelayingPlan has nodes that share no shard, and relays whatever can be relayed.
func drawRelayingPlan(seed uint64) plan {
	p := drawPlan(seed)
	r := rand.New(rand.NewPCG(seed, 3))
	if r.IntN(3) == 0 {
		p = drawMovingPlan(seed)
	}
	p.size = oneOf(r, 9, 11, 14)
	p.joinList = 3
	p.cores = 1
	p.sizes.DirectPeers = oneOf(r, 0, 0, min(8, p.size-3)) // A node that may write to all the others never relays.
	return p
}

// drawArbitratedPlan has either one node that is only an arbiter, or nodes that are all arbiters too.
func drawArbitratedPlan(seed uint64) plan {
	p := drawPlan(seed)
	r := rand.New(rand.NewPCG(seed, 8))
	if r.IntN(3) == 0 {
		p = drawMovingPlan(seed)
	}
	p.size = oneOf(r, 4, 4, 5, 7)
	p.joinList = 3
	p.cores = 1
	p.arbiters = r.IntN(3) > 0
	if !p.arbiters {
		p.onlyArbitrates = address(3)
	}
	return p
}

func (p plan) String() string {
	return fmt.Sprintf("seed %d: %d nodes of %d cores, %+v, trust disks %t, rough start %t, links %s %+v, syncs %s, %s of stories %s and faults %s apart",
		p.seed, p.size, p.cores, p.sizes, p.trustDisks, p.roughStart, p.linkLatency, p.baseLinkQuality, p.syncLatency, p.length, p.storyGap, p.faultGap)
}
