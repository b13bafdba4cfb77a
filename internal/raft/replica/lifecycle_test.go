package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// Each line of a script is one event on the control loop:
//
//	to STATE     a transition
//	begin NAME   work for the open store begins on another loop
//	finish NAME  its result arrives
func TestLifecycleScripts(t *testing.T) {
	states := map[string]replicaState{}
	for s := stateOpening; s <= stateRemoved; s++ {
		states[s.String()] = s
	}
	datadriven.RunTest(t, "testdata/lifecycle", func(t *testing.T, d *datadriven.TestData) string {
		var l lifecycle
		var out strings.Builder
		work := map[string]uint64{}
		for line := range strings.Lines(d.Input) {
			event, name, _ := strings.Cut(strings.TrimSpace(line), " ")
			switch event {
			case "to":
				require.Contains(t, states, name)
				if err := l.transition(states[name]); err != nil {
					fmt.Fprintln(&out, err)
				}
			case "begin":
				work[name] = l.generation
			case "finish":
				require.Contains(t, work, name)
				fmt.Fprintf(&out, "%s accepted=%t\n", name, l.accepts(work[name]))
			default:
				t.Fatalf("unknown event %q", line)
			}
		}
		fmt.Fprintf(&out, "%v reconciled=%t\n", l.state, l.logReconciled())
		return out.String()
	})
}
