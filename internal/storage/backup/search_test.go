package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A pagedPlace lists some names among its points, which need have no files, in pages as S3 does. It counts the pages.
type pagedPlace struct {
	Place
	*paging
	isOfPoints bool
}

type paging struct {
	names       []string
	size, pages int
}

func (p pagedPlace) Sub(name string) Place {
	return pagedPlace{p.Place.Sub(name), p.paging, name == "points"}
}

func (p pagedPlace) List(before string) ([]string, error) {
	if !p.isOfPoints {
		return p.Place.List(before)
	}
	names := slices.DeleteFunc(slices.Clone(p.names), func(name string) bool { return before != "" && name >= before })
	p.pages += 1 + len(names)/p.size
	return names, nil
}

func (p pagedPlace) ListAfter(after string) ([]string, bool, error) {
	p.pages++
	from, _ := slices.BinarySearch(p.names, after+"\x00")
	names := p.names[from:min(from+p.size, len(p.names))]
	return slices.Clone(names), len(names) == p.size, nil
}

func TestAWeekOfPointsIsSearchedInAFewPages(t *testing.T) {
	const week, every = 7 * 24 * 3600 * 1000, 3000
	const now = 1_800_000_000_000
	folder := inMemory()
	listed := &paging{size: 1000}
	for at := int64(now - week); at < now; at += every {
		listed.names = append(listed.names, Point{Number: NextPoint(0, at, false), Times: Times{at, at + 100}}.name())
	}
	// Only the points that are opened have files.
	var h *history
	for _, at := range []int64{now - week + 100*every, now - week/2, now - every} {
		h = newHistory(t, folder, &record.Change{Cluster: 7}, at-1000)
		h.takePoints(1)
	}
	root := pagedPlace{Place: folder, paging: listed}
	points := PointsOf(root, 7)
	chooses := func(at time.Time) func() (int64, error) {
		return func() (int64, error) {
			b, err := Choose(root, at)
			require.NoError(t, err)
			return b.Began, nil
		}
	}
	for _, c := range []struct {
		name string
		find func() (int64, error)
		want int64
	}{
		{"the newest", chooses(time.Time{}), now - every},
		{"its own time", chooses(time.UnixMilli(now - week/2)), now - week/2},
		{"a later time", chooses(time.UnixMilli(now - week/2 + 2000)), now - week/2},
		{"a new standby", func() (int64, error) {
			b, err := points.Newest(nil)
			require.NoError(t, err)
			return b.Began, nil
		}, now - every},
		{"a new leader", func() (int64, error) {
			last, err := (&Ledger{Points: points}).Review()
			return last.Began, err
		}, now - every},
		{"pruning", func() (int64, error) {
			kept, _, err := points.lastSound(now - week + 100*every + 500)
			return kept.Began, err
		}, now - week + 100*every},
	} {
		listed.pages = 0
		began, err := c.find()
		require.NoError(t, err, c.name)
		require.Equal(t, c.want, began, c.name)
		require.Less(t, listed.pages, 30, c.name)
		t.Log(c.name, listed.pages)
	}
}

// The points come at uneven times, overlap, and lie among other files.
func TestASearchFindsWhatAWholeListingDoes(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		listed := &paging{size: 1 + rng.IntN(8), names: []string{".temporary", "README"}}
		var last Point
		for at := int64(10); rng.IntN(60) > 0; at += 1 + rng.Int64N(1<<rng.IntN(24)) {
			last = Point{Number: NextPoint(last.Number, at, rng.IntN(2) == 0), Times: Times{at, at + 1 + rng.Int64N(300)}, Incomplete: rng.IntN(9) == 0}
			listed.names = append(listed.names, last.name(), last.name()+".copy")
		}
		slices.Sort(listed.names)
		points := Points{pagedPlace{Place: inMemory(), paging: listed}}
		all, err := points.List()
		require.NoError(t, err)
		newest, err := points.newestAfter("")
		require.NoError(t, err)
		require.Equal(t, last, newest, "seed %d", seed)
		for _, point := range all {
			at := point.Began + rng.Int64N(3)*rng.Int64N(400)
			some, err := points.near(at)
			require.NoError(t, err)
			require.Equal(t, pointFor(at, all), pointFor(at, some), "seed %d at %d", seed, at)
			require.Subset(t, some, []Point{all[0], last})
		}
	}
}

func pointFor(at int64, points []Point) Point {
	var newestFirst []Listed
	for _, point := range slices.Backward(points) {
		newestFirst = append(newestFirst, Listed{Point: point})
	}
	if i := indexFor(time.UnixMilli(at), newestFirst); i >= 0 {
		return newestFirst[i].Point
	}
	return Point{}
}

func TestEachPointIsFoundByItsTimeAfterTheClockWasSetBack(t *testing.T) {
	folder := inMemory()
	h := newHistory(t, folder, &record.Change{Cluster: 7}, 1)
	h.takePoints(30)
	h.last.Began -= 20_500
	h.takePoints(60)
	all, err := h.ledger.List()
	require.NoError(t, err)
	listed := &paging{size: 4}
	for _, point := range all {
		listed.names = append(listed.names, point.name())
	}
	for _, point := range all {
		b, err := Choose(pagedPlace{Place: folder, paging: listed}, time.UnixMilli(point.Began))
		require.NoError(t, err)
		require.Equal(t, point, b.point)
	}
}

// A slowPlace takes a second of a test's own time to remove a file.
type slowPlace struct {
	Place
	removed *sync.Map
}

func (p slowPlace) Sub(name string) Place { return slowPlace{p.Place.Sub(name), p.removed} }

func (p slowPlace) Remove(name string) error {
	time.Sleep(time.Second)
	p.removed.Store(name, true)
	return nil
}

func TestPruningRemovesFilesSideBySide(t *testing.T) {
	const files = 160
	root := inMemory()
	h := newHistory(t, root, &record.Change{Cluster: 7}, 0)
	h.takePoints(1)
	for n := range files {
		_, err := Claim(h.ledger.rows(), fmt.Sprintf(numberLayout+"-%016x", 1, n), 1)
		require.NoError(t, err)
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		removed := new(sync.Map)
		removals, err := PointsOf(slowPlace{root, removed}, 7).Prune(h.last.Until)
		require.NoError(t, err)
		for _, remove := range removals {
			require.NoError(t, remove())
		}
		count := 0
		for range removed.Range {
			count++
		}
		require.Equal(t, files, count)
		require.LessOrEqual(t, time.Since(began), files/16*time.Second)
	})
}
