package shardhost

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

const (
	// pricedAssured has room for about 500 timers with this script after them, and for 6,000 without.
	price, pricedAssured = "price: scriptTask; script n =count(for i in 1..400 return i)\n", 3 * slowAssured

	pricedAlarmClock = price + "ring: intermediateCatchEvent; date =due\nstart -> ring -> price"
)

func newPricedRig(t *testing.T) (r *rig, tomorrow int64) {
	r, tomorrow = newSlowRig(t)
	r.pace.Assured = pricedAssured
	return r, tomorrow
}

func TestAStormIsAsLargeAsTheStepsAfterItsTimersAllow(t *testing.T) {
	for name, sketch := range map[string]string{
		"a script":          pricedAlarmClock,
		"an output mapping": "ring: intermediateCatchEvent; date =due; output n =count(for i in 1..400 return i)\nstart -> ring -> end",
		"many elements":     "ring: intermediateCatchEvent; date =due\neach: task; each item =for i in 1..50 return i\nstart -> ring -> each",
	} {
		t.Run(name, func(t *testing.T) {
			r, tomorrow := newPricedRig(t)
			definition := r.deploy("p", sketch)
			require.InDelta(t, 700, len(r.offer(definition, 3000, at(tomorrow))), 400)
			require.Len(t, r.offer(definition, 100, at(tomorrow+time.Minute.Milliseconds())), 100)
			require.Len(t, r.offer(r.deploy("other", alarmClock), 3000, at(tomorrow)), 3000)

			r.host.Follow()
			r.open()
			require.LessOrEqual(t, len(r.offer(definition, 1000, at(tomorrow))), 200, "under a new leader")
		})
	}
}

func TestCostlyStepsThatFitGetNoStartRefused(t *testing.T) {
	for name, c := range map[string]struct {
		sketch string
		apart  int64
	}{
		"their timers are spread": {pricedAlarmClock, 20},
		"they follow a deadline":  {price + "hold: serviceTask; job hold\nring: boundaryEvent; on hold; date =due\nstart -> hold\nring -> price", 0},
		"they follow a race": {price + "race: eventBasedGateway\nring: intermediateCatchEvent; date =due\nsooner: intermediateCatchEvent; duration PT1H\n" +
			"start -> race -> ring -> price\nrace -> sooner -> end", 0},
		"they follow a job": {price + "ring: intermediateCatchEvent; date =due\nhold: serviceTask; job hold\nstart -> ring -> hold -> price", 0},
	} {
		t.Run(name, func(t *testing.T) {
			r, tomorrow := newPricedRig(t)
			require.Len(t, r.offer(r.deploy("p", c.sketch), 3000, func(n int) int64 { return tomorrow + int64(n)*c.apart }), 3000)
		})
	}
}

// The second instance has a long journal, and so stays decoded in memory.
func TestADryRunLeavesItsInstanceAsItWas(t *testing.T) {
	for _, items := range []int{1, 200} {
		r, _ := newPricedRig(t)
		definition := r.deploy("p", fmt.Sprintf("%seach: task; each item =for i in 1..%d return i; sequential\nring: intermediateCatchEvent; date =due\n"+
			"ship: serviceTask; job ship\nstart -> each -> ring -> price -> ship", price, items))
		key := r.offer(definition, 1, at(r.Now()+time.Minute.Milliseconds()))[0]
		waitsFor := func() string {
			return r.host.Shard.Read(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}, r.Now()).GetInstance().Waits[0].Kind
		}
		r.clock.Advance(time.Second)
		require.Equal(t, 1, r.forecasts().Len())
		for _, f := range r.forecasts().Seq2() {
			require.EqualValues(t, 1, f.Elem().FieldByName("dryRuns").Int())
		}
		require.Equal(t, "TIMER", waitsFor())
		r.clock.Advance(time.Minute)
		require.Equal(t, "JOB", waitsFor())
	}
}

func TestDryRunsTakeASmallShareOfTheLeader(t *testing.T) {
	r, tomorrow := newPricedRig(t)
	began := r.clock.Now()
	for n := range 40 {
		definition := r.deploy(fmt.Sprint("p", n), "ring: intermediateCatchEvent; date =due; output n =count(for i in 1..15000 return i)\nstart -> ring -> end")
		for range keptDryRuns {
			r.offer(definition, 1, at(tomorrow))
		}
	}
	var spent time.Duration
	for _, f := range r.forecasts().Seq2() {
		spent += time.Duration(f.Elem().FieldByName("dryRuns").Int()*f.Elem().FieldByName("samples").Index(0).Int()) * 10 * time.Nanosecond
	}
	require.InDelta(t, (r.clock.Now()-began+dryRunBurst)/100, spent, float64(10*time.Millisecond))
}

func TestCyclesThatEndBeforeTheirFirstOccurrenceAreNotCounted(t *testing.T) {
	predicted := func(lasts string) (most float64) {
		r, _ := newPricedRig(t)
		definition := r.deploy("p", price+"hold: serviceTask; job hold\ntick: boundaryEvent; on hold; non-interrupting; cycle R/PT30S\n"+
			"stop: boundaryEvent; on hold; duration "+lasts+"\nstart -> hold\ntick -> price\nstop -> end")
		for range 200 {
			r.offer(definition, 1, at(0))
			_, usage := r.host.Costs()
			most = max(most, usage[0].PredictedCycles)
		}
		return most
	}
	require.Less(t, 10*predicted("PT0.1S"), predicted("PT1H"))
}

func TestADueTimeThatIsFullOfStepsHasRoomForAModestNeighbour(t *testing.T) {
	r, tomorrow := newPricedRig(t)
	require.Less(t, len(r.offer(r.deploy("p", pricedAlarmClock), 3000, at(tomorrow))), 3000)
	require.Len(t, r.offer(r.deploy("modest", strings.Replace(pricedAlarmClock, "400", "100", 1)), 500, at(tomorrow)), 500)
}

func TestThreeCostlyInstancesGetNoCheapOnesRefused(t *testing.T) {
	require.Equal(t, 3000, cheapOnesAdmittedAfter(t, 0, 3))
}

func TestFourCostlyInstancesAheadOfCheapOnes(t *testing.T) {
	admitted := cheapOnesAdmittedAfter(t, 0, 4)
	require.Greater(t, admitted, 200, knownissue.Worse)
	knownissue.Expect(t, "first-costly-timers-refuse-cheap-ones", "expected: 3000", func(t testing.TB) { require.Equal(t, 3000, admitted) })
}

func TestAFewCostlyInstancesDoNotOutvoteEarlierCheapOnes(t *testing.T) {
	for cheap := 3; cheap <= 16; cheap++ {
		require.Equal(t, 3000, cheapOnesAdmittedAfter(t, cheap, 4), "after %d cheap ones", cheap)
	}
}

// cheapOnesAdmittedAfter offers 3,000 cheap timers, after some cheap and then some costly ones of the same site.
func cheapOnesAdmittedAfter(t *testing.T, cheap, costly int) int {
	r, tomorrow := newPricedRig(t)
	odd := time.UnixMilli(tomorrow + 1).UTC().Format(time.RFC3339Nano)
	definition := r.deploy("p", fmt.Sprintf("price: scriptTask; script n =if due = %q then count(for i in 1..400 return i) else 0\n"+
		"ring: intermediateCatchEvent; date =due\nstart -> ring -> price", odd))
	for range cheap {
		require.Len(t, r.offer(definition, 1, at(tomorrow)), 1)
	}
	for range costly {
		require.Len(t, r.offer(definition, 1, at(tomorrow+1)), 1)
	}
	return len(r.offer(definition, 3000, at(tomorrow)))
}

func (r *rig) forecasts() reflect.Value {
	return peek(r.host.leader.hotSpots, "costEstimator", "forecasts")
}
