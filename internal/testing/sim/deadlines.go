package sim

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// deadlineElement is the timer that ends the wait of a mailroom.
	deadlineElement = "m-bored"
	mayBeMissed     = "MESSAGE_MAY_HAVE_BEEN_MISSED"
)

// raceDeadline publishes a message some seconds before, or just around, the deadline of the wait
// that it is for, so that a fault has time to come between the two. The message may also be
// buffered before the wait opens.
func (w *world) raceDeadline() {
	start := record.Request{Process: mailroom, Box: w.fresh("box"), Delay: time.Second + w.millis(5*time.Second)}
	message := record.Request{Op: record.Publish, Name: mail, Box: start.Box, TTL: oneOf(w.rand, 0, 2*time.Second, lasting), Last: true}
	if w.chance(0.3) {
		w.write(message)
		w.start(start)
		return
	}
	w.start(start)
	w.sleep(w.between(0, start.Delay+100*time.Millisecond))
	w.write(message)
}

// A deadlineRace is a wait that its deadline ended.
type deadlineRace struct {
	instance      record.Key
	opened, fired record.Event
	// excused says that the journal shows that a message may have been missed.
	excused bool
}

func deadlineRaceOf(in *record.Instance) (race deadlineRace, found bool) {
	race.instance = in.Key
	for _, e := range in.Events {
		switch {
		case e.Type == record.MessageWaitOpened:
			race.opened = e
		case e.Type == mayBeMissed && e.Element == race.opened.Element:
			race.excused = true
		case e.Type == record.TimerFired && e.Element == deadlineElement:
			race.fired = e
			return race, true
		}
	}
	return race, false
}

// judgeDeadlines checks that a message which is acknowledged before its wait's deadline wins
// against that timer. It returns a line for each violation.
func (w *world) judgeDeadlines() (violations string) {
	boxOf := map[string]string{}
	acknowledged := map[string][]*record.Call{}
	firstSent := map[string]record.Time{}
	for _, c := range w.history.Calls {
		if c.Op == record.Start {
			boxOf[c.Token] = c.Box
		}
		if sent, known := firstSent[c.Token]; !known || c.Sent < sent {
			firstSent[c.Token] = c.Sent
		}
		if c.Op == record.Publish && c.Name == mail && c.OK() {
			acknowledged[c.Box] = append(acknowledged[c.Box], c)
		}
	}
	taken := map[string]bool{}
	for _, in := range w.history.Instances {
		for _, e := range in.Events {
			if in.Process == mailroom && e.Type == record.MessageReceived {
				taken[tokenIn(e)] = true
			}
		}
	}
	for _, in := range w.history.Instances {
		race, found := deadlineRaceOf(in)
		if !found {
			continue
		}
		for _, c := range acknowledged[boxOf[tokenIn(in.Events[0])]] {
			inTime := c.Done.Add(maxSkew) < race.fired.DueAt
			alive := race.opened.Time.Add(maxSkew) <= firstSent[c.Token].Add(c.TTL)
			if !inTime || !alive {
				continue
			}
			if !taken[c.Token] && !race.excused {
				violations += fmt.Sprintf("P2 message-beats-deadline: %s was acknowledged at %s, but the deadline of instance %d, at %s, ended its wait\n",
					c.Token, c.Done, race.instance, race.fired.DueAt)
			}
		}
	}
	return violations
}

// tokenIn returns the token of the request whose variables an event has.
func tokenIn(e record.Event) string {
	var variables struct{ Token string }
	_ = json.Unmarshal(e.Variables, &variables) // An event without variables has no token.
	return variables.Token
}
