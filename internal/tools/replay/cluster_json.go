package replay

import (
	"encoding/json"
	"time"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func decodeJournal(body []byte) (*api.Journal, error) {
	var page rest.Journal
	if err := json.Unmarshal(body, &page); err != nil {
		return nil, err
	}
	journal := &api.Journal{JournalVersion: page.JournalVersion, Ended: page.Ended}
	for _, e := range page.Events {
		at, err := time.Parse(time.RFC3339, string(e.Time))
		if err != nil {
			return nil, err
		}
		event := &api.Event{
			Version: e.Version, Type: e.Type, Time: at.UnixMilli(), ElementId: e.ElementID, RequestId: e.RequestID, Variables: e.Variables, Local: e.Local,
			Key: uint64(e.Key), Name: e.Name, CorrelationKey: e.CorrelationKey, Retries: e.Retries, ErrorMessage: e.ErrorMessage,
		}
		if due, err := time.Parse(time.RFC3339, string(e.DueAt)); err == nil {
			event.DueAt = due.UnixMilli()
		}
		journal.Events = append(journal.Events, event)
	}
	return journal, nil
}
