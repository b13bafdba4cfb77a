//go:build postgres

package e2e

import (
	"encoding/json"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestPostgresDropsTheDataOfAnErasedInstanceWheneverItReads(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	d := c.endpoint(0)
	db := startDatabase(t)
	d.deploySketch("box", "wait: receiveTask; message note =email\nstart -> wait")
	d.deploySketch("pallet", "call: callActivity; call box\nstart -> call")
	start := func(email string) rest.Key { return d.startAs("pallet", "", object{"email": email}) }
	spared := start("bob@example.com")
	erased := []rest.Key{start("ada@example.com")}
	e := c.export(db)
	c.requireExported(db)
	e.stop(syscall.SIGTERM)
	db.run("INSERT INTO millrace_lost_events SELECT * FROM millrace_events")
	erased = append(erased, start("ada@example.com"))
	for _, key := range erased {
		d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
		d.must(post(nil, "/v2/process-instances/%d/deletion", key))
	}

	e = c.export(db)
	await(t, "the erasures are exported", func() bool {
		return db.number("SELECT count(*) FROM millrace_erasures WHERE state = 'TERMINATED'") == 4
	})
	e.stop(syscall.SIGTERM)
	require.Equal(t, 4, db.number("SELECT count(*) FROM millrace_instances WHERE state = 'TERMINATED' AND erased_at >= ended_at"))
	require.Equal(t, 2, db.number("SELECT count(*) FROM millrace_instances WHERE state = 'ACTIVE' AND erased_at IS NULL"))
	require.Equal(t, 4, db.number("SELECT sum(terminated)::int FROM millrace_daily"))
	require.Equal(t, 2, db.number("SELECT count(*) FROM millrace_elements WHERE state = 'ACTIVE'"))
	require.Equal(t, []string{`email "bob@example.com"`}, db.rowsOf(spared, "millrace_variables", "name", "value"))
	for _, table := range []string{"millrace_events", "millrace_lost_events"} {
		rows, err := query[string](db, "SELECT whole::text FROM "+table+" AS whole")
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(rows), "ada@")
	}
}

// The first release could give a message back to the inbox, ahead of those that were there.
func TestPostgresFoldsAMessageThatTheFirstReleaseReturned(t *testing.T) {
	t.Parallel()
	db := startDatabase(t)
	const received, consumed, returned = "MESSAGE_RECEIVED", "MESSAGE_CONSUMED", "MESSAGE_RETURNED"
	var types []string
	for _, step := range []struct{ event, note string }{
		{received, "1"}, {received, "2"}, {returned, "3"}, {consumed, "3"}, {consumed, "1"},
		{returned, "4"}, {returned, "5"}, {received, "6"}, {consumed, "5"}, {consumed, "4"}, {consumed, "2"}, {consumed, "6"},
	} {
		types = append(types, step.event)
		page := pageOf(len(types), step.event)
		e := &page.Events[0]
		e.Name = "note"
		if step.event == received {
			e.ElementID = ""
		}
		if step.event != consumed {
			e.Variables = json.RawMessage(`{"note":` + step.note + "}")
			e.Local = true
		}
		require.NoError(t, exportPage(boundedContext(t), db.url(), page))
		if step.event == consumed {
			require.Equal(t, []string{step.note}, db.rowsOf(1, "millrace_variables", "value"), types)
		}
	}
}
