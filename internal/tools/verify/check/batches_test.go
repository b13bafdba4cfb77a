package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// batch has an operation that modifies the instance before it, and not the one after it.
func (s script) batch() {
	s.start(190_000, 990, "draftee", record.Request{Box: "cohort"})
	s.send(190_100, "draft", record.Request{Op: record.Batch, Process: "draftee", Box: "cohort"}, 200, 7777)
	s.start(190_200, 991, "draftee", record.Request{Box: "cohort"})
	s.modify(990)
	s.Statuses = append(s.Statuses, &record.Status{Exchange: exchange(191_000, 200), Op: record.Batch, Key: 7777, Complete: true, Delivered: 1})
}

func (s script) modify(key record.Key) { s.log(190_300, key, record.InstanceModified, "", "") }

func TestABatchOperationIsHeldToItsInstances(t *testing.T) {
	for name, plant := range map[string]func(script){
		"it misses one":          func(s script) { s.truncate(990, 2) },
		"it changes a latecomer": func(s script) { s.modify(991) },
		"it changes a stranger":  func(s script) { s.modify(31) },
		"it was refused":         func(s script) { s.call("draft").Status = 409 },
	} {
		s := clean()
		plant(s)
		require.Contains(t, broken(s), "batch-changes-each-once", name)
	}
}

func TestABatchOperationIsHeldToItsCount(t *testing.T) {
	for _, count := range []int{0, 2} {
		s := clean()
		s.status(7777).Delivered = count
		require.Equal(t, []string{"batch-ends-with-true-count"}, broken(s))
	}
}

func TestABatchOperationsTotalIsALowerBound(t *testing.T) {
	s := clean()
	s.status(7777).Total = 2
	require.Equal(t, []string{"batch-ends-with-true-count"}, broken(s))
}
