package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(tasksCommand()) }

func tasksCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tasks", Short: "List the open user tasks, the most urgent first, or work on one", Args: cobra.NoArgs}
	process := cmd.Flags().String("process", "", "only tasks of this process")
	assignee := cmd.Flags().String("assignee", "", "only tasks that are assigned to this person")
	group := cmd.Flags().String("group", "", "only tasks that have this candidate group")
	limit := limitFlag(cmd)
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		open := map[string]any{"$in": []string{"CREATED", "ASSIGNING", "UPDATING", "COMPLETING"}} // A listener may deny each of these changes.
		filter := map[string]any{"state": open, "processDefinitionId": *process, "assignee": *assignee, "candidateGroup": *group}
		maps.DeleteFunc(filter, func(_ string, value any) bool { return value == "" })
		tasks, err := mostUrgentTasks(ctx, r, filter, *limit)
		if err != nil {
			return err
		}
		return tasks.report(r, "tasks", []any{"KEY", "NAME", "PRIORITY", "DUE", "ASSIGNEE", "PROCESS", "BUSINESS ID"}, func(t rest.UserTask) []any {
			return []any{t.UserTaskKey, t.Name, t.Priority, t.DueDate, t.Assignee, inTenant(t.ProcessDefinitionID, t.TenantID), t.BusinessID}
		})
	})
	cmd.AddCommand(claimTaskCommand(), releaseTaskCommand(), completeTaskCommand())
	return cmd
}

// mostUrgentTasks reads all the matches and keeps the first so many, because a node sorts only a few thousand.
func mostUrgentTasks(ctx context.Context, r *remote, filter map[string]any, limit int) (*listing[rest.UserTask], error) {
	cut := false
	tasks, err := searchKeeping(ctx, r, query{collection: "user-tasks", filter: filter}, func(found []rest.UserTask) []rest.UserTask {
		if limit <= 0 || len(found) <= limit {
			return found
		}
		cut = true
		slices.SortStableFunc(found, byUrgency)
		return found[:limit]
	})
	if err == nil {
		slices.SortStableFunc(tasks.Items, byUrgency)
		tasks.More = cut
	}
	return tasks, err
}

// byUrgency relies on due dates being text of one length and one zone.
func byUrgency(a, b rest.UserTask) int {
	const never = "~"
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(cmp.Or(a.DueDate, never), cmp.Or(b.DueDate, never)))
}

func claimTaskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "claim TASK ASSIGNEE", Short: "Assign a task that nobody has", Args: cobra.ExactArgs(2)}
	override := cmd.Flags().Bool("override", false, "take it even from another assignee")
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.changeTask(ctx, args[0], http.MethodPost, "assignment", map[string]any{"assignee": args[1], "allowOverride": *override}, "Claimed")
	})
}

func releaseTaskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "release TASK", Short: "Take a task away from its assignee", Args: cobra.ExactArgs(1)}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.changeTask(ctx, args[0], http.MethodDelete, "assignee", nil, "Released")
	})
}

func completeTaskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "complete TASK", Short: "Complete a task, with the answers to its form as variables", Args: cobra.ExactArgs(1)}
	variables := variablesFlag(cmd)
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		return r.changeTask(ctx, args[0], http.MethodPost, "completion", map[string]any{"variables": variables}, "Completed")
	})
}

func (r *remote) changeTask(ctx context.Context, task, method, route string, body map[string]any, outcome string) error {
	key, err := keyArg(task, "the key of a task", "tasks")
	if err != nil {
		return err
	}
	if err := r.send(ctx, method, fmt.Sprintf("/v2/user-tasks/%d/%s", key, route), body, nil); err != nil {
		return err
	}
	return r.report(map[string]any{"userTaskKey": key}, func(w io.Writer) { fmt.Fprintf(w, "%s task %d\n", outcome, key) })
}
