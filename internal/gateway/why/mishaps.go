package why

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A wait can look ordinary although an attempt to end it has gone wrong. These add such attempts to its finding.

// afterFailure gives the error for which a job backs off.
func (q *inquiry) afterFailure(w wait, f *Finding) *Finding {
	if w.FailedVersion == 0 {
		return f
	}
	read := &api.GetJournal{InstanceKey: w.instance.Summary.InstanceKey, From: w.FailedVersion, Limit: 1}
	for _, failure := range q.ask(q.ctx, &api.Request{Op: &api.Request_GetJournal{GetJournal: read}}).GetJournal().GetEvents() {
		f.say("Its error was %.500q.", failure.ErrorMessage)
	}
	if !f.Trouble {
		f.blame("JOB_FAILED", fmt.Sprintf("Fix what made the job fail. It gets an incident once its retries, now %d, are used up.", w.Retries))
	}
	return f
}

// afterLapses blames a job whose leases keep running out. One may be a worker's restart.
func afterLapses(w wait, f *Finding) *Finding {
	switch {
	case w.LapsedLeases == 1:
		f.say("A lease on it has run out without a result.")
	case w.LapsedLeases > 1:
		f.say("%d leases on it have run out without a result.", w.LapsedLeases)
		if !f.Trouble {
			f.blame("LEASES_RUN_OUT", "Its workers crash, or take longer than their timeout. Look at their logs, and raise or renew the timeout.")
		}
	}
	return f
}

// An untaken is a message that was sent to an instance, and has found no wait there.
type untaken struct {
	instance uint64
	name     string
}

func (q *inquiry) noteUntaken(instance *api.Instance) {
	for _, name := range instance.UntakenMessages {
		q.untaken = append(q.untaken, untaken{instance.Summary.InstanceKey, name})
	}
}

// besideUntaken looks for a message that was meant for a wait, but was misspelt or sent to its caller.
func (q *inquiry) besideUntaken(w wait, f *Finding) *Finding {
	own := w.instance.Summary.InstanceKey
	for _, m := range q.untaken {
		if !f.Trouble && lettersOf(m.name) == lettersOf(w.Name) {
			f.say("The message %q was sent to the instance %d, where nothing has taken it.", m.name, m.instance)
			f.blame("MESSAGE_MISDIRECTED", fmt.Sprintf("Send it to the instance %d, under the name %q.", own, w.Name))
		}
	}
	if names := w.instance.UntakenMessages; len(names) > 0 && !f.Trouble && w.holdsToken() {
		f.say("Messages have been sent to the instance under other names, and nothing has taken them: %q.", names)
		f.underOtherName()
	}
	return f
}

// underOtherName is no trouble by itself, since the other messages may well be meant for later steps.
func (f *Finding) underOtherName() {
	f.Cause = "MESSAGE_UNDER_OTHER_NAME"
	f.Advice = "If one of those was meant for this step, publish it again under the name that the model has, and tell its sender."
}

// lettersOf leaves out of a name what people spell in different ways.
func lettersOf(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPunct(r) || unicode.IsSpace(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}
