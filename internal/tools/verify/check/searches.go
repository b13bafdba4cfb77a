package check

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// answers returns every count and every page of a search.
func (h *history) answers() (all []*record.Answer) {
	for _, s := range h.Searches {
		for i := range s.Pages {
			all = append(all, &s.Pages[i])
		}
	}
	for _, c := range h.Counts {
		all = append(all, &c.Answer)
	}
	return all
}

// sweep calls ended for each exchange when it is done, and begun when it is sent, in the order of time.
func sweep[T any](all []T, exchange func(T) *record.Exchange, ended, begun func(T)) {
	byDone := slices.SortedFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(exchange(a).Done, exchange(b).Done) })
	for _, next := range slices.SortedFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(exchange(a).Sent, exchange(b).Sent) }) {
		for ; len(byDone) > 0 && exchange(byDone[0]).Done < exchange(next).Sent; byDone = byDone[1:] {
			ended(byDone[0])
		}
		begun(next)
	}
}

func overlap(a, b record.Part) bool { return a.First <= b.Last && b.First <= a.Last }

func positionsNeverFall(h *history, t *tally) {
	type peak struct {
		record.Part
		in *record.Answer
	}
	var peaks []peak // One for each range of keys that a shard has had.
	sweep(h.answers(), func(a *record.Answer) *record.Exchange { return &a.Exchange }, func(a *record.Answer) {
		for _, part := range a.Position {
			if i := slices.IndexFunc(peaks, func(p peak) bool { return p.First == part.First && p.Last == part.Last }); i < 0 {
				peaks = append(peaks, peak{part, a})
			} else if part.Commits > peaks[i].Commits {
				peaks[i] = peak{part, a}
			}
		}
	}, func(a *record.Answer) {
		for _, part := range a.Position {
			for _, p := range peaks {
				if overlap(p.Part, part) {
					t.expect(part.Commits >= p.Commits, a.Sent, "%s reflected %+v, and then %s only %+v", &p.in.Exchange, p.Part, &a.Exchange, part)
				}
			}
		}
	})
}

func answersWaitForTheirPosition(h *history, t *tally) {
	for _, a := range h.answers() {
		for _, asked := range a.Asked {
			short := slices.ContainsFunc(a.Position, func(part record.Part) bool { return overlap(asked, part) && part.Commits < asked.Commits })
			t.expect(!short, a.Sent, "%s was asked for %+v and reflects %+v", &a.Exchange, asked, a.Position)
		}
	}
}

// missingShardsAreNamed holds that each key is in one part of the position, or in a shard
// that is named as missing. A shard that no layout ever showed may have had any keys.
func missingShardsAreNamed(h *history, t *tally) {
	shards := map[int]record.Part{}
	for _, layout := range h.Layouts {
		for _, s := range layout.Groups() {
			shards[s.ID] = record.Part{First: s.FirstKey, Last: s.LastKey}
		}
	}
	for _, a := range h.answers() {
		accounted := slices.Clone(a.Position)
		for _, id := range a.Missing {
			accounted = append(accounted, cmp.Or(shards[id], record.Part{Last: ^record.Key(0)}))
		}
		twice := slices.ContainsFunc(a.Position, func(part record.Part) bool {
			return len(where(a.Position, func(other record.Part) bool { return overlap(part, other) })) > 1
		})
		t.expect(!twice && h.covers(accounted), a.Sent, "%s reflects %+v, and names the shards %v as missing", &a.Exchange, a.Position, a.Missing)
	}
}

// covers reports whether the parts have all keys between them.
func (h *history) covers(parts record.Position) bool {
	for _, shard := range h.Layouts[0].Shards {
		for key := shard.FirstKey; ; {
			part, found := parts.Find(key)
			if !found {
				return false
			}
			key = part.Last + 1
			if part.Last >= shard.LastKey {
				break
			}
		}
	}
	return true
}

func reflects(a *record.Answer, key record.Key) bool {
	_, found := a.Position.Find(key)
	return found
}

// A life is an instance's first step and its last, which is nil if it is active.
type life struct{ start, end *step }

func (h *history) livesByProcess() map[string][]life {
	lives := map[string][]life{}
	for _, in := range where(h.instances, func(in *instance) bool { return len(in.steps) > 0 }) {
		lives[in.Process] = append(lives[in.Process], life{in.steps[0], in.end()})
	}
	return lives
}

func searchesFindAllOnce(h *history, t *tally) {
	lives := h.livesByProcess()
	for _, s := range h.Searches {
		first := &s.Pages[0]
		last := &s.Pages[len(s.Pages)-1]
		found := map[record.Key]bool{}
		for _, key := range s.Keys {
			in := h.byKey[key]
			answered := slices.ContainsFunc(s.Pages, func(a record.Answer) bool { return reflects(&a, key) })
			t.expect(in != nil && in.Process == s.Process && answered && !found[key], first.Sent,
				"the search %s for %s gave %d, which is a repeat, of another process or outside its position", &first.Exchange, s.Process, key)
			found[key] = true
		}
		for _, l := range lives[s.Process] {
			// The engine's stamp counts against it: an end is not committed before it is stamped.
			throughout := l.start.by < first.Sent && (l.end == nil || h.committed(l.end).Add(-lead) > last.Done)
			if key := l.start.in.Key; throughout && !slices.ContainsFunc(s.Pages, func(a record.Answer) bool { return len(a.Missing) > 0 && !reflects(&a, key) }) {
				t.expect(found[key], first.Sent, "the %d pages from %s to %s lack %s, which was active until %v", len(s.Pages), &first.Exchange, &last.Exchange, l.start, l.end)
			}
		}
	}
}

func searchesAreLinearizable(h *history, t *tally) {
	h.reads(func(read *record.Read) bool { return read.Source == record.FromSearch }, func(in *instance, read *record.Read) { judgeFreshness(t, in, read) })
}

// bounds are the least and the most that a count may be.
type bounds struct{ least, most int }

func (b bounds) allow(n int) bool { return b.least <= n && n <= b.most }

func (h *history) widen(b *bounds, s *step, c *record.Count) {
	if s.by < c.Sent {
		b.least++
	}
	if h.committed(s).Add(-lead) <= c.Done {
		b.most++
	}
}

func countsAreExact(h *history, t *tally) {
	lives := h.livesByProcess()
	for _, c := range h.Counts {
		var started, completed, terminated bounds
		for _, l := range lives[c.Process] {
			if !reflects(&c.Answer, l.start.in.Key) {
				continue
			}
			h.widen(&started, l.start, c)
			if l.end != nil && l.end.Type == record.InstanceCompleted {
				h.widen(&completed, l.end, c)
			} else if l.end != nil {
				h.widen(&terminated, l.end, c)
			}
		}
		t.expect(started.allow(total(c)) && completed.allow(c.Completed) && terminated.allow(c.Terminated), c.Sent,
			"%s counts %d started, %d completed and %d terminated instances of %s, not %v, %v and %v; missing are %v",
			&c.Exchange, total(c), c.Completed, c.Terminated, c.Process, started, completed, terminated, c.Missing)
	}
}

func total(c *record.Count) int { return c.Active + c.Completed + c.Terminated }

func countsNeverFall(h *history, t *tally) {
	for _, counts := range groupBy(h.Counts, func(c *record.Count) string { return c.Process }) {
		var started, completed, terminated int
		sweep(counts, func(c *record.Count) *record.Exchange { return &c.Exchange }, func(c *record.Count) {
			started = max(started, total(c))
			completed = max(completed, c.Completed)
			terminated = max(terminated, c.Terminated)
		}, func(c *record.Count) {
			if started > 0 && len(c.Missing) == 0 {
				t.expect(total(c) >= started && c.Completed >= completed && c.Terminated >= terminated, c.Sent,
					"%s counts %d started, %d completed and %d terminated instances of %s, after %d, %d and %d",
					&c.Exchange, total(c), c.Completed, c.Terminated, c.Process, started, completed, terminated)
			}
		})
	}
}

// everyShardAnswersInTheEnd keeps an engine from meeting the other rules by naming shards as missing.
func everyShardAnswersInTheEnd(h *history, t *tally) {
	if len(h.Counts) > 0 {
		whole := slices.ContainsFunc(h.Counts, func(c *record.Count) bool { return c.Sent >= h.Audit.Began && len(c.Missing) == 0 })
		t.expect(whole, h.Audit.Began, "no count had every shard once all faults were over")
	}
}
