package features

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A claim waits at a user task, a job and a message at once.
const claim = `
fork: parallelGateway
assess: userTask; with userTask; with assignmentDefinition assignee =clerk; with priorityDefinition priority =urgency
fetch: serviceTask; job fetch
reply: receiveTask; message reply =ref
start -> fork -> assess -> end
fork -> fetch -> end
fork -> reply -> end`

// BenchmarkPopulation times what concerns many instances.
func BenchmarkPopulation(b *testing.B) {
	r := newRig(b)
	loaded := 0
	r.deploySketch("claim", claim)
	for _, size := range []int{1000, 100_000} {
		r.load("claim", loaded, size)
		loaded = size
		r.timeSearches(size)
		r.timeCopies(size)
	}
	r.deploySketch("doomed", claim)
	for _, size := range []int{10, 10_000} {
		r.time(fmt.Sprint("batch-cancel/", size), feature{
			prepare: func() int64 {
				r.load("doomed", 0, size)
				return 0
			},
			rest: func(int64) {
				created := decode[rest.BatchCreated](r, r.post("/v2/process-instances/cancellation", `{"filter":{"processDefinitionId":"doomed"}}`))
				r.awaitState("COMPLETED", "/v2/batch-operations/%d", uint64(created.BatchOperationKey))
			},
			command: func(int64) { r.command(nil, "batch create cancel --process doomed --yes --wait") },
		})
	}
}

func (r *rig) load(process string, from, to int) {
	var starts errgroup.Group
	starts.SetLimit(512)
	for i := from; i < to; i++ {
		starts.Go(func() error {
			_, err := r.stream.Start(r.ctx, client.StartRequest{
				ProcessID: process, BusinessID: fmt.Sprint("C-", i),
				Variables: fmt.Appendf(nil, `{"ref":"%s-%d","clerk":"clerk-%d","urgency":%d,%s`, process, i, i%400, i*7%101, small[1:]),
			})
			return err
		})
	}
	r.must(starts.Wait())
}

func (r *rig) awaitState(state, path string, key uint64) {
	for {
		now := decode[struct{ State string }](r, r.get(path, key)).State
		require.NotEqual(r.B, "FAILED", now)
		if now == state {
			return
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (r *rig) timeSearches(size int) {
	const page = 50
	instances := func(f client.InstanceFilter, limit int) func(int64) {
		return func(int64) { take(r, r.stream.Instances(r.ctx, f), limit) }
	}
	for _, s := range []struct {
		name, route, query, command string
		stream                      func(int64)
	}{
		{"newest", "process-instances", `"filter":{"processDefinitionId":"claim"},"sort":[{"field":"startDate","order":"DESC"}]`,
			"instances --process claim", instances(client.InstanceFilter{ProcessID: "claim", NewestFirst: true}, page)},
		{"by-business-id", "process-instances", `"filter":{"businessId":"C-777"}`, "instances --business-id C-777", instances(client.InstanceFilter{BusinessID: "C-777"}, page)},
		{"by-pattern", "process-instances", `"filter":{"businessId":{"$like":"*-777"}}`, "", nil},
		{"by-variable", "process-instances", `"filter":{"variables":[{"name":"clerk","value":"\"clerk-7\""}]}`,
			"instances --variable clerk=clerk-7", instances(client.InstanceFilter{Variables: map[string]any{"clerk": "clerk-7"}}, page)},
		{"tasks-of-one", "user-tasks", `"filter":{"assignee":"clerk-7","state":"CREATED"}`,
			"tasks --assignee clerk-7", func(int64) { take(r, r.stream.UserTasks(r.ctx, client.UserTaskFilter{Assignee: "clerk-7"}), page) }},
		{"urgent-tasks", "user-tasks", `"filter":{"state":"CREATED","assignee":"clerk-7"},"sort":[{"field":"priority","order":"DESC"}]`, "", nil},
		{"jobs", "jobs", `"filter":{"type":"fetch","state":"CREATED"}`, "queues", nil},
		{"elements", "element-instances", `"filter":{"elementId":"assess","state":"ACTIVE"}`, "", nil},
		{"subscription", "message-subscriptions", `"filter":{"correlationKey":"claim-777","messageName":"reply"}`, "", nil},
		{"incidents", "incidents", `"filter":{"state":"ACTIVE"}`, "incidents", nil},
	} {
		f := feature{stream: s.stream, rest: func(int64) { r.post("/v2/"+s.route+"/search", `{%s,"page":{"limit":%d}}`, s.query, page) }}
		if s.command != "" {
			f.command = func(int64) { r.command(nil, "%s", s.command) }
		}
		r.time(fmt.Sprintf("%s/%d", s.name, size), f)
	}
	r.time(fmt.Sprint("most-urgent-tasks/", size), feature{command: func(int64) { r.command(nil, "tasks") }})
	r.time(fmt.Sprint("counts/", size), feature{rest: func(int64) { r.get("/api/v1/counts") }, command: func(int64) { r.command(nil, "status") }})
	r.time(fmt.Sprint("list-all/", size), feature{
		stream:  instances(client.InstanceFilter{ProcessID: "claim"}, size),
		command: func(int64) { r.command(nil, "instances --process claim --limit 0") },
	})
}

func take[T any](r *rig, items iter.Seq2[T, error], limit int) {
	for _, err := range items {
		r.must(err)
		limit--
		if limit == 0 {
			return
		}
	}
}

func (r *rig) timeCopies(size int) {
	r.time(fmt.Sprint("feed/", size), feature{rest: func(int64) {
		for cursors := []string{""}; len(cursors) > 0; cursors = cursors[1:] {
			page := decode[struct {
				Cursor, Rest string
				CaughtUp     bool
			}](r, r.get("/api/v1/feed?cursor=%s", cursors[0]))
			if page.Rest != "" {
				cursors = append(cursors, page.Rest)
			}
			if !page.CaughtUp {
				cursors = append(cursors, page.Cursor)
			}
		}
	}})
	r.time(fmt.Sprint("backup/", size), feature{
		rest: func(int64) {
			r.awaitState("COMPLETE", "/api/v1/backups/%d", decode[rest.Backup](r, r.post("/api/v1/backups", "{}")).ID)
		},
		command: func(int64) { r.command(nil, "backup") },
	})
}
