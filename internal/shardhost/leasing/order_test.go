package leasing

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func newRankingRig(t testing.TB) *rig {
	r := newRig(t)
	r.log(&record.Command{Model: &record.Model{
		Definition: &api.Definition{Key: 2, ProcessId: "ranked", Version: 1},
		Xml:        bpmntest.Sketch("ranked", "call: serviceTask; job call; priority =priority; fairness =customer\nstart -> call"),
	}})
	return r
}

func (r *rig) request(op *api.Request, definitions ...uint64) {
	r.requests++
	op.RequestId = fmt.Sprint(r.requests)
	r.log(&record.Command{Request: op, Fingerprint: 1, Definitions: definitions})
}

func (r *rig) startRanked(priority int, customer string) {
	r.request(&api.Request{Op: &api.Request_Start{Start: &api.Start{Variables: fmt.Appendf(nil, `{"priority":%d,"customer":%q}`, priority, customer)}}}, 2)
}

func (r *rig) takeCalls(most int, fetch uint64) []*api.Job {
	ask := &api.ActivateJobs{Type: "call", MaxJobs: int32(most), Timeout: time.Hour.Milliseconds()}
	return r.leaser.Lease(&wire.Lease{Activate: ask, Fetch: fetch}).Response.GetJobs().Jobs
}

// freeCalls reads the whole queue, without what the leader remembers of it.
func (r *rig) freeCalls() map[uint64]shard.JobPosition {
	free := map[uint64]shard.JobPosition{}
	var last shard.JobPosition
	r.shard.Jobs("call", shard.JobPosition{}, func(position shard.JobPosition, _ uint64) bool {
		require.Negative(r.t, last.Compare(position), "the rows are in another order than their positions")
		last = position
		if !r.leases.holds(position) {
			free[position.Key] = position
		}
		return true
	})
	return free
}

func TestJobsGoByPriorityThenInTurnsThenByAgeWhateverHappensToTheQueue(t *testing.T) {
	for seed := range short.Seeds(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		r := newRankingRig(t)
		var seen []*api.Job
		// passedOver has for each waiting line the others that have had a turn since its own.
		passedOver := map[shard.JobLine]map[shard.JobLine]bool{}
		for fetch := range uint64(400) {
			switch n := dice.IntN(20); {
			case n < 7:
				for range 1 + dice.IntN(6) {
					r.startRanked(dice.IntN(3)-1, []string{"", "a", "b", "c", "c", "c"}[dice.IntN(6)])
				}
			case n < 13:
				free := r.freeCalls()
				wanted := 1 + dice.IntN(5)
				jobs := r.takeCalls(wanted, fetch+1)
				require.Len(t, jobs, min(wanted, len(free)), "seed %d", seed)
				for _, job := range jobs {
					requireIsNext(t, job, free, passedOver)
				}
				seen = append(seen, jobs...)
			case n == 13:
				r.fetch(&wire.Lease{Abandoned: []uint64{1 + dice.Uint64N(fetch+1)}})
			case n == 14 && dice.IntN(4) == 0:
				r.follow()
				r.open()
				clear(passedOver)
			case len(seen) == 0:
			case n < 17:
				update := &api.UpdateJob{JobKey: seen[dice.IntN(len(seen))].Key, Priority: new(dice.Int32N(3) - 1)}
				r.request(&api.Request{Op: &api.Request_UpdateJob{UpdateJob: update}})
				clear(passedOver)
			case n == 17:
				instance := seen[dice.IntN(len(seen))].InstanceKey
				r.request(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: instance}}})
				r.request(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: instance, Resume: true}}})
			default:
				job := seen[dice.IntN(len(seen))].Key
				r.request(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job}}})
				seen = slices.DeleteFunc(seen, func(j *api.Job) bool { return j.Key == job })
				clear(passedOver)
			}
			r.clock.Advance(2 * roundTrip)
		}
	}
}

func requireIsNext(t *testing.T, job *api.Job, free map[uint64]shard.JobPosition, passedOver map[shard.JobLine]map[shard.JobLine]bool) {
	position, isFree := free[job.Key]
	require.True(t, isFree)
	require.Equal(t, position.Priority, job.Priority)
	delete(free, job.Key)
	delete(passedOver, position.JobLine)
	rivals := map[shard.JobLine]bool{}
	for _, other := range free {
		require.LessOrEqual(t, other.Priority, position.Priority)
		if other.JobLine == position.JobLine {
			require.Negative(t, position.Compare(other), "an older job of the line waits")
		} else if other.Priority == position.Priority {
			rivals[other.JobLine] = true
		}
	}
	for line := range rivals {
		require.False(t, passedOver[line][position.JobLine], "a key has had two turns while another waited")
		if passedOver[line] == nil {
			passedOver[line] = map[shard.JobLine]bool{}
		}
		passedOver[line][position.JobLine] = true
	}
}

func TestAJobThatIsReprioritizedKeepsItsLeaseAndReturnsToItsNewPosition(t *testing.T) {
	r := newRankingRig(t)
	for range 3 {
		r.startRanked(0, "")
	}
	r.clock.Advance(2 * roundTrip)
	held := r.takeCalls(1, 1)[0].Key
	r.request(&api.Request{Op: &api.Request_UpdateJob{UpdateJob: &api.UpdateJob{JobKey: held, Priority: new(int32(5))}}})
	r.clock.Advance(2 * roundTrip)
	require.NotEqual(t, held, r.takeCalls(1, 2)[0].Key)

	r.fetch(&wire.Lease{Abandoned: []uint64{1}})
	require.Equal(t, held, r.takeCalls(1, 3)[0].Key)
}

func TestSpansAreTheSetOfPositionsThatWereAddedAndNotCut(t *testing.T) {
	short.Skip(t)
	dice := rand.New(rand.NewPCG(1, 0))
	const length = 60
	positions := []shard.JobPosition{{Since: 9}}
	for len(positions) <= length {
		positions = append(positions, positions[len(positions)-1].Next())
	}
	var s spans
	taken := map[int]bool{}
	for range 5000 {
		at := dice.IntN(length)
		if end := min(length, at+dice.IntN(5)); dice.IntN(3) == 0 {
			s.add(positions[at], positions[end])
			for ; at < end; at++ {
				taken[at] = true
			}
		} else {
			s.cut(positions[at])
			delete(taken, at)
		}
		for from := range length {
			free := from
			for taken[free] {
				free++
			}
			require.Equal(t, positions[free], s.skip(positions[from]), "%v", slices.SortedFunc(maps.Keys(taken), cmp.Compare))
		}
	}
}

// BenchmarkHandingOut leases jobs from a backlog. Run it with a fixed count, such as -benchtime 100000x.
func BenchmarkHandingOut(b *testing.B) {
	for _, customers := range []int{0, 10, 1 << 30} {
		b.Run(fmt.Sprint(customers, "-keys"), func(b *testing.B) {
			r := newRankingRig(b)
			for n := range 2 * b.N {
				if customers == 0 {
					r.startRanked(0, "")
				} else {
					r.startRanked(1, fmt.Sprint(n%customers))
				}
				if n%64 == 63 {
					r.clock.Advance(2 * roundTrip)
				}
			}
			r.clock.Advance(time.Second)
			b.ResetTimer()
			for left := b.N; left > 0; {
				jobs := r.takeCalls(min(left, 32), 1)
				require.NotEmpty(b, jobs)
				left -= len(jobs)
			}
		})
	}
}
