package arbiter

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

var deep = flag.Bool("deep", false, "search with larger budgets, which takes minutes and about 2 GB")

// A kind is a class of steps, of which a run may take only so many.
type kind int

const (
	elections kind = iota
	writes
	notes
	faults
	recoveries
	copies
	seals
	skips
	unlimited
)

type budget [unlimited]uint8

func (b budget) String() string {
	var parts []string
	for k, name := range [unlimited]string{"elections", "writes", "notes", "faults", "recoveries", "copies", "seals", "skips"} {
		if b[k] > 0 {
			parts = append(parts, fmt.Sprint(name, "=", b[k]))
		}
	}
	return strings.Join(parts, ",")
}

type step struct {
	name string
	kind kind
	take func(w *world) bool
}

var allSteps = listSteps()

func listSteps() (all []step) {
	names := [parties]string{"A", "B", "C", "X"}
	add := func(k kind, take func(w *world) bool, format string, args ...any) {
		all = append(all, step{fmt.Sprintf(format, args...), k, take})
	}
	add(unlimited, (*world).dropRecord, "X drops the parent's record")
	add(unlimited, (*world).followSuccessor, "a successor takes over")
	add(unlimited, (*world).siblingDeclares, "its sibling writes a note")
	for i, name := range names {
		add(faults, func(w *world) bool { return w.reboot(i) }, "%s reboots", name)
		add(faults, func(w *world) bool { return w.wipe(i) }, "%s is wiped", name)
		add(faults, func(w *world) bool { return w.restore(i) }, "%s is restored", name)
		add(copies, func(w *world) bool { return w.takeCopy(i) }, "%s is copied", name)
		for _, j := range without[i] {
			add(unlimited, func(w *world) bool { return w.endRecovery(i, j) }, "%s recovers with %s", name, names[j])
			for _, k := range without[i] {
				if k != j {
					add(recoveries, func(w *world) bool { return w.beginRecovery(i, j, k) }, "%s asks %s before %s", name, names[j], names[k])
				}
			}
		}
	}
	for i, name := range names[:arbiter] {
		add(skips, func(w *world) bool { return w.skipTerms(i) }, "%s skips terms", name)
		add(writes, func(w *world) bool { return w.write(i) }, "%s writes", name)
		add(seals, func(w *world) bool { return w.logSeal(i) }, "%s logs the seal", name)
		add(unlimited, func(w *world) bool { return w.commit(i) }, "%s commits", name)
		add(unlimited, func(w *world) bool { return w.fork(i) }, "%s forks", name)
		add(notes, func(w *world) bool { return w.declare(i, allReplicas) }, "%s declares all in sync", name)
		for _, j := range without[i] {
			add(unlimited, func(w *world) bool { return w.confirm(i, j) }, "%s is confirmed by %s", name, names[j])
			add(unlimited, func(w *world) bool { return w.replicate(i, j) }, "%s replicates to %s", name, names[j])
			if j != arbiter {
				add(notes, func(w *world) bool { return w.declare(i, setOf(i, j)) }, "%s declares a pair with %s", name, names[j])
				add(elections, func(w *world) bool { return w.campaign(i, j) }, "%s gets the vote of %s", name, names[j])
			}
		}
	}
	return all
}

// from sets next to the world after the step, and reports whether the step can be taken and changes anything.
func (s *step) from(w, next *world) bool {
	if s.kind != unlimited && w.left[s.kind] == 0 {
		return false
	}
	*next = *w
	if !s.take(next) || *next == *w {
		return false
	}
	if s.kind != unlimited {
		next.left[s.kind]--
	}
	return true
}

// A finding is the outcome of a search.
type finding struct {
	states    int
	violation violation
	trace     []string
}

func (f finding) String() string {
	return fmt.Sprintf("%d states: %v\n%s", f.states, f.violation, strings.Join(f.trace, "\n"))
}

// A judge returns the property that a world breaks, or zero.
type judge func(w *world) violation

func safety(w *world) violation { return w.violation }

// safetyAndProgress also has each party die in turn.
func safetyAndProgress(w *world) violation {
	if w.violation != 0 {
		return w.violation
	}
	for dead := range parties {
		if w.mustGoOn(dead) && !w.goesOn(dead) {
			return noProgress
		}
	}
	return 0
}

// search visits every state that the budget allows, depth first. It knows a state by a hash of 64 bits.
func search(first world, steps []step, check judge) (found finding) {
	seen := map[uint64]struct{}{}
	seed := maphash.MakeSeed()
	var visit func(w *world)
	visit = func(w *world) {
		found.states++
		found.violation = check(w)
		if found.violation != 0 {
			return
		}
		var next world
		for i := range steps {
			if !steps[i].from(w, &next) {
				continue
			}
			hash := maphash.Comparable(seed, next)
			if _, known := seen[hash]; known {
				continue
			}
			seen[hash] = struct{}{}
			visit(&next)
			if found.violation != 0 {
				found.trace = slices.Insert(found.trace, 0, steps[i].name)
				return
			}
		}
	}
	visit(&first)
	return found
}

func TestEveryOrderIsSafeAndGoesOn(t *testing.T) {
	short.Skip(t)
	budgets := []budget{
		{elections: 1, writes: 1, notes: 1, faults: 1, recoveries: 1},
		{writes: 1, notes: 1, faults: 2, recoveries: 1},
		{elections: 1, notes: 1, faults: 1, recoveries: 1, seals: 1},
	}
	if *deep {
		budgets = []budget{
			{elections: 1, writes: 1, notes: 1, faults: 2, recoveries: 2},
			{elections: 2, writes: 1, notes: 2, faults: 1, recoveries: 1},
			{elections: 2, notes: 1, faults: 1, recoveries: 1, skips: 1},
			{elections: 1, writes: 1, notes: 1, faults: 1, recoveries: 1, copies: 1},
			{elections: 1, notes: 1, faults: 1, recoveries: 2, seals: 1},
			{elections: 1, notes: 1, faults: 2, recoveries: 1, seals: 1},
			{elections: 2, notes: 1, faults: 1, recoveries: 2, seals: 1},
			{writes: 1, notes: 1, faults: 3, recoveries: 3},
		}
	}
	for _, b := range budgets {
		t.Run(b.String(), func(t *testing.T) {
			found := search(newWorld(b, none), allSteps, safetyAndProgress)
			require.Zero(t, found.violation, "%v", found)
			t.Log(found)
		})
	}
}

// walk takes random steps, with a budget far beyond any search. Faults and elections are rarer than the rest, so that work gets done between them.
func walk(seed uint64, planted mistake) (found finding) {
	random := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(budget{elections: 5, writes: 3, notes: 6, faults: 8, recoveries: 14, copies: 3, skips: 2, seals: uint8(seed % 2)}, planted)
	var rarity [unlimited + 1]int
	for k := range unlimited {
		rarity[k] = random.IntN(4)
	}
	rarity[faults] = 2 + random.IntN(30)
	rarity[elections] = 2 + random.IntN(30)
	rarity[copies] = 20
	var next world
	for range 6000 {
		s := &allSteps[random.IntN(len(allSteps))]
		if random.IntN(rarity[s.kind]+1) != 0 || !s.from(&w, &next) {
			continue
		}
		w = next
		found.states++
		found.trace = append(found.trace, s.name)
		found.violation = safetyAndProgress(&w)
		if found.violation != 0 {
			break
		}
	}
	return found
}

func TestLongRandomRunsAreSafeAndGoOn(t *testing.T) {
	seeds := short.Seeds(1500)
	states := 0
	if *deep {
		seeds = 300_000
	}
	for seed := range seeds {
		found := walk(seed, none)
		require.Zero(t, found.violation, "seed %d, %v", seed, found)
		states += found.states
	}
	t.Logf("%d runs took %d steps", seeds, states)
}
