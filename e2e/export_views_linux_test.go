//go:build postgres

package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

const palletSketch = `weigh: serviceTask; job weigh; output net =gross - 1
first: receiveTask; message note =ref
second: receiveTask; message note =ref
boxes: callActivity; call box; each n =[1,2]
hold: intermediateCatchEvent; duration P1D
start -> weigh -> first -> second -> boxes -> hold -> end`

func TestPostgresViewsAgreeWithTheCluster(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	d := c.endpoint(0)
	db := startDatabase(t)
	d.deploySketch("box", "start -> end")
	d.deploySketch("pallet", palletSketch)
	start := func(ref string) rest.Key { return d.startAs("pallet", ref, object{"ref": ref, "note": "none"}) }

	held := start("held")
	for _, variables := range []object{{"note": "one", "first": true}, {"note": "two"}, {"note": "never taken"}} {
		d.must(post(object{"name": "note", "variables": variables}, "/api/v1/instances/%d/messages", held))
	}
	d.must(post(object{"variables": object{"gross": 5}}, "/v2/jobs/%d/completion", d.waitOf(held, "JOB").Key))
	d.waitOf(held, "TIMER")
	failed := start("failed")
	d.must(post(nil, "/v2/jobs/%d/failure", d.waitOf(failed, "JOB").Key))
	d.must(post(nil, "/v2/process-instances/%d/suspension", failed))
	d.must(post(nil, "/v2/process-instances/%d/cancellation", start("cancelled")))

	exporter := c.export(db)
	c.requireExported(db)
	exporter.stop(syscall.SIGTERM)
	for _, key := range d.census() {
		instance := d.instance(key)
		require.Equal(t, []string{fmt.Sprintf("%s %s %d %s %s %d", instance.ProcessDefinitionID, instance.State, instance.ParentProcessInstanceKey,
			instance.StartDate, instance.EndDate, instance.JournalVersion)},
			db.rowsOf(key, "millrace_instances", "process_definition_id", "state", "coalesce(parent_process_instance_key, 0)", asTime("started_at"), asTime("ended_at"), "journal_version"))

		var variables []string
		for name, value := range decode[map[string]json.RawMessage](t, string(instance.Variables)) {
			variables = append(variables, name+" "+string(value))
		}
		require.ElementsMatch(t, variables, db.rowsOf(key, "millrace_variables", "name", "value"))

		var elements []string
		for _, e := range answer[rest.ElementPage](d, post(object{"filter": object{"processInstanceKey": key}}, "/v2/element-instances/search")).Items {
			if e.Type != "MULTI_INSTANCE_BODY" {
				elements = append(elements, fmt.Sprintf("%s %s %s %s", e.ElementID, e.State, e.StartDate, e.EndDate))
			}
		}
		require.ElementsMatch(t, elements, db.rowsOf(key, "millrace_elements", "element_id", "state", asTime("coalesce(started_at, ended_at)"), asTime("ended_at")))
	}
	require.Contains(t, db.rowsOf(held, "millrace_variables", "name", "value"), `note "two"`)
	require.Equal(t, []string{"1"}, db.rowsOf(failed, "millrace_instances", "incidents_raised"))
	require.Subset(t, db.rowsOf(held, "millrace_elements", "element_id", "exact"), []string{"boxes f", "weigh t"})
}

// asTime writes a column as the API does.
func asTime(column string) string {
	return fmt.Sprintf(`coalesce(to_char(%s AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.MS"Z"'), '')`, column)
}

// rowsOf returns some columns of an instance's rows in a view, with spaces between them.
func (db *database) rowsOf(key rest.Key, view string, columns ...string) []string {
	found, err := query[string](db, fmt.Sprintf("SELECT concat_ws(' ', %s) FROM %s WHERE process_instance_key = %d", strings.Join(columns, ", "), view, key))
	require.NoError(db.t, err)
	return found
}

func TestPostgresKeepsToTheTenantsThatItBeganWith(t *testing.T) {
	t.Parallel()
	c := found(t, 1)
	d := c.endpoint(0)
	db := startDatabase(t)
	for _, tenant := range []string{"zenith", "acme"} {
		d.run("tenants", "create", tenant)
		d.run("deploy", "testdata/order.bpmn", "--tenant", tenant)
		require.Contains(t, d.run("start", "order", "--business-id", "o-1", "--tenant", tenant), "order ("+tenant+") version 1")
	}
	exporter := c.export(db, "--tenant", "acme")
	await(t, "the tenant's instance is exported", func() bool { return db.number("SELECT count(*) FROM millrace_instances WHERE tenant_id = 'acme'") == 1 })
	exporter.stop(syscall.SIGTERM)
	require.Equal(t, 1, db.number("SELECT count(*) FROM millrace_instances"))
	require.Contains(t, d.refuses("export", "postgres", "--database", db.url()), "has the events of acme, and this copy reads those of no named tenant")
}
