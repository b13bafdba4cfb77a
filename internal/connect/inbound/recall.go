package inbound

import (
	"cmp"
	"context"
	"fmt"

	"github.com/millrace-io/millrace/client"
)

// Recall corrects the plan of an input that may have come before a deployment, and has left no note of it.
//
// The cluster scopes an id by the process, or by the message's name and key. Where a deployment has changed those, it
// cannot see that a write repeats another. So it is asked for the writes of the other versions, and one that
// it has takes the place of its successors. An input whose versions all agree needs no question.
func (routes *Routes) Recall(ctx context.Context, c *client.Client, in Input, id string, writes []Write, mayRepeat func(Write) bool) ([]Write, error) {
	for _, e := range routes.former {
		old, matches, err := e.plan(in, id)
		if !matches || err != nil || !mayRepeat(old) || routes.isShared[e.Message] {
			continue
		}
		old.audience.TimeToLive = e.TimeToLive
		old.Route.Standing = Latest // It was, if the write is stored.
		old.onlyRepeat = true
		// An attempt that knew both has sent them in this order. So only an earlier one can have stored the old write alone.
		for i := 0; i < len(writes) && !writes[i].Repeats(old); i++ {
			if !e.isSucceededBy(writes[i]) || routes.isShared[writes[i].Route.Message] {
				continue
			}
			switch alone, err := old.isStoredWithout(ctx, c, writes[i], old.ID == id); {
			case err != nil:
				return nil, err
			case alone:
				writes[i] = old
			}
		}
	}
	return writes, nil
}

// sharedMessages returns those that several processes have, or that another consumer group publishes. That such a one
// is stored, or is not, says nothing of one process.
func sharedMessages(all []Route) map[string]bool {
	shared := map[string]bool{}
	owners := map[string]string{}
	for _, r := range all {
		owners[r.Message] = cmp.Or(owners[r.Message], r.Definition.ProcessID)
		if !r.Plain && (owners[r.Message] != r.Definition.ProcessID || r.Bystander && r.MayWant()) {
			shared[r.Message] = true
		}
	}
	return shared
}

// isSucceededBy reports whether a write does in another version what the element does in its own.
func (e *element) isSucceededBy(w Write) bool {
	if e.Starts {
		return w.startsProcess(e.Definition.ProcessID)
	}
	return len(w.starts) == 0 && w.Route.Definition.Key > e.Definition.Key && e.isSameAs(w.Route)
}

// isStoredWithout must not take another input's write for this one's. An id that the model derives may be that of many
// inputs, so it counts only if both versions agree on it, and on the content or else on the key and the condition.
func (w Write) isStoredWithout(ctx context.Context, c *client.Client, other Write, hasOwnID bool) (bool, error) {
	if !hasOwnID && w.ID != other.ID {
		return false, nil
	}
	isRenamed := w.CorrelationKey == other.CorrelationKey && fmt.Sprint(w.Route.Condition) == fmt.Sprint(other.Route.Condition)
	if key, isStored, err := w.lookUp(ctx, c); !isStored || !hasOwnID && !isRenamed && key == 0 {
		return false, err
	}
	_, hasOther, err := other.lookUp(ctx, c)
	return !hasOther, err
}

// lookUp returns what Send would for a repeat, and stores nothing.
func (w Write) lookUp(ctx context.Context, c *client.Client) (key int64, isStored bool, err error) {
	w.onlyRepeat = true
	w.audience.Processes = nil
	key, err = w.Send(ctx, c)
	if code := client.CodeOf(err); code == client.CodeNotFound || code == client.CodePermissionDenied || IsBad(err) {
		return 0, false, nil
	}
	return key, err == nil, err
}
