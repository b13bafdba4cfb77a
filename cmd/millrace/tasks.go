package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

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
		q := query{"user-tasks", filter, []map[string]string{sortBy("priority", "DESC"), sortBy("dueDate", "ASC")}, *limit}
		err := reportSearch(ctx, r, q, "tasks", []any{"KEY", "NAME", "PRIORITY", "DUE", "ASSIGNEE", "PROCESS", "BUSINESS ID"}, func(t rest.UserTask) []any {
			return []any{t.UserTaskKey, t.Name, t.Priority, t.DueDate, t.Assignee, inTenant(t.ProcessDefinitionID, t.TenantID), t.BusinessID}
		})
		if problem, ok := errors.AsType[*rest.Problem](err); ok && problem.Status == http.StatusRequestEntityTooLarge {
			return errors.New("too many tasks are open to sort them by urgency: choose some with --assignee, --group or --process")
		}
		return err
	})
	cmd.AddCommand(claimTaskCommand(), releaseTaskCommand(), completeTaskCommand())
	return cmd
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
