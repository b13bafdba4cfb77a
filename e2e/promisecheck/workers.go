//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// The stories of this file poll for jobs themselves. Each has a job type of its own.

func workerModels() []string {
	none := begins("")
	rank := `<zeebe:jobPriorityDefinition priority="=item.p"/><zeebe:properties><zeebe:property name="millrace:fairnessKey" value="=item.f"/></zeebe:properties>`
	return []string{
		process("xworked", row(none, job("xwork", "=ck"))),
		process("xranked", row(none, tag("serviceTask", "xwork", "", ext(`<zeebe:taskDefinition type="=ck"/>`+rank)+forItems("items", "")))),
		process("xspread", row(none, tag("callActivity", "xcall", "", ext(`<zeebe:calledElement processId="xworked"/>`)+forItems("[1, 2, 3]", "")))),
	}
}

func forItems(collection, more string) string {
	return "<multiInstanceLoopCharacteristics>" + ext(`<zeebe:loopCharacteristics inputCollection="=`+collection+`" inputElement="item" `+more+`/>`) + "</multiInstanceLoopCharacteristics>"
}

// pollOnce makes one attempt to get one of the story's jobs, which it returns if it does.
func (s *Story) pollOnce(label string, more object) object {
	body := object{"type": s.ID, "timeout": 3000, "maxJobsToActivate": 1, "requestTimeout": 1000}
	maps.Copy(body, more)
	a := s.l.try(s.l.anyNode(), s.prepareAside(label, "POST", "/v2/jobs/activation", body), callTimeout)
	if !a.acked() {
		doze(100)
	}
	job, _ := dig(a.Reply, "jobs", 0).(object)
	return job
}

func (s *Story) fetch(label string, more object) (job object) {
	for job == nil && !s.l.finished.Load() {
		job = s.pollOnce(label, more)
	}
	return job
}

func jobPath(job object) string { return fmt.Sprint("/v2/jobs/", job["jobKey"]) }

func (s *Story) complete(label string, job, body object) *Call {
	return s.write(label, jobPath(job)+"/completion", body, "JOB_COMPLETED")
}

func (s *Story) changeJob(label string, job, changes object) *Call {
	return s.drive(s.prepare(label, "PATCH", jobPath(job), object{"changeset": changes}, "", false), false)
}

// mayHoldLease reports whether a poll's outcome is unknown.
func mayHoldLease(c *Call) bool { return !c.ok() && !c.refused() }

func gotJob(c *Call) bool { return dig(c.reply(), "jobs", 0) != nil }

func lastOf(calls []*Call) *Call { return calls[len(calls)-1] }

type rankedItem struct {
	Priority int64  `json:"p"`
	Key      string `json:"f"`
	Index    int    `json:"i"`
}

// rankedItems gives each story the same jobs, of which the sixth is raised later.
func rankedItems() (all []rankedItem) {
	for i, priority := range []int64{0, 5, 0, -3, 0, 0, 5, 0} {
		all = append(all, rankedItem{priority, string("xxxyyzxz"[i]), i})
	}
	return all
}

const raisedItem, raisedPriority = 5, 7

// The limits of the story limited, and the life of its leases in milliseconds.
const mostActive, mostPerSecond, limitedLease = 2, 3, 4000

var workerKinds = map[string]storyKind{
	// A fenced lease runs out, and the job is leased again. Only the second token counts.
	"fenced": {1, "completion failure error", func(s *Story) {
		s.start("start", "xworked", nil)
		former := s.fetch("poll", object{"withLease": true, "timeout": 300})
		s.complete("bare", former, object{})
		current := s.fetch("poll", object{"withLease": true})
		doze(0, 1000)
		body := map[string]object{"completion": {}, "failure": {"retries": 2}, "error": {"errorCode": "x"}}[s.Variant]
		body["jobLeaseToken"] = former["jobLeaseToken"]
		s.write("former", jobPath(former)+"/"+s.Variant, body, "")
		s.complete("result", current, object{"jobLeaseToken": current["jobLeaseToken"]})
	}, func(v *verdict, s *Story) {
		v.answered(s, "lease-token-ignored", s.one("bare"), s.one("bare").refused() || !s.one("bare").ok() && v.taken(s.one("bare")) == nil)
		v.says(s, "lease-token-ignored", s.one("former"), "", 409)
		if !slices.ContainsFunc(s.all("poll"), mayHoldLease) {
			v.shows(s, "lease-token-refused", s.one("start").key(), s.one("result").effect())
		}
	}},

	// A lease lasts as long as its poll or its renewal says, also across a suspension and a change of priority. A job that has failed has none to renew.
	"renewed": {0, "longer shorter kept suspended prioritized backoff incident", func(s *Story) {
		key := s.start("start", "xworked", nil)
		job := s.fetch("poll", object{"timeout": s.set("lasts", cmp.Or(map[string]int64{"longer": 3000, "shorter": 20000}[s.Variant], 6000))})
		switch s.Variant {
		case "backoff", "incident":
			s.write("fail", jobPath(job)+"/failure", object{"retries": map[string]int{"backoff": 1}[s.Variant], "retryBackOff": 600000}, "JOB_FAILED")
			s.changeJob("renew", job, object{"timeout": 500})
			s.cancel(key)
			return
		case "suspended":
			s.suspend("suspend", key)
			s.resume(key)
		case "prioritized":
			s.changeJob("change", job, object{"priority": 5})
		case "longer", "shorter":
			s.changeJob("renew", job, object{"timeout": s.set("lasts", map[string]int64{"longer": 6000, "shorter": 500}[s.Variant])})
		}
		s.complete("result", s.fetch("second", nil), object{})
	}, func(v *verdict, s *Story) {
		if s.one("fail") != nil {
			v.says(s, "lease-deadline", s.one("renew"), "", 409)
			return
		}
		set, second, lasts := cmp.Or(s.one("renew"), lastOf(s.all("poll"))), lastOf(s.all("second")), s.Numbers["lasts"]*ms
		if set.ok() && v.keepsLeases(s.Began, second.ackAt()) {
			v.answered(s, "lease-shared", second, gotJob(second) && v.latestStamp(second.ackAt()) >= v.earliestStamp(set.first())+lasts)
		}
		if set.ok() && v.calm(s.Began, second.ackAt()) {
			v.answered(s, "leased-to-nobody", second, gotJob(second) && second.first() < set.ackAt()+lasts+8*sec)
		}
	}},

	// The jobs of one instance come by priority, then by turns of their fairness keys, then by age.
	"ranked": {0, "plain suspended", func(s *Story) {
		key := s.start("start", "xranked", object{"items": rankedItems()})
		if created := events(wireEvents(s.get("created", journalPath(key)).reply()), "JOB_CREATED", ""); len(created) > raisedItem {
			s.changeJob("raise", object{"jobKey": created[raisedItem].Key}, object{"priority": raisedPriority})
		}
		if s.Variant == "suspended" {
			s.suspend("suspend", key)
			s.resume(key)
		}
		for range rankedItems() {
			s.complete("result", s.fetch("poll", object{"fetchVariable": []string{"item"}}), object{})
		}
	}, func(v *verdict, s *Story) {
		v.ends(s)
		left, last := rankedItems(), rankedItem{}
		left[raisedItem].Priority = raisedPriority
		for _, c := range s.all("poll") {
			if mayHoldLease(c) {
				return
			} else if !gotJob(c) {
				continue
			}
			at := slices.IndexFunc(left, func(i rankedItem) bool { return c.says(i.Index, "jobs.0.variables.item.i") })
			if v.answered(s, "job-out-of-turn", c, at >= 0); at < 0 {
				return
			}
			item := left[at]
			v.says(s, "job-priority-wrong", c, "jobs.0.priority", item.Priority)
			isRepeat := last.Priority == item.Priority && last.Key == item.Key && v.calm(s.Began, c.ackAt()) && !v.leaderChanged(s.Began, c.ackAt())
			v.answered(s, "job-out-of-turn", c, !slices.ContainsFunc(left, func(other rankedItem) bool {
				return other.Priority > item.Priority || other.Priority == item.Priority && (other.Key == item.Key && other.Index < item.Index || other.Key != item.Key && isRepeat)
			}))
			left, last = slices.Delete(left, at, at+1), item
		}
	}},

	// Four workers poll for a job type that has a limit.
	"limited": {0, "maxActive perSecond", func(s *Story) {
		s.aside("limit", "PUT", "/api/v1/job-limits/"+s.ID, object{s.Variant: map[string]int{"maxActive": mostActive, "perSecond": mostPerSecond}[s.Variant]})
		each(make([]int, 8), 8, func(int) { s.start("start", "xworked", nil) })
		each(make([]int, 8), 4, func(int) {
			for done := false; !done && !s.l.finished.Load(); {
				job := s.fetch("poll", object{"timeout": limitedLease})
				doze(100, 500)
				done = s.complete("result", job, object{}).ok()
			}
		})
		s.aside("limit", "DELETE", "/api/v1/job-limits/"+s.ID, nil)
	}, func(v *verdict, s *Story) {
		if !reachedAll(s.one("limit")) {
			return
		}
		polls := slices.DeleteFunc(s.all("poll"), func(c *Call) bool { return !gotJob(c) })
		// A lease is certainly held from its poll's answer until a result is sent or its time is up.
		heldUntil := func(poll *Call) int64 {
			until := v.earliestStamp(poll.first()) + limitedLease*ms
			for _, c := range s.all("result") {
				if c.Path == jobPath(dig(poll.reply(), "jobs", 0).(object))+"/completion" {
					until = min(until, c.first())
				}
			}
			return until
		}
		for _, c := range polls {
			active, paced := 0, 0
			for _, other := range polls {
				if other.ackAt() <= c.ackAt() && c.ackAt() < heldUntil(other) {
					active++
				}
				if c.first() <= other.first() && other.ackAt() < c.first()+sec {
					paced++
				}
			}
			v.need("job-limit-passed", s.Variant == "maxActive" && active <= mostActive || s.Variant == "perSecond" && paced <= mostPerSecond,
				v.about(s, "%d leases were held at %v, and %d were given in its second", active, c, paced))
		}
	}},

	// A parent shows the incident of a spread child while it lasts, and leaves no child behind.
	"spread": {0, "-", func(s *Story) {
		key := s.start("start", "xspread", nil)
		job := s.fetch("poll", nil)
		s.write("fail", jobPath(job)+"/failure", object{"retries": 0}, "JOB_FAILED")
		s.get("raised", instancePath(key))
		s.resolve(keyOf(job["processInstanceKey"]))
		s.get("cleared", instancePath(key))
		s.cancel(key)
	}, func(v *verdict, s *Story) {
		v.says(s, "child-incident-wrong", s.one("raised"), "hasIncident", true)
		v.says(s, "child-incident-wrong", s.one("cleared"), "hasIncident", false)
		v.shows(s, "child", s.one("start").key(), "CHILD_STARTED", "CHILD_STARTED", "CHILD_STARTED")
		for _, e := range events(v.journal(s), "CHILD_STARTED", "") {
			v.shows(s, "child", e.Key, "INSTANCE_TERMINATED")
		}
	}},
}

func (s *Story) resolve(key uint64) {
	s.write("resolve", fmt.Sprintf("/v2/incidents/%d/resolution", s.wait(key, "INCIDENT")), object{"giveRetry": true}, "INCIDENT_RESOLVED")
}

func (v *verdict) leaderChanged(from, to int64) bool {
	return slices.ContainsFunc(v.LeaderChanges, func(t int64) bool { return from-3*sec < t && t < to+3*sec })
}

// keepsLeases says that no fault touched this stretch of time, and no shard got another leader in it.
func (v *verdict) keepsLeases(from, to int64) bool {
	return v.calm(from-2*sec, to+2*sec) && !v.leaderChanged(from, to)
}
