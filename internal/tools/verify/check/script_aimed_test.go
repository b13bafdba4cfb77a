package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// aimed adds to the clean record what the aimed episodes would.
func (s script) aimed() {
	s.deadlines()
	s.renewal()
	s.busyKey()
	s.releases()
	s.repeatUnderOverload()
	s.readiness()
}

// race starts an instance that waits 8 s for a message, which is published 2 s before the deadline.
func (s script) race(sent int, key record.Key, box string) {
	s.start(sent, key, "sentry", record.Request{Box: box, Delay: 8 * time.Second})
	s.log(sent+5, key, record.MessageWaitOpened, "receive", "")
	s.log(sent+5, key, record.TimerScheduled, "delay", "").DueAt = at(sent + 8005)
	s.publish(sent+6000, box, "mail", box, 0, key+5, "EXPIRED")
}

// deadlines has instance 610 take its message in time. The wait of 620 opens while
// the shard of its key is down, so its timer fires and its journal admits the miss.
func (s script) deadlines() {
	s.race(21_000, 610, "in time")
	s.log(27_005, 610, record.MessageReceived, "receive", "in time")
	s.status(615).State = "DELIVERED"
	s.status(615).Takers = []record.Key{610}

	s.race(63_000, 620, "unanswered")
	s.log(71_010, 620, record.MessageMayBeMissed, "receive", "")
	s.log(71_010, 620, record.TimerFired, "delay", "")
}

func loseToTimer(s script) {
	s.truncate(610, 4)
	s.log(29_010, 610, record.TimerFired, "delay", "")
}

func admitMiss(s script) {
	s.truncate(610, 4)
	s.log(29_010, 610, record.MessageMayBeMissed, "receive", "")
	s.log(29_010, 610, record.TimerFired, "delay", "")
}

// renewal lets a message expire, and repeats it once instance 630 waits.
func (s script) renewal() {
	s.publish(33_000, "renewed", "mail", "renewal", time.Second, 635, "DELIVERED", 630)
	s.start(35_000, 630, "inbox", record.Request{Box: "renewal"})
	s.log(35_005, 630, record.MessageWaitOpened, "receive", "")
	s.repeat(36_000, "renewed", 200, 635)
	s.log(36_005, 630, record.MessageReceived, "receive", "renewed")
}

func moveRenewal(sent, status int) func(script) {
	return func(s script) {
		find(s.Calls, func(c *record.Call) bool { return c.Token == "renewed" && c.Sent == at(36_000) }).Exchange = exchange(sent, status)
	}
}

func ignoreRenewal(s script) { s.truncate(630, 3) }

// busyKey has instance 640 take two messages and wait on.
func (s script) busyKey() {
	s.start(37_000, 640, "inbox", record.Request{Box: "busy"})
	s.log(37_005, 640, record.MessageWaitOpened, "receive", "")
	for i, token := range []string{"tick", "tock"} {
		s.publish(37_100+20*i, token, "mail", "busy", time.Second, record.Key(645+i), "DELIVERED", 640)
		s.log(37_200+20*i, 640, record.MessageReceived, "receive", token)
		s.log(37_200+20*i, 640, record.MessageWaitOpened, "receive", "")
	}
}

func expireOnBusyKey(s script) { s.truncate(640, 5) }

// holdUpBusyKey shows that the first wait opened in time, and the second after both messages' time to live.
func holdUpBusyKey(s script) {
	s.read(37_050, 640, record.FromJournal, 2)
	s.read(39_000, 640, record.FromJournal, 2)
}

// passOnBusyKey has instance 640 take the first message long after both have expired. The second goes to
// instance 641, which begins to wait at some time.
func passOnBusyKey(waitsFrom int) func(script) {
	return func(s script) {
		s.truncate(640, 5)
		s.event(640, 3).Time = at(39_000)
		s.event(640, 4).Time = at(39_000)
		s.start(waitsFrom, 641, "inbox", record.Request{Box: "busy"})
		s.log(waitsFrom+5, 641, record.MessageWaitOpened, "receive", "")
		s.log(waitsFrom+200, 641, record.MessageReceived, "receive", "tock")
	}
}

func refuseOnBusyKey(s script) {
	s.send(37_150, "refused", record.Request{Op: record.Publish, Name: "mail", Box: "busy"}, 503, 0).Title = exhausted
}

func pileUpOnBusyKey(s script) {
	for i := range busyKeyBacklog {
		token := string(rune('A' + i))
		s.publish(37_130, token, "mail", "busy", time.Second, record.Key(2645+i), "DELIVERED", 640)
		s.log(37_300, 640, record.MessageReceived, "receive", token)
	}
}

// releases deploys two processes without reaching node a, and starts 650 and 660 through it.
func (s script) releases() {
	s.send(43_000, "invite", record.Request{Op: record.Deploy, Process: "invited", Message: "invitation", Revision: 2}, 200, 0).Unreached = []int{1}
	s.publish(43_100, "invitation", "invitation", "", 0, 655, "DELIVERED", 650)
	s.create(43_105, 650, "invited", "")
	s.log(43_105, 650, record.MessageReceived, "start", "invitation")
	s.log(43_105, 650, "ELEMENT_COMPLETED", record.RevisionElement+"2", "")

	s.send(43_000, "call up", record.Request{Op: record.Deploy, Process: "called up", Name: "bugle", Revision: 2}, 200, 0).Unreached = []int{1}
	s.signal(43_100, "bugle", 200, 665, 1)
	s.call("bugle").Name = "bugle"
	s.create(43_105, 660, "called up", "")
	s.log(43_105, 660, record.SignalReceived, "start", "bugle")
	s.log(43_105, 660, "ELEMENT_COMPLETED", record.RevisionElement+"2", "")

	for _, sent := range []int{43_200, 43_300} {
		s.Definitions = append(s.Definitions, &record.DefinitionSearch{Exchange: exchange(sent, 200), Process: "invited", Version: 2, Position: "7"})
	}
}

func findOlderDefinition(s script) { s.Definitions[1].Version = 1 }

func (s script) repeatUnderOverload() {
	refusal := s.repeat(80_500, "start70", 503, 0)
	refusal.Title = exhausted
	refusal.RetryAfter = true
	refusal.Detail = "too much work; an earlier attempt was not looked for"
}

func (s script) probe(sent int, node, reason string) {
	p := &record.Probe{Exchange: exchange(sent, 200)}
	p.Node = node
	if reason != "" {
		p.Status = 503
		p.Detail = reason
	}
	s.Probes = append(s.Probes, p)
}

func (s script) probeAt(sent int) *record.Probe {
	return find(s.Probes, func(p *record.Probe) bool { return p.Sent == at(sent) })
}

// readiness has c stay ready, a wait for an operator after its wipe, and b reboot while e has long been dead.
func (s script) readiness() {
	s.probe(15_000, "c", "")
	s.probe(16_000, "c", "")

	s.probe(103_000, "a", "has lost its data, so writes may be gone")
	s.Interventions = []*record.Intervention{{At: at(104_000), Remedy: record.PutDiskBack, Nodes: []string{"a"}}}

	s.fault(142_000, 168_000, record.Kill, "e")
	s.fault(156_000, 156_100, record.Reboot, "b")
	s.Faults[len(s.Faults)-1].Planned = true
	s.probe(158_000, "b", "")
}

func blink(s script) {
	s.probeAt(16_000).Status = 503
	s.probeAt(16_000).Detail = "catching up"
}

func waitBesideDead(s script) { s.probeAt(158_000).Status = 503 }

func shed(token string) func(script) {
	return func(s script) { s.repeat(47_000, token, 503, 0).Title = exhausted }
}

// aimedPlants holds a violation for each rule that the aimed episodes are for.
var aimedPlants = map[string]func(script){
	"stored-start-not-hidden": func(s script) {
		find(s.Calls, func(c *record.Call) bool { return c.Sent == at(80_500) }).Detail = "too much work; no earlier attempt has been stored"
	},
	"repeat-renews-message":      ignoreRenewal,
	"message-beats-deadline":     loseToTimer,
	"missed-only-if-unanswered":  admitMiss,
	"busy-key-loses-nothing":     expireOnBusyKey,
	"definitions-never-go-back":  findOlderDefinition,
	"definitions-name-position":  func(s script) { s.Definitions[0].Position = "" },
	"waiting-says-why":           func(s script) { s.probeAt(103_000).Detail = "has no leader" },
	"disks-back-end-wait":        func(s script) { s.Interventions[0].LastResort = true },
	"reboot-beside-dead-goes-on": waitBesideDead,
	"no-false-alarm":             func(s script) { s.probe(17_000, "d", "writes that were acknowledged may be gone") },
	"ready-does-not-blink":       blink,
	"message-starts-deployed":    func(s script) { s.truncate(650, 2) },
	"signal-starts-deployed":     func(s script) { s.event(660, 3).Element = record.RevisionElement + "1" },
}

func TestTheEdgesOfTheAimedRules(t *testing.T) {
	partition := func(from, until int) func(script) {
		return func(s script) { s.fault(from, until, record.Partition, "d", "e") }
	}
	for _, c := range []struct {
		name, rule     string
		plant, context func(script)
		excused        bool
	}{
		{"a lost race, in a partition", "message-beats-deadline", loseToTimer, partition(26_500, 30_000), false},
		{"a lost race, acknowledged after the deadline", "message-beats-deadline", loseToTimer, func(s script) { s.call("in time").Done = at(29_020) }, true},
		{"a lost race, admitted only after the timer", "message-beats-deadline", loseToTimer, func(s script) { s.log(29_010, 610, record.MessageMayBeMissed, "receive", "") }, false},
		{"a race lost to a runtime instruction", "message-beats-deadline", loseToTimer, func(s script) { s.instance(610).Process = record.Instructed }, false},
		{"a race lost to a runtime instruction, admitted in that step", "message-beats-deadline", loseToTimer, func(s script) {
			s.instance(610).Process = record.Instructed
			s.log(29_010, 610, record.MessageMayBeMissed, "receive", "")
		}, true},
		{"an admitted miss, with time for an answer before a partition", "missed-only-if-unanswered", admitMiss, partition(26_500, 30_000), false},
		{"an admitted miss, in a partition from the start", "missed-only-if-unanswered", admitMiss, partition(20_900, 30_000), true},

		{"a late delivery, after a refused repeat", "expired-reaches-nobody", moveRenewal(36_000, 503), asItIs, false},
		{"a late delivery, after a repeat within the first life", "expired-reaches-nobody", moveRenewal(33_950, 200), asItIs, false},
		{"a late delivery, after a repeat of unknown outcome", "expired-reaches-nobody", moveRenewal(33_950, 504), asItIs, true},
		{"a late delivery, within a renewed life", "expired-reaches-nobody", moveRenewal(34_500, 200), asItIs, true},
		{"a late delivery, after the renewed life", "expired-reaches-nobody", moveRenewal(34_500, 200), func(s script) { s.read(35_700, 630, record.FromJournal, 1) }, false},
		{"a late delivery, before the repeat", "expired-reaches-nobody", asItIs, func(s script) { s.read(35_500, 630, record.FromJournal, 3) }, false},
		{"no delivery to a wait within the renewed life", "repeat-renews-message", ignoreRenewal, moveRenewal(34_500, 200), false},
		{"no delivery, after a repeat of unknown outcome", "repeat-renews-message", ignoreRenewal, moveRenewal(36_000, 504), true},

		{"an expiry on a busy key, in a partition", "busy-key-loses-nothing", expireOnBusyKey, partition(37_000, 38_000), false},
		{"an expiry behind a wait that opened in time", "taker-gets-message", expireOnBusyKey, holdUpBusyKey, false},
		{"a late delivery, to a wait that followed at once", "expired-reaches-nobody", holdUpBusyKey, asItIs, true},
		{"a late delivery, to a wait that followed later", "expired-reaches-nobody", holdUpBusyKey, func(s script) { s.event(640, 4).Time = at(38_500) }, false},
		{"a late delivery, within another instance's extension", "expired-reaches-nobody", passOnBusyKey(39_900), asItIs, false},
		{"a message shed, with no backlog on its key", "only-starts-shed", refuseOnBusyKey, asItIs, false},
		{"a message shed, with a backlog on its key", "only-starts-shed", refuseOnBusyKey, pileUpOnBusyKey, true},
		{"a message shed, with a backlog that is taken as fast as it is acknowledged", "only-starts-shed", refuseOnBusyKey, func(s script) {
			pileUpOnBusyKey(s)
			for _, c := range where(s.Calls, func(c *record.Call) bool { return c.Box == "busy" && c.Op == record.Publish && c.OK() }) {
				c.Done = at(37_310)
			}
		}, false},
		{"a message shed that would start an instance", "only-starts-shed", shed("invitation"), asItIs, true},
		{"a signal shed that would start an instance", "only-starts-shed", shed("bugle"), asItIs, true},
		{"a signal shed that would start nothing", "only-starts-shed", shed("signal"), asItIs, false},

		{"an older definition, with a shard named as missing", "definitions-never-go-back", findOlderDefinition, func(s script) { s.Definitions[1].Missing = []int{0} }, true},
		{"a blink, just after a kill", "ready-does-not-blink", blink, func(s script) { s.fault(14_000, 30_000, record.Kill, "e") }, true},
		{"a blink, just after a kill in another shard", "ready-does-not-blink", func(s script) {
			s.probe(15_000, "b", "")
			s.probe(16_000, "b", "has no leader")
		}, func(s script) { s.fault(14_000, 30_000, record.Kill, "e") }, false},
		{"a blink, beside a node long dead", "ready-does-not-blink", blink, func(s script) { s.fault(9000, 30_000, record.Kill, "e") }, false},
		{"catching up, during a flood", "ready-does-not-blink", blink, func(s script) { s.fault(15_500, 17_000, record.Flood) }, true},
		{"no leader, during a flood", "ready-does-not-blink", func(s script) { s.probe(80_500, "c", "has no leader") }, asItIs, false},
		{"a blink, during a move", "ready-does-not-blink", blink, func(s script) { s.fault(15_500, 17_000, record.Drain, "e") }, false},
		{"a wait after a reboot, beside a node that has just died", "reboot-beside-dead-goes-on", waitBesideDead, func(s script) {
			find(s.Faults, func(f *record.Fault) bool { return record.At(f.From) == at(142_000) }).From = at(150_000).UTC()
		}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := clean()
			c.plant(s)
			c.context(s)
			require.Equal(t, c.excused, !slices.Contains(broken(s), c.rule))
		})
	}
}
