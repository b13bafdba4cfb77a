package check

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// chain has a timer open the first wait of instance 670. It takes two messages of different names
// and no time to live, the second sent as soon as the first was acknowledged.
func (s script) chain() {
	s.start(45_000, 670, "late-convoy", record.Request{Box: "chain"})
	s.log(45_005, 670, record.TimerScheduled, "delay", "").DueAt = at(45_005)
	s.log(45_020, 670, record.TimerFired, "delay", "")
	s.log(45_020, 670, record.MessageWaitOpened, "receive", "")
	s.read(45_050, 670, record.FromJournal, 4)
	s.publish(45_100, "paid", "mail", "chain", 0, 675, "DELIVERED", 670)
	s.log(45_105, 670, record.MessageReceived, "receive", "paid")
	s.log(45_105, 670, record.MessageWaitOpened, record.Sequel, "")
	s.publish(45_120, "sent", record.Sequel, "chain", 0, 676, "DELIVERED", 670)
	s.log(45_125, 670, record.MessageReceived, record.Sequel, "sent")
}

func breakChain(s script) {
	s.truncate(670, 7)
	s.status(676).State = "EXPIRED"
	s.status(676).Takers = nil
}

// openChainUnacknowledged has the start open the first wait, and be acknowledged only after the first message was sent.
func openChainUnacknowledged(s script) {
	s.event(670, 2).Type = "ELEMENT_ACTIVATED"
	s.event(670, 3).Type = "ELEMENT_COMPLETED"
	s.call("start670").Done = at(45_200)
}

func openChainAcknowledged(s script) {
	openChainUnacknowledged(s)
	s.call("start670").Done = at(45_030)
}

// delayChain has the instance take both messages a second after they were acknowledged.
func delayChain(s script) {
	s.read(46_000, 670, record.FromJournal, 4)
	for version := 5; version <= 7; version++ {
		s.event(670, version).Time = at(46_100)
	}
}

// hearBehindTimer has a timer fire some time after the signal at 50.1 s. The wait that it opens takes that signal.
func hearBehindTimer(firedAt int) func(script) {
	return func(s script) {
		s.start(49_000, 1063, "echo", record.Request{Name: "storm"})
		s.log(49_005, 1063, record.TimerScheduled, "delay", "").DueAt = at(firedAt)
		s.log(firedAt, 1063, record.TimerFired, "delay", "")
		s.read(50_500, 1063, record.FromJournal, 2)
		s.log(50_600, 1063, record.SignalWaitOpened, "listen", "")
		s.log(50_600, 1063, record.SignalReceived, "listen", "signal")
	}
}

// neverAccept has a signal refused at each attempt, so that no reply gives its key.
func neverAccept(s script) {
	s.send(63_000, "turned away", record.Request{Op: record.Signal, Name: "storm"}, 503, 0).Title = unavailable
	s.start(51_000, 1064, "bystander", record.Request{Name: "storm"})
	s.log(51_005, 1064, record.SignalWaitOpened, record.Aside, "")
	s.start(51_000, 61, "bystander", record.Request{Name: "storm"})
	s.log(51_005, 61, record.SignalWaitOpened, record.Aside, "")
	s.read(70_500, 1064, record.FromJournal, 2)
	s.read(70_500, 61, record.FromJournal, 2)
}

// repairs restarts the wait of instance 680 and migrates it while a message is on its way.
func (s script) repairs() {
	s.start(46_000, 680, "ward", record.Request{Box: "ward"})
	s.instance(680).Process = "copy-ward"
	s.log(46_005, 680, record.MessageWaitOpened, "receive", "")
	s.publish(46_100, "cleared", "mail", "ward", 0, 685, "DELIVERED", 680)
	s.send(46_100, "restart", record.Request{Op: record.Modify, Target: 680}, 204, 0)
	s.log(46_102, 680, record.InstanceModified, "", "restart")
	s.log(46_102, 680, record.MessageWaitOpened, "receive", "")
	s.send(46_100, "move", record.Request{Op: record.Migrate, Target: 680, Process: "copy-ward"}, 204, 0)
	s.log(46_104, 680, record.WaitClosed, "receive", "")
	s.log(46_104, 680, record.InstanceMigrated, "", "move")
	s.log(46_104, 680, record.MessageWaitOpened, "receive", "")
	s.log(46_106, 680, record.MessageReceived, "receive", "cleared")
}

// sawStatus adds a reading of a message's status before the audit's.
func sawStatus(sent int, key record.Key, state string) func(script) {
	return func(s script) {
		s.Statuses = slices.Insert(s.Statuses, 0, &record.Status{Exchange: exchange(sent, 200), Op: record.Publish, Key: key, State: state, Final: state != "BUFFERED"})
	}
}

func slowLink(from, until int, lag time.Duration, node string, peers ...string) func(script) {
	return func(s script) {
		f := s.fault(from, until, record.Delay, node)
		f.Peers = peers
		f.LagMs = lag.Milliseconds()
	}
}

func slowPair(lag time.Duration) func(script) {
	return func(s script) {
		s.fault(6000, 14_000, record.Kill, "a")
		slowLink(6000, 14_000, lag, "b", "c")(s)
	}
}

func TestTheEdgesOfChainsRepairsAndSlowLinks(t *testing.T) {
	for _, c := range []struct {
		name, rule     string
		plant, context func(script)
		excused        bool
	}{
		{"a second message expires", "taker-gets-message", breakChain, asItIs, false},
		{"a second message expires, after a first that may have been buffered", "taker-gets-message", breakChain, func(s script) { s.readAt(45_050, 670).Done = at(45_105) }, true},
		{"a second message expires, in a chain whose start had no answer yet", "taker-gets-message", breakChain, openChainUnacknowledged, false},
		{"a message is acknowledged before a wait that has had its answer takes it", "wait-open-when-acknowledged", delayChain, openChainAcknowledged, false},
		{"a message is acknowledged before a wait that a timer has just opened takes it", "wait-open-when-acknowledged", delayChain, asItIs, true},
		{"a wait behind one that has had its answer takes an expired message", "expired-reaches-nobody", delayChain, openChainAcknowledged, false},
		{"a late wait takes a message that expired after its cause", "expired-reaches-nobody", delayChain, asItIs, true},
		{"a late wait takes a message that expired before its cause", "expired-reaches-nobody", delayChain, func(s script) { s.call("sent").Exchange = exchange(44_000, 200) }, false},
		{"a message expires for a wait that only its stamp shows in time", "taker-gets-message", func(s script) { s.truncate(670, 5) }, func(s script) {
			s.readAt(45_050, 670).Version = 2
			s.readAt(45_050, 670).Exchange = exchange(45_010, 200)
			s.call("paid").TTL = time.Second
		}, false},
		{"a message reaches a wait that only its stamp shows too late", "expired-reaches-nobody", func(s script) { s.event(630, 2).Time = at(37_200) }, asItIs, false},
		{"a late wait takes a signal that came after its cause", "signal-spares-latecomers", hearBehindTimer(50_050), asItIs, true},
		{"a late wait takes a signal that was acknowledged before its cause", "signal-spares-latecomers", hearBehindTimer(50_400), asItIs, false},
		{"a wait behind a late timer takes a signal from after the due time", "signal-spares-latecomers", hearBehindTimer(50_400), func(s script) { s.event(1063, 2).DueAt = at(50_050) }, true},
		{"a wait behind a timer for the past takes a signal from before its setting", "signal-spares-latecomers", hearBehindTimer(50_400), func(s script) {
			s.call("start1063").Exchange = exchange(50_380, 200)
			s.event(1063, 1).Time = at(50_385)
			s.event(1063, 2).Time = at(50_385)
			s.event(1063, 2).DueAt = at(50_050)
		}, false},
		{"a signal is never accepted beside a dead shard", "dead-shard-refuses-nothing", neverAccept, asItIs, false},
		{"a signal is never accepted while its name's shard is down", "dead-shard-refuses-nothing", neverAccept, func(s script) {
			s.call("signal").Key = 1069
			s.call("in the dark").Key = 1068
		}, true},
		{"a repair loses a message", "taker-gets-message", func(s script) { s.truncate(680, 8) }, asItIs, false},
		{"a migration doubles a message", "never-twice", func(s script) { s.log(46_108, 680, record.MessageReceived, "receive", "cleared") }, asItIs, false},
		{"a migration is forgotten", "acknowledged-durable", func(s script) { s.truncate(680, 5) }, asItIs, false},

		{"an expired message is delivered after a repeat", "status-is-final", sawStatus(34_500, 635, "EXPIRED"), asItIs, true},
		{"an expired message is delivered after its last repeat", "status-is-final", sawStatus(36_100, 635, "EXPIRED"), asItIs, false},
		{"an expired message that was not called final is delivered", "status-is-final", sawStatus(36_100, 635, "EXPIRED"), func(s script) { s.Statuses[0].Final = false }, true},
		{"a delivered message is buffered again", "status-is-final", sawStatus(45_200, 675, "DELIVERED"), sawStatus(45_300, 675, "BUFFERED"), false},

		{"a late timer, with one slow replica", "timer-within-5s", fireLate, slowLink(6000, 14_000, 2*time.Second, "a"), false},
		{"a late timer, with one replica that loses frames", "timer-within-5s", fireLate, slowLink(6000, 14_000, 0, "a"), false},
		{"a late timer, with a slow pair", "timer-within-5s", fireLate, slowPair(slowPairLag), false},
		{"a late timer, with a pair that loses frames", "timer-within-5s", fireLate, slowPair(0), true},
		{"an unknown, beside a slow replica", "failover-ridden-out", hedge, slowLink(1000, 14_000, time.Second, "b"), false},
		{"an unknown, beside a replica that loses frames", "failover-ridden-out", hedge, slowLink(1000, 14_000, 0, "b"), false},
		{"an unknown, through a slow node", "failover-ridden-out", hedge, slowLink(1000, 14_000, time.Second, "a"), true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := clean()
			c.plant(s)
			c.context(s)
			require.Equal(t, c.excused, !slices.Contains(broken(s), c.rule))
		})
	}
}

func TestAReportNamesTheKnownIssuesThatItHasMet(t *testing.T) {
	require.Empty(t, Check(clean().Record).KnownIssues)

	s := clean()
	fireLate(s)
	slowPair(700 * time.Millisecond)(s)
	report := Check(s.Record)
	require.Equal(t, map[string]map[string]int{slowPairLate: {"timer-within-5s": 1}}, report.KnownIssues)
	require.Contains(t, report.String(), "Put down to the known issue slow-pair-late: 1 of timer-within-5s")
}

// An excuse must go when its issue is mended.
func TestEachKnownIssueIsListed(t *testing.T) {
	readme, err := os.ReadFile("../../../../README.md")
	require.NoError(t, err)
	for _, issue := range knownIssues {
		require.True(t, strings.Contains(string(readme), " (["+issue+"]("), issue)
	}
}
