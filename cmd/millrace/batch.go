package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(batchCommand()) }

func batchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "batch", Short: "Change all the instances that meet a filter"}
	cmd.AddCommand(createBatchCommand(), listBatchesCommand(), showBatchCommand(),
		steerBatchCommand("suspend", "suspension", "Stop a batch operation for now", "Suspended"),
		steerBatchCommand("resume", "resumption", "Let a suspended batch operation go on", "Resumed"),
		steerBatchCommand("cancel", "cancellation", "Stop a batch operation for good; what it has done stays done", "Cancelled"))
	return cmd
}

// A batchAction has the route and the type of one kind of batch operation.
type batchAction struct{ route, operationType string }

var batchActions = map[string]batchAction{
	"cancel":  {"cancellation", "CANCEL_PROCESS_INSTANCE"},
	"resolve": {"incident-resolution", "RESOLVE_INCIDENT"},
	"migrate": {"migration", "MIGRATE_PROCESS_INSTANCE"},
	"modify":  {"modification", "MODIFY_PROCESS_INSTANCE"},
	"erase":   {"deletion", "DELETE_PROCESS_INSTANCE"},
	"suspend": {"suspension", "SUSPEND_PROCESS_INSTANCE"},
	"resume":  {"resumption", "RESUME_PROCESS_INSTANCE"},
}

// batchFlags holds the flags of `millrace batch create`.
type batchFlags struct {
	filter          instanceFilter
	migration       migrationFlags
	moves           map[string]string
	skipListeners   bool
	holdBefore      []string
	confirmed, wait bool
}

func createBatchCommand() *cobra.Command {
	var f batchFlags
	cmd := remoteWriteCommand(&cobra.Command{
		Use:   "create (cancel | resolve | migrate | modify | suspend | resume | erase)",
		Short: "Count the instances that a batch operation would change, or with --yes begin it",
		Example: `  millrace batch create resolve --process shipment --error '*timeout*'
  millrace batch create migrate --process shipment --to 42 --map book=reserve --yes --wait
  millrace batch create modify --process shipment --move hold=book --yes
  millrace batch create erase --state completed --ended-ago 24h --yes`,
		Args: cobra.ExactArgs(1),
	}, f.create)
	f.filter.addFlags(cmd)
	f.migration.addFlags(cmd, "for migrate: ")
	cmd.Flags().BoolVar(&f.skipListeners, "skip-listeners", false, "for cancel: "+skipListenersUsage)
	cmd.Flags().StringSliceVar(&f.holdBefore, "hold-before", nil, "for suspend: "+holdBeforeUsage)
	cmd.Flags().StringToStringVar(&f.moves, "move", nil, "for modify: SOURCE=TARGET, an element to terminate and one to activate in its place")
	cmd.Flags().BoolVar(&f.confirmed, "yes", false, "begin the operation; without this, its instances are only counted")
	cmd.Flags().BoolVar(&f.wait, "wait", false, "wait until it has ended, and fail unless it changed all its instances")
	return cmd
}

func instructions(pairs map[string]string) []map[string]string {
	all := []map[string]string{}
	for _, source := range slices.Sorted(maps.Keys(pairs)) {
		all = append(all, map[string]string{"sourceElementId": strings.TrimSpace(source), "targetElementId": strings.TrimSpace(pairs[source])})
	}
	return all
}

func (f *batchFlags) body(action string) (map[string]any, error) {
	switch {
	case (action == "migrate") != (f.migration.target != 0), action != "migrate" && (len(f.migration.mappings) > 0 || f.migration.unchanged):
		return nil, errors.New("migrate needs --to, and only migrate takes --to, --map and --map-unchanged")
	case action != "cancel" && f.skipListeners:
		return nil, errors.New("only cancel takes --skip-listeners")
	case action != "suspend" && len(f.holdBefore) > 0:
		return nil, errors.New("only suspend takes --hold-before")
	case (action == "modify") != (len(f.moves) > 0):
		return nil, errors.New("modify needs --move, and only modify takes it")
	}
	filter, err := f.filter.members()
	body := map[string]any{"filter": filter}
	if f.filter.given("ended-ago") {
		body["endedAgo"] = f.filter.endedAgo.Milliseconds()
	}
	if action == "migrate" {
		body["migrationPlan"] = f.migration.plan()
	}
	if f.skipListeners {
		body["skipListeners"] = true
	}
	if len(f.holdBefore) > 0 {
		body["holdBefore"] = f.holdBefore
	}
	if action == "modify" {
		body["moveInstructions"] = instructions(f.moves)
	}
	return body, err
}

func (f *batchFlags) create(ctx context.Context, r *remote, args []string) error {
	action, known := batchActions[args[0]]
	if !known {
		return fmt.Errorf("there is no batch operation %q: give cancel, resolve, migrate, modify, suspend, resume or erase", args[0])
	}
	body, err := f.body(args[0])
	if err != nil {
		return err
	}
	if !f.confirmed {
		body["batchOperationType"] = action.operationType
		return r.previewBatch(ctx, body)
	}
	var created rest.BatchCreated
	if err := r.post(ctx, "/v2/process-instances/"+action.route, body, &created); err != nil {
		return err
	}
	if f.wait {
		return r.awaitBatch(ctx, created.BatchOperationKey)
	}
	return r.report(created, func(w io.Writer) {
		fmt.Fprintf(w, "Began a batch operation. To follow it, run `millrace batch show %d`\n", created.BatchOperationKey)
	})
}

func (r *remote) previewBatch(ctx context.Context, body map[string]any) error {
	var preview rest.BatchPreview
	if err := r.post(ctx, "/api/v1/batch-operations/preview", body, &preview); err != nil {
		return err
	}
	return r.reportFromShards(preview, "instances", preview.MissingShards, func(w io.Writer) {
		count := fmt.Sprint(preview.TotalItems)
		if preview.HasMoreTotalItems {
			count = "at least " + count
		}
		fmt.Fprintf(w, "Instances selected: %s. Nothing was changed. To begin, run this again with --yes\n", count)
	})
}

func (r *remote) awaitBatch(ctx context.Context, key rest.Key) error {
	var b rest.BatchOperation
	for began := time.Now(); b.EndDate == ""; {
		if err := r.get(ctx, &b, "/v2/batch-operations/%d", key); err != nil {
			return fmt.Errorf("batch operation %d goes on, but reading it failed: %w", key, err)
		}
		if b.EndDate == "" {
			select {
			case <-nextLook(began):
			case <-ctx.Done():
			}
		}
	}
	if err := r.report(b, func(w io.Writer) { describeBatch(w, b) }); err != nil {
		return err
	}
	if b.State != "COMPLETED" || b.OperationsFailedCount > 0 {
		return fmt.Errorf("batch operation %d did not change all its instances", key)
	}
	return nil
}

func describeBatches(w io.Writer, all ...rest.BatchOperation) {
	tableRow(w, "KEY", "TYPE", "STATE", "STARTED", "CHANGED", "FAILED", "OF", "BY")
	for _, b := range all {
		tableRow(w, b.BatchOperationKey, b.BatchOperationType, b.State, b.StartDate, b.OperationsCompletedCount, b.OperationsFailedCount, b.OperationsTotalCount, b.ActorID)
	}
}

func describeBatch(w io.Writer, b rest.BatchOperation) {
	describeBatches(w, b)
	if b.Filter != nil {
		fmt.Fprintln(w)
		tableRow(w, "Filter: "+string(b.Filter))
	}
	if len(b.Failures) > 0 {
		fmt.Fprintln(w)
		tableRow(w, "INSTANCE", "WHY IT FAILED")
	}
	for _, failure := range b.Failures {
		tableRow(w, failure.ProcessInstanceKey, failure.ErrorMessage)
	}
}

func listBatchesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the newest batch operations, and those that have not ended", Args: cobra.NoArgs}
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		var page rest.BatchPage
		if err := r.post(ctx, "/v2/batch-operations/search?allowPartial=true", nil, &page); err != nil {
			return err
		}
		return r.reportFromShards(page, "instances", page.MissingShards, func(w io.Writer) { describeBatches(w, page.Items...) })
	})
	return cmd
}

func batchKeyArg(text string) (rest.Key, error) {
	return keyArg(text, "the key of a batch operation", "batch list")
}

func showBatchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show KEY", Short: "Show how far a batch operation has got, and its first failures", Args: cobra.ExactArgs(1)}
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := batchKeyArg(args[0])
		if err != nil {
			return err
		}
		var b rest.BatchOperation
		if err := r.get(ctx, &b, "/v2/batch-operations/%d", key); err != nil {
			return err
		}
		return r.reportFromShards(b, "instances", b.MissingShards, func(w io.Writer) { describeBatch(w, b) })
	})
	return cmd
}

func steerBatchCommand(name, route, summary, outcome string) *cobra.Command {
	cmd := &cobra.Command{Use: name + " KEY", Short: summary, Args: cobra.ExactArgs(1)}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := batchKeyArg(args[0])
		if err != nil {
			return err
		}
		if err := r.post(ctx, fmt.Sprintf("/v2/batch-operations/%d/%s", key, route), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"batchOperationKey": key}, func(w io.Writer) { fmt.Fprintf(w, "%s batch operation %d\n", outcome, key) })
	})
}
