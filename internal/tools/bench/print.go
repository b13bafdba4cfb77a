package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Print writes the report for a reader.
func (r *Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s: %.0f a second for %gs on %d nodes, over %s\n\n", r.Scenario, r.Rate, r.Seconds, r.Nodes, r.Protocol)
	r.printTotals(w)
	r.printScenario(w)
	printFaults(w, r.Faults)
	r.printRequests(w)
	r.printNodes(w)
	fmt.Fprintf(w, "\nlimits\t%s\n", cmp.Or(strings.Join(r.Missed, "; "), "all kept"))
	fmt.Fprintf(w, "wrong\t%d\n", r.Wrong)
	for _, example := range r.WrongExamples {
		fmt.Fprintf(w, "\t%s\n", example)
	}
	return w.Flush()
}

func (r *Report) printTotals(w io.Writer) {
	fmt.Fprintf(w, "offered\t%d, of which %d accepted and %d refused\n", r.Offered, r.Accepted, r.Refused)
	if len(r.RefusalsByReason) > 0 {
		fmt.Fprintf(w, "refusals\t%s\n", r.reasons())
	}
	fmt.Fprintf(w, "completed\t%d: %.1f a second, %.1f for each node\n", r.Completed, r.CompletedPerSecond, r.CompletedPerSecondPerNode)
	if r.Score > 0 {
		fmt.Fprintf(w, "score\t%.1f a second for each of %d cores\n", r.Score, r.ServerCores)
	}
	if r.Capacity > 0 {
		fmt.Fprintf(w, "capacity\t%.1f a second for each of %d cores\n", r.Capacity, r.ServerCores)
	}
	if r.CostMicroseconds > 0 {
		fmt.Fprintf(w, "cost\t%.0f µs of server CPU each\n", r.CostMicroseconds)
	}
	if r.ShareOfShipments > 0 {
		fmt.Fprintf(w, "share\t%.0f%% of the rate that plain shipments held\n", 100*r.ShareOfShipments)
	}
	if r.LogEntriesPerMessage > 0 {
		fmt.Fprintf(w, "log\t%.2f entries for each message\n", r.LogEntriesPerMessage)
	}
	if r.TimersSeen > 0 {
		fmt.Fprintf(w, "timers\t%d early; up to %.0f ms late by journals, %.0f ms by %d looks from outside\n",
			r.TimerEarlyCount, r.TimerLateJournalMaxMs, r.TimerLateSeenMaxMs, r.TimersSeen)
		fmt.Fprintf(w, "views\tup to %.0f ms behind\n", r.ViewLagMaxMs)
	}
	fmt.Fprintf(w, "backlog\tgrew by %.0f ms; a job waited %.0f ms on average\n", r.BacklogGrowthMs, r.JobWaitMeanMs)
	fmt.Fprintf(w, "checked\t%d journals; %d residents in place, of which %d then finished\n", r.JournalsRead, r.ResidentsChecked, r.ResidentsFinished)
	if r.CensusTaken {
		fmt.Fprintln(w, "\tthe shards' lists, for instances lost, doubled or made in spite of a refusal")
	}
	if r.TotalsChecked {
		fmt.Fprintln(w, "\tthe cluster's totals, for instances lost, doubled or made in spite of a refusal")
	}
	if r.Mean != nil {
		fmt.Fprintf(w, "machines\t%s\n", r.Mean.conditions())
	}
	fmt.Fprintf(w, "generator\t%.0f%% busy; sent %.1f ms behind plan on average, %.0f ms at most\n", 100*r.GeneratorLoad, r.SendingDelayMeanMs, r.SendingDelayMaxMs)
}

// reasons lists those of the refusals, the most frequent first.
func (r *Report) reasons() string {
	counts := r.RefusalsByReason
	var all []string
	for _, reason := range slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) }) {
		all = append(all, fmt.Sprintf("%d %s", counts[reason], reason))
	}
	return strings.Join(all, ", ")
}

// conditions describes the cores and the disk.
func (n *NodeLoad) conditions() string {
	disk := fmt.Sprintf("a node wrote %.0f MB/s, and a write to its log took %.1f ms, or %.1f at worst", float64(n.WrittenBytesPerSecond)/1e6, n.LogWriteMs, n.SlowLogWriteMs)
	if n.CoreSpeed == 0 {
		return disk
	}
	return fmt.Sprintf("the cores' speed was %.0f, or %.0f%% of that at worst; %s", n.CoreSpeed, 100*n.SlowCoreSpeed/n.CoreSpeed, disk)
}

func (r *Report) printScenario(w io.Writer) {
	if r.StormFigures != nil {
		fmt.Fprintf(w, "storm\t%d timers fired from %.0f to %.0f ms after their due time; a sample was seen fired from %.0f to %.0f ms\n",
			r.StormTimers, r.StormEarliestMs, r.StormLatestMs, r.StormEarliestSeenMs, r.StormLatestSeenMs)
	}
	if r.SeasonFigures != nil {
		r.SeasonFigures.print(w)
	}
	if r.ChainFigures != nil {
		fmt.Fprintf(w, "start to end\t%.1f ms when idle and %.1f ms at half the rate, in the median\n", r.IdleP50Ms, r.HalfRateP50Ms)
	}
	if r.SignalFigures != nil {
		if r.AcknowledgedMs > 0 {
			fmt.Fprintf(w, "closure\t%d subscribers; acknowledged after %.0f ms\n", r.Subscribers, r.AcknowledgedMs)
		}
		fmt.Fprintf(w, "deliveries\tthe last after %.0f ms; %d missed, %d doubled\n", r.LastDeliveryMs, r.DeliveriesMissed, r.DeliveriesDoubled)
		fmt.Fprintf(w, "shards touched\t%.2f on average, %.0f at most\n", r.ShardsTouchedMean, r.ShardsTouchedMax)
	}
	if r.BatchFigures != nil {
		fmt.Fprintf(w, "batch operation\t%d instances changed in %.0f ms; meanwhile the worst p99 was %.0f ms\n", r.BatchChanges, r.BatchMs, r.P99DuringBatchMs)
	}
	if r.NightFigures != nil {
		for _, outage := range r.Outages {
			fmt.Fprintf(w, "lost\t%s, which last answered %+.1f s from the due time\n", outage.Address, outage.From.Sub(r.At).Seconds())
		}
		fmt.Fprintf(w, "failover\tfrom second %d to %d; outside it the worst p99 is %.0f ms, and %d single seconds were over %s\n",
			r.FailoverFromSecond, r.FailoverUntilSecond, r.P99OutsideFailoverMs, r.SecondsOverLimit, nightLimit)
		fmt.Fprintf(w, "replies lost\t%d, on purpose\n", r.RepliesLost)
	}
	switch {
	case r.OverloadFigures == nil:
	case r.Recovered:
		fmt.Fprintf(w, "recovery\tafter %.0f ms\n", r.RecoveryMs)
	default:
		fmt.Fprintf(w, "recovery\tnone within %s\n", stallTimeout)
	}
}

func (r *Report) printRequests(w io.Writer) {
	fmt.Fprintln(w, "\nrequest\tsent\trefused\ttimed out\tp50 ms\tp99 ms\tmax ms\trefusal p99 ms")
	for _, k := range slices.Sorted(maps.Keys(r.Requests)) {
		f := r.Requests[k]
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", k, f.Sent, f.Refused, f.TimedOut,
			orDash(f.P50Ms), orDash(f.P99Ms), orDash(f.MaxMs), orDash(f.RefusalP99Ms))
	}
}

func (r *Report) printNodes(w io.Writer) {
	if r.Busiest == nil {
		return
	}
	fmt.Fprintln(w, "\nnode\tcores\tpackets/s\tpeers\tMiB before\tMiB peak")
	busiest := *r.Busiest
	busiest.Address = "busiest, " + busiest.Address
	for _, n := range []NodeLoad{busiest, *r.Mean} {
		fmt.Fprintf(w, "%s\t%.2f\t%s\t%s\t%d\t%d\n", n.Address, n.CPU, orDash(n.PacketsPerSecond), orDash(n.Peers), n.RSSBeforeBytes>>20, n.PeakRSSBytes>>20)
	}
}

// orDash keeps what was not measured from reading as zero.
func orDash(x float64) string {
	if x == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f", x)
}
