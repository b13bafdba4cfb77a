package process

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// A storedInstance is what the interpreter of cluster version 1 wrote.
type storedInstance struct {
	Name, Model                           string
	Now                                   int64
	Journal, Snapshot, Core, ReplayOffset []byte
	// Rows go with Core.
	Rows []storedRow
	// Paths has the variables that the host kept.
	Paths map[uint64][][]byte
	// State describes the instance, and Outcome what that interpreter made of it without further input.
	State, Outcome []string
}

type storedRow struct {
	Key   PageKey
	Value []byte
}

// outcome describes an instance without the IDs and keys that a pause changes.
func outcome(inst *Instance) []string {
	show := func(doc []byte) string {
		var all []string
		for name, value := range variables.All(doc) {
			all = append(all, fmt.Sprintf("%s=%.200s", name, value))
		}
		slices.Sort(all)
		return fmt.Sprint(all)
	}
	lines := []string{fmt.Sprint("instance ", inst.ShownState(), show(inst.Variables(nil)))}
	for _, t := range inst.tokens {
		lines = append(lines, fmt.Sprint("token ", t.element.ID, " ", t.incident != nil, show(t.variables.document()), len(t.joined)))
	}
	for _, w := range inst.waits {
		lines = append(lines, fmt.Sprint("wait ", w.element.ID, " ", w.Kind, " ", w.Name))
	}
	for name, messages := range inst.inbox {
		for i, m := range messages {
			lines = append(lines, fmt.Sprintf("inbox %q %d %s", name, i, show(m.variables)))
		}
	}
	slices.Sort(lines)
	return lines
}

// storedInstances reads the corpus, which is frozen. It has one JSON object on each line.
func storedInstances(t *testing.T) (all []storedInstance) {
	file, err := os.Open("testdata/version1.jsonl.gz")
	require.NoError(t, err)
	defer file.Close()
	lines, err := gzip.NewReader(file)
	require.NoError(t, err)
	for decoder := json.NewDecoder(lines); decoder.More(); {
		var s storedInstance
		require.NoError(t, decoder.Decode(&s))
		all = append(all, s)
	}
	return all
}

// load returns a harness whose instance comes from the snapshot, and whose copies come from the journal.
func (s storedInstance) load(t *testing.T) *harness {
	h := newHarness(t, sketch(t, s.Model))
	h.runner.Limits.Run = 20 * StepWork
	h.now = s.Now
	maps.Copy(h.paths, s.Paths)
	h.live = h.blank()
	h.live = h.restore(s.Snapshot)
	h.follow(s.Journal)
	h.replayOffset = s.ReplayOffset
	for w := range h.live.Waits() {
		h.open[w.ID] = exported(w)
	}
	return h
}

func TestInstancesOfVersion1LoadAndRunToTheirEnd(t *testing.T) {
	short.Skip(t)
	for _, s := range storedInstances(t) {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			h := s.load(t)
			require.Equal(t, s.State, outcome(h.live))
			h.checkState()
			pages := &memoryPages{rows: map[PageKey]string{}}
			for _, row := range s.Rows {
				pages.Put(row.Key, row.Value)
			}
			opened, err := Open(testKey, h.model, s.Core, pages)
			require.NoError(t, err)
			require.Equal(t, h.live.Snapshot(), opened.Snapshot())
			require.Equal(t, counts(h.live), counts(opened))

			h.do(suspend(true))
			h.catchUp()
			require.Empty(t, h.live.backlog.results)
			h.checkHistory()
			if s.Outcome == nil { // Its run had no end.
				require.True(t, h.live.hadIncident)
			} else {
				require.Equal(t, s.Outcome, outcome(h.live), "the outcome")
			}
		})
	}
}

func TestAnInstanceWithABacklogCanBeCancelledButNotModified(t *testing.T) {
	for _, s := range storedInstances(t) {
		if h := s.load(t); h.live.Suspended() && !h.live.backlog.empty() {
			h.refuses(request((*Runner).Modify, &api.Modify{}), api.Code_INVALID_STATE)
			for h.live.State == api.State_ACTIVE { // A second cancellation skips the listeners.
				h.must(cancel)
			}
		}
	}
}

func TestTheCorpusHasEveryEventThatOnlyVersion1Wrote(t *testing.T) {
	unseen := []eventKind{
		resultResumed, resultsDiscarded, variablesPostponed, interruptionPostponed, publicationConsumed,
		variablesKept, publicationExpired, messageReturned, executionCaughtUp,
	}
	for _, s := range storedInstances(t) {
		for c := New(testKey, sketch(t, s.Model)).cursor(s.Journal, 1); c.more(); {
			require.NoError(t, c.advance())
			unseen = slices.DeleteFunc(unseen, func(kind eventKind) bool { return kind == c.event.kind })
		}
	}
	require.Empty(t, unseen)
}
