package gateway

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A fieldPath leads from a request to one of its scalar fields, through the first item of each list.
type fieldPath []protoreflect.FieldDescriptor

func (p fieldPath) leaf() protoreflect.FieldDescriptor { return p[len(p)-1] }

func (p fieldPath) name() string {
	return strings.TrimPrefix(string(p.leaf().FullName()), "millrace.v1.")
}

func pathsIn(m protoreflect.MessageDescriptor, above fieldPath) (paths []fieldPath) {
	for n := range m.Fields().Len() {
		f := m.Fields().Get(n)
		path := append(slices.Clone(above), f)
		if f.Message() == nil || f.IsMap() || f.Message().Fields().Len() == 0 {
			paths = append(paths, path)
		} else if !slices.Contains(above, f) {
			paths = append(paths, pathsIn(f.Message(), path)...)
		}
	}
	return paths
}

// holder returns the message that has the path's last field, and makes it if need be.
func (p fieldPath) holder(req *api.Request) protoreflect.Message {
	m := req.ProtoReflect()
	for _, f := range p[:len(p)-1] {
		if !f.IsList() {
			m = m.Mutable(f).Message()
			continue
		}
		list := m.Mutable(f).List()
		if list.Len() == 0 {
			list.AppendMutable()
		}
		m = list.Get(0).Message()
	}
	return m
}

func (p fieldPath) set(req *api.Request, value func(protoreflect.FieldDescriptor) protoreflect.Value) {
	m := p.holder(req)
	switch f := p.leaf(); {
	case f.IsMap():
		m.Mutable(f).Map().Set(value(f.MapKey()).MapKey(), value(f.MapValue()))
	case f.Message() != nil:
		m.Set(f, m.NewField(f))
	case f.IsList():
		m.Clear(f)
		m.Mutable(f).List().Append(value(f))
	default:
		m.Set(f, value(f))
	}
}

func scalar(f protoreflect.FieldDescriptor, text string, number int64) protoreflect.Value {
	switch f.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(text)
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte(text))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number >> 32))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(float64(number))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind:
		return protoreflect.ValueOfInt32(int32(number >> 32))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(number >> 32))
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOfInt64(number)
	default:
		return protoreflect.ValueOfUint64(uint64(number))
	}
}

func harmless(f protoreflect.FieldDescriptor) protoreflect.Value {
	if f.Kind() == protoreflect.BytesKind {
		return protoreflect.ValueOfBytes([]byte(`{"a":1}`))
	}
	return scalar(f, "a", 1<<32+1)
}

// A recorder is an engine that keeps the request which has reached it.
type recorder struct{ got *api.Request }

func (r *recorder) Submit(_ context.Context, req *api.Request, _ func(*api.Response)) { r.got = req }

// passed returns what the engine gets of a request, or nil.
func passed(req *api.Request) *api.Request {
	engine := new(recorder)
	Checked(engine).Submit(context.Background(), proto.CloneOf(req), func(*api.Response) {})
	return engine.got
}

// A random request is seldom a valid batch operation.
func validBatch() *api.Request {
	filter := []*api.Condition{{Field: api.FieldState, Operands: []*api.Operand{{Text: "ACTIVE"}}}}
	return &api.Request{Op: &api.Request_CreateBatch{CreateBatch: &api.BatchPlan{Type: api.BatchPlan_CANCEL_PROCESS_INSTANCE, Conditions: filter}}}
}

// passesExtreme reports whether the engine gets a field unchanged if it has an extreme of its type.
func (p fieldPath) passesExtreme(req *api.Request) bool {
	extremes := []int64{-1}
	if kind := p.leaf().Kind(); kind == protoreflect.Int64Kind || kind == protoreflect.Sint64Kind {
		extremes = append(extremes, math.MaxInt64)
	}
	return slices.ContainsFunc(extremes, func(extreme int64) bool {
		p.set(req, func(f protoreflect.FieldDescriptor) protoreflect.Value { return scalar(f, noText, extreme) })
		got := passed(req)
		return got != nil && p.holder(got).Has(p.leaf()) && p.holder(got).Get(p.leaf()).Equal(p.holder(req).Get(p.leaf()))
	})
}

var noText = strings.Repeat("\xff", 20_000)

// A field that is added to a request fails this test until the gateway checks, clears or refuses it, or freeFields lists it.
// Each is tried with the extremes of its type, in random requests that are otherwise harmless.
func TestEveryFieldOfARequestIsCheckedClearedOrRefused(t *testing.T) {
	all := pathsIn(new(api.Request).ProtoReflect().Descriptor(), nil)
	pathsOf := map[protoreflect.Name][]fieldPath{}
	for _, path := range all {
		pathsOf[path[0].Name()] = append(pathsOf[path[0].Name()], path)
	}
	refused := maps.Clone(pathsOf)
	unchecked := map[string]bool{}
	for _, path := range all {
		op := path[0].Name()
		random := rand.New(rand.NewPCG(uint64(path[0].Number()), uint64(path.leaf().Number())))
		for range 100 {
			req := validBatch()
			share := 2 * math.Pow(random.Float64(), 3)
			for _, other := range pathsOf[op] {
				if random.Float64() < share/float64(max(1, len(other)-1)) {
					other.set(req, harmless)
				}
			}
			path.set(req, harmless)
			if passed(req) != nil {
				delete(refused, op)
			}
			if path.passesExtreme(req) && !slices.Contains(strings.Fields(freeFields), path.name()) {
				unchecked[path.name()] = true
			}
		}
	}
	require.Empty(t, strings.Join(slices.Sorted(maps.Keys(unchecked)), " "))
	onlyFromNodes := []protoreflect.Name{"store_document", "get_document", "delete_document", "list_discards", "forget_discard", "choose_store"}
	require.ElementsMatch(t, onlyFromNodes, slices.Collect(maps.Keys(refused)), "no field of these operations has been tried")
}

// freeFields may have any value, whoever sends them.
const freeFields = flags + opaqueNumbers + cursors + judgedByTheEngine

const flags = `
	ActivateJobs.accepts_packed ActivateJobs.with_lease AdHocInstruction.cancel_remaining AdHocInstruction.complete
	BatchPlan.follows_definition BatchPlan.map_unchanged BatchPlan.skip_listeners Operand.rounded_up Receiver.if_migrated
	AssignUserTask.only_if_unassigned Cancel.skip_listeners DeleteResource.accept_repeats Deploy.accept_repeats Drain.cancel
	GetDefinition.with_status GetInstance.brief GetInstance.wait_states GetTenants.cached IndexVariable.drop Migrate.map_unchanged
	Publish.is_copy Publish.needs_receiver Publish.no_renewal Publish.only_receivers
	ReadFeed.accept_loss ReadFeed.accept_repeats ReadFeed.provenance Receiver.excluded Receiver.has_copy Receiver.lends
	Request.begin_backup Request.caller_renews Request.get_cluster Request.probably_new ResolveIncident.give_retry
	SaveTenant.exists SaveTenant.only_quota Search.by_end Search.explain Search.inventory Search.newest_first Search.only_passed_over
	Search.tally Search.truncate Search.without_children SetClusterVariable.exists SetClusterVariable.global SetVariables.local
	SortField.descending Suspend.resume SuspendProcess.include_instances SuspendProcess.resume TaskVerdict.denied
`

// These are only compared.
const opaqueNumbers = `
	ActivateJobs.holder CompleteUserTask.expected_assignee GetJournal.history Publish.input Publish.record Publish.renews Publish.same_id Publish.taking
	Receiver.alternatives Receiver.connector Receiver.from_version Receiver.since_version Receiver.until_version
	Operand.number Request.tag Search.min_catalog_version Search.passed_over
`

// A cursor that no answer gave selects some other page, or none.
const cursors = `
	FeedCursor.cluster FeedCursor.events FeedCursor.kept FeedCursor.setbacks FeedCursor.steps
	Place.by_end Place.ended_at Place.key Place.name Place.rank Place.returned Place.sort_fields Place.started_at
	Progress.change Progress.cluster Progress.kept Progress.setbacks
`

const judgedByTheEngine = `
	ActivateJobs.request_timeout GetResource.kind ListInstances.limit MoveTimer.due_at Quota.stored_bytes Resource.content SortField.field
	StatisticsQuery.from StatisticsQuery.to UpdateJob.priority
`
