package e2e

import (
	"archive/zip"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var writeStored = flag.String("write-stored", "", "a new fixture to write: COMMIT-backup, COMMIT-point, COMMIT-killed or COMMIT-stopped")

// storedModels are those that every build can run, and laterModels those that d6824da cannot.
var (
	storedModels = map[string]string{
		"waits": `fork: parallelGateway
join: parallelGateway
work: serviceTask; job work; input local =ref; header colour red
paid: intermediateCatchEvent; message paid =ref
go: intermediateCatchEvent; signal go
rest: intermediateCatchEvent; duration PT10M
check: userTask; with userTask
start -> fork -> work -> join -> end
fork -> paid -> join
fork -> go -> join
fork -> rest -> join
fork -> check -> join`,
		"later": `one: serviceTask; job work
two: serviceTask; job work
three: serviceTask; job work
unasked: intermediateCatchEvent; message early =ref
start -> one -> two -> three -> unasked -> end`,
		"race": `choice: eventBasedGateway
late: intermediateCatchEvent; duration PT10M
unasked: intermediateCatchEvent; message never =ref
start -> choice -> late -> end
choice -> unasked -> other_end`,
		"ticks": `work: serviceTask; job work
unasked: boundaryEvent; on work; non-interrupting; message tick =ref
deadline: boundaryEvent; on work; duration P100D
count: scriptTask; script n =n+1
start -> work -> end
unasked -> count -> tick_end`,
		"long": `step: scriptTask; script n =n+1
more: exclusiveGateway
work: serviceTask; job work
start -> step -> more
more -> step if =n < 1500
more -> work by default
work -> end`,
		"wide": `item: serviceTask; job item; each x =for i in 1..150 return i; collect doubled =2*x
start -> item -> end`,
		"broken": `choice: exclusiveGateway
start -> choice
choice -> end if =mended = true
choice -> other_end if =mended = false`,
		"parent": `call: callActivity; call child
caught: boundaryEvent; on call; error E
note: scriptTask; script caught =true
start -> call -> end
caught -> note -> other_end`,
		"child": `work: serviceTask; job work
fail: endEvent; error E
start -> work -> fail`,
		"undoes": `book: scriptTask; script booked =true; undo refund
refund: serviceTask; job work; handler
work: serviceTask; job work
undo: intermediateThrowEvent; compensate
start -> book -> work -> undo -> end`,
		"decides": `first: businessRuleTask; with calledDecision decisionId customs-check resultVariable before
work: serviceTask; job work
second: businessRuleTask; with calledDecision decisionId customs-check resultVariable after
start -> first -> work -> second -> end`,
		"old":        "work: serviceTask; job work\nlate: boundaryEvent; on work; duration P100D\nstart -> work -> end\nlate -> late_end",
		"new":        "work: serviceTask; job work\nnote: scriptTask; script migrated =true\nstart -> work -> note -> end",
		"by-message": "start: startEvent; message begin\nwork: serviceTask; job work\nstart -> work -> end",
		"by-signal":  "start: startEvent; signal begin\nstart -> end",
		"by-timer":   "start: startEvent; cycle R1/PT10M\nthrow: intermediateThrowEvent; signal fired\nstart -> throw -> end",
		"awaits":     "unasked: intermediateCatchEvent; signal fired\nstart -> unasked -> end",
		"burst": `call: callActivity; call burst-child
paid: intermediateCatchEvent; message burst =ref
go: intermediateCatchEvent; signal burst
start -> call -> paid -> go -> end`,
		"burst-child": "start -> end",
	}
	laterModels = map[string]string{
		"conditional": "met: intermediateCatchEvent; when =mended = true\nstart -> met -> end",
		"listens":     "work: serviceTask; job work; listen start before; listen end after\nstart -> work -> end",
	}
	eventStarts = []func() request{
		func() request { return publication("begin", rand.Text(), nil) },
		func() request { return post(object{"signalName": "begin"}, "/v2/signals/broadcast") },
	}
)

// A scribe gives an earlier build the contents of a fixture, and keeps the record.
type scribe struct {
	endpoint
	storedRecord
	oldest bool
	// early says that the build is from before cluster version 2.
	early bool
}

func TestWriteStoredData(t *testing.T) {
	commit, form, asked := strings.Cut(*writeStored, "-")
	if !asked {
		t.Skip("only with -write-stored")
	}
	require.NoError(t, buildFromHistory(commit, commit))
	holdStoredAddresses(t)
	dir := t.TempDir()
	backups := t.TempDir()
	clock := filepath.Join(t.TempDir(), "clock")
	flags := []string{"--backup-dir", backups, "--test-clock-file", clock}
	if form == "point" {
		flags = append(flags, "--backup-every", "1s")
	}
	c := launch(t, localcluster.Config{
		Nodes: map[string]int{"backup": 3, "point": 3, "killed": 3, "stopped": 1}[form], Binary: filepath.Join(filepath.Dir(binary), commit),
		Flags: flags, Env: []string{"MILLRACE_CORES=1", "GOMAXPROCS=1"},
		Prepare: func(n *localcluster.Node) error {
			useStoredAddress(n)
			return nil
		},
	})
	s := &scribe{endpoint: c.endpoint(0), oldest: commit == "d6824da", early: slices.Contains([]string{"d6824da", "5c48dae", "55b86ba7"}, commit)}
	s.deploy()
	s.fill("first")
	s.fillLarge()
	if form == "killed" || form == "stopped" {
		time.Sleep(25 * time.Second) // So much is in checkpoints, and the rest only in the log.
	}
	if form == "killed" {
		c.Nodes[2].Kill()
	}
	s.fill("second")
	s.noteJournals()

	s.duringBurst(func() {
		switch form {
		case "backup":
			s.must(post(object{}, "/api/v1/backups"))
		case "point":
			time.Sleep(1500 * time.Millisecond)
			c.killAll()
		case "killed":
			c.killAll()
		default:
			require.NoError(t, c.Stop())
		}
	})
	s.WrittenAt = time.Now()
	switch form {
	case "backup":
		copyBackup(c, backups, filepath.Join(dir, "backup"))
	case "point":
		require.NoError(t, os.CopyFS(filepath.Join(dir, "backup"), os.DirFS(backups)))
	default:
		for _, n := range c.Nodes {
			require.NoError(t, os.CopyFS(filepath.Join(dir, n.Name), os.DirFS(n.DataDir)))
		}
	}

	c.killAll()
	setClock(t, clock, s.WrittenAt.Add(storedTimer))
	c.revive(c.Nodes...)
	s.finishAll()
	for key, i := range s.Instances {
		i.Outcome = s.outcome(key)
	}
	s.save(dir)
}

func copyBackup(c *cluster, backups, to string) {
	shards := len(c.endpoint(0).cluster().Shards)
	var parts []string
	await(c.t, "the backup is whole", func() bool {
		parts, _ = filepath.Glob(filepath.Join(backups, "*", "slots-??????-??????"))
		return len(parts) == shards
	})
	require.NoError(c.t, os.CopyFS(to, os.DirFS(filepath.Dir(parts[0]))))
}

func (s *scribe) deploy() {
	sketches := maps.Clone(storedModels)
	if !s.oldest {
		maps.Copy(sketches, laterModels)
	}
	decisions, err := os.ReadFile("../examples/models/customs-check.dmn")
	require.NoError(s.t, err)
	s.must(deploymentOf(file{"customs-check.dmn", decisions}))
	for _, id := range slices.Sorted(maps.Keys(sketches)) {
		s.must(deployment(string(bpmntest.Sketch(id, sketches[id]))))
	}
	if !s.early {
		s.deployForBacklogs()
	}
}

func (s *scribe) do(r request) string {
	body := s.must(r).body
	s.Writes = append(s.Writes, storedWrite{r.method, r.path, r.body, r.id, body})
	return body
}

func (s *scribe) begin(process string, variables object) rest.Key {
	return decode[rest.Started](s.t, s.do(post(object{"processDefinitionId": process, "variables": variables}, "/v2/process-instances"))).ProcessInstanceKey
}

func (s *scribe) completeJobs(key rest.Key, count int) {
	for range count {
		s.do(post(object{}, "/v2/jobs/%d/completion", s.waitOf(key, "JOB").Key))
	}
}

// fill leaves instances in every state, with names that are its own.
func (s *scribe) fill(name string) {
	for i := range 3 {
		s.begin("waits", object{"ref": fmt.Sprint(name, i)})
	}
	for _, process := range []string{"race", "broken", "parent", "parent", "undoes", "awaits"} {
		s.begin(process, object{"ref": name})
	}
	s.begin("decides", object{"country": "NO", "items": []object{{"price": 900, "quantity": 2}}})

	s.completeJobs(s.begin("later", object{"ref": name}), 2)
	s.do(publication("early", name, object{"which": 1}))
	s.do(publication("early", name, object{"which": 2}))
	s.do(post(object{"name": "early", "variables": object{"which": 3}}, "/api/v1/instances/%d/messages", s.begin("later", object{"ref": name + "-direct"})))

	s.begin("ticks", object{"ref": name, "n": 0})
	s.do(publication("tick", name, nil))
	s.do(publication("tick", name, nil))

	backsOff := s.begin("old", nil)
	s.do(post(object{"retries": 2, "retryBackOff": storedTimer.Milliseconds()}, "/v2/jobs/%d/failure", s.waitOf(backsOff, "JOB").Key))
	s.do(post(nil, "/v2/process-instances/%d/cancellation", s.begin("old", nil)))
	target := s.instance(s.begin("new", nil)).ProcessDefinitionKey
	mappings := []object{{"sourceElementId": "work", "targetElementId": "work"}}
	s.do(post(object{"targetProcessDefinitionKey": target, "mappingInstructions": mappings}, "/v2/process-instances/%d/migration", s.begin("old", nil)))
	for _, jobs := range []int{1, 1, 0} {
		started := s.do(post(object{"processDefinitionId": "old", "businessId": name}, "/v2/process-instances"))
		s.completeJobs(decode[rest.Started](s.t, started).ProcessInstanceKey, jobs)
	}
	for _, start := range eventStarts {
		s.do(start())
	}
	if !s.oldest {
		s.begin("conditional", nil)
		s.begin("listens", nil)
		s.do(post(nil, "/v2/process-instances/%d/suspension", s.begin("waits", object{"ref": name + "-suspended"})))
	}
	if !s.early {
		s.fillBacklogs(name)
	}
}

// fillLarge leaves two instances whose journals are in chunks, with a snapshot and pages.
func (s *scribe) fillLarge() {
	s.begin("long", object{"n": 0})
	s.completeJobs(s.begin("wide", nil), 60)
}

func (s *scribe) noteJournals() {
	time.Sleep(time.Second) // The children start.
	s.Instances = map[rest.Key]*storedInstance{}
	for _, key := range s.census() {
		s.Instances[key] = &storedInstance{Journal: s.journal(key)}
	}
	s.Fed = map[rest.Key]uint64{}
	s.Cursors = s.followFeed([]string{""}, s.Fed)
}

// duringBurst calls take while calls, messages and signals are on their way between the shards.
func (s *scribe) duringBurst(take func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var senders sync.WaitGroup
	senders.Go(func() {
		for !s.early && ctx.Err() == nil { // Some of these batch operations are caught running.
			s.try(batchedOperation("resumption"))
			s.try(batchedOperation("suspension"))
		}
	})
	for range 12 {
		senders.Go(func() {
			for ctx.Err() == nil {
				ref := rand.Text()
				s.try(post(object{"processDefinitionId": "burst", "variables": object{"ref": ref}}, "/v2/process-instances"))
				s.try(publication("burst", ref, nil))
				s.try(post(object{"signalName": "burst"}, "/v2/signals/broadcast"))
			}
		})
		time.Sleep(7 * time.Millisecond)
	}
	take()
	stop()
	senders.Wait()
}

// save refuses to replace a fixture.
func (s *scribe) save(dir string) {
	text, err := json.Marshal(s.storedRecord)
	require.NoError(s.t, errors.Join(err, os.WriteFile(filepath.Join(dir, "record.json"), text, 0o600)))
	file, err := os.OpenFile("testdata/stored/"+*writeStored+".zip", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(s.t, err)
	archive := zip.NewWriter(file)
	require.NoError(s.t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}
