package why

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A wait is compared with the same step in the instances that started just before its own. Later ones have had less time,
// so only their quick runs would have ended.
const (
	// maxComparisons bounds the searches of all shards that one explanation makes.
	maxComparisons = 3
	// So many runs are asked for, and fewer than minPeers say nothing.
	wantedPeers, minPeers = 50, 10
	// A wait is unusual if it has lasted longer than this, and unusualFactor times as long as 95% of the others.
	leastUnusual  = 5 * time.Second
	unusualFactor = 2
)

// compare adds to a finding whether its wait is unusually long.
func (q *inquiry) compare(w wait, f *Finding) {
	if q.comparisons == maxComparisons || q.isOver() {
		return
	}
	q.comparisons++
	own := w.instance.Summary
	found := q.search(&api.Search{
		Kind: api.Search_ELEMENTS, NewestFirst: true, Limit: wantedPeers, From: &api.Place{StartedAt: own.StartedAt, Key: own.InstanceKey},
		Conditions: []*api.Condition{numberIs(api.FieldDefinitionKey, own.Definition.Key), textIs(api.FieldElementID, w.ElementId)},
	}).GetFound()
	var took []int64
	stillThere := 0
	for _, item := range found.GetItems() {
		switch {
		case item.Instance.InstanceKey == own.InstanceKey || item.Element.Type == "MULTI_INSTANCE_BODY":
		case item.EndedAt == 0:
			stillThere++
		default:
			took = append(took, item.EndedAt-item.Element.StartedAt)
		}
	}
	peers := len(took) + stillThere
	switch {
	case peers < minPeers:
		f.say("Too few earlier runs of this step were found to tell whether that is long.")
		return
	case stillThere >= len(took):
		f.say("Of the %d runs of this step just before, %d are still waiting too.", peers, stillThere)
		return
	}
	slices.Sort(took)
	slow := took[(len(took)-1)*95/100]
	verdict := "not unusual"
	if w.instance.ReadAt-w.Since > max(leastUnusual.Milliseconds(), unusualFactor*slow) {
		verdict = "unusually long"
		f.Trouble = true
	}
	f.say("That is %s: of the %d runs of this step just before, %d have ended, half of them within %s and 95%% within %s.",
		verdict, peers, len(took), span(took[(len(took)-1)/2]), span(slow))
}
