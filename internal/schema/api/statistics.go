package api

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	// MaxStatisticsGroups bounds an answer. It is more than the hours of 90 days.
	MaxStatisticsGroups = 2200
	// MaxGroupedValue is the most bytes of JSON that a value may have to be counted apart.
	MaxGroupedValue = 64
	// A histogram has 1<<bucketBits buckets for each doubling, so a bucket's middle is within 1/64 of all that it holds.
	bucketBits = 5
)

func bucketOf(millis uint64) uint32 {
	shift := max(0, bits.Len64(millis)-bucketBits-1)
	return uint32(shift<<bucketBits) + uint32(millis>>shift)
}

// BucketBounds returns the least and the greatest duration that a bucket of Runs holds.
func BucketBounds(bucket uint32) (least, greatest int64) {
	shift := max(1, bucket>>bucketBits) - 1
	least = int64(bucket-shift<<bucketBits) << shift
	return least, least + 1<<shift - 1
}

// AddCompleted counts one run that took so long.
func (r *Runs) AddCompleted(millis uint64) {
	r.Completed++
	r.Millis += millis
	bucket := bucketOf(millis)
	at, _ := slices.BinarySearch(r.Buckets, bucket)
	r.addAt(at, bucket, 1)
}

func (r *Runs) addAt(at int, bucket uint32, count uint64) {
	if at == len(r.Buckets) || r.Buckets[at] != bucket {
		r.Buckets = slices.Insert(r.Buckets, at, bucket)
		r.Counts = slices.Insert(r.Counts, at, 0)
	}
	r.Counts[at] += count
}

// Add counts some other runs too. That loses no precision.
func (r *Runs) Add(other *Runs) { r.addTimes(other, 1) }

// Subtract undoes Add. It may leave empty buckets.
func (r *Runs) Subtract(other *Runs) { r.addTimes(other, ^uint64(0)) }

func (r *Runs) addTimes(other *Runs, times uint64) {
	r.Completed += times * other.Completed
	r.Terminated += times * other.Terminated
	r.Incidents += times * other.Incidents
	r.Millis += times * other.Millis
	at := 0
	for n, bucket := range other.Buckets {
		for at < len(r.Buckets) && r.Buckets[at] < bucket {
			at++
		}
		r.addAt(at, bucket, times*other.Counts[n])
	}
}

// Clear is like Reset, but keeps the memory.
func (r *Runs) Clear() { *r = Runs{Buckets: r.Buckets[:0], Counts: r.Counts[:0]} }

// Percentile returns the least duration within which so many in a hundred of the completed runs ended, to within
// 1.6%. It is zero if there are none.
func (r *Runs) Percentile(percent uint64) (millis int64) {
	seen := uint64(0)
	for n, count := range r.Counts {
		seen += count
		if seen > 0 && 100*seen >= percent*r.Completed {
			least, greatest := BucketBounds(r.Buckets[n])
			return (least + greatest) / 2
		}
	}
	return 0
}

// AddToGroup counts some runs in a group, but not in the total. Only the first groups in order are kept. Every
// part of an answer keeps those, so they lack nothing.
func (s *Statistics) AddToGroup(number int64, text string, runs *Runs) {
	at, found := slices.BinarySearchFunc(s.Groups, text, func(g *StatisticsGroup, text string) int {
		return cmp.Or(cmp.Compare(g.Number, number), cmp.Compare(g.Text, text))
	})
	if at == MaxStatisticsGroups {
		return
	}
	if !found {
		s.Groups = slices.Insert(s.Groups[:min(len(s.Groups), MaxStatisticsGroups-1)], at, &StatisticsGroup{Number: number, Text: text, Runs: new(Runs)})
	}
	s.Groups[at].Runs.Add(runs)
}

// Add adds one part of an answer to the others.
func (s *Statistics) Add(part *Statistics) {
	for _, g := range part.Groups {
		s.AddToGroup(g.Number, g.Text, g.Runs)
	}
	s.Total.Add(part.Total)
	s.From = max(s.From, part.From)
	s.Indexed = s.Indexed || part.Indexed
	s.Unindexed = s.Unindexed || part.Unindexed
	s.Partial = s.Partial || part.Partial
}

// Others returns the selected runs that no group has.
func (s *Statistics) Others() *Runs {
	others := new(Runs)
	if s != nil {
		others.Add(s.Total)
		for _, g := range s.Groups {
			others.Subtract(g.Runs)
		}
	}
	return others
}
