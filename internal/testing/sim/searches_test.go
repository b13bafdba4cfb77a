package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func searchFor(kind api.Search_Kind, conditions ...*api.Condition) *api.Request {
	return &api.Request{Op: &api.Request_Search{Search: &api.Search{Kind: kind, Conditions: conditions}}}
}

func textIs(field, text string) *api.Condition {
	return &api.Condition{Field: field, Operands: []*api.Operand{{Text: text}}}
}

func keyIs(field string, key uint64) *api.Condition {
	return &api.Condition{Field: field, Operands: []*api.Operand{{Number: int64(key)}}}
}

func TestReadsOfWhatIsDeployedNeverGoBackwards(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			form := w.deploy(&api.Resource{Name: "claim.form", Content: []byte(`{"id": "claim"}`)}).Forms[0].Key
			readForm := func() *api.Request {
				return &api.Request{Op: &api.Request_GetResource{GetResource: &api.GetResource{Kind: api.GetResource_FORM, Key: form}}}
			}
			searchNew := func() *api.Request { return searchFor(api.Search_DEFINITIONS, textIs(api.FieldProcessID, "new")) }

			stale := w.anyNode()
			healthy := w.others(stale)
			heal := w.sever([]*node{stale}, healthy)
			w.sendUntilAnswered(&api.Request{RequestId: "deploy", Op: deployment(sketched("new", "start -> end").Content)}, healthy...)
			deletion := &api.Request_DeleteResource{DeleteResource: &api.DeleteResource{ResourceKey: form}}
			w.sendUntilAnswered(&api.Request{RequestId: "delete", Op: deletion}, healthy...)
			first := w.sendUntilAnswered(searchNew(), healthy...)
			w.must(len(first.GetFound().Items) == 1, "a healthy node finds %v", first)

			for _, req := range []*api.Request{searchNew(), readForm()} {
				_, response := w.exchange(stale, req)
				w.must(response.Code == api.Code_UNAVAILABLE, "a node that is cut off answers %v with %v", req, response)
			}
			heal()
			second := w.sendUntilAnswered(searchNew(), stale)
			w.must(len(second.GetFound().Items) == 1, "the node that was cut off finds %v", second)
			w.must(0 < first.CatalogVersion && first.CatalogVersion <= second.CatalogVersion, "the positions were %d and then %d", first.CatalogVersion, second.CatalogVersion)
			_, response := w.exchange(stale, readForm())
			w.must(response.Code == api.Code_NOT_FOUND, "the deleted form reads as %v", response)
		})
		require.Empty(t, w.failures)
	})
}

func TestSearchesFindWhatHasEnded(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("claim", "review: userTask; with userTask; input note =1\ncheck: scriptTask; script ok =assert(amount, amount != null)\nstart -> review -> check -> end"))
		const refused = -1
		expect := func(items int, kind api.Search_Kind, conditions ...*api.Condition) *api.Found {
			_, response := w.ask(searchFor(kind, conditions...))
			got := len(response.GetFound().GetItems())
			if response.Code == api.Code_INVALID_ARGUMENT {
				got = refused
			}
			w.must(got == items, "the search for %s with %v got %v instead of %d items (-1 is a refusal)", kind, conditions, response, items)
			return response.GetFound()
		}
		do := func(req *api.Request) uint64 {
			req.RequestId = w.fresh("id")
			return w.sendUntilAnswered(req, w.nodes...).Key
		}
		key := do(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "claim"}}})
		instance := keyIs(api.FieldInstanceKey, key)
		active := textIs(api.FieldState, "ACTIVE")

		task := expect(1, api.Search_USER_TASKS, instance).Items[0].UserTask.Key
		expect(0, api.Search_USER_TASKS, textIs(api.FieldAssignee, "nobody"))
		expect(0, api.Search_INCIDENTS)
		expect(0, api.Search_ELEMENTS, instance, textIs(api.FieldElementID, "check"))
		expect(1, api.Search_ELEMENTS, instance, textIs(api.FieldElementID, "start"))

		do(&api.Request{Op: &api.Request_CompleteUserTask{CompleteUserTask: &api.CompleteUserTask{UserTaskKey: task}}})
		expect(1, api.Search_USER_TASKS, instance)
		expect(1, api.Search_USER_TASKS)
		expect(0, api.Search_USER_TASKS, textIs(api.FieldState, "CREATED"))
		expect(0, api.Search_USER_TASKS, textIs(api.FieldAssignee, "nobody"))
		expect(1, api.Search_VARIABLES, keyIs(api.FieldScopeKey, task))
		incident := expect(1, api.Search_INCIDENTS, instance).Items[0].Element.Incident.Key
		expect(0, api.Search_INCIDENTS, textIs(api.FieldErrorType, "JOB_NO_RETRIES"))

		do(&api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: []byte(`{"amount":1}`)}}})
		do(&api.Request{Op: &api.Request_ResolveIncident{ResolveIncident: &api.ResolveIncident{IncidentKey: incident}}})
		w.sleep(time.Second)
		expect(1, api.Search_INSTANCES, instance, textIs(api.FieldState, "COMPLETED"))
		expect(refused, api.Search_INSTANCES, textIs(api.FieldElementID, "review"), textIs(api.FieldState, "COMPLETED"))
		expect(4, api.Search_ELEMENTS, instance)
		expect(4, api.Search_ELEMENTS, textIs(api.FieldProcessID, "claim"))
		expect(1, api.Search_INCIDENTS, instance)
		expect(1, api.Search_INCIDENTS, keyIs(api.FieldIncidentKey, incident))
		expect(1, api.Search_INCIDENTS, textIs(api.FieldState, "RESOLVED"))
		expect(0, api.Search_INCIDENTS, textIs(api.FieldElementID, "review"))
		expect(0, api.Search_INCIDENTS, active)
		expect(0, api.Search_ELEMENTS, instance, active)
		expect(0, api.Search_ELEMENTS, textIs(api.FieldProcessID, "unknown"))
		expect(0, api.Search_VARIABLES, keyIs(api.FieldScopeKey, key), textIs(api.FieldName, "unset"))
	})
	require.Empty(t, w.failures)
}

func TestAJournalThatIsTooLongToSearchIsNamed(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("notes", "start -> read\nread: userTask; with userTask"))
		key := w.sendUntilAnswered(&api.Request{RequestId: "notes", Op: &api.Request_Start{Start: &api.Start{ProcessId: "notes"}}}, w.nodes...).Key
		for n := range 5 {
			set := &api.SetVariables{ScopeKey: key, Variables: fmt.Appendf(nil, `{"note":"%s"}`, strings.Repeat(fmt.Sprint(n), 900_000))}
			w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_SetVariables{SetVariables: set}}, w.nodes...)
		}

		_, response := w.ask(searchFor(api.Search_ELEMENTS))
		found := response.GetFound()
		w.must(len(found.GetItems()) == 1 && slices.Equal(found.PartialInstances, []uint64{key}) && !found.Exact, "a search for all states got %v", response)
		_, response = w.ask(searchFor(api.Search_ELEMENTS, textIs(api.FieldState, "COMPLETED")))
		w.must(response.Code == api.Code_TOO_LARGE, "a search that could find only the past got %v", response)
		_, response = w.ask(searchFor(api.Search_ELEMENTS, textIs(api.FieldState, "ACTIVE")))
		w.must(len(response.GetFound().GetItems()) == 1 && response.GetFound().Exact, "a search for the present got %v", response)
	})
	require.Empty(t, w.failures)
}

func TestAFilterThatIsTooCostlyIsRefused(t *testing.T) {
	t.Parallel()
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.deploy(sketched("notes", "start -> read\nread: userTask; with userTask"))
		var fields []string
		for i := range 100 {
			fields = append(fields, fmt.Sprintf(`"note%d":"%s"`, i, strings.Repeat("x", 9000)))
		}
		start := &api.Start{ProcessId: "notes", Variables: []byte("{" + strings.Join(fields, ",") + "}")}
		w.sendUntilAnswered(&api.Request{RequestId: "notes", Op: &api.Request_Start{Start: start}}, w.nodes...)

		like := func(pattern string) *api.Condition {
			return &api.Condition{Field: api.FieldValue, Operator: api.Condition_LIKE, Operands: []*api.Operand{{Text: pattern}}}
		}
		_, response := w.ask(searchFor(api.Search_VARIABLES, like(`*x"`)))
		w.must(len(response.GetFound().GetItems()) == 100, "one pattern got %s", response.Detail)
		_, response = w.ask(searchFor(api.Search_VARIABLES, slices.Repeat([]*api.Condition{like(`*x"`)}, 32)...))
		w.must(response.Code == api.Code_TOO_LARGE, "32 patterns got %s", response.Code)
	})
	require.Empty(t, w.failures)
}
