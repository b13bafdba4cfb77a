package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A viewChecker searches, counts and follows the feed through any node, one request at a
// time, so each answer must reflect all that the ones before it did.
type viewChecker struct {
	*world
	// reached has the furthest position seen for each range of slots.
	reached map[keys.Range]uint64
	// The most instances, and the most ended ones, that a count has shown.
	instances, ended uint64

	cursors []*api.FeedCursor
	// fed has the types of each instance's events, as the feed gave them.
	fed map[record.Key][]string
}

func newViewChecker(w *world) *viewChecker {
	return &viewChecker{world: w, reached: map[keys.Range]uint64{}, cursors: []*api.FeedCursor{nil}, fed: map[record.Key][]string{}}
}

func (o *viewChecker) look() {
	switch o.rand.IntN(10) {
	case 0:
		o.disturb()
	case 1, 2, 3:
		o.count()
	case 4, 5, 6:
		o.search()
	default:
		o.readFeed(o.rand.IntN(len(o.cursors)))
	}
	o.sleep(o.between(0, 2*time.Second))
}

// disturb stalls one replica's view for a moment, and then has it go on or begin anew.
func (o *viewChecker) disturb() {
	n := o.anyNode()
	shard := oneOf(o.rand, o.layout().Shards...).ID
	steer := func(order shardhost.ViewOrder) {
		if n.process != nil {
			n.process.engine.SteerView(uint64(shard), order, func(shardhost.ViewStatus, error) {})
		}
	}
	steer(shardhost.PauseView)
	o.workers.spawn(func() {
		o.sleep(o.between(0, 6*time.Second))
		steer(oneOf(o.rand, shardhost.ResumeView, shardhost.RebuildView))
	})
}

// advance holds an answer to the earlier ones, and reports whether it covers every slot.
func (o *viewChecker) advance(e record.Exchange, c *api.Coverage) (whole bool) {
	covered := uint32(0)
	for _, p := range c.GetPosition() {
		for slots, change := range o.reached {
			o.must(slots.Last < p.FirstSlot || p.LastSlot < slots.First || p.Change >= change, "%s reflects %v, after %d for the slots %v", &e, p, change, slots)
		}
		o.reached[keys.Range{First: p.FirstSlot, Last: p.LastSlot}] = p.Change
		covered += p.LastSlot - p.FirstSlot + 1
	}
	whole = covered == keys.Slots
	o.must(!e.OK() || covered <= keys.Slots && whole == (len(c.GetMissingShards()) == 0), "%s has the coverage %v", &e, c)
	return whole
}

// started returns the instances whose starts have been acknowledged.
func (o *viewChecker) started() map[record.Key]bool {
	started := map[record.Key]bool{}
	for _, c := range o.history.Calls {
		if c.Op == record.Start && c.OK() && c.Key != 0 {
			started[c.Key] = true
		}
	}
	return started
}

func (o *viewChecker) count() (whole bool) {
	least := max(o.instances, uint64(len(o.started())))
	e, response := o.exchange(o.anyNode(), &api.Request{Op: &api.Request_Count{Count: new(api.Count)}})
	if !o.advance(e, response.GetCounts().GetCoverage()) {
		return false
	}
	var active, ended uint64
	for _, d := range response.GetCounts().Definitions {
		active = active + d.Active
		ended = ended + d.Completed + d.Terminated
	}
	o.must(active+ended >= least && ended >= o.ended, "%s counts %d active and %d ended, after %d in all and %d ended", &e, active, ended, least, o.ended)
	o.instances = active + ended
	o.ended = ended
	return true
}

// search turns all the pages, unless a shard goes missing.
func (o *viewChecker) search() {
	unseen := o.started()
	seen := map[record.Key]bool{}
	req := &api.Search{NewestFirst: o.chance(0.5), Limit: uint32(20 + o.rand.IntN(200))}
	for more := true; more; {
		e, response := o.exchange(o.anyNode(), &api.Request{Op: &api.Request_Search{Search: req}})
		found := response.GetFound()
		for _, item := range found.GetItems() {
			key := record.Key(item.Instance.InstanceKey)
			o.must(!seen[key], "%s has instance %d, as an earlier page had", &e, key)
			seen[key] = true
			delete(unseen, key)
			if o.chance(0.1) {
				o.noteSummary(e, record.FromSearch, key, item.Instance)
			}
		}
		if !o.advance(e, found.GetCoverage()) {
			return
		}
		req = &api.Search{NewestFirst: req.NewestFirst, Limit: req.Limit, From: found.Next, MinPosition: found.Coverage.Position}
		more = found.Next != nil
	}
	o.must(len(unseen) == 0, "a search of all instances lacks %v, which were acknowledged before it", slices.Sorted(maps.Keys(unseen)))
}

func (o *viewChecker) readFeed(cursor int) (caughtUp bool) {
	req := &api.ReadFeed{Cursor: o.cursors[cursor], Limit: uint32(1 + o.rand.IntN(1000))}
	e, response := o.exchange(o.anyNode(), &api.Request{Op: &api.Request_ReadFeed{ReadFeed: req}})
	page := response.GetFeed()
	if page == nil {
		o.must(!e.Conclusive(), "the feed refuses the cursor %v: %s", req.Cursor, e.Detail)
		return false
	}
	for _, step := range page.Steps {
		key := record.Key(step.InstanceKey)
		for _, event := range step.Events {
			o.fed[key] = append(o.fed[key], event.Type)
			o.must(int(event.Version) == len(o.fed[key]), "%s feeds version %d of instance %d as its event number %d", &e, event.Version, key, len(o.fed[key]))
		}
	}
	o.cursors[cursor] = page.Next
	if page.Rest != nil {
		o.cursors = append(o.cursors, page.Rest)
	}
	return page.CaughtUp
}

// audit requires that the counts and the feed have all that the audited journals do, and no other instance.
func (o *viewChecker) audit() {
	for cursor := 0; cursor < len(o.cursors); cursor++ {
		o.must(o.eventually(time.Minute, func() bool { return o.readFeed(cursor) }), "the feed of a healthy cluster never ends")
	}
	o.must(o.eventually(time.Minute, o.count), "a healthy cluster does not count")
	o.search()
	var kept uint64
	for _, in := range o.history.Instances {
		fed := o.fed[in.Key]
		same := len(fed) >= len(in.Events) && slices.EqualFunc(in.Events, fed[:len(in.Events)], func(e record.Event, fed string) bool { return e.Type == fed })
		o.must(same, "the feed gave %v for instance %d, whose journal has %d events", fed, in.Key, len(in.Events))
		if len(in.Events) > 0 {
			kept++
		}
	}
	o.must(o.instances == kept && len(o.fed) == int(kept), "the audit found %d instances, the counts %d and the feed %d", kept, o.instances, len(o.fed))
}
