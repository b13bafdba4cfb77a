package loop

import "time"

// The latency budget.
//
// A wake-up, a packet or an fsync costs as much as dozens of requests, so a request waits for others
// to share them at each step of its way. All those waits are fixed shares of one batch interval:
//
//   - The client lingers before it sends, and the node before it answers: 2/5 each.
//   - The mesh holds the call and the reply: 1/2 at each hop in each direction. On a direct connection,
//     the call takes both halves, because the reply leaves as soon as its entry has been applied.
//   - The leader gathers its batch: one whole interval.
//
// A request that waits for a second commit on another shard, as a signal does, meets the last two twice.
//
// The interval grows with the node's load (load.go), but never so far that the sum exceeds waitBudget.
// That leaves the rest of 100 ms for the work itself, the network and the disk. The one exception is in mesh.BudgetedInterval.
const (
	waitBudget            = 56 * time.Millisecond
	lingerShare, hopShare = 0.4, 0.5

	shortestBatchInterval = time.Millisecond
	// mostBudgetedHops bounds how often a node sends. On longer paths requests take longer instead.
	mostBudgetedHops = 3
)

// LongestBatchInterval returns the interval at which a request uses the whole budget, if it waits for so many
// commits in a row, and makes so many hops each way for each.
func LongestBatchInterval(hops, commits float64) time.Duration {
	hops = min(max(1, hops), mostBudgetedHops)
	intervals := 2*lingerShare + commits*(2*hops*hopShare+1)
	return time.Duration(float64(waitBudget) / intervals).Round(100 * time.Microsecond)
}

// Linger returns how long each end of a client's stream waits between two batches.
func Linger(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * lingerShare)
}

// HopInterval returns the time between two flushes of a node whose frames are relayed.
func HopInterval(interval time.Duration) time.Duration {
	return time.Duration(float64(interval) * hopShare)
}
