package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(instancesCommand()) }

// viewsAtOnce is how many views a listing asks for at the same time.
const viewsAtOnce = 16

// An instanceList gathers the views that pass its filter.
type instanceList struct {
	process, state string
	limit          int

	Items []rest.View `json:"items"`
	// More says that the limit cut the list short.
	More bool `json:"more"`
}

func instancesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "instances [INSTANCE]",
		Short: "List instances, or show one and what it waits for",
		Long: `List instances, or show one and what it waits for.

The list is in the order of keys. It is made by reading every instance until it
is full, so a filter that few pass is slow on a large cluster.`,
		Args: cobra.MaximumNArgs(1),
	}
	list := &instanceList{Items: []rest.View{}}
	cmd.Flags().StringVar(&list.process, "process", "", "only instances of this process")
	cmd.Flags().StringVar(&list.state, "state", "", "only instances that are active, completed or terminated")
	cmd.Flags().IntVar(&list.limit, "limit", 50, "the most to list, or 0 for all")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if len(args) == 1 {
			return r.showInstance(ctx, args[0])
		}
		if !slices.Contains([]string{"", "active", "completed", "terminated"}, strings.ToLower(list.state)) {
			return fmt.Errorf("--state is %q: give active, completed or terminated", list.state)
		}
		if err := list.fill(ctx, r); err != nil {
			return err
		}
		return r.report(list, list.describe)
	})
	return cmd
}

func (l *instanceList) fill(ctx context.Context, r *remote) error {
	var cluster rest.Cluster
	if err := r.get(ctx, &cluster, "/api/v1/cluster"); err != nil {
		return err
	}
	for _, shard := range cluster.Shards {
		for after := rest.Key(0); !l.More; {
			var page rest.Keys
			if err := r.get(ctx, &page, "/api/v1/shards/%d/instances?after=%d", shard.ID, after); err != nil {
				return fmt.Errorf("shard %d: %w", shard.ID, err)
			}
			if len(page.Keys) == 0 {
				break
			}
			if err := l.add(ctx, r, page.Keys); err != nil {
				return err
			}
			after = page.Keys[len(page.Keys)-1]
		}
	}
	return nil
}

func (l *instanceList) add(ctx context.Context, r *remote, keys []rest.Key) error {
	for chunk := range slices.Chunk(keys, viewsAtOnce) {
		views, err := r.views(ctx, chunk)
		if err != nil {
			return err
		}
		for _, v := range views {
			if l.process != "" && l.process != v.ProcessDefinitionID || l.state != "" && !strings.EqualFold(l.state, v.State) {
				continue
			}
			if l.More = l.limit > 0 && len(l.Items) == l.limit; l.More {
				return nil
			}
			l.Items = append(l.Items, v)
		}
	}
	return nil
}

// views waits for the views of keys, and leaves out instances that retention has just removed.
func (r *remote) views(ctx context.Context, keys []rest.Key) ([]rest.View, error) {
	views := make([]rest.View, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	for i, key := range keys {
		group.Go(func() error {
			err := r.get(ctx, &views[i], "/v2/process-instances/%d?minVersion=1", key)
			if problem, ok := errors.AsType[*rest.Problem](err); ok && problem.Status == http.StatusNotFound {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(views, func(v rest.View) bool { return v.ProcessInstanceKey == 0 }), err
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
			tableRow(w, "Waits for", fmt.Sprintf("%s at %s: %s", wait.Kind, wait.ElementID, describeSubject(wait.Subject)))
		}
	})
}
