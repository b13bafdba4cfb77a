package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/millrace-io/millrace/internal/shard/state"
)

// Each benchmark runs on a fresh and on a deep history, and should show the same cost.
func atBothDepths(b *testing.B, run func(b *testing.B, c *cluster, depth int)) {
	for _, depth := range []int{0, 100_000} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			c := newDayLongCluster(b)
			c.shards[0].Rows.Unmetered = c.shards[0].store // The checks would be most of the cost.
			run(b, c, depth)
		})
	}
}

// longInstance returns an instance with at least depth events, all of them on the disk.
func longInstance(c *cluster, depth int) uint64 {
	c.deploy("p", endlessJobs)
	key := c.must("r", "k1", start("p", "", nil))
	for c.version(key) < uint64(depth) {
		c.completeJobs(key, 1)
	}
	c.home(key).checkpoint()
	return key
}

func BenchmarkStep(b *testing.B) {
	atBothDepths(b, func(b *testing.B, c *cluster, depth int) {
		key := longInstance(c, depth)
		for b.Loop() {
			c.completeJobs(key, 1)
		}
	})
}

func BenchmarkStepAfterALoad(b *testing.B) {
	atBothDepths(b, func(b *testing.B, c *cluster, depth int) {
		key := longInstance(c, depth)
		for b.Loop() {
			c.home(key).instances.Evict(key)
			c.completeJobs(key, 1)
		}
	})
}

// A buffer publishes to one key, and starts instances that wait for one message there.
type buffer struct {
	*cluster
	ids int
}

func newBuffer(c *cluster, depth int, timeToLive func(n int) int64) *buffer {
	f := &buffer{cluster: c}
	f.deploy("p", "take: receiveTask; message item k1\nstart -> take -> end")
	for n := range depth {
		f.publish(timeToLive(n))
	}
	f.now += state.Second
	f.shards[0].checkpoint()
	return f
}

func (f *buffer) id() string {
	f.ids++
	return fmt.Sprint(f.ids)
}

func (f *buffer) publish(timeToLive int64) {
	f.must(f.id(), "", publish("item", "k1", timeToLive, nil))
}

func (f *buffer) take(on string) { f.must(f.id(), on, start("p", "", nil)) }

func longLived(int) int64 { return hour }

func BenchmarkPublishAndTake(b *testing.B) {
	for name, timeToLive := range map[string]func(int) int64{
		"waiting": longLived,
		"expired": func(int) int64 { return 0 },
		"mixed":   func(n int) int64 { return int64(1-n%2) * hour },
	} {
		b.Run(name, func(b *testing.B) {
			atBothDepths(b, func(b *testing.B, c *cluster, depth int) {
				f := newBuffer(c, depth, timeToLive)
				for b.Loop() {
					f.publish(hour)
					f.take("k1")
				}
			})
		})
	}
}

// In each round a wait is heard of late, and has a claim to a message that another skipped.
func BenchmarkLateWait(b *testing.B) {
	atBothDepths(b, func(b *testing.B, c *cluster, depth int) {
		f := newBuffer(c, depth, func(n int) int64 { return int64(min(n, 1)) * hour })
		for range depth - 1 {
			f.take("k1")
		}
		for b.Loop() {
			f.take("k2")
			f.publish(0)
			f.now++
			f.publish(hour)
			f.take("k1")
			f.settle()
		}
	})
}

// The key's lock falls free in each round, above a buffer that can start nothing.
func BenchmarkMessageStart(b *testing.B) {
	atBothDepths(b, func(b *testing.B, c *cluster, depth int) {
		f := newBuffer(c, depth, longLived)
		f.deploy("started", "start: startEvent; message item\nstart -> end")
		for b.Loop() {
			f.publish(0)
		}
	})
}

// wideInstance starts a multi-instance, and returns its key.
func wideInstance(c *cluster, activity, inside string, items int) uint64 {
	c.deploy("p", "each: "+activity+"; each n =items; collect results =n\n"+inside+"start -> each -> each")
	key := c.must("r", "k1", start("p", "", []byte(`{"items":[0`+strings.Repeat(",0", items-1)+`]}`)))
	c.settle()
	return key
}

// Each item's cost includes its beginning, since the activity loops back to itself.
func BenchmarkItemOfAMultiInstance(b *testing.B) {
	for _, items := range []int{100, 1000, 10_000} {
		b.Run(fmt.Sprint("items=", items), func(b *testing.B) {
			c := newDayLongCluster(b)
			wideInstance(c, "serviceTask; job work", "", items)
			var jobs []uint64
			for b.Loop() {
				if len(jobs) == 0 {
					c.settle()
					c.shards[0].Jobs("work", JobPosition{}, func(place JobPosition, _ uint64) bool {
						jobs = append(jobs, place.Key)
						return true
					})
					rand.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
				}
				c.must("done", "", complete(jobs[0], nil))
				jobs = jobs[1:]
			}
		})
	}
}

// These cannot be spread over commits.
func BenchmarkAllOfAMultiInstanceAtOnce(b *testing.B) {
	for _, name := range []string{"cancel", "signal"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := newDayLongCluster(b)
				req := cancel(wideInstance(c, "subProcess", "  wait: intermediateCatchEvent; signal s1\n  inner-start -> wait\n", 10_000))
				if name == "signal" {
					req = broadcast("s1", nil)
				}
				b.StartTimer()
				c.must("all", "", req)
			}
		})
	}
}
