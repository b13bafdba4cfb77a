package check

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var (
	// alarmOfLoss matches a reason for not being ready that tells an operator that writes may be lost.
	alarmOfLoss = regexp.MustCompile(`may be (gone|lost)|may have (been )?lost|lost (its|their) (data|disk)|millrace recover`)
	// blamesDisk matches a reason that points an operator to the disks.
	blamesDisk = regexp.MustCompile(`disk|data|recover`)
)

const (
	// alarmGrace is how long after a reboot or a bad disk a node may be unsure of its data; see nodesRecoverUnaided.
	alarmGrace = 2 * time.Minute
	// settlingIn is how long after it joined a node counts as established.
	settlingIn = time.Minute
	// longDead is how long a node must have been silent before the others are expected to go on without its word.
	longDead = 13 * time.Second
)

func (h *history) answeredProbes() []*record.Probe {
	return where(h.Probes, func(p *record.Probe) bool { return p.Status > 0 })
}

func noFalseAlarmOfLoss(h *history, t *tally) {
	forgetful := h.forgetful()
	for _, p := range h.answeredProbes() {
		warranted := slices.ContainsFunc(forgetful, func(f *record.Fault) bool {
			return record.At(f.From) <= p.Done && p.Sent <= record.At(f.Until).Add(alarmGrace)
		})
		if !warranted {
			t.expect(!alarmOfLoss.MatchString(p.Detail), p.Sent, "no disk was harmed and no machine rebooted, yet /readyz answered %s", &p.Exchange)
		}
	}
}

// establishedSince returns the start of the run for a founder, and a time after its joining for any other node.
func (h *history) establishedSince(node string) record.Time {
	i := slices.IndexFunc(h.Layouts, func(l *record.Layout) bool { return l.ID(node) != 0 })
	switch {
	case i < 0:
		return record.Never
	case i == 0:
		return h.Run.Began
	}
	return h.Layouts[i].At.Add(settlingIn)
}

// readinessDoesNotBlink examines an established node that has been ready since it was last harmed.
// It allows 5 s for the elections that follow the beginning or the end of a fault in one of its groups.
// A node that stays dead is no excuse after that, and nor is a move.
func readinessDoesNotBlink(h *history, t *tally) {
	harms := where(h.Faults, func(f *record.Fault) bool { return !f.Kind.OfClients() && !f.Kind.Reshapes() })
	for _, probes := range groupBy(h.answeredProbes(), func(p *record.Probe) string { return p.Node }) {
		node := probes[0].Node
		established := h.establishedSince(node)
		var lastReady record.Time
		for _, p := range probes {
			since := p.Sent.Add(-deadline)
			recent := func(moment time.Time) bool { return since <= record.At(moment) && record.At(moment) <= p.Done }
			excused := slices.ContainsFunc(harms, func(f *record.Fault) bool {
				harmedSinceReady := f.Hits(node) && record.At(f.From) <= p.Done && record.At(f.Until) >= lastReady
				return harmedSinceReady || (recent(f.From) || recent(f.Until)) && h.live.hitsGroupOf(node, f, since, p.Done)
			})
			excused = excused || h.lagsUnderFlood(p)
			if lastReady != 0 && p.Sent >= established && !excused && h.live.throughout(h.live.served[node], since, p.Done) {
				t.expect(p.OK(), p.Sent, "a healthy node, last ready at %s, answered %s", lastReady, &p.Exchange)
			}
			if p.OK() {
				lastReady = p.Sent
			}
		}
	}
}

// lagsUnderFlood reports whether a node says that it is catching up during a flood or just after one.
// That can be the truth, and /readyz is promised to tell it. No other reason is excused by load.
func (h *history) lagsUnderFlood(p *record.Probe) bool {
	if !strings.Contains(p.Detail, "catching up") {
		return false
	}
	return slices.ContainsFunc(h.faultsBetween(p.Sent.Add(-deadline), p.Done), func(f *record.Fault) bool { return f.Kind == record.Flood })
}

// waitingShardsSayWhy holds that the operator had been told of the disks before having to act.
func waitingShardsSayWhy(h *history, t *tally) {
	for _, act := range h.Interventions {
		refusals := where(h.answeredProbes(), func(p *record.Probe) bool { return !p.OK() && act.At.Add(-deadline) <= p.Done && p.Done <= act.At })
		var reasons []string
		for _, p := range refusals {
			if !slices.Contains(reasons, p.Detail) {
				reasons = append(reasons, p.Detail)
			}
		}
		t.expect(slices.ContainsFunc(reasons, blamesDisk.MatchString), act.At, "the cluster waited for an operator (%s on %v), but /readyz said only %q", act.Remedy, act.Nodes, reasons)
	}
}

func disksPutBackEndTheWait(h *history, t *tally) {
	for _, act := range h.Interventions {
		if act.Remedy == record.PutDiskBack || act.LastResort {
			t.expect(!act.LastResort, act.At, "%v had their disks back, yet the cluster waited until recover was run: %s", act.Nodes, act.Output)
		}
	}
}

// rebootsGoOnBesideADeadNode examines the reboot of one machine while the only other fault is a node that has long
// been dead. Without arbiters, it must have been planned. The machine has the 10 s of P8, and a second for the probe.
func rebootsGoOnBesideADeadNode(h *history, t *tally) {
	for _, reboot := range where(h.Faults, func(f *record.Fault) bool { return f.Kind == record.Reboot && len(f.Nodes) == 1 }) {
		before := where(h.Layouts, func(l *record.Layout) bool { return l.At <= record.At(reboot.From) })
		if !reboot.Planned && (len(before) == 0 || !before[len(before)-1].IsArbitrated()) {
			continue
		}
		silentFrom := record.At(reboot.From).Add(-longDead)
		back := record.At(reboot.Until)
		limit := back.Add(restartGrace + time.Second)
		others := where(h.faultsBetween(silentFrom, limit), func(f *record.Fault) bool { return f != reboot && !f.Nominal && !f.Kind.OfClients() })
		if len(others) != 1 {
			continue
		}
		dead := others[0]
		if dead.Kind != record.Kill || len(dead.Nodes) != 1 || record.At(dead.From) > silentFrom || record.At(dead.Until) < limit {
			continue
		}
		probes := where(h.Probes, func(p *record.Probe) bool { return p.Node == reboot.Nodes[0] && back <= p.Sent && p.Sent <= limit })
		if len(probes) > 0 {
			ready := slices.ContainsFunc(probes, func(p *record.Probe) bool { return p.OK() })
			t.expect(ready, limit, "%s after %s, with %v long dead, /readyz still answered %s", restartGrace, reboot, dead.Nodes, &probes[len(probes)-1].Exchange)
		}
	}
}
