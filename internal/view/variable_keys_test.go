package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestARestoreKeepsTheKeysOfVariablesAndUsesNoLostOneAgain(t *testing.T) {
	const inspection = 3
	// keysAfter returns the key of the variable of the first task, and then that of the second.
	keysAfter := func(restores int) (first, second uint64) {
		f := newFixture(t)
		f.deploy(inspection, "inspection", bpmntest.Sketch("inspection", `
			look: serviceTask; job look; input pallet =1
			ship: serviceTask; job ship; input pallet =2
			start -> look -> ship`))
		instance := f.start(inspection, "", `{}`)
		for range restores {
			f.restore()
			f.settle()
		}
		first = f.find(api.Search_VARIABLES)[0].Variable.Key
		f.complete(f.jobs(instance)[0])
		second = f.find(api.Search_VARIABLES)[0].Variable.Key
		require.Equal(t, "2", string(f.find(api.Search_VARIABLES, is(api.FieldVariableKey, second))[0].Variable.Value))
		return first, second
	}
	kept, lost := keysAfter(0)
	used := []uint64{lost}
	for _, restores := range []int{1, 2} {
		first, second := keysAfter(restores)
		require.Equal(t, kept, first)
		require.NotContains(t, used, second)
		used = append(used, second)
	}
}
