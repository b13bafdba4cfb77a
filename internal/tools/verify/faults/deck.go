package faults

import (
	"math/rand/v2"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A layer is what a plan tampers with. The plans of one round have different
// layers, so that they overlap without undoing each other, and there is never
// more than one wrong clock or bad disk.
type layer int

const (
	processes layer = iota
	links
	clocks
)

// A plan is one way to inject a kind of fault.
type plan struct {
	kind   record.Kind
	name   string
	layer  layer
	inject func(*strike) error
}

// openingPlans are dealt first, so that even a short run has a failover and a bad disk.
const openingPlans = 2

var plans = slices.Concat(plainPlans, ambushes)

var plainPlans = []plan{
	{record.Kill, "a leader", processes, crash((*strike).leader)},
	{record.Wipe, "one", processes, (*strike).damageDisk},

	{record.Kill, "one", processes, crash((*strike).one)},
	{record.Kill, "a shard's majority", processes, crash((*strike).majority)},
	{record.Kill, "all", processes, crash((*strike).all)},
	{record.Reboot, "one", processes, crash((*strike).one)},
	{record.Reboot, "a shard's majority", processes, crash((*strike).majority)},
	{record.Reboot, "all", processes, crash((*strike).all)},
	{record.Pause, "a leader", processes, pause((*strike).leader)},
	{record.Pause, "a shard's majority", processes, pause((*strike).majority)},
	{record.Rollback, "one", processes, (*strike).damageDisk},
	{record.Tear, "one", processes, (*strike).damageDisk},
	{record.Corrupt, "one", processes, (*strike).damageDisk},
	{record.Wipe, "amnesia", processes, (*strike).loseWrites},
	{record.Rollback, "amnesia", processes, (*strike).loseWrites},

	{record.Join, "one", processes, reshape((*strike).join)},
	{record.Drain, "one", processes, reshape((*strike).drain)},
	{record.Replace, "one", processes, (*strike).outlastGrace},

	{record.Partition, "a leader", links, isolate((*strike).leader)},
	{record.Partition, "a minority", links, isolate((*strike).minority)},
	{record.Partition, "partial", links, (*strike).cutOneLink},
	{record.OneWay, "a leader", links, (*strike).cutOneWay},
	{record.Flap, "one", links, (*strike).flap},
	{record.Delay, "a leader", links, (*strike).delayFrames},

	{record.Clock, "small step forward", clocks, stepClock(smallSteps, 1)},
	{record.Clock, "small step back", clocks, stepClock(smallSteps, -1)},
	{record.Clock, "huge step forward", clocks, stepClock(hugeSteps, 1)},
	{record.Clock, "huge step back", clocks, stepClock(hugeSteps, -1)},
}

// ambushes need shards to move, so they are dealt only where drains are.
var ambushes = []plan{
	{record.Kill, "the giver of a shard", processes, ambush((*strike).join, givingLine)},
	{record.Kill, "the taker of a shard", processes, ambush((*strike).drain, takingLine)},
	{record.Kill, "a giver and a taker", processes, ambush((*strike).drain, givingLine, takingLine)},
	{record.Wipe, "the giver of a shard", processes, ambush((*strike).drain, givingLine)},
	{record.Wipe, "the taker of a shard", processes, ambush((*strike).join, takingLine)},
}

// Kinds lists the kinds of fault that an Injector can inject.
func Kinds() []record.Kind {
	return slices.DeleteFunc(slices.Clone(record.Kinds), func(kind record.Kind) bool {
		return !slices.ContainsFunc(plans, func(p plan) bool { return p.kind == kind })
	})
}

// A deck deals every plan once before any twice, so that a run of some minutes
// has them all.
type deck struct {
	plans, left []plan
	random      *rand.Rand
}

func newDeck(kinds []record.Kind, random *rand.Rand) *deck {
	d := &deck{plans: plainPlans, random: random}
	if slices.Contains(kinds, record.Drain) {
		d.plans = plans
	}
	d.plans = slices.DeleteFunc(slices.Clone(d.plans), func(p plan) bool { return !slices.Contains(kinds, p.kind) })
	d.refill(min(openingPlans, len(d.plans)))
	return d
}

// refill shuffles all plans but the first few.
func (d *deck) refill(keep int) {
	d.left = slices.Clone(d.plans)
	rest := d.left[keep:]
	d.random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
}

// deal returns the next plan, and often others to overlap it.
func (d *deck) deal() []plan {
	if len(d.left) == 0 {
		d.refill(0)
	}
	round := []plan{d.left[0]}
	d.left = d.left[1:]
	for _, other := range []layer{processes, links, clocks} {
		candidates := slices.DeleteFunc(slices.Clone(d.plans), func(p plan) bool { return p.layer != other })
		if other != round[0].layer && len(candidates) > 0 && d.random.IntN(4) == 0 {
			round = append(round, candidates[d.random.IntN(len(candidates))])
		}
	}
	return round
}
