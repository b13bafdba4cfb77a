package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A Cluster is a running cluster as a Source. It makes only searches and reads, through the REST API.
type Cluster struct {
	// Call returns the body of the answer, or a *rest.Problem.
	Call func(ctx context.Context, method, path string, body []byte) ([]byte, error)
	// Filter is that of a search for instances. A child that matches stands for its whole call hierarchy.
	Filter map[string]any
}

// A summary is the part of a rest.View that a replay needs.
type summary struct {
	ProcessInstanceKey, RootProcessInstanceKey, ProcessDefinitionKey rest.Key
	ProcessDefinitionID, BusinessID                                  string
}

func (s *summary) instance() Instance {
	return Instance{Key: uint64(s.ProcessInstanceKey), DefinitionKey: uint64(s.ProcessDefinitionKey), ProcessID: s.ProcessDefinitionID, BusinessID: s.BusinessID}
}

// Roots implements Source. It goes from the newest back, so it ends however fast instances start.
func (c *Cluster) Roots(ctx context.Context) iter.Seq2[*Instance, error] {
	return func(yield func(*Instance, error) bool) {
		seen := map[rest.Key]bool{}
		for paging := (rest.Paging{HasMore: true}); paging.HasMore; {
			page, err := c.search(ctx, paging.EndCursor)
			if err != nil {
				yield(nil, err)
				return
			}
			paging = page.Page
			for _, found := range page.Items {
				root := found.instance()
				if found.RootProcessInstanceKey != found.ProcessInstanceKey {
					root = Instance{Key: uint64(found.RootProcessInstanceKey), BusinessID: found.BusinessID}
				}
				if !seen[found.RootProcessInstanceKey] && !yield(&root, nil) {
					return
				}
				seen[found.RootProcessInstanceKey] = true
			}
		}
	}
}

func (c *Cluster) search(ctx context.Context, after rest.NullableText) (page rest.Page[summary], _ error) {
	body, err := json.Marshal(map[string]any{
		"filter": c.Filter, "sort": []any{map[string]string{"field": "startDate", "order": "DESC"}}, "page": map[string]any{"limit": 1000, "after": after},
	})
	if err == nil {
		body, err = c.Call(ctx, http.MethodPost, "/v2/process-instances/search", body)
	}
	if err == nil {
		err = json.Unmarshal(body, &page)
	}
	return page, err
}

func (c *Cluster) get(ctx context.Context, pathFormat string, args ...any) ([]byte, error) {
	body, err := c.Call(ctx, http.MethodGet, fmt.Sprintf(pathFormat, args...), nil)
	if problem, ok := errors.AsType[*rest.Problem](err); ok && (problem.Status == http.StatusNotFound || problem.Status == http.StatusForbidden) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return body, err
}

// File implements Source.
func (c *Cluster) File(ctx context.Context, key uint64, isDMN bool) ([]byte, error) {
	if isDMN {
		return c.get(ctx, "/v2/decision-definitions/%d/xml", key)
	}
	return c.get(ctx, "/v2/process-definitions/%d/xml", key)
}

// Read implements Source. A parent that is active is read on after its children, so that it has the results which they show.
func (c *Cluster) Read(ctx context.Context, inst *Instance) error {
	if inst.DefinitionKey == 0 {
		if err := c.identify(ctx, inst); err != nil {
			return err
		}
	}
	for range 3 {
		known := len(inst.Events)
		ended, err := c.readJournal(ctx, inst)
		if err != nil || len(inst.Events) == known {
			return err
		}
		inst.addChildren(inst.Events[known:])
		for _, child := range inst.Children {
			if err := c.Read(ctx, child); err != nil {
				return err
			}
		}
		if ended || len(inst.Children) == 0 {
			break
		}
	}
	return nil
}

func (c *Cluster) identify(ctx context.Context, inst *Instance) error {
	body, err := c.get(ctx, "/api/v1/instances/%d", inst.Key)
	if err != nil {
		return err
	}
	var s summary
	err = json.Unmarshal(body, &s)
	*inst = s.instance()
	return err
}

// readJournal adds the events that the instance lacks, and reports whether it has ended.
func (c *Cluster) readJournal(ctx context.Context, inst *Instance) (ended bool, _ error) {
	for {
		body, err := c.get(ctx, "/api/v1/instances/%d/journal?from=%d", inst.Key, len(inst.Events)+1)
		if err != nil {
			return false, err
		}
		page, err := decodeJournal(body)
		if err != nil {
			return false, err
		}
		inst.Events = append(inst.Events, page.Events...)
		if len(page.Events) == 0 || uint64(len(inst.Events)) >= page.JournalVersion {
			return page.Ended, nil
		}
	}
}
