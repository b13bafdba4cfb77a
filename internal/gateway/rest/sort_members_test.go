package rest

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

func showing[Item any](show func(*api.Item) Item) func(*api.Item) reflect.Value {
	return func(item *api.Item) reflect.Value { return reflect.ValueOf(show(item)) }
}

var shownItems = map[api.Search_Kind]func(*api.Item) reflect.Value{
	api.Search_INSTANCES: showing(foundInstanceOf), api.Search_DEFINITIONS: showing(processDefinitionOf),
	api.Search_DECISIONS: showing(decisionDefinitionOf), api.Search_REQUIREMENTS: showing(requirementsOf),
	api.Search_INCIDENTS: showing(incidentOf), api.Search_ELEMENTS: showing(elementOf), api.Search_VARIABLES: showing(variableOf),
	api.Search_TASK_VARIABLES: showing(variableOf), api.Search_EFFECTIVE_TASK_VARIABLES: showing(variableOf),
	api.Search_USER_TASKS: showing(foundTaskOf), api.Search_JOBS: showing(foundJobOf), api.Search_MESSAGE_SUBSCRIPTIONS: showing(subscriptionOf),
	api.Search_CORRELATIONS: showing(correlationOf), api.Search_DECISION_INSTANCES: showing(decisionInstanceOf),
}

// fillAtRandom gives each single field one of a few values, so that some tie and some are null.
func fillAtRandom(random *rand.Rand, m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for at := range fields.Len() {
		field := fields.Get(at)
		n := random.IntN(3)
		switch kind := field.Kind(); {
		case field.IsList() || field.IsMap() || kind == protoreflect.BytesKind || field.Name() == "tenant":
		case kind == protoreflect.MessageKind && depth > 0:
			fillAtRandom(random, m.Mutable(field).Message(), depth-1)
		case kind == protoreflect.StringKind && (field.Name() == "id" || field.Name() == "process_id" || m.Descriptor().Name() == "Wait"):
			m.Set(field, protoreflect.ValueOf([]string{"", "c", api.Qualify("acme", "b")}[n]))
		case kind == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOf([]string{"", "a", "b"}[n]))
		case kind == protoreflect.BoolKind:
			m.Set(field, protoreflect.ValueOf(n == 0))
		case kind == protoreflect.EnumKind:
			m.Set(field, protoreflect.ValueOf(protoreflect.EnumNumber(n)))
		case kind != protoreflect.MessageKind:
			m.Set(field, protoreflect.ValueOf(reflect.ValueOf(n*5).Convert(reflect.TypeOf(field.Default().Interface())).Interface()))
		}
	}
}

func randomItem(random *rand.Rand) *api.Item {
	item := new(api.Item)
	fillAtRandom(random, item.ProtoReflect(), 2)
	documents := []string{`{}`, `{"io.camunda.tool:name":"x","inbound.type":"z"}`, `{"io.camunda.tool:name":"y","inbound.type":"y"}`}
	item.Properties = []byte(documents[random.IntN(3)])
	item.Variable.Value = []byte(documents[random.IntN(3)])
	item.DecisionInstance.Result = []byte(documents[random.IntN(3)])
	item.Place = new(api.Place)
	return item
}

// compareShown relies on times being text of one length and one zone.
func compareShown(a, b reflect.Value) int {
	switch _, isNullable := nullableSchemas[a.Type()]; {
	case isNullable && a.IsZero() && !b.IsZero():
		return 1
	case isNullable && b.IsZero() && !a.IsZero():
		return -1
	case a.CanInt():
		return cmp.Compare(a.Int(), b.Int())
	case a.CanUint():
		return cmp.Compare(a.Uint(), b.Uint())
	case a.Kind() == reflect.Bool:
		return cmp.Compare(map[bool]int{true: 1}[a.Bool()], map[bool]int{true: 1}[b.Bool()])
	}
	return strings.Compare(a.String(), b.String())
}

func TestShardsSortByEachMemberAsItIsShown(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var stored, bare []*api.Item
	for range 60 {
		item := randomItem(random)
		stored = append(stored, item)
		bare = append(bare, api.Unqualified(&api.Response{Result: &api.Response_Found{Found: &api.Found{Items: []*api.Item{item}}}}, "").GetFound().Items[0])
	}
	for kind, show := range shownItems {
		for _, member := range reflect.VisibleFields(show(bare[0]).Type()) {
			name, _, _ := strings.Cut(member.Tag.Get("json"), ",")
			isSortable := !member.Anonymous && member.Type.Kind() != reflect.Slice && member.Type != reflect.TypeFor[Null]()
			require.Equal(t, isSortable, search.CanSort(kind, name), "%v %s", kind, name)
			if !isSortable {
				continue
			}
			order := search.NewOrder(&api.Search{Kind: kind, Sort: []*api.SortField{{Field: name}}})
			for n := 1; n < len(bare); n++ {
				want := compareShown(show(bare[n-1]).FieldByIndex(member.Index), show(bare[n]).FieldByIndex(member.Index))
				require.Equal(t, want, order.Compare(bare[n-1], bare[n]), "%v %s", kind, name)
				require.Equal(t, want, order.Compare(stored[n-1], stored[n]), "%v %s before the gateway", kind, name)
			}
		}
	}
}
