package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/segment"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// contents returns the values of all of a shard's rows, with its segments unpacked.
func (r *replica) contents() (all []byte) {
	for table := byte(1); table < store.Local; table++ {
		r.store.Scan([]byte{table}, nil, func(_, value []byte) bool {
			if table == rows.TableSegment {
				entries, err := segment.Unpack(nil, value)
				require.NoError(r.t, err)
				value = entries
			}
			all = append(all, value...)
			return true
		})
	}
	return all
}

// A history is what has become of some instances, each of which has a secret among its variables.
type history struct {
	*cluster
	*rand.Rand
	// longestNow is the longest retention that has held at this instant.
	retention, longestNow time.Duration
	runs                  []*historyRun
}

type historyRun struct {
	id      string
	request *record.Command
	key     uint64
	// endedAt is zero while it is active, and journal is as it was then.
	endedAt int64
	journal string
	// dueAt is when a sweep next looks at it.
	dueAt int64
	// keptFor is the longest retention that has held since its end.
	keptFor time.Duration
	gone    bool
}

func (run *historyRun) secret() []byte { return []byte("secret-" + run.id + "-") }

func (h *history) begin() {
	run := &historyRun{id: fmt.Sprint(len(h.runs))}
	padding := strings.Repeat("x", []int{0, 300, 900, 3000, 5000}[h.IntN(5)])
	run.request = h.command(run.id, run.id, start("p", []string{"", run.id}[h.IntN(2)], fmt.Appendf(nil, `{"v":"%s%s"}`, run.secret(), padding)))
	run.key = h.submit(run.request).Key
	h.runs = append(h.runs, run)
}

func (h *history) end(run *historyRun) {
	h.must("cancel", "", cancel(run.key))
	run.endedAt = h.now
	run.dueAt = h.now + h.retention.Milliseconds()
	run.keptFor = max(h.retention, h.longestNow)
	run.journal = fmt.Sprint(h.journal(run.key, 1))
}

func (h *history) eraseRun(run *historyRun) {
	short := !h.home(run.key).instances.Get(run.key).IsChunked()
	h.must("erase", "", erase(run.key))
	run.gone = true
	require.False(h.t, short && bytes.Contains(h.home(run.key).contents(), run.secret()), "an erased journal outlasts the commit")
}

// pass lets whole seconds pass, and works out what has expired.
func (h *history) pass(seconds int) {
	h.now += int64(seconds) * state.Second
	h.longestNow = 0
	h.settle()
	for _, run := range h.runs {
		if run.endedAt != 0 && run.dueAt < h.now {
			until := run.endedAt + run.keptFor.Milliseconds()
			run.gone = run.gone || until <= h.now
			run.dueAt = until
		}
	}
}

func (h *history) splitAny() {
	at := h.IntN(len(h.shards))
	parent := h.shards[at]
	border := parent.Slots.First + parent.width()/2
	h.shards = slices.Replace(h.shards, at, at+1,
		parent.successor(keys.Range{First: parent.Slots.First, Last: border - 1}), parent.successor(keys.Range{First: border, Last: parent.Slots.Last}))
	h.settle()
	for _, r := range h.shards[at : at+2] {
		contents := r.contents()
		for _, run := range h.runs {
			require.False(h.t, r != h.home(run.key) && bytes.Contains(contents, run.secret()), "a successor keeps a journal of the other")
		}
	}
}

func (h *history) mustAnswer() {
	kept := map[uint64]bool{}
	for _, run := range h.runs {
		r := h.home(run.key)
		require.Equal(h.t, !run.gone && run.endedAt == 0, r.Active(run.key))
		require.Equal(h.t, run.gone, r.instances.KeptUntil(run.key) == 0, "instance %s", run.id)
		if run.gone {
			require.Nil(h.t, h.describe(run.key))
			continue
		}
		kept[run.key] = true
		if run.endedAt != 0 {
			require.Equal(h.t, run.journal, fmt.Sprint(h.journal(run.key, 1)))
			require.Equal(h.t, run.endedAt, r.TimeOfEvent(run.key, h.version(run.key)))
		}
	}
	var byAge []uint64
	for _, r := range h.shards {
		for after, more := uint64(0), true; more; {
			var page []uint64
			page, more = r.InstancesAfter(after, 7)
			byAge = append(byAge, page...)
			if len(page) > 0 {
				after = page[len(page)-1]
			}
		}
		var check RowCheck
		for table := byte(1); table < store.Local; table++ {
			r.store.Scan([]byte{table}, nil, func(key, value []byte) bool {
				return check.Add(key, value) == nil || h.fail("a backup's check refuses %x", key)
			})
		}
	}
	require.ElementsMatch(h.t, slices.Collect(maps.Keys(kept)), byAge)
	require.ElementsMatch(h.t, byAge, h.allInstances())
}

func (h *history) fail(format string, args ...any) bool {
	h.t.Errorf(format, args...)
	return false
}

func (h *history) act() {
	run := h.runs[max(0, len(h.runs)-1-h.IntN(120))]
	switch n := h.IntN(400); {
	case n < 150:
		h.begin()
	case n < 360 && run.endedAt == 0 && !run.gone:
		h.end(run)
	case n < 200 && !run.gone:
		require.Equal(h.t, run.key, h.submit(run.request).Key, "the repeat of a start")
		h.must("cancel", "", cancel(run.key))
	case n < 360:
	case n < 368 && run.endedAt != 0 && !run.gone:
		h.eraseRun(run)
	case n < 390:
		h.pass(1 + h.IntN(25))
	case n < 393:
		h.home(run.key).restart()
	case n < 395:
		h.longestNow = max(h.longestNow, h.retention)
		h.retention = time.Duration(5+h.IntN(200)) * time.Second
		for _, run := range h.runs {
			run.keptFor = max(run.keptFor, h.retention)
		}
		h.configure(time.Minute, h.retention)
	case n < 396:
		h.splitAny()
	default:
		h.mustAnswer()
	}
}

func FuzzEndedInstancesAnswerAlikeFromSegments(f *testing.F) {
	for seed := range short.Seeds(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		h := &history{cluster: newCluster(t), Rand: rand.New(rand.NewPCG(seed, 0)), retention: 100 * time.Second}
		h.configure(time.Minute, h.retention)
		h.deploy("p", "work: serviceTask; job work\nstart -> work")
		h.begin()
		for range 1500 {
			h.act()
		}
		h.mustAnswer()
		require.Positive(t, h.shards[0].Meta.LastSegment, "nothing was sealed")
		h.mustLeaveNothing()
	})
}

// waitAMinute is a model whose instances live long enough for a segment.
const waitAMinute = "wait: intermediateCatchEvent; duration PT1M\nstart -> wait -> end"

// endMany starts instances, and lets them end and be sealed.
func (c *cluster) endMany(count int) (ended []uint64) {
	c.deploy("p", waitAMinute)
	for n := range count {
		ended = append(ended, c.must(fmt.Sprint(n), "k1", start("p", "", fmt.Appendf(nil, `{"v":"secret-%d-"}`, n))))
	}
	c.now += minute
	c.settle()
	c.now += minute
	c.commit(c.shards[0])
	return ended
}

func TestTheEndedInstancesOfAnEarlierReleaseComeIntoSegments(t *testing.T) {
	c := newDayLongCluster(t)
	ended := c.endMany(700)
	r := c.shards[0]
	journal := fmt.Sprint(c.journal(ended[3], 1))
	r.reopenInFormat(4, func() {
		for _, key := range r.Rows.FirstKeys(rows.In(rows.TableSegment), rows.In(rows.TableSegment).End(), len(ended)) {
			entries, err := segment.Unpack(nil, r.Rows.Get(key))
			require.NoError(t, err)
			for instance, row := range entries.All() {
				r.Rows.Put(instances.RowKey(instance), row)
				r.Rows.Delete(instances.LocatorKey(instance))
			}
			r.Rows.Delete(key)
		}
	})
	require.Equal(t, len(ended), c.rowCounts()["instance"])
	c.settle()
	c.now += minute
	c.commit(r)
	require.Zero(t, c.rowCounts()["instance"])
	require.Equal(t, len(ended), c.rowCounts()["locator"])
	require.Equal(t, journal, fmt.Sprint(c.journal(ended[3], 1)))
	c.mustLeaveNothing()
}

func TestAnInstanceInASegmentCanBeSetAside(t *testing.T) {
	c := newDayLongCluster(t)
	ended := c.endMany(3)
	r := c.shards[0]
	c.commit(r, &record.Command{SetAside: &record.SetAside{Instance: ended[1]}})
	require.Equal(t, []uint64{ended[0], ended[2]}, r.listAll())
	require.Contains(t, string(r.Rows.Get(rows.Aux(ended[1], rows.AuxSetAside))), "secret-1-")
}

func TestAChildThatItsParentKeepsDoesNotKeepItsNeighbours(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("child", waitAMinute)
	c.deploy("parent", "leg: callActivity; call child\nwork: serviceTask; job work\nstart -> leg -> work")
	c.must("parent", "k1", start("parent", "", nil))
	c.settle()
	c.endMany(3)
	require.Equal(t, 1, c.rowCounts()["segment"])
	for range 2 {
		c.now += 24 * hour
		c.settle()
	}
	require.Len(t, c.allInstances(), 2)
	require.Equal(t, 1, c.rowCounts()["locator"])
	require.NotContains(t, string(c.shards[0].contents()), "secret")
	c.mustLeaveNothing()
}

func TestManyErasuresInOneEntryAreBounded(t *testing.T) {
	short.Skip(t)
	c := newBoundedCluster(t)
	c.configure(24*time.Hour, 24*time.Hour)
	c.deploy("p", waitAMinute)
	var erasures []*record.Command
	for n := range 10_000 {
		if key := c.must(fmt.Sprint(n), "k1", start("p", "", padded("v", 3500))); n%5 == 0 {
			erasures = append(erasures, c.command("erase", "", erase(key)))
		}
	}
	c.now += minute
	c.settle()
	results := c.commit(c.shards[0], erasures...)
	require.True(t, results[len(results)-1].Provisional)
}
