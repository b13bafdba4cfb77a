package rest

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/why"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	journalPath         = "/api/v1/instances/{key}/journal"
	businessJournalPath = "/api/v1/journal"
	eventsType          = "text/event-stream"
	// heartbeat is the longest silence of a stream, in milliseconds. It is shorter than the idle timeout of proxies.
	heartbeat = 15_000
)

func (route *route) isWatched(r *http.Request) bool {
	return (route.path == journalPath || route.path == businessJournalPath) && r.Method == http.MethodGet && strings.Contains(r.Header.Get("Accept"), eventsType)
}

// A FirstPage names its instance. A business id can pass to another, so the next pages are asked for by key.
type FirstPage struct {
	ProcessInstanceKey Key `json:"processInstanceKey"`
	Journal
}

// lookUp answers with the key that the call's business id stands for.
func (c *call) lookUp() *api.Response {
	id := c.parameter("businessId")
	if id == "" {
		return api.Failure(api.Code_INVALID_ARGUMENT, "businessId is missing")
	}
	return why.KeyOf(c.r.Context(), c.askAside, id, c.parameter("processDefinitionId"))
}

func journalOfBusinessID(c *call, _ *noBody) *FirstPage {
	op := pageOfJournal(c)
	if c.problem != nil {
		return nil
	}
	resp := c.readJournal(op)
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
		return nil
	}
	return &FirstPage{Key(op.InstanceKey), journalOf(resp)}
}

// readJournal first sets the key, if the call has only a business id.
func (c *call) readJournal(op *api.GetJournal) *api.Response {
	if op.InstanceKey == 0 {
		found := c.lookUp()
		if found.Code != api.Code_OK {
			return found
		}
		op.InstanceKey = found.Key
	}
	return c.submit(&api.Request{Op: &api.Request_GetJournal{GetJournal: proto.CloneOf(op)}})
}

// An event's id is VERSION-HISTORY-KEY, which is all that a stream needs to go on. It leaves out the key if the path has that, and then also a history of zero.
func eventID(version, history, key uint64) string {
	switch {
	case key != 0:
		return fmt.Sprintf("%d-%d-%d", version, history, key)
	case history != 0:
		return fmt.Sprintf("%d-%d", version, history)
	}
	return fmt.Sprint(version)
}

// resume has a read go on after the event that the client has seen last, if any.
func (c *call) resume(op *api.GetJournal) {
	const header = "Last-Event-ID"
	if last := c.r.Header.Get(header); last != "" {
		version, rest, _ := strings.Cut(last, "-")
		history, key, _ := strings.Cut(rest, "-")
		op.From = c.number(header, version) + 1
		op.History = c.number(header, cmp.Or(history, "0"))
		if op.InstanceKey == 0 {
			op.InstanceKey = c.number(header, cmp.Or(key, "0"))
		}
		if op.InstanceKey == 0 {
			c.invalid("%s is %.60q, which is not the id of an event of this stream", header, last)
		}
	}
}

// streamJournal sends server-sent events until the instance has ended. It is one wait after another, so a stream
// has no state but its last event's id, and the caller's roles are judged for each page.
func (c *call) streamJournal() {
	op := pageOfJournal(c)
	isByKey := c.r.PathValue("key") != ""
	if isByKey {
		op.InstanceKey = c.path("key")
	}
	op.From = max(1, op.From)
	c.resume(op)
	watchClient(c.w)
	// The first wait is as short as can be, so that the client learns at once that it is connected.
	for wait := int64(1); c.problem == nil && c.r.Context().Err() == nil; wait = heartbeat {
		op.Await = &api.Await{Timeout: wait}
		resp := c.readJournal(op)
		journal := resp.GetJournal()
		switch isFirst := wait != heartbeat; {
		case isFirst && journal.GetEnded() && len(journal.Events) == 0:
			c.w.WriteHeader(http.StatusNoContent) // This keeps a browser from connecting again.
			return
		case isFirst && journal == nil && problemOf(resp).Status < http.StatusInternalServerError:
			c.problem = problemOf(resp)
			return
		case isFirst: // Even an outage gets 200, since a browser connects again only after that.
			c.w.Header().Set("Content-Type", eventsType)
			c.w.Header().Set("Cache-Control", "no-store")
			c.w.Header().Set("X-Accel-Buffering", "no") // nginx would hold the events back until its buffer is full.
		}
		op.From += uint64(len(journal.GetEvents()))
		op.History = journal.GetHistory()
		isLast := journal == nil || journal.Ended && op.From > journal.JournalVersion
		key := op.InstanceKey
		if isByKey {
			key = 0
		}
		text, err := eventStreamOf(resp, key, isLast)
		if err == nil {
			_, err = c.w.Write(text)
		}
		c.forget(resp)
		if err != nil || isLast || http.NewResponseController(c.w).Flush() != nil {
			return
		}
	}
}

// eventStreamOf writes each document on one line, as compact JSON always is.
func eventStreamOf(resp *api.Response, key uint64, isLast bool) (text []byte, err error) {
	add := func(field string, document any) {
		if err == nil {
			text, err = appendJSON(fmt.Appendf(text, "%s\ndata: ", field), document)
			text = append(text, "\n\n"...)
		}
	}
	for _, e := range resp.GetJournal().GetEvents() {
		add("id: "+eventID(e.Version, resp.GetJournal().History, key), eventOf(e))
	}
	switch {
	case resp.Code != api.Code_OK:
		add("event: problem", problemOf(resp))
	case isLast:
		add("event: end", struct{}{})
	case len(text) == 0:
		text = []byte(":\n\n")
	}
	return text, err
}
