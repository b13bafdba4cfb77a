package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func init() { root.AddCommand(statsCommand()) }

// statsQuery holds the flags of the command.
type statsQuery struct {
	by, element, variable string
	version               int
	last                  time.Duration
}

func statsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stats PROCESS",
		Short: "Show how often a process's elements have run, and how long they took",
		Long: `Show how many runs have ended within the retention, and how long the completed ones took.
Elements and values come in the order of the total time spent. Percentiles are within 1.6%.`,
		Example: `  millrace stats shipment
  millrace stats shipment --element await-customs --by hour --last 24h
  millrace stats shipment --element await-customs --variable port
  millrace stats shipment --variable port=Oslo`,
		Args: cobra.ExactArgs(1),
	}
	var q statsQuery
	flags := cmd.Flags()
	flags.StringVar(&q.by, "by", "", "a row for each element, hour, version or value (default element, or value with --variable NAME)")
	flags.StringVar(&q.element, "element", "", "only this element, instead of whole instances")
	flags.StringVar(&q.variable, "variable", "", "an indexed variable to group by, or with `NAME[=VALUE]` only the runs that had this value")
	flags.DurationVar(&q.last, "last", 0, "only the hours that overlap this much of the past")
	versionFlag(cmd, &q.version, "only this `version` of the process")
	remoteCommand(cmd, func(ctx context.Context, r *remote, args []string) error {
		if flags.Changed("last") && q.last <= 0 {
			return fmt.Errorf("--last is %s: give a positive duration, such as 24h", q.last)
		}
		var stats rest.RunStatistics
		if err := r.post(ctx, "/api/v1/statistics", q.body(args[0]), &stats); err != nil {
			return err
		}
		return r.reportFromShards(stats, "runs", stats.MissingShards, func(w io.Writer) { describeStats(w, args[0], stats) })
	})
	return cmd
}

func (q statsQuery) body(process string) map[string]any {
	name, value, hasValue := strings.Cut(q.variable, "=")
	body := map[string]any{
		"processDefinitionId": process, "processDefinitionVersion": q.version, "groupBy": q.by, "elementId": q.element, "variable": strings.TrimSpace(name),
	}
	value = strings.TrimSpace(value)
	switch {
	case hasValue && json.Valid([]byte(value)):
		body["value"] = value
	case hasValue:
		body["value"] = quote(value)
	case name != "":
		body["groupBy"] = cmp.Or(q.by, "value")
	}
	if q.last > 0 {
		body["from"] = time.Now().Add(-q.last)
	}
	return body
}

func describeStats(w io.Writer, process string, stats rest.RunStatistics) {
	groups := slices.Clone(stats.Groups)
	slices.SortStableFunc(groups, func(a, b rest.RunGroup) int {
		return cmp.Or(cmp.Compare(a.Hour, b.Hour), cmp.Compare(a.ProcessDefinitionVersion, b.ProcessDefinitionVersion), cmp.Compare(b.TotalMs, a.TotalMs))
	})
	if o := stats.Others; o.Completed+o.Terminated+o.Incidents > 0 {
		groups = append(groups, rest.RunGroup{Value: "(others)", Runs: o})
	}
	if len(groups) == 0 {
		fmt.Fprintf(w, "No such run of %q has ended since %s\n", process, stats.From)
	} else {
		tableRow(w, "GROUP", "COMPLETED", "TERMINATED", "INCIDENTS", "MEAN", "P50", "P95", "P99", "MAX")
	}
	for _, g := range groups {
		name := cmp.Or(g.ElementID, string(g.Hour), g.Value, "(whole instances)")
		if g.ProcessDefinitionVersion != 0 {
			name = fmt.Sprint("version ", g.ProcessDefinitionVersion)
		}
		row := []any{name, g.Completed, g.Terminated, g.Incidents}
		if g.Completed > 0 {
			row = append(row, roughly(int64(g.MeanMs)), roughly(g.P50Ms), roughly(g.P95Ms), roughly(g.P99Ms), roughly(g.MaxMs))
		} else {
			row = append(row, "-", "-", "-", "-", "-")
		}
		tableRow(w, row...)
	}
	if stats.Partial {
		fmt.Fprintln(w, "Some runs are left out, because the variable had too many values or is not indexed in their version")
	}
}

// roughly shows a duration with about three digits.
func roughly(millis int64) string {
	switch d := time.Duration(millis) * time.Millisecond; {
	case d >= time.Hour:
		return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
	case d >= time.Minute:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return d.Round(100 * time.Millisecond).String()
	default:
		return d.String()
	}
}
