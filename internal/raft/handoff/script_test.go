package handoff

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// A world is one of each of the package's machines. The participants are nodes 1 and 2.
type world struct {
	now         time.Duration
	term        uint64
	decision    Decision
	coordinator Coordinator
	participant Participant
	local       Local
	birth       Birth
	// delayed is the round that a report on its way answers.
	delayed Round
}

// Each case of a script has one event on a line, and then what the machines answered.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			w := &world{now: time.Minute, term: 1, local: Local{CanReceive: true, CaughtUp: true}}
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				if answer := w.step(t, strings.Fields(line)); answer != "" {
					fmt.Fprintln(&out, answer)
				}
			}
			return out.String()
		})
	})
}

func (w *world) step(t *testing.T, words []string) (answer string) {
	defer func() {
		if cause := recover(); cause != nil {
			answer = fmt.Sprint("panic: ", cause)
		}
	}()
	number := func(i int) uint64 {
		n, err := strconv.ParseUint(words[i], 10, 64)
		require.NoError(t, err)
		return n
	}
	switch words[0] {
	case "after":
		d, err := time.ParseDuration(words[1])
		require.NoError(t, err)
		w.now += d

	case "term":
		w.term = number(1)
	case "report":
		stages := map[string]Stage{"stalled": Stalled, "copying": Copying, "current": Current, "ready": Ready}
		require.Contains(t, stages, words[2])
		w.coordinator.OnReport(w.now, w.term, number(1), stages[words[2]], w.coordinator.Round())
	case "copy-for", "stall-for":
		d, err := time.ParseDuration(words[1])
		require.NoError(t, err)
		for end := w.now + d; w.now < end; {
			w.now += ReportTTL
			stage := Stalled
			if words[0] == "copy-for" {
				stage = Copying
				w.coordinator.OnCopying(w.now)
			}
			w.coordinator.OnReport(w.now, w.term, 1, Ready, w.coordinator.Round())
			w.coordinator.OnReport(w.now, w.term, 2, stage, w.coordinator.Round())
		}
	case "send-ready":
		w.delayed = w.coordinator.Round()
	case "deliver-ready":
		w.coordinator.OnReport(w.now, w.term, number(1), Ready, w.delayed)
	case "tick", "tick-during-backup":
		action, stalled := w.coordinator.Tick(w.now, w.term, []uint64{1, 2}, words[0] == "tick")
		if len(stalled) > 0 {
			return fmt.Sprint(action, " ", stalled)
		}
		return action.String()
	case "proposed":
		w.coordinator.OnProposed()
	case "apply-seal", "apply-abandon":
		entry := Decision{Group: 7, Move: number(1), Sealed: words[0] == "apply-seal"}.Encode()
		counts := w.decision.Apply(DecodeDecision(entry))
		return fmt.Sprintf("counts=%t sealed=%t", counts, w.decision.Sealed)

	case "applied":
		w.local.Applied = number(1)
	case "checkpointed":
		w.local.Checkpointed = number(1)
	case "fall-behind":
		w.local.CaughtUp = false
		w.local.Advancing = words[1] == "advancing"
	case "checkpoint-request":
		return fmt.Sprint("write=", w.participant.OnCheckpointRequest(w.now, w.local))
	case "stage":
		return w.participant.Stage(w.now, w.local).String()

	case "begin-fork":
		w.birth.BeginFork()
	case "begin-install":
		w.birth.BeginInstall()
	case "install-failed":
		w.birth.OnInstallFailed()
	case "end-fork":
		w.birth.EndFork()
	case "birth":
		return fmt.Sprintf("may-fork=%t needs-parent=%t", w.birth.MayFork(), w.birth.Forking())
	case "message":
		return fmt.Sprint("buffered=", w.birth.Buffer(number(1), nil))
	case "birth-ticks":
		replay := false
		for range number(1) {
			replay = w.birth.Tick()
		}
		return fmt.Sprint("replay=", replay)
	case "replay":
		var senders []uint64
		for _, m := range w.birth.TakeBuffered() {
			senders = append(senders, m.From)
		}
		return fmt.Sprint("from ", senders)
	default:
		t.Fatalf("unknown event %q", words)
	}
	return ""
}
