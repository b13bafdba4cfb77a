package view

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const inspection = 3

func (f *fixture) deployInspections() {
	f.deploy(inspection, "inspection", bpmntest.Sketch("inspection",
		"look: userTask; with userTask; with assignmentDefinition assignee =clerk candidateUsers =users candidateGroups =groups; each clerk =clerks\nstart -> look -> end"))
}

func (f *fixture) inspect(clerks, users, groups string) uint64 {
	return f.start(inspection, "", fmt.Sprintf(`{"clerks":[%s],"users":[%s],"groups":[%s]}`, clerks, users, groups))
}

func TestATaskListReadsOnlyItsOwnTasks(t *testing.T) {
	f := newFixture(t)
	f.deployInspections()
	for n := range 2000 {
		f.inspect(fmt.Sprintf(`"clerk-%d"`, n), `"bo"`, `"yard"`)
	}
	narrow := f.inspect(`"eve","ada"`, `"bo","cy"`, `"dock"`)
	broad := f.inspect(strings.Repeat(`"eve",`, maxEagerBreadth)+`"ada"`, ``, ``)
	popular := f.inspect(`"eve"`, strings.Repeat(`"bo",`, maxPeople)+`"cy"`, `"dock"`)
	list := func(conditions ...*api.Condition) []uint64 {
		f.Follow()
		s := f.Search(&api.Search{Kind: api.Search_USER_TASKS, Conditions: append(conditions, is(api.FieldState, "CREATED")), Limit: 10})
		require.True(t, s.Step())
		require.Less(t, s.Cost(), 500*time.Microsecond)
		return instancesOf(s.Found().Items)
	}
	require.Equal(t, []uint64{narrow, broad}, list(is(api.FieldAssignee, "ada")))
	require.Equal(t, []uint64{narrow, narrow, popular}, list(is(api.FieldCandidateUser, "cy")))
	require.Equal(t, []uint64{narrow}, list(is(api.FieldCandidateGroup, "dock"), is(api.FieldAssignee, "ada")))
	require.Empty(t, list(is(api.FieldCandidateGroup, "ada")))

	task := f.find(api.Search_USER_TASKS, is(api.FieldInstanceKey, popular))[0].UserTask.Key
	f.must(f.command(&api.Request{Op: &api.Request_AssignUserTask{AssignUserTask: &api.AssignUserTask{UserTaskKey: task, Assignee: "ada"}}}))
	require.Equal(t, []uint64{narrow, broad, popular}, list(is(api.FieldAssignee, "ada")))
}

// Replicas that are charged differently would end an entry's work in different places.
func TestAStepCostsTheSameWhetherOrNotTheViewHasOverflowed(t *testing.T) {
	for name, start := range map[string]func(*fixture) uint64{
		"an indexed variable": func(f *fixture) uint64 {
			f.setIndex(1, true)
			return f.start(order, "", `{"size":"`+strings.Repeat("9", 10_000)+`"}`)
		},
		"a task": func(f *fixture) uint64 {
			f.deployInspections()
			return f.inspect(`"ada"`, ``, ``)
		},
	} {
		loaded := func(overflowed bool) int {
			f := newFixture(t)
			key := start(f)
			for n := range 100 {
				f.setVariables(key, fmt.Sprintf(`{"note":"%01000d"}`, n))
			}
			f.settle()
			f.overflowed = overflowed
			before := f.shard.LoadedBytes()
			f.setVariables(key, `{"note":1}`)
			return f.shard.LoadedBytes() - before
		}
		require.Equal(t, loaded(true), loaded(false), name)
	}
}
