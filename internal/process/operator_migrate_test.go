package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

const refundable = `pay: task; undo refund
refund: serviceTask; job refund; handler
think: serviceTask; job think
back: intermediateThrowEvent; compensate
start -> pay -> think -> back`

// migrationBy takes mappings of the form source=target.
func migrationBy(pairs ...string) *api.Migrate {
	m := &api.Migrate{DefinitionKey: 1}
	for _, pair := range pairs {
		source, target, _ := strings.Cut(pair, "=")
		m.Mappings = append(m.Mappings, &api.ElementMapping{SourceId: source, TargetId: target})
	}
	return m
}

func TestAMigrationOfOnlyTheActiveElementsKeepsCompensations(t *testing.T) {
	for model, handlers := range map[string]int{
		refundable: 1, strings.Replace(refundable, "pay: task", "pay: task; each x =[1]", 1): 1, fmt.Sprintf(trips, ""): 7,
	} {
		h, _ := started(t, model, "")
		h.targets = []*bpmn.Process{sketch(t, "new: task\nstart -> new\n"+model)}
		h.must(request((*Runner).Migrate, migrationBy("think=think")))
		h.must(end(h.jobs()[0], nil))
		require.Len(t, h.handlers(), handlers)
	}
}

func TestACompensationIsDroppedOnlyOnRequest(t *testing.T) {
	renamed := strings.ReplaceAll(refundable, "pay", "charge")
	bare := "pay: task\nthink: serviceTask; job think\nstart -> pay -> think"
	for _, c := range []struct {
		target, mappings string
		refused          bool
		handlers         int
	}{
		{renamed, "", true, 0},
		{bare, "", true, 0},
		{bare, "pay=pay", true, 0},
		{refundable, "start=pay", true, 0},
		{renamed, "pay=charge", false, 1},
		{renamed, "pay-undo=charge-undo", false, 1},
		{bare, "pay-undo=", false, 0},
		{refundable, "pay=pay pay-undo=", false, 0},
	} {
		h, _ := started(t, refundable, "")
		h.targets = []*bpmn.Process{sketch(t, c.target)}
		_, refusal := h.do(request((*Runner).Migrate, migrationBy(strings.Fields("think=think "+c.mappings)...)))
		require.Equal(t, c.refused, refusal != nil, "%v: %v", c, refusal)
		if c.refused {
			require.Contains(t, refusal.Detail, `"pay-undo"`)
			continue
		}
		h.must(end(h.jobs()[0], nil))
		require.Len(t, h.handlers(), c.handlers, "%v", c)
	}
}

func TestMappingWhatIsUnchangedJournalsOnlyWhatTheInstanceNeeds(t *testing.T) {
	short.Skip(t)
	model := refundable + "\nlate: boundaryEvent; on think; duration P1D\nstale: boundaryEvent; on think; duration P2D\nt0: task\nback -> t0"
	for n := range 1200 {
		model += fmt.Sprintf("\nt%d: task\nt%d -> t%[1]d", n+1, n)
	}
	h, _ := started(t, model, "")
	h.targets = []*bpmn.Process{sketch(t, model)}
	migration := migrationBy("stale=")
	migration.MapUnchanged = true
	var seen []string
	for _, e := range h.must(request((*Runner).Migrate, migration)) {
		seen = append(seen, e.Type+" "+e.ElementId+string(e.Variables))
	}
	require.Equal(t, []string{"WAIT_CLOSED stale", `INSTANCE_MIGRATED {"stale":"","think":"think","late":"late","pay-undo":"pay-undo"}`, "TIMER_SCHEDULED stale"}, seen)
	h.must(end(h.jobs()[0], nil))
	require.Len(t, h.handlers(), 1)
}
