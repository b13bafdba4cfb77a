package bench

import (
	"context"
	"fmt"
	"time"
)

// totalsInterval is the pause between two counts while the totals are awaited.
const totalsInterval = 500 * time.Millisecond

// Totals are the cluster's own counts of its instances, by process id, over all versions.
type totals map[string]processTotals

type processTotals struct {
	Started, Completed int
	// At counts the active elements by their id.
	At map[string]int
}

// onTimers includes the residents of a season whose first timer has fired.
func (t processTotals) onTimers() int { return t.At[onHold] + t.At[returnWindow] }

func (d *restEndpoint) totals(ctx context.Context) (totals, error) {
	var reply struct {
		Definitions []struct {
			ProcessDefinitionID           string
			Active, Completed, Terminated int
			Elements                      []struct {
				ElementID string
				Active    int
			}
		}
		MissingShards []int64
	}
	if err := d.call(ctx, "/api/v1/counts", "", nil, &reply); err != nil {
		return nil, err
	}
	if len(reply.MissingShards) > 0 {
		return nil, errPartial
	}
	all := totals{}
	for _, definition := range reply.Definitions {
		process, seen := all[definition.ProcessDefinitionID]
		if !seen {
			process.At = map[string]int{}
		}
		process.Started += definition.Active + definition.Completed + definition.Terminated
		process.Completed += definition.Completed
		for _, element := range definition.Elements {
			process.At[element.ElementID] += element.Active
		}
		all[definition.ProcessDefinitionID] = process
	}
	return all, nil
}

// readTotals asks one node after another until every shard has answered one of them.
func (r *run) readTotals() totals {
	since := time.Now()
	for pause := firstPause; ; {
		d := newRESTEndpoint(r.servers.login, r.servers.http[r.nodeOf(r.anyNode())])
		counted, err := d.totals(r.ctx)
		d.Close()
		if err == nil {
			return counted
		}
		if !transient(err) || time.Since(since) > stallTimeout {
			r.abort(fmt.Errorf("count the instances: %w", err))
		}
		if !r.backOff(&pause) {
			return nil
		}
	}
}

// awaitTotals returns the totals once nothing is outstanding. They are wrong if that number stops falling first.
func (r *run) awaitTotals(what string, outstanding func(totals) int) totals {
	progress := newVigil()
	reported := time.Now()
	for least := -1; ; {
		counted := r.readTotals()
		left := outstanding(counted)
		if left == 0 {
			return counted
		}
		if least < 0 || left < least {
			least = left
			progress.arrived()
		}
		if time.Since(reported) > progressInterval {
			reported = time.Now()
			r.say("waiting for %s: %d to go", what, left)
		}
		if !progress.goesOn() || !r.sleepUntil(time.Now().Add(totalsInterval)) {
			r.wrongAbout("the totals", "%d of %s never got there: %+v", left, what, counted)
			return counted
		}
	}
}

// excess is by how much a count is above its bound.
func excess(count, bound int) int { return max(0, count-bound) }
