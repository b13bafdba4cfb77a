//go:build linux

package main

import (
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"sync"
)

// planted spoils a copy of the record in one way at a time, and wants the named rule to find more than it did before.
func planted(rec *Record, clean *verdict) bool {
	// find gives an acknowledged request of this kind and name that took effect, and where.
	find := func(r *Record, kind, name string, also func(*Request, uint64) bool) (*Request, uint64, int) {
		for _, q := range r.Requests {
			for _, p := range clean.effects[q.ID] {
				if q.Kind == kind && (name == "" || q.Name == name) && q.ackAt() < forever && (also == nil || also(q, p.instance)) {
					r.Journals[p.instance] = slices.Clone(r.Journals[p.instance])
					return q, p.instance, int(p.e.Version - 1)
				}
			}
		}
		panic("nothing to plant on")
	}
	activeBox := func(_ *Request, key uint64) bool {
		return clean.starter[key] != nil && clean.starter[key].Name == "box" && !ended(rec.Journals[key])
	}
	erase := func(e *Event) { e.Type, e.RequestID, e.U = "ELEMENT_COMPLETED", "", "" }
	again := func(r *Record, key uint64, i int) {
		e := r.Journals[key][i]
		e.Version = int64(len(r.Journals[key]) + 1)
		r.Journals[key] = append(r.Journals[key], e)
	}
	twice := func(kind, name string) func(*Record) {
		return func(r *Record) { _, key, i := find(r, kind, name, activeBox); again(r, key, i) }
	}
	nap := func(r *Record) (uint64, *Event) { // one whose shard was live when it was due
		_, key, _ := find(r, "start", "nap", func(q *Request, key uint64) bool {
			return ended(rec.Journals[key]) && q.ackAt() < q.At && clean.live(key, q.At, q.At+8*sec, false)
		})
		return key, &r.Journals[key][slices.IndexFunc(r.Journals[key], func(e Event) bool { return e.Type == "TIMER_FIRED" })]
	}
	backwards := func(kind string) func(*Record) {
		return func(r *Record) {
			_, key, _ := find(r, "start", "box", activeBox)
			for i, version := range []int64{5, 4} {
				r.Reads = append(r.Reads, Read{Kind: kind, Instance: key + 1<<20, Node: i, Sent: int64(10 * i), Got: int64(10*i + 5), Status: 200, Version: version})
			}
		}
	}
	read := func(r *Record, kind string) *Read {
		return &r.Reads[slices.IndexFunc(r.Reads, func(x Read) bool { return x.Kind == kind && x.Status == 200 && (kind != "journal" || x.N > 0) })]
	}
	missed := func(kind string) func(*Record) {
		return func(r *Record) {
			q, key, _ := find(r, "start", "nap", nil)
			r.Reads = append(r.Reads, Read{Kind: kind, Instance: key, Sent: q.ackAt() + 1, Got: q.ackAt() + 2, Status: 404})
		}
	}
	type planting struct {
		what, rule string
		do         func(*Record)
	}
	plants := []planting{
		{"an acknowledged start is gone", "lost", func(r *Record) { _, key, _ := find(r, "start", "nap", nil); delete(r.Journals, key) }},
		{"a start made two instances", "doubled", func(r *Record) { _, key, _ := find(r, "start", "nap", nil); r.Journals[key+1] = r.Journals[key] }},
		{"a direct message is gone", "lost", func(r *Record) { _, key, i := find(r, "direct", "", nil); erase(&r.Journals[key][i]) }},
		{"a direct message is there twice", "doubled", twice("direct", "")},
		{"a published message is there twice", "doubled", twice("publish", "mail")},
		{"a signal is there twice", "doubled", twice("signal", "")},
		{"a published message is gone", "message-lost", func(r *Record) { _, key, i := find(r, "publish", "mail", activeBox); erase(&r.Journals[key][i]) }},
		{"a signal missed a subscriber", "signal-missed", func(r *Record) {
			_, key, i := find(r, "signal", "", func(q *Request, key uint64) bool { return activeBox(q, key) && clean.starter[key].ackAt() < q.first() })
			erase(&r.Journals[key][i])
		}},
		{"a signal reached a later instance", "signal-after", func(r *Record) {
			q, key, _ := find(r, "signal", "", activeBox)
			q.Attempts = []Attempt{{Sent: clean.starter[key].first() - 2*sec, Got: clean.starter[key].first() - sec, Status: 200}}
		}},
		{"a signal was delivered after its acknowledgement", "acknowledged-before-delivered", func(r *Record) {
			q, key, i := find(r, "signal", "", nil)
			r.Journals[key][i].Time = q.ackAt() + 5*ms
		}},
		{"a signal was overtaken", "overtaken", func(r *Record) {
			_, key, i := find(r, "signal", "", activeBox)
			again(r, key, i)
			erase(&r.Journals[key][i])
		}},
		{"a refused start exists", "refused-took-effect", func(r *Record) {
			q, _, _ := find(r, "start", "ship", nil)
			q.Attempts = []Attempt{{Sent: q.first(), Got: q.ackAt(), Status: 503, Note: "RESOURCE_EXHAUSTED"}}
		}},
		{"a repeat named another instance", "answers-differ", func(r *Record) {
			q, key, _ := find(r, "start", "ship", nil)
			q.Attempts = append(slices.Clone(q.Attempts), Attempt{Sent: r.Quiet, Got: r.Quiet, Status: 200, Key: key + 8})
		}},
		{"a repeat was refused", "repeat-refused", func(r *Record) {
			q, _, _ := find(r, "job", "", nil)
			q.Attempts = append(slices.Clone(q.Attempts), Attempt{Sent: r.Quiet, Got: r.Quiet, Status: 404})
		}},
		{"a version is left out", "journal-gap", func(r *Record) {
			_, key, _ := find(r, "start", "nap", nil)
			r.Journals[key][len(r.Journals[key])-1].Version++
		}},
		{"an entry changed after it was read", "read-changed", func(r *Record) { read(r, "journal").Digest++ }},
		{"a journal read went back", "read-backwards", backwards("state")},
		{"a read missed an acknowledged write", "read-misses-write", missed("state")},
		{"a timer was stamped early", "timer-early", func(r *Record) { _, e := nap(r); e.Time = e.Due - ms }},
		{"a timer was seen early", "timer-early", func(r *Record) {
			key, e := nap(r)
			r.Reads = append(r.Reads, Read{Kind: "state", Instance: key, Sent: e.Due - 2*ms, Got: e.Due - ms, Status: 200, Version: e.Version})
		}},
		{"a timer fired twice", "timer-twice", func(r *Record) { key, e := nap(r); again(r, key, int(e.Version-1)) }},
		{"a timer never fired", "timer-lost", func(r *Record) { _, e := nap(r); erase(e) }},
		{"a timer was stamped 5.1 s late", "timer-late", func(r *Record) { _, e := nap(r); e.Time = e.Due + 5100*ms }},
		{"a timer was seen pending after 5.1 s", "timer-late", func(r *Record) {
			key, e := nap(r)
			r.Reads = append(r.Reads, Read{Kind: "state", Instance: key, Sent: e.Due + 5100*ms, Got: e.Due + 5200*ms, Status: 200, Version: e.Version - 1})
		}},
		{"an instance moved on 5.1 s after its timer", "timer-not-moved-on", func(r *Record) {
			key, e := nap(r)
			r.Journals[key][len(r.Journals[key])-1].Time = e.Due + 5100*ms
		}},
		{"a view went back", "view-backwards", backwards("view")},
		{"a view did not match its version", "view-wrong", func(r *Record) { read(r, "view").State = "SUSPENDED" }},
		{"a position went back", "position-backwards", func(r *Record) {
			r.Positions = append(slices.Clone(r.Positions), Position{Sent: r.Quiet, Got: r.Quiet, Ranges: [][3]int64{{0, 1<<18 - 1, 1}}})
		}},
		{"a search hid a missing shard", "position-silent", func(r *Record) {
			r.Positions = append(slices.Clone(r.Positions), Position{Sent: r.Quiet, Got: r.Quiet})
		}},
		{"a default search gave an empty page without all shards", "search-silent", func(r *Record) {
			r.Positions = append(slices.Clone(r.Positions), Position{Sent: r.Quiet, Got: r.Quiet, Missing: 1, MustBeWhole: true})
		}},
		{"a view missed an acknowledged write", "view-misses-write", missed("view")},
		{"a later request was stamped earlier", "stamp-backwards", func(r *Record) {
			_, key, i := find(r, "start", "nap", nil)
			r.Journals[key][i].Time = rec.Began - 60*sec
		}},
		{"an accepted start did not run to its end", "start-dropped", func(r *Record) {
			_, key, _ := find(r, "start", "ship", nil)
			r.Journals[key] = r.Journals[key][:4]
		}},
	}
	for _, alarm := range slices.Sorted(maps.Keys(alarms)) {
		plants = append(plants, planting{fmt.Sprintf("a node logged %q", alarm), alarms[alarm], func(r *Record) { r.Logs = []Log{{Text: "started" + alarm}} }})
	}
	// own gives the journal and the event that a call of a story led to, in a copy that may be spoilt.
	own := func(r *Record, kind, label string) (*Story, uint64, *Event) {
		for _, s := range r.Stories {
			if p := clean.taken(s.one(label)); s.Kind == kind && s.Ended != 0 && s.Variant != "deletion" && p != nil && s.one(label).ok() {
				r.Own[p.instance] = slices.Clone(r.Own[p.instance])
				return s, p.instance, &r.Own[p.instance][p.e.Version-1]
			}
		}
		panic("nothing to plant on")
	}
	// strike spoils all of the stories' events of one type at one element.
	strike := func(r *Record, eventType, element string, spoil func(*Event)) {
		for key, h := range r.Own {
			if at := slices.IndexFunc(h, func(e Event) bool { return e.Type == eventType && e.Element == element }); at >= 0 {
				r.Own[key] = slices.Clone(h)
				spoil(&r.Own[key][at])
			}
		}
	}
	vanish := func(kind, label string) func(*Record) {
		return func(r *Record) { _, _, e := own(r, kind, label); erase(e) }
	}
	add := func(kind, label string, change func(*Story, *Event)) func(*Record) {
		return func(r *Record) {
			s, key, e := own(r, kind, label)
			more := *e
			change(s, &more)
			r.Own[key] = slices.Insert(r.Own[key], int(e.Version), more)
		}
	}
	// escape makes a suspended instance throw to a new parent. What follows at once is added to the journal of the parent or of the thrower.
	escape := func(inParent, inThrower []Event) func(*Record) {
		return func(r *Record) {
			_, key, e := own(r, "intake", "suspend")
			parent := append([]Event{{Type: "INSTANCE_STARTED"}}, inParent...)
			thrower := append([]Event{{Type: "CALL_RECEIVED", Key: key + 1}, {Type: "THROWN_TO_PARENT"}}, inThrower...)
			for _, h := range [][]Event{parent, thrower} {
				for i := range h {
					h[i].Version, h[i].Time = int64(i+1), e.Time-ms
				}
			}
			r.Own[key+1], r.Own[key] = parent, slices.Insert(r.Own[key], int(e.Version), thrower...)
		}
	}
	if len(rec.Stories) > 0 && *storyNames == "all" {
		plants = append(plants, []planting{
			{"a modification is gone", "lost", vanish("modify", "modify")},
			{"a resumption is there twice", "doubled", add("suspend", "resume", func(*Story, *Event) {})},
			{"a signal missed the wait that a request led to", "signal-wait-not-open", vanish("opens", "signal")},
			{"a message missed the wait that a request led to", "message-wait-not-open", func(r *Record) {
				for _, s := range r.Stories {
					if p := clean.taken(s.one("message")); s.Kind == "leads" && p != nil {
						r.Own[p.instance] = slices.Clone(r.Own[p.instance])
						erase(&r.Own[p.instance][p.e.Version-1])
					}
				}
			}},
			{"a recalled parcel was shipped", "recall-overtaken", func(r *Record) {
				for _, s := range r.Stories {
					if key := s.one("start").key(); s.Kind == "recall" && key != 0 {
						r.Own[key] = slices.Clone(r.Own[key])
						r.Own[key][1].Element = "xship.xrecall-message"
					}
				}
			}},
			{"a path saw another message's variable", "variables-mixed", func(r *Record) {
				r.Stories = slices.Clone(r.Stories)
				for i, s := range r.Stories {
					if s.Kind == "paths" && s.Ended != 0 {
						spoiled, state := *s, *s.one("state")
						spoiled.Variant = "planted" // a short run may have only the variants that another rule judges
						state.Attempts = []Attempt{{Status: 200, Reply: `{"variables":{"xa":"xb","xb":"xb"}}`}}
						spoiled.Calls = append([]*Call{&state}, s.Calls...)
						r.Stories[i] = &spoiled
					}
				}
			}},
			{"a suspended instance queued a result", "suspended-input-waits", add("intake", "suspend", func(_ *Story, e *Event) { e.Type = "INPUT_QUEUED" })},
			{"a suspended instance did not take its message", "suspended-input-waits", vanish("intake", "next")},
			{"a queued input was neither taken nor shown as lapsed", "queued-input-unsettled", add("intake", "suspend", func(_ *Story, e *Event) {
				e.Type, e.RequestID = "INPUT_QUEUED", "forgotten"
			})},
			{"a queued result lapsed although its job was open", "lapsed-without-cause", func(r *Record) {
				_, key, e := own(r, "intake", "suspend")
				queued, lapsed := *e, *e
				queued.Type, lapsed.Type = "INPUT_QUEUED", "INPUT_LAPSED"
				r.Own[key] = slices.Insert(r.Own[key], int(e.Version), queued, lapsed)
			}},
			{"a suspended instance threw a signal", "suspension-ignored", add("held", "suspend", func(_ *Story, e *Event) { e.Type, e.RequestID = "SIGNAL_THROWN", "" })},
			{"a suspended instance completed", "suspension-ignored", vanish("intake", "resume")},
			{"a parent caught the error of a suspended child", "suspension-ignored", escape([]Event{{Type: "ERROR_CAUGHT"}}, nil)},
			{"a suspended child's throw came back", "suspension-ignored", escape(nil, []Event{{Type: "THROW_RETURNED"}})},
			{"a held step was never released", "held-step-lost", func(r *Record) {
				strike(r, "SIGNAL_RECEIVED", "xlisten.xheld-listener", erase)
				strike(r, "ELEMENT_COMPLETED", "xship.xheld-before", erase)
			}},
			{"a timer passed a signal wait that had no answer", "timer-passes-signal", func(r *Record) { strike(r, "SIGNAL_WAIT_OPENED", "xclosed.xunanswered", erase) }},
			{"a timer was late behind a signal wait that had its answer", "timer-late", func(r *Record) {
				strike(r, "TIMER_FIRED", "xdeadline.xunanswered", func(e *Event) { e.Time += 5100 * ms })
			}},
			{"a correlation is gone", "lost", vanish("correlate", "message")},
			{"a conditional start is gone", "conditional-wrong", vanish("conditional", "evaluate")},
			{"nobody won a claim", "task-wrong", func(r *Record) {
				for _, s := range r.Stories {
					for _, c := range s.all("claim") {
						if p := clean.taken(c); p != nil {
							r.Own[p.instance] = slices.Clone(r.Own[p.instance])
							erase(&r.Own[p.instance][p.e.Version-1])
						}
					}
				}
			}},
			{"a timer fired in a suspended instance", "suspension-ignored", add("suspend", "suspend", func(_ *Story, e *Event) { e.Type, e.RequestID = "TIMER_FIRED", "" })},
			{"an instance had two turns", "batch-turns", add("batch", "start", func(s *Story, e *Event) {
				e.Type, e.RequestID = "INSTANCE_MODIFIED", fmt.Sprint("batch-", s.one("create").key())
			})},
			{"an erased instance is back", "erasure-wrong", func(r *Record) {
				start := r.Stories[slices.IndexFunc(r.Stories, func(s *Story) bool { return s.Kind == "erase" && s.Ended != 0 })].one("start")
				r.Own[start.key()] = []Event{{Version: 1, Type: "INSTANCE_STARTED", RequestID: start.ID, Time: start.first()}}
			}},
		}...)
	}
	copied := func() *Record {
		r := &Record{Began: rec.Began, Stopped: rec.Stopped, Quiet: rec.Quiet, Reads: slices.Clone(rec.Reads), Positions: rec.Positions,
			Spans: rec.Spans, Steps: rec.Steps, Ranges: rec.Ranges, Journals: maps.Clone(rec.Journals), FirstVersion: rec.FirstVersion,
			Stories: rec.Stories, Polls: rec.Polls, Own: maps.Clone(rec.Own), Episodes: rec.Episodes, LeaderChanges: rec.LeaderChanges}
		for _, q := range rec.Requests {
			own := *q
			r.Requests = append(r.Requests, &own)
		}
		return r
	}
	caught, sound := 0, copied()
	before := check(sound).found
	var checks sync.WaitGroup
	words, cores := make([]string, len(plants)), make(chan struct{}, min(4, runtime.GOMAXPROCS(0)))
	for i, p := range plants {
		r := copied()
		if p.do(r); reflect.DeepEqual(r, sound) {
			words[i] = "CHANGED NOTHING, so not caught"
			continue
		}
		cores <- struct{}{}
		checks.Go(func() {
			words[i] = map[bool]string{true: "caught", false: "MISSED"}[len(check(r).found[p.rule]) > len(before[p.rule])]
			<-cores
		})
	}
	checks.Wait()
	for i, p := range plants {
		if words[i] == "caught" {
			caught++
		}
		fmt.Printf("planted: %s: %s by %s\n", p.what, words[i], p.rule)
	}
	fmt.Printf("%d of %d planted violations were caught\n", caught, len(plants))
	return caught == len(plants)
}
