package why

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A wait for a message can look ordinary although a message was meant for it. This file looks for such messages.
//
// To send one again is what can act twice, as when it books a payment. So a message that went astray counts only if the
// journal shows that the instance has had none under the right name since, and the advice leaves the sending to its sender.

// recentEvents is how far back a journal is searched for the messages that it has had.
const recentEvents = 1000

const askSender = "Ask its sender whether it was meant for this step, and whether anybody has made up for it. A second copy would count as another message."

func (q *inquiry) message(w wait) *Finding {
	f := w.finding("the message %q with the correlation key %q", w.Name, w.CorrelationKey)
	f.Advice = "Ask its sender whether it was published with exactly that name and key."
	q.addPublished(w, f)
	q.addUntaken(w, f)
	return f
}

// addPublished goes through the newest messages that have the wait's correlation key.
func (q *inquiry) addPublished(w wait, f *Finding) {
	if w.CorrelationKey == "" {
		return
	}
	if api.CallerOf(q.ctx).Forbids(q.ctx, api.RoleRead, api.MayPublish|api.WithinTenants) != nil {
		f.say("Your roles do not allow a look at the messages of that key.")
		return
	}
	listing := &api.ListMessages{CorrelationKey: w.CorrelationKey, Name: w.Name}
	response := q.ask(q.ctx, &api.Request{Tenant: w.tenant(), Op: &api.Request_ListMessages{ListMessages: listing}})
	if response.Code != api.Code_OK {
		f.say("The messages of that key cannot be read: %s.", response.Detail)
		if response.Code == api.Code_UNAVAILABLE {
			shardDown(f)
		}
		return
	}
	var otherNames []string
	hasNewest := false
	for _, m := range response.GetMessages().GetMessages() {
		switch {
		case m.Name == w.Name && !hasNewest: // It may well be the repeat of an older one.
			hasNewest = true
			q.addMissed(w, f, m)
		case m.Name == w.Name, m.State == api.MessageStatus_DELIVERED, slices.Contains(otherNames, m.Name):
		case isAlike(m.Name, w.Name) && !w.predates(m) && !f.Trouble && q.lacksSince(w, m.PublishedAt):
			f.say("Nobody has taken a message with that key under a name that is spelt differently: %q.", []string{m.Name})
			f.blame("MESSAGE_UNDER_OTHER_NAME", askSender)
		default:
			otherNames = append(otherNames, m.Name)
		}
	}
	if len(otherNames) > 0 && f.Cause == w.Kind && !w.Optional {
		f.say("Messages with that key have come under other names, and nobody has taken them: %q.", otherNames)
		f.note("MESSAGE_UNDER_OTHER_NAME")
	}
}

// addMissed says what became of the newest message with the wait's name and key, unless the instance has had that.
func (q *inquiry) addMissed(w wait, f *Finding, m *api.MessageStatus) {
	view := w.instance.Summary
	ago := span(w.instance.ReadAt - m.PublishedAt)
	at := slices.IndexFunc(m.Deliveries, func(d *api.Delivery) bool { return d.ProcessId == view.Definition.ProcessId })
	switch {
	case w.Optional && w.predates(m), at >= 0 && m.Deliveries[at].InstanceKey == view.InstanceKey, !q.lacksSince(w, m.PublishedAt):
	case at >= 0:
		f.say("Such a message was published %s ago, and the instance %d took it. A message reaches only one instance of a process.", ago, m.Deliveries[at].InstanceKey)
		f.note("MESSAGE_TAKEN_BY_OTHER")
	case m.State == api.MessageStatus_BUFFERED || m.ExpiresAt > w.instance.ReadAt:
		f.say("Such a message was published %s ago, and no instance of this process has taken it yet.", ago)
		f.Advice = "Do not send it again. It is kept for the wait that is first in line."
	default:
		f.say("Such a message was published %s ago, and expired", ago)
		if m.ExpiresAt < w.Since {
			f.say("%s before the wait began.", span(w.Since-m.ExpiresAt))
		} else {
			f.say("without reaching this instance.")
		}
		f.note("MESSAGE_EXPIRED")
		if w.predates(m) {
			f.say("That was before the instance began, so it may have been meant for another.")
		} else if !w.Optional {
			f.blame(f.Cause, askSender+" Have later ones sent with a longer time to live.")
		}
	}
}

// predates reports whether a message had expired by the time that the wait's instance began.
func (w wait) predates(m *api.MessageStatus) bool { return m.ExpiresAt < w.instance.Summary.StartedAt }

// note names a message that may be meant for another step or instance, and so is no trouble by itself.
func (f *Finding) note(cause string) {
	f.Cause = cause
	f.Advice = askSender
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

// addUntaken looks for a message that was meant for a wait, but was misspelt or sent to its caller.
func (q *inquiry) addUntaken(w wait, f *Finding) {
	for _, m := range q.untaken {
		if !f.Trouble && isAlike(m.name, w.Name) && q.lacksSince(w, 0) {
			f.say("The message %q was sent to the instance %d, where nothing has taken it.", m.name, m.instance)
			f.blame("MESSAGE_MISDIRECTED", askSender+fmt.Sprintf(" This step takes only one for the instance %d, under the name %q.", w.instance.Summary.InstanceKey, w.Name))
		}
	}
	if names := w.instance.UntakenMessages; len(names) > 0 && f.Cause == w.Kind && !w.Optional {
		f.say("Messages have been sent to the instance under other names, and nothing has taken them: %q.", names)
		f.note("MESSAGE_UNDER_OTHER_NAME")
	}
}

// receivedMessages says when an instance last received a message of each name. It knows only of those after knownAfter.
type receivedMessages struct {
	latest     map[string]int64
	knownAfter int64
}

// lacksSince reports whether the journal shows that the instance has had no message of the wait's name from some time on.
func (q *inquiry) lacksSince(w wait, time int64) bool {
	key := w.instance.Summary.InstanceKey
	if q.receivedMessages[key] == nil {
		q.receivedMessages[key] = q.readReceivedMessages(w.instance)
	}
	latest, hasHad := q.receivedMessages[key].latest[w.Name]
	return time > q.receivedMessages[key].knownAfter && (!hasHad || latest < time)
}

func (q *inquiry) readReceivedMessages(instance *api.Instance) *receivedMessages {
	last := instance.Summary.JournalVersion
	r := &receivedMessages{latest: map[string]int64{}, knownAfter: -1}
	for from := last - min(last, recentEvents) + 1; from <= last; {
		page := q.events(instance, from, uint32(last-from+1))
		if len(page) == 0 || q.isOver() {
			q.Partial = true
			r.knownAfter = math.MaxInt64
			break
		}
		if from > 1 && from+recentEvents == last+1 {
			r.knownAfter = page[0].Time
		}
		for _, e := range page {
			if e.Type == "MESSAGE_RECEIVED" {
				r.latest[e.Name] = e.Time
			}
		}
		from += uint64(len(page))
	}
	return r
}

// isAlike compares two names without what people spell in different ways.
func isAlike(a, b string) bool {
	letter := func(r rune) rune {
		if unicode.IsPunct(r) || unicode.IsSpace(r) {
			return -1
		}
		return unicode.ToLower(r)
	}
	return strings.Map(letter, a) == strings.Map(letter, b)
}
