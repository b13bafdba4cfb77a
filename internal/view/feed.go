package view

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/search"
)

// The feed joins the shard's commit order, its numbered list of changes, with the journals. It has
// no rows of its own and does not track its readers, so a stalled reader costs nothing. Both halves
// of a split keep the commit order, so an older cursor means the same in each.

// A page ends after this many folds or rows, so that it does not delay the shard's writes for long.
const foldsPerPage, changesPerPage = 400, 2000

type feedPage struct {
	*api.Feed
	req                  *api.ReadFeed
	slots                keys.Range
	folds, events, bytes int
}

// Feed returns a page for the cursor's slots that this shard holds. It must hold the first of them.
func (v *View) Feed(req *api.ReadFeed) *api.Response {
	from := req.Cursor.Progress
	steps := req.Cursor.Steps
	if from.Change > v.shard.LastChange() {
		return api.Failure(api.Code_INVALID_ARGUMENT, "the cursor is ahead of its shard: it is from another cluster, or from after the backup that this one was restored from")
	}
	p := &feedPage{Feed: new(api.Feed), req: req, slots: keys.Range{First: from.FirstSlot, Last: min(from.LastSlot, v.shard.Slots.Last)}}
	p.Next = &api.FeedCursor{Progress: &api.Progress{FirstSlot: p.slots.First, LastSlot: p.slots.Last, Change: from.Change}, Steps: steps}
	if p.slots.Last < from.LastSlot {
		p.Rest = &api.FeedCursor{Progress: &api.Progress{FirstSlot: p.slots.Last + 1, LastSlot: from.LastSlot, Change: from.Change}, Steps: steps}
	}
	p.Lost = from.Change < v.shard.TrimmedChange()
	if p.Lost {
		p.Next.Progress.Change = v.shard.TrimmedChange()
		p.Next.Steps = 0
	}
	v.fill(p)
	if p.Lost && !req.AcceptLoss {
		return api.Failure(api.Code_INVALID_STATE,
			"retention has passed this cursor, and events after it are gone: send acceptLoss=true to go on from what is left, and raise --retention or read sooner")
	}
	p.CaughtUp = p.Next.Progress.Change == v.shard.LastChange()
	return &api.Response{Result: &api.Response_Feed{Feed: p.Feed}}
}

func (v *View) fill(p *feedPage) {
	at := p.Next
	for end := min(v.shard.LastChange(), at.Progress.Change+changesPerPage); at.Progress.Change < end; {
		v.changes = v.shard.AppendChanges(v.changes[:0], at.Progress.Change+1)
		for ; int(at.Steps) < len(v.changes); at.Steps++ {
			if p.folds >= foldsPerPage || p.events >= int(p.req.Limit) || p.bytes >= search.PageBytes {
				return
			}
			if c := v.changes[at.Steps]; c.Events > 0 && p.slots.Contains(keys.Slot(c.Instance)) {
				p.folds++
				p.Lost = !v.shard.Visit(c.Instance, func(kept shard.Kept) { p.add(kept, c) }) || p.Lost
			}
		}
		at.Progress.Change = at.Progress.Change + 1
		at.Steps = 0
	}
}

func (p *feedPage) add(kept shard.Kept, c shard.Change) {
	step := &api.FeedStep{InstanceKey: kept.Key, Definition: kept.Definition(), BusinessId: kept.BusinessID}
	for left := c.Events; left > 0; left = c.Events - uint64(len(step.Events)) {
		step.Events = append(step.Events, kept.Events(c.Version-left+1, int(left))...)
	}
	p.Steps = append(p.Steps, step)
	p.events = p.events + len(step.Events)
	p.bytes = p.bytes + step.SizeVT()
}
