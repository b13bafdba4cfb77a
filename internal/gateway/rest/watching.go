package rest

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	journalPath = "/api/v1/instances/{key}/journal"
	eventsType  = "text/event-stream"
	// heartbeat is the longest silence of a stream, in milliseconds. It is shorter than the idle timeout of proxies.
	heartbeat = 15_000
)

func (route *route) isWatched(r *http.Request) bool {
	return route.path == journalPath && r.Method == http.MethodGet && strings.Contains(r.Header.Get("Accept"), eventsType)
}

// streamJournal sends server-sent events until the instance has ended. It is one wait after another, so a stream
// has no state but its next version and its history, and the caller's roles are judged for each page.
func (c *call) streamJournal() {
	op := getJournal(c).GetGetJournal()
	next := max(1, op.From)
	history := op.History
	if last := c.r.Header.Get("Last-Event-ID"); last != "" {
		version, its, _ := strings.Cut(last, "-")
		next = c.number("Last-Event-ID", version) + 1
		history = c.number("Last-Event-ID", cmp.Or(its, "0"))
	}
	watchClient(c.w)
	// The first wait is as short as can be, so that the client learns at once that it is connected.
	for wait := int64(1); c.problem == nil && c.r.Context().Err() == nil; wait = heartbeat {
		page := &api.GetJournal{InstanceKey: op.InstanceKey, From: next, History: history, Limit: op.Limit, Await: &api.Await{Timeout: wait}}
		resp := c.submit(&api.Request{Op: &api.Request_GetJournal{GetJournal: page}})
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
		}
		next += uint64(len(journal.GetEvents()))
		history = journal.GetHistory()
		isLast := journal == nil || journal.Ended && next > journal.JournalVersion
		text, err := eventStreamOf(resp, isLast)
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
func eventStreamOf(resp *api.Response, isLast bool) (text []byte, err error) {
	add := func(field string, document any) {
		if err == nil {
			text, err = appendJSON(fmt.Appendf(text, "%s\ndata: ", field), document)
			text = append(text, "\n\n"...)
		}
	}
	for _, e := range resp.GetJournal().GetEvents() {
		id := fmt.Sprint("id: ", e.Version)
		if history := resp.GetJournal().History; history != 0 {
			id = fmt.Sprint(id, "-", history)
		}
		add(id, eventOf(e))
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
