package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// overfilled returns an instance that has had so many signals that it can begin no further path.
// Each path waits for a job.
func overfilled(t *testing.T) *harness {
	h, _ := started(t, `
call: callActivity; call child
news: boundaryEvent; on call; signal news; non-interrupting
note: boundaryEvent; on call; message note ="key"; non-interrupting
slow: boundaryEvent; on call; escalation SLOW; non-interrupting
read: serviceTask; job read
start -> call
news -> read
note -> read
slow -> read`, "")
	news := h.waitAt("news")
	for h.live.load() <= h.live.overfullLoad() {
		h.quickly(end(news, nil))
	}
	return h
}

// waitAt returns the oldest wait of an element.
func (h *harness) waitAt(elementID string) *Wait {
	for w := range h.live.Waits() {
		if w.element.ID == elementID {
			return w
		}
	}
	h.t.Fatalf("%s does not wait", elementID)
	return nil
}

func typesOf(events []*api.Event) (types []string) {
	for _, e := range events {
		types = append(types, e.Type)
	}
	return types
}

func TestAnOverfullInstanceRecordsWhatItCannotRefuse(t *testing.T) {
	short.Skip(t)
	h := overfilled(t)
	doc := []byte(`{"n":1}`)
	call := h.waitAt("call").ID
	escalate := func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
		return inst, r.CatchFromChild(inst, c, call, Thrown{Escalation: true, Code: "SLOW", Variables: doc}), nil
	}
	for eventType, in := range map[string]input{
		"SIGNAL_RECEIVED":   end(h.waitAt("news"), doc),
		"MESSAGE_RECEIVED":  end(h.waitAt("note"), doc),
		"ESCALATION_CAUGHT": escalate,
	} {
		load := h.live.load()
		events := h.must(in)
		require.Equal(t, []string{eventType, "PATH_DEFERRED", "ELEMENT_ACTIVATED", "INCIDENT_RAISED"}, typesOf(events))
		require.Equal(t, doc, events[0].Variables)
		require.Equal(t, load+1, h.live.load(), "only the placeholder is added")
	}
	require.True(t, h.live.Summary().HasIncident, "an operator must be able to find the instance")
}

func TestAnOverfullInstanceCatchesAgainOnceItHasRoom(t *testing.T) {
	short.Skip(t)
	h := overfilled(t)
	events := h.quickly(request((*Runner).Send, &api.SendMessage{Name: "note"}))
	require.Equal(t, []string{"MESSAGE_RECEIVED"}, typesOf(events), "a message for the instance's key waits in the inbox")

	events = nil
	for range 3 {
		events = append(events, h.quickly(end(h.waitAt("read"), nil))...)
	}
	require.Equal(t, 1, count(events, "MESSAGE_CONSUMED"))

	events = h.must(end(h.waitAt("news"), nil))
	require.Equal(t, 1, count(events, "SIGNAL_RECEIVED"))
	require.Zero(t, count(events, "PATH_DEFERRED"))
}

// The path of the message go opens no wait itself. But it makes room for the path of a message in the inbox, which does.
func TestAnOverfullInstanceRunsUntilItHasDrainedItsInbox(t *testing.T) {
	h, _ := started(t, `
call: serviceTask; job call
note: boundaryEvent; on call; message note k; non-interrupting
reply: receiveTask; message reply k
flood: subProcess
  work: serviceTask; job work
  news: boundaryEvent; on work; signal news; non-interrupting
  read: serviceTask; job read
  go: receiveTask; message go k
  decide: `+decideDepot+`
  stop: endEvent; terminate
  inner-start -> work
  inner-start -> go -> decide -> stop
  news -> read
start -> call
start -> flood
note -> reply`, "")
	news := h.waitAt("news")
	for !h.live.overfull() {
		h.quickly(end(news, nil))
	}
	h.quickly(send("note", ""))
	require.False(t, h.live.Running(), "only an input can make room")
	h.quickly(send("go", ""))
	require.True(t, h.live.Running(), "the reply must wait for the decision")
	h.quickly(goOn)
	require.True(t, h.live.Running(), "the reply must wait for the end of the pause")
	h.hurry(func() {})
	h.waitAt("reply")
	require.False(t, h.live.Running())
}
