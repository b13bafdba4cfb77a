package handoff

import (
	"fmt"
	"time"
)

const (
	// ReportTTL is how long a node's report of its stage is believed.
	ReportTTL = 500 * time.Millisecond
	// StallTimeout is how long a node that is in touch may make no progress before the move is abandoned.
	StallTimeout = 10 * time.Second
	// LongestExtraTimeout is as long as a cluster waits for a silent node by default.
	LongestExtraTimeout = 5 * time.Minute
	// sealTimeout is how long one leader waits for the seal to become possible while no node is copying.
	sealTimeout = time.Hour
)

// ExtraTimeout returns how much longer than usual a copy waits for a silent node, given how long it has taken so far. Giving
// up would waste that time. So a small copy is given up soon, and a large one outlasts a pause, a cut or a reboot.
func ExtraTimeout(copied time.Duration) time.Duration { return min(2*copied, LongestExtraTimeout) }

// An Action is what the parent's leader is to do.
type Action int

const (
	// Wait means that there is nothing to do in this tick.
	Wait Action = iota
	// RequestCheckpoints means that it is to ask every participant for a checkpoint.
	RequestCheckpoints
	// Seal and Abandon mean that it is to propose that Decision, and call OnProposed if Raft takes it.
	Seal
	Abandon
)

func (a Action) String() string {
	return [...]string{"wait", "request checkpoints", "seal", "abandon"}[a]
}

type coordinatorState int

const (
	// idle: this replica has not led since it heard of the move.
	idle coordinatorState = iota
	// watching: it leads, and collects the participants' reports.
	watching
	// proposed: it has proposed a decision in this term, and proposes no other.
	proposed
)

func (s coordinatorState) String() string { return [...]string{"idle", "watching", "proposed"}[s] }

// A Coordinator is the part of the parent's leader in one move. Each term starts over, because a
// proposal of an earlier term may have been lost:
//
//	idle → watching → proposed
//	          ↑__________|  a later term
type Coordinator struct {
	state coordinatorState
	term  uint64
	// since is when it began to watch in this term.
	since   time.Duration
	reports map[uint64]report
	// stalls counts the reports of Stalled in this term.
	stalls uint64
	// copying outlasts the term.
	copying copyTime
}

// copyTime is for how long some node has been copying, and when that was last reported.
type copyTime struct{ total, lastAt time.Duration }

// OnCopying is called for each report of Copying, also while the replica does not lead.
func (c *Coordinator) OnCopying(now time.Duration) {
	c.copying = copyTime{c.copying.total + min(now-c.copying.lastAt, ReportTTL), now}
}

// A Round is the time from a leader's election, or from a report of Stalled, until the next.
//
// A node that has lost its disk reports Stalled, and may be told that its successors are new. No seal may then rest on
// what it said before, although that can still be on its way to this leader or the next. So Ready counts only
// in answer to a request of the current round.
type Round struct{ Term, Stalls uint64 }

// Round returns the round that a request for checkpoints is to name.
func (c *Coordinator) Round() Round { return Round{c.term, c.stalls} }

type report struct {
	stage Stage
	// heardAt is when the node last reported, and progressAt when it last reported anything but Stalled.
	heardAt, progressAt time.Duration
	// excused is the part of the time since progressAt for which it was silent.
	excused time.Duration
}

// OnReport records a participant's stage, given the round of the latest request that the participant has had.
// It is ignored before the first Tick of the leader's term.
func (c *Coordinator) OnReport(now time.Duration, term, from uint64, stage Stage, asked Round) {
	if c.state == idle || term != c.term {
		return
	}
	if asked != c.Round() {
		stage = min(stage, Current)
	}
	latest := report{stage: stage, heardAt: now, progressAt: now}
	if stage == Stalled {
		latest.progressAt = c.reports[from].progressAt
		latest.excused = c.silence(now, c.reports[from])
		c.stalls++
	}
	c.reports[from] = latest
}

// silence returns for how long a node has said nothing since its last progress, as far as the copy is worth waiting for.
func (c *Coordinator) silence(now time.Duration, r report) time.Duration {
	return min(r.excused+max(0, now-max(c.since, r.heardAt)-ReportTTL), ExtraTimeout(c.copying.total))
}

// Tick is called while the replica leads and the move is undecided. It returns the next action,
// and the participants that have stalled. If maySeal is false, the seal is put off.
func (c *Coordinator) Tick(now time.Duration, term uint64, participants []uint64, maySeal bool) (_ Action, stalled []uint64) {
	if term == 0 || term < c.term {
		panic(fmt.Sprintf("handoff: a coordinator that was %v in term %d leads term %d", c.state, c.term, term))
	}
	if term > c.term {
		*c = Coordinator{state: watching, term: term, since: now, reports: map[uint64]report{}, copying: c.copying}
	}
	if c.state == proposed {
		return Wait, nil
	}
	slowest := Ready
	for _, node := range participants {
		report := c.reports[node]
		if now-max(c.since, report.progressAt) > StallTimeout+c.silence(now, report) {
			stalled = append(stalled, node)
		}
		if now-report.heardAt > ReportTTL {
			report.stage = Stalled
		}
		slowest = min(slowest, report.stage)
	}
	switch {
	case slowest == Ready && maySeal:
		return Seal, stalled
	case now-max(c.since, c.copying.lastAt) > sealTimeout || len(stalled) > 0:
		return Abandon, stalled
	case slowest == Current:
		return RequestCheckpoints, stalled
	default:
		return Wait, stalled
	}
}

// HasProposed reports whether the leader has proposed a decision in the term of its latest Tick.
func (c *Coordinator) HasProposed() bool { return c.state == proposed }

// OnProposed says that Raft has taken the decision that Tick asked for.
func (c *Coordinator) OnProposed() {
	if c.state != watching {
		panic(fmt.Sprintf("handoff: a coordinator that is %v in term %d has proposed a decision", c.state, c.term))
	}
	c.state = proposed
}
