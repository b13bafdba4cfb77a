//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The stories of this file play an operator, who deploys, keeps secrets and changes many instances at once. They are played only by name.

const secret = "hush-hush"

// sharedFolders returns the flags for the folders that the chosen stories need. Not all earlier releases have those flags.
func sharedFolders() (flags string) {
	if strings.Contains(*storyNames, "document") {
		flags += " --documents " + filepath.Join(*dir, "documents")
	}
	if folder := filepath.Join(*dir, "secrets"); strings.Contains(*storyNames, "secret") {
		must(os.MkdirAll(folder, 0o755))
		must(os.WriteFile(filepath.Join(folder, "TOKEN"), []byte(secret), 0o600))
		flags += " --secrets " + folder
	}
	return flags
}

func upkeepModels() []string {
	none := begins("")
	given := func(source string) el {
		return tag("serviceTask", "xwork", "", ext(`<zeebe:taskDefinition type="=ck"/><zeebe:ioMapping><zeebe:input source="=`+source+`" target="auth"/></zeebe:ioMapping>`))
	}
	return []string{
		process("xcallee", row(none, calls("xcall", "=ck"))),
		process("xsecret", row(none, given("camunda.secrets.TOKEN + more"))),
		process("xsecret-missing", row(none, given("camunda.secrets.ABSENT"))),
	}
}

// deployOwn deploys the process that has the story's name.
func (s *Story) deployOwn(rows ...string) *Call {
	return s.write("deploy", deployments, upload(definitions(process(s.ID, rows...))), "")
}

func reachedAll(c *Call) bool { return len(list(dig(c.reply(), "unreachedNodes"))) == 0 }

// operate creates a batch operation, and reads it once it has ended on every shard.
func (s *Story) operate(path string, body object) {
	own := fmt.Sprint("/v2/batch-operations/", s.write("create", path, body, "").key())
	for !s.l.finished.Load() {
		if c := s.get("progress", own); !c.ok() || strings.HasSuffix(str(dig(c.reply(), "state")), "COMPLETED") && !lacksShards(c) {
			return
		}
		doze(300)
	}
}

var upkeepKinds = map[string]storyKind{
	// A secret is in the job and nowhere else. A client cannot get one by spelling its name, and one that is missing is an incident.
	"secret": {0, "given spelled missing", func(s *Story) {
		switch s.Variant {
		case "given":
			s.start("start", "xsecret", object{"more": "!"})
			s.complete("result", s.fetch("poll", nil), object{})
		case "spelled":
			s.start("start", "xsecret", object{"more": " camunda.secrets.TOKEN"})
		default:
			key := s.start("start", "xsecret-missing", nil)
			for s.pollOnce("poll", nil) == nil && waitOf(s.state(key).reply(), "INCIDENT") == nil && !s.l.finished.Load() {
			}
		}
	}, func(v *verdict, s *Story) {
		switch key := s.one("start").key(); s.Variant {
		case "given":
			v.says(s, "secret-wrong", lastOf(s.all("poll")), "jobs.0.variables.auth", secret+"!")
			v.need("secret-wrong", !strings.Contains(text(v.journal(s)), secret), v.about(s, "the journal of %d has it", key))
		case "spelled":
			v.shows(s, "secret-wrong", key, "INCIDENT_RAISED", "!JOB_CREATED")
		default:
			v.answered(s, "secret-wrong", lastOf(s.all("poll")), !gotJob(lastOf(s.all("poll"))))
			v.shows(s, "secret-wrong", key, "INCIDENT_RAISED")
		}
	}},

	// The call of a process that is not deployed is an incident, and is made again when that is resolved.
	"callee": {0, "-", func(s *Story) {
		key := s.start("start", "xcallee", nil)
		s.wait(key, "INCIDENT")
		s.deployOwn(row(begins("")))
		s.resolve(key)
	}, func(v *verdict, s *Story) {
		if resolved := s.one("resolve"); reachedAll(s.one("deploy")) && v.calm(resolved.first(), resolved.ackAt()) {
			v.shows(s, "model-wrong", s.one("start").key(), "INCIDENT_RAISED", "CHILD_STARTED", "INSTANCE_COMPLETED")
		}
	}},

	// A start date in the past fires once. Only the latest version's timer starts anything, and its deletion brings back the one before.
	"succession": {0, "-", func(s *Story) {
		started := func(label string, n int) {
			query := object{"filter": object{"processDefinitionId": s.ID}, "sort": []object{{"field": "processDefinitionVersion"}}}
			for end := now() + 150*sec; now() < end && len(list(dig(s.once("await", starts+"/search", query).reply(), "items"))) < n; {
				doze(500)
			}
			doze(1000)
			s.once(label, starts+"/search", query)
		}
		s.deployOwn(row(begins(onTimer("timeDate", "2020-01-01T00:00:00Z"))))
		started("first", 1)
		second := s.deployOwn(row(begins(onTimer("timeCycle", "R2/PT0.5S"))))
		started("second", 3)
		s.write("delete", fmt.Sprint("/v2/resources/", dig(second.reply(), "deployments", 0, "processDefinition", "processDefinitionKey"), "/deletion"), "{}", "")
		started("third", 4)
	}, func(v *verdict, s *Story) {
		for label, want := range map[string][]int64{"first": {1}, "second": {1, 2, 2}, "third": {1, 1, 2, 2}} {
			var versions []int64
			for _, item := range list(dig(s.one(label).reply(), "items")) {
				versions = append(versions, number(item.(object)["processDefinitionVersion"]))
			}
			v.answered(s, "deployment-wrong", s.one(label), slices.Equal(versions, want))
		}
	}},

	// A batch operation changes each job once, fails at an instance that lacks the element to hold, and does not show the filter of an erasure.
	"bulk": {0, "jobs hold erased", func(s *Story) {
		switch s.Variant {
		case "jobs":
			s.start("start", "xranked", object{"items": rankedItems()})
			s.operate("/v2/jobs/batch-update", object{"filter": object{"type": s.ID, "processDefinitionId": "xranked"}, "changeset": object{"priority": 9}})
		case "hold":
			s.start("start", "xhold-before", nil)
			s.start("other", "xpaged", nil)
			filter := s.own("")
			filter["processDefinitionId"] = object{"$in": []string{"xhold-before", "xpaged"}}
			s.operate(starts+"/suspension", object{"filter": filter, "holdBefore": []string{"xstep.xhold-before"}})
		default:
			key := uint64(s.set("erased", int64(s.start("start", "xpaged", nil))))
			s.direct("end", key)
			s.operate(starts+"/deletion", object{"filter": s.own("xpaged")})
			s.get("gone", journalPath(key))
			s.once("variables", "/v2/variables/search", object{"filter": object{"processInstanceKey": fmt.Sprint(key)}})
		}
	}, func(v *verdict, s *Story) {
		switch key, last := s.one("start").key(), lastOf(s.all("progress")); s.Variant {
		case "jobs":
			v.shows(s, "batch-turns", key, slices.Repeat([]string{"JOB_UPDATED"}, len(rankedItems()))...)
		case "hold":
			v.shows(s, "batch-turns", key, "INSTANCE_SUSPENDED")
			v.shows(s, "batch-turns", s.one("other").key(), "!INSTANCE_SUSPENDED")
			v.says(s, "batch-count", last, "operationsCompletedCount", 1)
			v.says(s, "batch-count", last, "operationsFailedCount", 1)
		default:
			v.answered(s, "erasure-wrong", last, !strings.Contains(last.reply(), s.ID))
			v.says(s, "erasure-wrong", s.one("gone"), "", 404)
			v.says(s, "erasure-wrong", s.one("variables"), "items", []int{})
		}
	}},
}
