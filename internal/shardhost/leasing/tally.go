package leasing

import (
	"cmp"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

const (
	// uncounted is the bound of a shard that has not been asked yet. It fills any limit.
	uncounted = api.MaxActiveJobs
	// A round of counts is followed by a pause of countPause for each shard that it has asked, and of leastCountPause at least.
	countPause, leastCountPause = time.Millisecond, 10 * time.Millisecond
	// Every shard is asked after recountEvery, because a worker can renew a lapsed lease without a permit.
	recountEvery = 10 * time.Second
)

// tallies bound from above how many jobs of one type workers hold. A settled permit raises the bounds of its jobs' shards, and only a
// shard's own count lowers one. So no shard knows of a limit. Their leases are stored; see shard/jobs/leases.go.
type tallies struct {
	leaser  *Leaser
	jobType string
	// all covers the slots in order. It is empty unless the limit has maxActive.
	all       []*tally
	total     int
	nextCount time.Duration
}

type tally struct {
	slots  keys.Range
	leases int
	// added is the part of leases that the count under way may miss.
	added    int
	counting bool
	// replaced says that it is no longer among the tallies.
	replaced  bool
	countedAt time.Duration
}

func (ts *tallies) forget(needed bool) {
	for _, t := range ts.all {
		t.replaced = true
	}
	ts.all = nil
	ts.total = 0
	if needed {
		ts.all = []*tally{{slots: keys.Range{Last: keys.Slots - 1}, leases: uncounted}}
		ts.total = uncounted
	}
}

// makeDue has every shard counted at the next occasion. Its bound holds until it answers.
func (ts *tallies) makeDue() {
	for _, t := range ts.all {
		t.countedAt = -recountEvery
	}
}

func (ts *tallies) add(slot uint32) {
	if at, _ := slices.BinarySearchFunc(ts.all, slot, func(t *tally, slot uint32) int { return cmp.Compare(t.slots.Last, slot) }); at < len(ts.all) {
		ts.raise(ts.all[at], 1)
	}
}

// addToEach is for jobs that may be in any of some shards, which are given by their first and last slots.
func (ts *tallies) addToEach(shards []uint32, jobs int) {
	for _, t := range ts.all {
		for at := 0; at+1 < len(shards); at += 2 {
			if shards[at] <= t.slots.Last && t.slots.First <= shards[at+1] {
				ts.raise(t, jobs)
				break
			}
		}
	}
}

func (ts *tallies) raise(t *tally, jobs int) {
	t.leases += jobs
	t.added += jobs
	ts.total += jobs
}

// recount asks the shards that are due. full says that the bounds are holding jobs back.
func (ts *tallies) recount(now time.Duration, full bool) {
	if now < ts.nextCount {
		return
	}
	var asked time.Duration
	for at := 0; at < len(ts.all); at++ {
		if t := ts.all[at]; !t.counting && (full && t.leases > 0 || now-t.countedAt >= recountEvery) {
			ts.divide(at)
			ts.count(t, now)
			asked++
		}
	}
	ts.nextCount = now + max(asked*countPause, leastCountPause)
}

// divide cuts a tally down to its first shard. Any of its leases may be in either part.
func (ts *tallies) divide(at int) {
	t := ts.all[at]
	if last := ts.leaser.Node.Owner(t.slots.First).Last; last < t.slots.Last {
		ts.all = slices.Insert(ts.all, at+1, &tally{slots: keys.Range{First: last + 1, Last: t.slots.Last}, leases: t.leases, countedAt: t.countedAt})
		ts.total += t.leases
		t.slots.Last = last
	}
}

func (ts *tallies) count(t *tally, now time.Duration) {
	t.counting = true
	t.added = 0
	t.countedAt = now
	j := ts.leaser
	j.Node.CountLeases(t.slots, ts.jobType, func(leases int, counted bool) {
		j.Loop.Post(func() {
			t.counting = false
			if counted && !t.replaced {
				ts.total += leases + t.added - t.leases
				t.leases = leases + t.added
			}
		})
	})
}
