// Package commits is an exhaustive model of parallel commits, a protocol that the engine does not have yet.
// journal/2027-01-10-parallel-commits.md has the rules, the results and what the model leaves out.
//
// publication_test.go and result_test.go each model one half of the protocol, and notice_test.go another design for the
// first half. commits_test.go has the searches. All treat logs and the network in the same way:
//
//   - A shard's rows are what its committed entries have produced. A request's entry is first admitted, and is later
//     committed or lost. Admitted entries commit in any order, which covers every order of a real log.
//   - An ordinary envelope stays in its outbox until it is answered, so losing it or its entry changes nothing. Its
//     delivery is one step, which commits at the receiver.
//   - What a leader sends before its commit can arrive at any later time, any number of times, or never.
//   - A backup is a consistent cut, and so equals the rows at some moment of some run. A restore therefore keeps
//     the rows and the answers that clients have had, and drops everything else.
package commits

import (
	"fmt"
	"strings"

	"github.com/millrace-io/millrace/internal/testing/models/explore"
)

// A promise is named by the way in which it is broken.
type promise string

const (
	kept promise = ""

	lost               promise = "an acknowledged request is not stored"
	missed             promise = "an acknowledged wait lacks an acknowledged message"
	doubled            promise = "a message is taken twice by one process"
	refusedTookEffect  promise = "a refused request has taken effect"
	twoContents        promise = "one id has taken effect with two contents"
	wrongKey           promise = "messages and their keys do not match one to one"
	wrongTaker         promise = "a wait has taken a message of another correlation key"
	disagreement       promise = "a mailbox and a journal disagree for good"
	uncommittedSeen    promise = "a status shows a delivery that no journal has"
	takenBeforeLogged  promise = "a journal has a message whose publication is not committed"
	needsAnotherShard  promise = "a request waits for the shard of an instance that it does not move"
	waitNeverConfirmed promise = "an open wait is unknown to its mailbox for good"
)

// A mistake is one rule done wrongly. The empty one is the corrected protocol.
type mistake string

// A step is one atomic action. who is the index of the call or the wait that it concerns, or nobody.
type step struct {
	what string
	who  int
}

const nobody = -1

func (s step) String() string {
	if s.who == nobody {
		return s.what
	}
	return fmt.Sprintf(s.what, s.who)
}

// A doer makes one step possible, which changes a copy of the state.
type doer[S any] func(what string, who int, change func(*S))

// A model is a state machine that starts from the zero S.
type model[S comparable] interface {
	steps(from S, to func(step, S))
	broken(S) promise
}

// A verdict is the result of a search. If a promise is broken, trace is a shortest way to break it.
type verdict struct {
	states int
	broken promise
	trace  []string
	// taken has every kind of step that happened.
	taken map[string]bool
}

func (v verdict) String() string {
	if v.broken == kept {
		return fmt.Sprintf("%d states keep the promises", v.states)
	}
	return fmt.Sprintf("%s:\n  %s", v.broken, strings.Join(v.trace, "\n  "))
}

// search visits every reachable state, breadth first, until one breaks a promise.
func search[S comparable](m model[S]) verdict {
	v := verdict{taken: map[string]bool{}}
	steps := func(from S, to func(step, S)) {
		m.steps(from, func(s step, next S) {
			v.taken[s.what] = v.taken[s.what] || next != from
			to(s, next)
		})
	}
	states, last, way := explore.Until(steps, func(s S) bool { return m.broken(s) != kept })
	v.states = states
	v.broken = m.broken(last)
	for _, s := range way {
		v.trace = append(v.trace, s.String())
	}
	return v
}

// A stage says how far a client's call has come.
type stage uint8

const (
	unsent stage = iota
	admitted
	committed
	acknowledged
	refused
	unknown
)

// cutOff is the stage of a call after its node has gone.
func (s stage) cutOff() stage {
	if s == admitted || s == committed {
		return unknown
	}
	return s
}
