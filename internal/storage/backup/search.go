package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
)

// Finding points without listing them all.
//
// A week can have 200,000 points, and S3 lists only forwards, a page at a time. But names are in order of number, and a
// number is a time (NextPoint), so a search by halves takes a few pages. See journal/2027-01-10-finding-points.md.

// endOfTime is later than every point, in Unix milliseconds.
const endOfTime = 1 << 52

// A search gathers the points on the pages that it has listed.
type search struct {
	Points
	seen []Point
}

// page returns the first points after a name, and whether those are all.
func (s *search) page(after string) (points []Point, isLast bool, err error) {
	for more := true; more && len(points) == 0; {
		var names []string
		names, more, err = s.points().ListAfter(after)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, true, nil
		} else if err != nil {
			return nil, false, err
		}
		points = parsePoints(names)
		isLast = !more
		if more {
			after = slices.Max(names)
		}
	}
	s.seen = append(s.seen, points...)
	return points, isLast, nil
}

func (s *search) pageFrom(number uint64) (points []Point, isLast bool, err error) {
	return s.page(fmt.Sprintf(numberLayout, number))
}

// lastBelow returns the last point whose number is below a limit, given a page that begins below it.
func (s *search) lastBelow(limit uint64, page []Point, isLast bool) (last Point, err error) {
	const largestNumber = 1e16 - 1 // The layout has no more digits.
	limit = min(limit, largestNumber)
	// No point has a number from high up to limit. The stride grows until a page has shown such a gap.
	stride := page[len(page)-1].Number - page[0].Number + 1
	for from, high := uint64(0), limit; ; {
		below, _ := slices.BinarySearchFunc(page, limit, func(p Point, number uint64) int { return cmp.Compare(p.Number, number) })
		if below == 0 {
			high = from
		} else {
			last = page[below-1]
		}
		if below > 0 && (isLast || below < len(page)) || last.Number+1 >= high {
			return last, nil
		}
		stride = min(4*stride, (high-last.Number)/2)
		from = last.Number + max(1, stride)
		page, isLast, err = s.pageFrom(from)
		if err != nil {
			return Point{}, err
		}
	}
}

// newestAfter returns the newest point after a name. Its number is zero if there is none.
func (p Points) newestAfter(after string) (Point, error) {
	s := &search{Points: p}
	page, isLast, err := s.page(after)
	if len(page) == 0 {
		return Point{}, err
	}
	return s.lastBelow(math.MaxUint64, page, isLast)
}

// near returns some of the points, in order of number. Among them are the oldest, the newest, the last that ended by a
// time, and those from that one to just after the time. If it meets a sign that the clock was set back, it returns all.
func (p Points) near(at int64) ([]Point, error) {
	s := &search{Points: p}
	first, isAll, err := s.page("")
	if isAll || err != nil {
		return first, err
	}
	newest, err := s.lastBelow(math.MaxUint64, first, false)
	limit := NextPoint(0, at, false)
	if err == nil && limit <= newest.Number {
		_, _, err = s.pageFrom(limit)
	}
	for last := newest; err == nil && last.Until > at && min(limit, last.Number) > first[0].Number; {
		last, err = s.lastBelow(min(limit, last.Number), first, false)
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(s.seen, Point.isOutOfStep) {
		return p.List()
	}
	return s.inOrder(), nil
}

// nearAndAfter adds all the points whose numbers are from that time on.
func (p Points) nearAndAfter(at int64) ([]Point, error) {
	near, err := p.near(at)
	if err != nil {
		return nil, err
	}
	s := &search{p, near}
	page, isLast, err := s.pageFrom(NextPoint(0, at, false))
	for err == nil && !isLast {
		page, isLast, err = s.pageFrom(page[len(page)-1].Number + 1)
	}
	return s.inOrder(), err
}

func (s *search) inOrder() []Point {
	slices.SortStableFunc(s.seen, func(a, b Point) int { return cmp.Compare(a.Number, b.Number) })
	return slices.Compact(s.seen)
}

// isOutOfStep reports whether the point's number does not tell its time.
func (p Point) isOutOfStep() bool {
	const slackMillis = 1000
	at := int64(p.Number >> 1)
	return at < p.Began-slackMillis || at > p.Until+slackMillis
}
