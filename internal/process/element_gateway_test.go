package process

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// blocks draws a model of properly nested forks, joins and loops. Its conditions are constant, and each loop goes round twice.
type blocks struct {
	dice
	sketch strings.Builder
	last   int
	// runs says how often each job has to be done.
	runs map[string]int
}

func (b *blocks) add(format string, args ...any) { fmt.Fprintf(&b.sketch, format+"\n", args...) }

// block draws a block that runs some number of times, and returns its first and its last element.
func (b *blocks) block(depth, times int) (first, last string) {
	b.last++
	id := fmt.Sprint("n", b.last)
	switch kind := b.IntN(7); {
	case depth == 0 || kind == 0:
		b.add("%s: serviceTask; job %[1]s", id)
		b.runs[id] = times
		return id, id
	case kind == 1:
		first, middle := b.block(depth-1, times)
		next, last := b.block(depth-1, times)
		b.add("%s -> %s", middle, next)
		return first, last
	case kind == 2:
		first, last := b.block(depth-1, 2*times)
		b.add("%sin: exclusiveGateway\n%[1]sturn: scriptTask; script %[1]s =%[1]s != true\n%[1]smore: exclusiveGateway\n%[1]sout: task", id)
		b.add("%sin -> %s\n%s -> %[1]sturn -> %[1]smore\n%[1]smore -> %[1]sin if =%[1]s\n%[1]smore -> %[1]sout by default", id, first, last)
		return id + "in", id + "out"
	}
	isInclusive := b.IntN(3) > 0
	b.add("%sfork: %sGateway\n%[1]sjoin: %[2]sGateway", id, []string{"parallel", "inclusive"}[bit(isInclusive)])
	for branch := range 2 + b.IntN(2) {
		isTaken := !isInclusive || branch == 0 || b.IntN(2) == 0
		first, last := b.block(depth-1, times*int(bit(isTaken)))
		b.add("%sfork -> %s%s\n%s -> %[1]sjoin", id, first, []string{"", fmt.Sprint(" if =", isTaken)}[bit(isInclusive)], last)
	}
	return id + "fork", id + "join"
}

func TestNestedJoinsAndLoopsRunEachTaskAsOftenAsTheySay(t *testing.T) {
	short.Skip(t)
	for seed := range uint64(300) {
		b := blocks{dice: dice{rand.New(rand.NewPCG(seed, 3))}, runs: map[string]int{}}
		first, last := b.block(4, 1)
		b.add("start -> %s\n%s -> end", first, last)
		h, _ := started(t, b.sketch.String(), "")
		for jobs := h.jobs(); len(jobs) > 0; jobs = h.jobs() {
			job := jobs[b.IntN(len(jobs))]
			b.runs[job.Name]--
			h.quickly(end(job, nil))
			h.hurry(func() {})
		}
		require.Equal(t, api.State_COMPLETED, h.live.State, "seed %d:\n%s", seed, &b.sketch)
		for job, left := range b.runs {
			require.Zero(t, left, "job %s of seed %d:\n%s", job, seed, &b.sketch)
		}
	}
}

func TestAnInclusiveJoinOpensAgainWhileItsListenerRuns(t *testing.T) {
	h, _ := started(t, `
merge: exclusiveGateway
work: serviceTask; job work
join: inclusiveGateway; listen start audit
start -> merge
start -> merge
start -> merge -> join
start -> work -> join -> end`, "")
	h.must(end(h.jobs()[0], nil))
	require.Len(t, h.jobs(), 3)
}

func TestOneRunPassesManyInclusiveJoins(t *testing.T) {
	var model strings.Builder
	last := "start"
	for n := range 200 {
		fmt.Fprintf(&model, "f%d: inclusiveGateway\nj%[1]d: inclusiveGateway\na%[1]d: task\nb%[1]d: task\n%s -> f%[1]d\n", n, last)
		fmt.Fprintf(&model, "f%d -> a%[1]d if =true\nf%[1]d -> b%[1]d if =false\na%[1]d -> j%[1]d\nb%[1]d -> j%[1]d\n", n)
		last = fmt.Sprint("j", n)
	}
	h, _ := started(t, model.String(), "")
	h.hurry(func() {})
	require.Equal(t, api.State_COMPLETED, h.live.State)
	require.Less(t, h.runner.Work(), MaxRunWork/20)
}
