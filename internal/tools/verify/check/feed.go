package check

import "github.com/millrace-io/millrace/internal/tools/verify/record"

// A sighting is one event as the change feed gave it.
type sighting struct {
	record.FeedEvent
	page *record.FeedPage
}

// feedGivesEachEventOnce ignores what came after the audit had read the journal.
func feedGivesEachEventOnce(h *history, t *tally) {
	for _, page := range h.Feed {
		for _, e := range page.Events {
			if h.byKey[e.Instance] == nil && page.Done < h.Audit.Began {
				t.expect(false, page.Done, "the feed gave v%d of instance %d in %s, but no shard has it", e.Version, e.Instance, &page.Exchange)
			}
		}
	}
	for _, in := range h.instances {
		for i, e := range in.fed {
			s := in.at(i + 1)
			ok := e.Version == i+1 && (s != nil && s.Gist() == e.Gist || s == nil && e.page.Done > in.Sent)
			t.expect(ok, e.page.Done, "as event %d of instance %d, the feed %s gave a v%d that is not %v", i+1, in.Key, &e.page.Exchange, e.Version, s)
			if !ok {
				break
			}
		}
	}
}

func feedIsComplete(h *history, t *tally) {
	for _, in := range where(h.instances, func(*instance) bool { return h.Audit.FeedRead }) {
		t.expect(len(in.fed) >= len(in.steps), in.Done, "the feed, followed to its end, lacks %v", in.at(len(in.fed)+1))
	}
}
