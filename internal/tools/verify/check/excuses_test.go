package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Each of these rules has an excuse, which must reach no further than its reason does.
func TestExcusesEndWithTheirReasons(t *testing.T) {
	overtake := func(ttl time.Duration) func(script) {
		return func(s script) {
			plants["message-order"](s)
			s.call("first").TTL = ttl
			s.repeat(20_120, "first", 504, 0)
		}
	}
	lateTurn := func(key record.Key, stamp, cutOffUntil int) func(script) {
		return func(s script) {
			s.call("wind2").Unreached = []int{5}
			s.fault(172_000, cutOffUntil, record.Partition, "e")
			s.event(key, 2).Time = at(stamp)
		}
	}
	stalled := func(rule string, from, until int, kind record.Kind) func(script) {
		return func(s script) {
			plants[rule](s)
			s.fault(from, until, kind)
		}
	}
	for _, c := range []struct {
		name, rule string
		plant      func(script)
		excused    bool
	}{
		{"a repeated message is overtaken after it may have expired", "message-order", overtake(time.Millisecond), true},
		{"a repeated message is overtaken while it is alive", "message-order", overtake(time.Minute), false},
		{"a first turn is late while its deployment cannot spread", "timer-start-within-5s", lateTurn(802, 179_600, 178_000), true},
		{"a first turn is late long after its deployment could spread", "timer-start-within-5s", lateTurn(802, 179_600, 173_000), false},
		{"a second turn is late long after the first has fired", "timer-start-within-5s", func(s script) {
			lateTurn(802, 174_510, 178_000)(s)
			s.event(803, 2).Time = at(179_600)
		}, false},
		{"a timer is late during a stall of the disk", "timer-within-5s", stalled("timer-within-5s", 8000, 9000, record.DiskStall), true},
		{"a timer is late after a stall of the disk", "timer-within-5s", stalled("timer-within-5s", 1000, 2000, record.DiskStall), false},
		{"an answer is late during a stall of the disk", "answer-within-7s", stalled("answer-within-7s", 60_000, 72_000, record.DiskStall), false},
		{"an answer is seen late by a stalled recorder", "answer-within-7s", stalled("answer-within-7s", 66_000, 71_000, record.RecorderStall), true},
		{"an answer is later than the recorder's stall explains", "answer-within-7s", stalled("answer-within-7s", 70_900, 75_000, record.RecorderStall), false},
		{"a signal is shed before its start event is deployed", "only-starts-shed", func(s script) { s.repeat(42_000, "bugle", 503, 0).Title = exhausted }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := clean()
			c.plant(s)
			require.Equal(t, c.excused, !slices.Contains(broken(s), c.rule))
		})
	}
}

func TestAnOnlyReplicaWaitsOnlyForNodesThatHadJoined(t *testing.T) {
	for rebootAt, wantLive := range map[int]bool{1000: true, 9000: false} {
		shards := []record.Shard{{ID: 1, Replicas: []int{1}, FirstKey: 1, LastKey: 1000}}
		nodes := []record.Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}}
		s := script{&record.Record{
			Run: record.Run{Began: at(0)}, Audit: record.Audit{Ended: at(60_000)},
			Layouts: []*record.Layout{{At: at(4000), Nodes: nodes[:1], Shards: shards}, {At: at(8000), Nodes: nodes, Shards: shards}},
		}}
		s.fault(rebootAt, rebootAt+100, record.Reboot, "a")
		s.fault(8500, 50_000, record.Kill, "b")
		require.Equal(t, wantLive, newLiveness(s.Record, nil).keyUp(1, at(30_000), at(31_000)), rebootAt)
	}
}

func TestAReportNamesWhatOnlyAStallHasExcused(t *testing.T) {
	s := clean()
	plants["timer-within-5s"](s)
	s.fault(8000, 9000, record.DiskStall)
	report := Check(s.Record)
	require.Equal(t, map[string]int{"timer-within-5s": 1}, report.ExcusedByStalls)
	require.Contains(t, report.String(), "Excused only by these stalls: 1 of timer-within-5s")
}

func TestAClockThatMovedExcusesOnlyLaterTimesThatAreOffByAsMuch(t *testing.T) {
	step := func(from int, shift time.Duration) *record.ClockStep {
		return &record.ClockStep{From: at(from), Shift: shift}
	}
	for name, c := range map[string]struct {
		steps   []*record.ClockStep
		excused bool
	}{
		"no step":                {nil, false},
		"a small one":            {[]*record.ClockStep{step(0, time.Millisecond)}, false},
		"a large one":            {[]*record.ClockStep{step(0, 2*time.Second)}, true},
		"one that is taken back": {[]*record.ClockStep{step(0, 2*time.Second), step(auditAt, 0)}, true},
		"a later one":            {[]*record.ClockStep{step(auditAt, 2*time.Second)}, false},
		"a jump":                 {[]*record.ClockStep{step(0, 3*time.Second)}, false},
		"as much in steps":       {[]*record.ClockStep{step(0, time.Second), step(1, 2*time.Second), step(2, 3*time.Second)}, true},
	} {
		s := clean()
		plants["timer-start-never-early"](s)
		s.ClockSteps = c.steps
		require.Equal(t, c.excused, Check(s.Record).Err() == nil, name)
	}
}

func TestAClockThatMovedIsNamedBesideAViolationAndExcusesNoLateTimer(t *testing.T) {
	s := clean()
	s.Audit.ClockShift = -720 * time.Millisecond
	s.ClockSteps = []*record.ClockStep{{Shift: s.Audit.ClockShift}}
	require.NoError(t, Check(s.Record).Err())
	plants["timer-within-5s"](s)
	require.ErrorContains(t, Check(s.Record).Err(), "clock moved by -720 ms")
	s.Audit.ClockShift = time.Microsecond
	require.NotContains(t, Check(s.Record).Err().Error(), "clock moved")
}

// A node that reboots on a full disk cannot open its stores, so it cannot ask its peers about them either.
func TestTheGraceAfterARebootDoesNotRunOnAFullDisk(t *testing.T) {
	s := newScript()
	s.fault(10_000, 11_000, record.Reboot, "a")
	s.fault(9000, 30_000, record.SlowDisk, "a")
	l := newLiveness(s.Record, nil)
	life := l.groups[0].live["a"]
	require.NotContains(t, l.during(life, at(10_000), at(39_900)), true)
	require.True(t, l.throughout(life, at(40_200), at(auditAt)))

	s.Faults[1].Nominal = true
	l = newLiveness(s.Record, nil)
	require.True(t, l.throughout(l.groups[0].live["a"], at(30_200), at(auditAt)), "an excused wait does not put the grace off")
}
