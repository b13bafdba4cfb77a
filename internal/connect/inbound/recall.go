package inbound

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/millrace-io/millrace/client"
)

// Recall corrects the plan of an input that may have come before a deployment, and has left no note of it.
//
// The cluster scopes an id by the process, or by the message's name and key. Where a deployment has changed those, or
// the id, it cannot see that a write repeats another. So it is asked for the writes of the other versions, and one that
// it has takes the place of its successors. An input whose versions all agree needs no question.
func (routes *Routes) Recall(ctx context.Context, c *client.Client, in Input, id Identity, writes []Write) ([]Write, error) {
	writes = slices.Clone(writes)
	for _, e := range routes.former {
		process := e.Definition.ProcessID
		old, matches, err := e.plan(in, id)
		if !matches || err != nil || !id.IsUnique && old.ID == id.RequestID || routes.isShared[[2]string{process, e.Message}] {
			continue
		}
		old.becomeQuestion()
		// An attempt that knew both has sent them in this order. So only an earlier one can have stored the old write alone.
		for i := 0; i < len(writes) && !(writes[i].Repeats(old) && writes[i].serves(process)); i++ {
			if writes[i].isOwed || !e.isSucceededBy(writes[i]) || routes.isShared[[2]string{process, writes[i].Route.Message}] {
				continue
			}
			alone, err := old.isStoredWithout(ctx, c, writes[i], id)
			if alone && err == nil {
				writes[i], err = old.completing(ctx, c, writes[i])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return withoutStrayAliases(writes), nil
}

// becomeQuestion turns one element's write into the question whether it is stored for that element's process.
func (w *Write) becomeQuestion() {
	w.audience.TimeToLive = w.Route.TimeToLive
	w.Route.Standing = Latest // It was, if the write is stored.
	w.onlyRepeat = true
	if w.mayBeShared() {
		w.audience.Processes = []string{w.Route.Definition.ProcessID}
	}
	switch d := w.Route.Definition; {
	case !w.mayBeShared():
	case w.Route.Starts:
		w.starts = []client.Definition{d}
	default: // What another webhook or topic has stored is no answer.
		w.audience.Receivers = []client.Receiver{{ProcessID: d.ProcessID, Connector: w.Route.Digest, ElementID: w.Route.ElementID, SinceVersion: d.Version}}
	}
}

// completing returns what to send for a stored write's successor. If that is also for a wait which the stored one's
// sender knew, the sender has failed before it, and only its start is left out.
func (w Write) completing(ctx context.Context, c *client.Client, successor Write) (_ Write, err error) {
	d := w.Route.Definition
	oldest := d.Version + 1
	for _, e := range successor.takers() {
		if e.Definition.ProcessID == d.ProcessID && !e.Starts {
			oldest = min(oldest, e.since)
		}
	}
	if oldest <= d.Version { // Several versions may make the stored write.
		question := w
		question.origin = 0
		question.audience.KnownProcess = d.ProcessID
		question.audience.KnownVersion = oldest
		_, successor.isOwed, err = question.lookUp(ctx, c)
	}
	if !successor.isOwed {
		return w.replacing(successor), err
	}
	successor.starts = slices.DeleteFunc(slices.Clone(successor.starts), func(s client.Definition) bool { return s.ProcessID == d.ProcessID })
	successor.receivers = slices.DeleteFunc(slices.Clone(successor.receivers), func(r receiver) bool { return r.ProcessID == d.ProcessID && r.of.Starts })
	return successor, nil
}

// replacing returns what is left to send of a stored write's successor: its part for other processes, or else a repeat of the stored one.
func (w Write) replacing(successor Write) Write {
	d := w.Route.Definition
	if rest := successor.without(func(id string) bool { return id == d.ProcessID }); len(rest.takers()) > 0 {
		return rest
	}
	w.origin = 0 // It may have been recognised without.
	return w
}

// serves reports whether a write is for any element of a process.
func (w Write) serves(processID string) bool {
	return w.Route.Definition.ProcessID == processID || slices.ContainsFunc(w.takers(), func(e *element) bool { return e.Definition.ProcessID == processID })
}

// sharedMessages returns those that another consumer group publishes for a process. That such a one is stored, or is
// not, says nothing of this group.
func sharedMessages(all []Route) map[[2]string]bool {
	shared := map[[2]string]bool{}
	for _, r := range all {
		if !r.Plain && r.Bystander && r.MayWant() {
			shared[[2]string{r.Definition.ProcessID, r.Message}] = true
		}
	}
	return shared
}

// isSucceededBy reports whether a write does in another version what the element does in its own.
func (e *element) isSucceededBy(w Write) bool {
	if starts := w.startsProcess(e.Definition.ProcessID); starts || e.Starts {
		return starts && e.Starts
	}
	return slices.ContainsFunc(w.takers(), func(next *element) bool { return next.Definition.Key > e.Definition.Key && e.isSameAs(next.Route) })
}

// isStoredWithout reports whether the input has led to a write before, and not to its successor for the same process.
func (w Write) isStoredWithout(ctx context.Context, c *client.Client, successor Write, id Identity) (bool, error) {
	successor = successor.without(func(id string) bool { return id != w.Route.Definition.ProcessID })
	if isStored, err := w.isStoredFor(ctx, c, successor, id); !isStored {
		return false, err
	}
	successor.origin = 0
	_, hasSuccessor, err := successor.lookUp(ctx, c)
	return !hasSuccessor, err
}

// isStoredFor must not take another input's write for this one's. An id that the model derives may be that of many inputs. So it
// counts only with the input's digest, or if both versions agree on it, and on the content or else on the key and the condition.
func (w Write) isStoredFor(ctx context.Context, c *client.Client, successor Write, id Identity) (bool, error) {
	if w.origin != 0 && w.ID == successor.ID {
		byID := w
		byID.origin = 0
		isRenamed := w.CorrelationKey == successor.CorrelationKey && fmt.Sprint(w.Route.Condition) == fmt.Sprint(successor.Route.Condition)
		if key, isStored, err := byID.lookUp(ctx, c); !isStored || isRenamed || key != 0 {
			return isStored, err
		}
	}
	if !id.IsUnique && !successor.Route.hasIDOfContent() {
		return false, nil
	}
	_, isStored, err := w.lookUp(ctx, c)
	return isStored, err
}

var (
	contentOfCall = regexp.MustCompile(`\brequest\.(body|params)\b[\w.]*`)
	restOfCall    = regexp.MustCompile(`\b(request|now|today)\b`)
)

// hasIDOfContent reports whether its model gives one id to all calls with the same address and body, and so takes them for one.
func (r Route) hasIDOfContent() bool {
	return r.MessageID != nil && !restOfCall.MatchString(contentOfCall.ReplaceAllString(r.MessageID.String(), ""))
}

// lookUp returns what Send would for a repeat, and stores nothing.
func (w Write) lookUp(ctx context.Context, c *client.Client) (key int64, isStored bool, err error) {
	w.onlyRepeat = true
	key, err = w.Send(ctx, c, func(Route, error) {})
	if code := client.CodeOf(err); code == client.CodeNotFound || code == client.CodePermissionDenied || IsBad(err) {
		return 0, false, nil
	}
	return key, err == nil, err
}
