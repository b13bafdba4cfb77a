package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(instancesCommand()) }

// An instanceList gathers the pages of a search.
type instanceList struct {
	filter      instanceFilter
	oldestFirst bool
	limit       int

	Items []rest.View `json:"items"`
	// More says that the limit cut the list short.
	More          bool     `json:"more"`
	MissingShards []uint64 `json:"missingShards"`
}

func instancesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instances [INSTANCE]",
		Short: "List instances, newest first, or show one and what it waits for",
		Args:  cobra.MaximumNArgs(1),
	}
	list := &instanceList{Items: []rest.View{}, MissingShards: []uint64{}}
	list.filter.addFlags(cmd)
	cmd.Flags().BoolVar(&list.oldestFirst, "oldest-first", false, "begin with the instances that started first")
	cmd.Flags().IntVar(&list.limit, "limit", 50, "the most to list, or 0 for all")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) == 1 {
			return r.showInstance(ctx, args[0])
		}
		if err := list.fill(ctx, r); err != nil {
			return err
		}
		if err := r.report(list, list.describe); err != nil || len(list.MissingShards) == 0 {
			return err
		}
		return fmt.Errorf("the list lacks the instances of shards %v, which did not answer: see `millrace status`", list.MissingShards)
	})
	return cmd
}

func (l *instanceList) search(filter map[string]any) map[string]any {
	search := map[string]any{"filter": filter}
	if !l.oldestFirst {
		search["sort"] = []any{map[string]any{"field": "startDate", "order": "DESC"}}
	}
	return search
}

func (l *instanceList) fill(ctx context.Context, r *remote) error {
	const largestPage = 1000
	filter, err := l.filter.members()
	if err != nil {
		return err
	}
	search := l.search(filter)
	limit := cmp.Or(max(0, l.limit), math.MaxInt)
	var page rest.InstancePage
	for l.More = true; l.More && len(l.Items) < limit; l.More = page.Page.HasMore {
		search["page"] = map[string]any{"limit": min(largestPage, limit-len(l.Items)), "after": page.Page.EndCursor}
		page = rest.InstancePage{}
		if err := r.post(ctx, "/v2/process-instances/search", search, &page); err != nil {
			return err
		}
		l.Items = append(l.Items, page.Items...)
		l.MissingShards = append(l.MissingShards, page.MissingShards...)
	}
	slices.Sort(l.MissingShards)
	l.MissingShards = slices.Compact(l.MissingShards)
	return nil
}

func (l *instanceList) describe(w io.Writer) {
	if len(l.Items) == 0 {
		fmt.Fprintln(w, "No instances")
		return
	}
	tableRow(w, "KEY", "PROCESS", "VERSION", "STATE", "STARTED", "BUSINESS ID")
	for _, v := range l.Items {
		tableRow(w, v.ProcessInstanceKey, v.ProcessDefinitionID, v.ProcessDefinitionVersion, describeState(v), v.StartDate, v.BusinessID)
	}
	if l.More {
		fmt.Fprintln(w, "There are more: raise --limit")
	}
}

func describeState(v rest.View) string {
	if v.HasIncident {
		return v.State + " (incident)"
	}
	return v.State
}

func (r *remote) showInstance(ctx context.Context, arg string) error {
	key, err := instanceKeyArg(arg)
	if err != nil {
		return err
	}
	var i rest.Instance
	if err := r.get(ctx, &i, "/api/v1/instances/%d", key); err != nil {
		return err
	}
	return r.report(i, func(w io.Writer) {
		tableRow(w, "Instance", fmt.Sprint(i.ProcessInstanceKey, " ", i.BusinessID))
		tableRow(w, "Process", fmt.Sprint(i.ProcessDefinitionID, " version ", i.ProcessDefinitionVersion))
		tableRow(w, "State", fmt.Sprint(describeState(i.View), " at journal version ", i.JournalVersion))
		tableRow(w, "Started", i.StartDate)
		if i.EndDate != "" {
			tableRow(w, "Ended", i.EndDate)
		}
		tableRow(w, "Variables", string(i.Variables))
		for _, wait := range i.Waits {
			awaited := fmt.Sprintf("%s at %s: %s", wait.Kind, wait.ElementID, describeSubject(wait.Subject))
			if wait.LeasedUntil != "" {
				awaited += fmt.Sprintf(", held by %s until %s", cmp.Or(wait.Worker, "a worker without a name"), wait.LeasedUntil)
			}
			tableRow(w, "Waits for", awaited)
		}
	})
}
