package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// threeShards adds the keys 2001 to 3000 on nodes of their own, so that each shard can fail alone.
func threeShards() script {
	s := newScript()
	layout := s.Layouts[0]
	for i, name := range []string{"f", "g", "h"} {
		layout.Nodes = append(layout.Nodes, record.Node{ID: 6 + i, Address: name, Machine: name, Zone: name})
	}
	layout.Shards = append(layout.Shards, record.Shard{ID: 3, Leader: 6, Replicas: []int{6, 7, 8}, FirstKey: 2001, LastKey: 3000})
	return s
}

// The signal's name and its first delivery, stamped at 62 s, are on the second shard. The other subscriber is on the first.
func TestLiveShardsKeepPaceOnceTheShardOfTheNameCanPassASignalOn(t *testing.T) {
	nameDown := func(s script) { s.fault(60_000, 70_000, record.Pause, "d", "e") }
	thirdDown := func(s script) { s.fault(60_000, 90_000, record.Pause, "f", "g") }
	nameRestarted := func(s script) { s.fault(59_000, 61_000, record.Kill, "d", "e") }
	seen := func(s script) { s.read(62_100, 1062, record.FromJournal, 3) }
	for name, c := range map[string]struct {
		events    []func(script)
		delivered int
		violated  bool
	}{
		"as the name's shard returns":            {[]func(script){nameDown}, 70_066, false},
		"over 5 s after it has returned":         {[]func(script){nameDown}, 75_500, true},
		"as a third shard returns":               {[]func(script){thirdDown}, 90_066, true},
		"as a third returns after the name's":    {[]func(script){nameDown, thirdDown}, 90_066, true},
		"in the grace of the name's shard":       {[]func(script){nameRestarted, thirdDown}, 68_000, false},
		"in that grace, after one has been seen": {[]func(script){nameRestarted, thirdDown, seen}, 68_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := threeShards()
			s.signal(62_000, "signal", record.NoAnswer, 1068, 2)
			for key, stamp := range map[record.Key]int{1062: 62_020, 62: c.delivered} {
				s.start(51_000, key, "echo", record.Request{Name: "storm"})
				s.log(51_005, key, record.SignalWaitOpened, "listen", "")
				s.log(stamp, key, record.SignalReceived, "listen", "signal")
			}
			for _, event := range c.events {
				event(s)
			}
			require.Equal(t, c.violated, slices.Contains(broken(s.finish()), "live-shards-keep-pace"))
		})
	}
}

// The instance and the signal's name are on the first shard. A timer opens a message wait, whose key is on the
// second. That message is acknowledged, and leads to the wait for the signal, which is acknowledged too.
func TestOnlyTheShardOfAnUnansweredWaitExcusesALateSignal(t *testing.T) {
	const prompt, anyway = "signal-within-5s", "live-shards-deliver"
	for name, c := range map[string]struct {
		kind      record.Kind
		nodes     []string
		waitsFrom int
		delivered int
		violated  []string
	}{
		"its shard is cut off":             {record.Partition, []string{"d", "e"}, 61_000, 70_300, nil},
		"its shard is down":                {record.Pause, []string{"d", "e"}, 61_000, 70_300, nil},
		"its shard has been linked for 5s": {record.Partition, []string{"d", "e"}, 61_000, 75_500, []string{prompt}},
		"its shard has been back for 5s":   {record.Pause, []string{"d", "e"}, 61_000, 75_500, []string{anyway}},
		"a minority of it is cut off":      {record.Partition, []string{"e"}, 61_000, 70_300, []string{prompt}},
		"another shard is cut off":         {record.Partition, []string{"f", "g"}, 61_000, 70_300, []string{prompt}},
		"another shard is down":            {record.Pause, []string{"f", "g"}, 61_000, 70_300, []string{anyway}},
		"it was answered before the cut":   {record.Partition, []string{"d", "e"}, 52_000, 70_300, []string{prompt}},
	} {
		t.Run(name, func(t *testing.T) {
			s := threeShards()
			s.fault(60_000, 70_000, c.kind, c.nodes...)
			s.start(51_000, 64, "relay", record.Request{Name: "storm", Box: "relay"})
			s.log(51_005, 64, record.TimerScheduled, "delay", "").DueAt = at(c.waitsFrom)
			s.log(c.waitsFrom, 64, record.TimerFired, "delay", "")
			s.log(c.waitsFrom, 64, record.MessageWaitOpened, "receive", "")
			s.read(c.waitsFrom+50, 64, record.FromJournal, 4)
			s.publish(61_500, "wake", "mail", "relay", time.Hour, 1065, "DELIVERED", 64)
			s.signal(62_000, "signal", 200, 68, 1)
			s.log(c.delivered, 64, record.MessageReceived, "receive", "wake")
			s.log(c.delivered, 64, record.SignalWaitOpened, "listen", "")
			s.log(c.delivered, 64, record.SignalReceived, "listen", "signal")
			require.Equal(t, c.violated, where(broken(s.finish()), func(rule string) bool { return rule == prompt || rule == anyway }))
		})
	}
}
