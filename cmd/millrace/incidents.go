package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(incidentsCommand()) }

// An incidentGroup is the open incidents at one element of one definition.
type incidentGroup struct {
	rest.Definition
	ElementID string `json:"elementId"`
	Incidents uint64 `json:"incidents"`
	// Cause is the message of the incident whose instance is the oldest.
	Cause string `json:"cause"`
}

func incidentsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "incidents", Short: "Count the open incidents by where they are and show their causes, or resolve one", Args: cobra.NoArgs}
	limit := limitFlag(cmd)
	remoteCommand(cmd, func(ctx context.Context, r *remote, _ []string) error {
		groups, err := r.incidentGroups(ctx, *limit)
		if err != nil {
			return err
		}
		return groups.report(r, "incidents", []any{"INCIDENTS", "PROCESS", "VERSION", "ELEMENT", "CAUSE OF THE OLDEST"}, func(g incidentGroup) []any {
			return []any{g.Incidents, inTenant(g.ProcessDefinitionID, g.TenantID), g.ProcessDefinitionVersion, g.ElementID, fmt.Sprintf("%.200s", g.Cause)}
		})
	})
	cmd.AddCommand(resolveIncidentCommand())
	return cmd
}

// incidentGroups returns the largest groups. A limit of zero stands for all.
func (r *remote) incidentGroups(ctx context.Context, limit int) (*listing[incidentGroup], error) {
	var counts rest.Counts
	if err := r.get(ctx, &counts, "/api/v1/counts"); err != nil {
		return nil, err
	}
	l := &listing[incidentGroup]{Items: []incidentGroup{}, MissingShards: counts.MissingShards}
	for _, d := range counts.Definitions {
		for _, e := range d.Elements {
			if e.Incidents > 0 {
				l.Items = append(l.Items, incidentGroup{Definition: d.Definition, ElementID: e.ElementID, Incidents: e.Incidents})
			}
		}
	}
	slices.SortStableFunc(l.Items, func(a, b incidentGroup) int { return cmp.Compare(b.Incidents, a.Incidents) })
	l.More = limit > 0 && len(l.Items) > limit
	if l.More {
		l.Items = l.Items[:limit]
	}
	for n, g := range l.Items {
		filter := map[string]any{"processDefinitionKey": g.ProcessDefinitionKey, "elementId": g.ElementID, "state": "ACTIVE"}
		oldest, err := searchAll[rest.Incident](ctx, r, query{collection: "incidents", filter: filter, limit: 1})
		if err != nil {
			return nil, err
		}
		l.noteMissing(oldest.MissingShards)
		if len(oldest.Items) > 0 { // They may have been resolved since they were counted.
			l.Items[n].Cause = oldest.Items[0].ErrorMessage
		}
	}
	return l, nil
}

func resolveIncidentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve INCIDENT",
		Short: "Try again what has failed",
		Long:  "Try again what has failed. For many incidents, or for a job that has no retries left, use `millrace batch create resolve`.",
		Args:  cobra.ExactArgs(1),
	}
	return remoteWriteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		key, err := keyArg(args[0], "the key of an incident", "instances INSTANCE")
		if err != nil {
			return err
		}
		if err := r.post(ctx, fmt.Sprintf("/v2/incidents/%d/resolution", key), nil, nil); err != nil {
			return err
		}
		return r.report(map[string]any{"incidentKey": key}, func(w io.Writer) { fmt.Fprintf(w, "Resolved incident %d\n", key) })
	})
}
