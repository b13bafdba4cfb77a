//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// The stories of this file read as a client does by default: they send no allowPartial, and page until a page is empty.

func readerModels() []string {
	none := begins("")
	return []string{
		process("xpaged", row(none, receive("xa", "a"))),
		process("xpaged-task", row(none, userTask("xtask"))),
		process("xwatched", row(none, receive("xa", "a"), pause("xnap", "PT0.5S"))),
	}
}

func instancePath(key uint64) string { return fmt.Sprint("/api/v1/instances/", key) }
func journalPath(key uint64) string  { return instancePath(key) + "/journal" }

func wireEvents(reply string) (all []Event) {
	var page wireInstance
	json.Unmarshal([]byte(reply), &page)
	for _, w := range page.Events {
		all = append(all, w.event())
	}
	return all
}

// pages asks for pages of two until one is empty, and returns the last that was not. The first is the one before a cursor, if there is one.
func (s *Story) pages(label, what string, query object, before string, between func()) (last *Call) {
	way, cursor, page := "after", "endCursor", object{"limit": 2}
	if before != "" {
		way, cursor, page["before"] = "before", "startCursor", before
	}
	for query["page"] = page; ; between() {
		c := s.once(label, "/v2/"+what+"/search", query)
		if len(list(dig(c.reply(), "items"))) == 0 {
			return last
		}
		last, page[way] = c, dig(c.reply(), "page", cursor)
	}
}

// column returns one member of all the items of some pages.
func column(pages []*Call, member string) (all []string) {
	for _, c := range pages {
		for _, item := range list(dig(c.reply(), "items")) {
			all = append(all, str(item.(object)[member]))
		}
	}
	return all
}

func keysOf(starts []*Call) (all []string) {
	for _, c := range starts {
		all = append(all, fmt.Sprint(c.key()))
	}
	return all
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func lacksShards(c *Call) bool { return len(list(dig(c.reply(), "missingShards"))) > 0 }

func (s *Story) own(process string) object {
	return object{"processDefinitionId": process, "variables": []object{{"name": "ck", "value": text(s.ID)}}}
}

// watched returns the events in the answer to a long poll or in a stream, and whether it says that no more will come.
func watched(c *Call) (all []Event, isOver bool) {
	if !strings.Contains(c.Path, "wait=") {
		for line := range strings.Lines(c.reply()) {
			var w wireEvent
			if data, ok := strings.CutPrefix(line, "data: "); ok && json.Unmarshal([]byte(data), &w) == nil && w.Version > 0 {
				all = append(all, w.event())
			}
		}
		return all, strings.Contains(c.reply(), "event: end\n")
	}
	return wireEvents(c.reply()), c.says(true, "ended")
}

func (s *Story) watch(key uint64) {
	for from, isOver := 1, false; !isOver; {
		path, headers := fmt.Sprintf("%s?from=%d&wait=4000", journalPath(key), from), []string(nil)
		if s.Variant == "stream" {
			path, headers = fmt.Sprintf("%s?from=%d", journalPath(key), from), []string{"Accept", "text/event-stream"}
		}
		c := s.prepare("watch", "GET", path, nil, "", false)
		s.l.rec.do(func() { c.headers = headers })
		if c = s.drive(c, false); !c.ok() {
			return
		}
		var more []Event
		more, isOver = watched(c)
		from += len(more)
	}
}

var readerKinds = map[string]storyKind{
	// Five instances are paged through, slowly enough to meet faults, and then backwards.
	"pages": {1, "unsorted startDate processInstanceKey", func(s *Story) {
		each(make([]int, 5), 5, func(int) { s.start("start", "xpaged", nil) })
		query := object{"filter": s.own("xpaged")}
		if s.Variant != "unsorted" {
			query["sort"] = []object{{"field": s.Variant, "order": "DESC"}}
		}
		if last := s.pages("page", "process-instances", query, "", func() { doze(0, 300, 1000) }); last != nil {
			s.pages("back", "process-instances", query, str(dig(last.reply(), "page", "startCursor")), func() {})
		}
	}, func(v *verdict, s *Story) {
		pages, back := s.all("page"), s.all("back")
		end, keys := pages[len(pages)-1], column(pages, "processInstanceKey")
		v.says(s, "search-silent", end, "missingShards", []int{})
		v.answered(s, "pages-wrong", pages[0], sameSet(keys, keysOf(s.all("start"))))
		if s.Variant != "unsorted" {
			sorted := slices.IsSortedFunc(column(pages, s.Variant), func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) })
			v.answered(s, "pages-unsorted", pages[0], sorted && !slices.ContainsFunc(pages, lacksShards))
		}
		if len(back) > 0 && !slices.ContainsFunc(pages, lacksShards) {
			slices.Reverse(back)
			v.answered(s, "pages-back-wrong", back[len(back)-1], slices.Equal(column(back, "processInstanceKey"), column(pages[:len(pages)-2], "processInstanceKey")))
		}
	}},

	// User tasks are paged through by priority, while their priorities change.
	"shuffled": {0, "-", func(s *Story) {
		var tasks []uint64
		for i := range 5 {
			body := s.startBody("xpaged-task", nil)
			body["businessId"] = fmt.Sprint(s.ID, "-", i)
			key := s.write("start", starts, body, "INSTANCE_STARTED").key()
			tasks = append(tasks, s.wait(key, "USER_TASK"))
		}
		query := object{"filter": object{"state": "CREATED", "processDefinitionId": "xpaged-task", "businessId": object{"$like": s.ID + "-*"}}, "sort": []object{{"field": "priority", "order": "DESC"}}}
		s.pages("page", "user-tasks", query, "", func() {
			for range 3 {
				s.drive(s.prepare("change", "PATCH", fmt.Sprint("/v2/user-tasks/", pick(tasks)), object{"changeset": object{"priority": pick([]int{1, 20, 70, 99})}}, "", false), true)
			}
		})
	}, func(v *verdict, s *Story) {
		v.answered(s, "pages-wrong", s.one("page"), sameSet(column(s.all("page"), "processInstanceKey"), keysOf(s.all("start"))))
	}},

	// A journal is followed to its end by long polls or as a stream, and the instance is then searched for by its business id.
	"watch": {1, "polls stream", func(s *Story) {
		body := s.startBody("xwatched", nil)
		body["businessId"] = s.ID
		key := s.write("start", starts, body, "INSTANCE_STARTED").key()
		together(func() { doze(0, 100, 1500); s.direct("message", key) }, func() { s.watch(key) })
		s.once("find", starts+"/search", object{"filter": object{"businessId": s.ID, "state": "COMPLETED"}})
	}, func(v *verdict, s *Story) {
		var seen []Event
		for _, c := range s.all("watch") {
			more, _ := watched(c)
			seen = append(seen, more...)
		}
		v.answered(s, "watcher-wrong", s.one("watch"), digest(seen) == digest(v.journal(s)))
		v.answered(s, "search-wrong", s.one("find"), slices.Equal(column(s.all("find"), "processInstanceKey"), keysOf(s.all("start"))))
	}},

	// An instance lives and lies long enough to go into a segment, and must then read the same. It takes 45 s.
	"aged": {0, "-", func(s *Story) {
		key := s.start("start", "xpaged", object{"pad": strings.Repeat(s.ID, pick([]int{1, 100, 1000}))})
		doze(31000)
		s.direct("end", key)
		s.get("young", journalPath(key))
		doze(14000)
		s.get("old", journalPath(key))
		s.once("find", starts+"/search", object{"filter": object{"processInstanceKey": fmt.Sprint(key)}})
	}, func(v *verdict, s *Story) {
		v.says(s, "read-changed", s.one("old"), "events", dig(s.one("young").reply(), "events"))
		v.says(s, "search-wrong", s.one("find"), "items.0.state", "COMPLETED")
	}},

	// A signal's status counts those that it has reached, and a search finds them.
	"fan": {0, "-", func(s *Story) {
		each(make([]int, 6), 6, func(int) { s.start("start", "xlistener", nil) })
		key := fmt.Sprint(s.signal("signal").key())
		s.get("status", "/api/v1/signals/"+key)
		s.pages("page", "process-instances", object{"filter": object{"signalKey": key}}, "", func() {})
	}, func(v *verdict, s *Story) {
		for _, c := range s.all("start") {
			v.shows(s, "signal-missed", c.key(), s.one("signal").effect())
		}
		v.says(s, "signal-status", s.one("status"), "delivered", 6)
		v.says(s, "signal-status", s.one("status"), "complete", true)
		v.answered(s, "pages-wrong", s.one("page"), sameSet(column(s.all("page"), "processInstanceKey"), keysOf(s.all("start"))))
	}},

	// A comparison matches only the variables of its own kind.
	"compare": {0, "number text", func(s *Story) {
		for label, values := range map[string][]any{"number": {10, 10.5}, "text": {"9", "a", "é"}, "neither": {9, -1, "10", true, nil, []int{10}}} {
			each(values, len(values), func(value any) { s.start(label, "xpaged", object{"v": value}) })
		}
		filter := s.own("xpaged")
		filter["variables"] = append(filter["variables"].([]object), object{"name": "v", "value": object{"$gte": map[string]string{"number": "10", "text": `"9"`}[s.Variant]}})
		s.pages("page", "process-instances", object{"filter": filter}, "", func() {})
	}, func(v *verdict, s *Story) {
		v.answered(s, "search-wrong", s.one("page"), sameSet(column(s.all("page"), "processInstanceKey"), keysOf(s.all(s.Variant))))
	}},

	// A document reads back whole until it is deleted, erased with its instance, or expired. Its link ends with it.
	"document": {0, "deleted erased expired", func(s *Story) {
		key, path := s.start("start", "xpaged", nil), "/v2/documents/"+s.ID
		metadata := object{"processInstanceKey": fmt.Sprint(key)}
		if s.Variant == "expired" {
			metadata["expiresAt"] = iso(s.set("expires", (now()+6*sec)/sec*sec))
		}
		store := func(label, content string) *Call {
			form := "--cut-here\r\nContent-Disposition: form-data; name=\"metadata\"\r\n\r\n%s\r\n--cut-here\r\nContent-Disposition: form-data; name=\"file\"; filename=\"f.bin\"\r\n\r\n%s\r\n--cut-here--\r\n"
			return s.aside(label, "POST", "/v2/documents?documentId="+s.ID, fmt.Sprintf(form, text(metadata), content))
		}
		store("upload", documentOf(s)) // A repeat has no id, so it may get 409.
		link := str(dig(s.aside("link", "POST", path+"/links", "{}").reply(), "url"))
		store("other", "other")
		doze(0, 1000, 3000)
		s.get("read", path)
		switch s.Variant {
		case "deleted":
			s.aside("remove", "DELETE", path, nil)
		case "erased":
			s.cancel(key)
			s.erase(key)
		default:
			sleepUntil(s.Numbers["expires"] + 50*ms)
		}
		s.get("gone", path)
		if at := strings.Index(link, "/api/v1"); at >= 0 {
			s.get("gone", link[at:])
		}
	}, func(v *verdict, s *Story) {
		expires := cmp.Or(s.Numbers["expires"], forever)
		if read := s.one("read"); v.latestStamp(read.last().Got) < expires {
			v.answered(s, "document-wrong", read, read.reply() == documentOf(s))
			v.says(s, "document-wrong", s.one("other"), "", 409)
		}
		for _, c := range s.all("gone") {
			if s.Variant != "expired" || expires < v.earliestStamp(c.first()) {
				v.answered(s, "document-stays", c, !c.ok())
			}
		}
	}},
}

func documentOf(s *Story) string { return strings.Repeat(s.ID, 1+int(s.Began%3)*4000) }
