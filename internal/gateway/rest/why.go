package rest

import (
	"context"

	"github.com/millrace-io/millrace/internal/gateway/why"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// An Explanation says what an instance and those that it has called are waiting for.
type Explanation struct {
	Summary  string    `json:"summary"`
	Trouble  bool      `json:"trouble" doc:"Some finding has it."`
	Findings []Finding `json:"findings" doc:"Those with trouble come first."`
	Partial  bool      `json:"partial" doc:"Some instances or waits were not looked at."`
}

// A Finding is one wait or one obstacle. Its sentences are for people, and may change from release to release.
type Finding struct {
	Cause              string `json:"cause" doc:"The kind of a wait, or ACTIVATION, SUBSCRIPTION, TERMINATION, RUN, END, JOIN, JOIN_STUCK, SUSPENDED, NO_WORKER, JOB_FAILED, LEASES_RUN_OUT, MESSAGE_MISDIRECTED, MESSAGE_EXPIRED, MESSAGE_UNDER_OTHER_NAME, MESSAGE_TAKEN_BY_OTHER, TIMER_LATE, TASK_OVERDUE, SHARD_DOWN, NO_WAIT or UNREADABLE."`
	Trouble            bool   `json:"trouble" doc:"Something is wrong, or the wait is unusually long."`
	Fine               bool   `json:"fine" doc:"There is evidence that the wait is as it should be. Most findings have neither this nor trouble."`
	Text               string `json:"text"`
	Advice             string `json:"advice,omitempty"`
	Count              int    `json:"count" doc:"How many alike it stands for, at the same element of the same definition."`
	ProcessInstanceKey Key    `json:"processInstanceKey,omitzero" doc:"Left out if the instance could not be read."`
	JournalVersion     uint64 `json:"journalVersion,omitempty" doc:"The last event of that instance that this reflects."`
	ElementID          string `json:"elementId,omitempty"`
	Since              Time   `json:"since,omitempty"`
}

func explain(c *call, _ *noBody) *Explanation {
	id := c.parameter("id")
	if id == "" {
		c.invalid("id is missing: give a business id or the key of an instance")
		return nil
	}
	found, refusal := why.Explain(c.r.Context(), c.askAside, id)
	if refusal != nil {
		c.problem = problemOf(refusal)
		return nil
	}
	return &Explanation{found.Summary, len(found.Findings) > 0 && found.Findings[0].Trouble, list(found.Findings, findingOf), found.Partial}
}

func findingOf(f *why.Finding) Finding {
	return Finding{f.Cause, f.Trouble, f.Fine, f.Text, f.Advice, f.Count, Key(f.Instance.GetInstanceKey()), f.Instance.GetJournalVersion(), f.ElementID, optionalTime(f.Since)}
}

// askAside makes a read of which little is kept.
func (c *call) askAside(ctx context.Context, req *api.Request) *api.Response {
	reader := *c
	reader.r = c.r.WithContext(ctx)
	response := reader.submit(req)
	c.forget(response)
	return response
}
