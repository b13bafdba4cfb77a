package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(instancesCommand()) }

func instancesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instances [INSTANCE]",
		Short: "List instances, newest first, or show one and what it waits for",
		Args:  cobra.MaximumNArgs(1),
	}
	var filter instanceFilter
	filter.addFlags(cmd)
	oldestFirst := cmd.Flags().Bool("oldest-first", false, "begin with the instances that started or ended first")
	byEnd := cmd.Flags().Bool("by-end", false, "list only instances that have ended, in the order of their ends")
	limit := limitFlag(cmd)
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) == 1 {
			return r.showInstance(ctx, args[0])
		}
		members, err := filter.members()
		if err != nil {
			return err
		}
		q := query{collection: "process-instances", filter: members, limit: *limit}
		if *byEnd {
			return reportEnded(ctx, r, q, *oldestFirst)
		}
		if !*oldestFirst {
			q.sort = append(q.sort, sortBy("startDate", "DESC"))
		}
		return reportSearch(ctx, r, q, "instances", []any{"KEY", "PROCESS", "VERSION", "STATE", "STARTED", "BUSINESS ID"}, func(v rest.View) []any {
			return []any{v.ProcessInstanceKey, inTenant(v.ProcessDefinitionID, v.TenantID), v.ProcessDefinitionVersion, describeState(v), v.StartDate, v.BusinessID}
		})
	})
	return cmd
}

func reportEnded(ctx context.Context, r *remote, q query, oldestFirst bool) error {
	if q.filter["endDate"] == nil {
		q.filter["endDate"] = map[string]any{"$exists": true}
	}
	order := "DESC"
	if oldestFirst {
		order = "ASC"
	}
	q.sort = append(q.sort, sortBy("endDate", order))
	return reportSearch(ctx, r, q, "instances", []any{"KEY", "PROCESS", "VERSION", "STATE", "ENDED", "BUSINESS ID"}, func(v rest.View) []any {
		return []any{v.ProcessInstanceKey, v.ProcessDefinitionID, v.ProcessDefinitionVersion, v.State, v.EndDate, v.BusinessID}
	})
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
		tableRow(w, "Process", fmt.Sprint(inTenant(i.ProcessDefinitionID, i.TenantID), " version ", i.ProcessDefinitionVersion))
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
		for _, join := range i.Joins {
			tableRow(w, "Waits for", "the other tokens at "+join.ElementID)
		}
	})
}
