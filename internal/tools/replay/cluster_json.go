package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// decodeJournal reads a rest.Journal, whose variables then alias body. With encoding/json this would take as long as both runs.
func decodeJournal(body []byte) (*api.Journal, error) {
	page, valid := variables.Compact(body)
	if !valid { // It may only be nested deeper than variables can be.
		var compact bytes.Buffer
		if err := json.Compact(&compact, body); err != nil {
			return nil, err
		}
		page = compact.Bytes()
	}
	page = bytes.TrimSpace(page)
	if page[0] != '{' {
		return nil, errNoJournal
	}
	var d decoder
	journal := new(api.Journal)
	for name, value := range variables.All(page) {
		switch string(name) {
		case "journalVersion":
			journal.JournalVersion = d.number(value)
		case "ended":
			journal.Ended = string(value) == "true"
		case "events":
			journal.Events = d.events(value)
		}
	}
	if journal.JournalVersion == 0 {
		return nil, errNoJournal
	}
	return journal, d.err
}

var errNoJournal = errors.New("the answer is not a page of a journal")

// A decoder reads the values of valid, compact JSON, and keeps its first error.
type decoder struct {
	err error
	// lastTime is the text of lastMilli. The events of a step have the same.
	lastTime  []byte
	lastMilli int64
}

func (d *decoder) events(list []byte) (events []*api.Event) {
	if list[0] != '[' {
		d.err = errNoJournal
		return nil
	}
	for rest := list[1 : len(list)-1]; len(rest) > 0; {
		var item []byte
		item, rest = variables.CutItem(rest)
		if item[0] != '{' {
			d.err = errNoJournal
			return nil
		}
		events = append(events, d.event(item))
	}
	return events
}

func (d *decoder) event(object []byte) *api.Event {
	e := new(api.Event)
	for name, value := range variables.All(object) {
		switch string(name) {
		case "version":
			e.Version = d.number(value)
		case "type":
			e.Type = d.text(value)
		case "time":
			e.Time = d.time(value)
		case "elementId":
			e.ElementId = d.text(value)
		case "requestId":
			e.RequestId = d.text(value)
		case "variables":
			e.Variables = value
		case "local":
			e.Local = string(value) == "true"
		case "key":
			e.Key = d.number(value)
		case "name":
			e.Name = d.text(value)
		case "correlationKey":
			e.CorrelationKey = d.text(value)
		case "dueAt":
			e.DueAt = d.time(value)
		case "retries":
			e.Retries = int32(d.number(value))
		case "errorMessage":
			e.ErrorMessage = d.text(value)
		}
	}
	return e
}

func (d *decoder) number(value []byte) uint64 {
	n, err := strconv.ParseUint(string(bytes.Trim(value, `"`)), 10, 64)
	d.err = cmp.Or(d.err, err)
	return n
}

func (d *decoder) text(value []byte) string {
	if value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
		return string(value[1 : len(value)-1])
	}
	var text string
	d.err = cmp.Or(d.err, json.Unmarshal(value, &text))
	return text
}

func (d *decoder) time(value []byte) int64 {
	if !bytes.Equal(value, d.lastTime) {
		var at time.Time
		d.err = cmp.Or(d.err, at.UnmarshalJSON(value))
		d.lastTime = value
		d.lastMilli = at.UnixMilli()
	}
	return d.lastMilli
}
