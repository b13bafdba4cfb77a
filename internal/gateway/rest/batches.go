package rest

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func erase(c *call, _ *emptyRequest) *api.Request {
	return &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: c.path("key")}}}
}

type batchRequest struct {
	Filter   instanceFilter `json:"filter" doc:"As in a search of instances. Neither it nor any part of it may be empty or null."`
	EndedAgo *int64         `json:"endedAgo,omitempty" doc:"The age in milliseconds from which filter.endDate was worked out. A repeat is then compared by this, and keeps the first request's date."`
}

type batchCancellationRequest struct {
	batchRequest
	cancellationRequest
}

type batchMigrationRequest struct {
	batchRequest
	MigrationPlan migrationRequest `json:"migrationPlan"`
}

type batchModificationRequest struct {
	batchRequest
	MoveInstructions []mappingInstruction `json:"moveInstructions"`
}

// plan differs from a search in one way. A search passes over most of what is empty, because generated clients send that for the members
// that they do not use. Here that would widen what is changed whenever a client's own list or value happens to be empty.
func (b *batchRequest) plan(c *call, kind api.BatchPlan_Type) *api.BatchPlan {
	f := maps.Clone(b.Filter)
	var placeholders []string
	if c.isFromJavaClient() {
		placeholders = javaInnerPlaceholders
		maps.DeleteFunc(f, func(field string, member json.RawMessage) bool {
			return slices.Contains(javaPlaceholders, field) && string(member) == "[]"
		})
		if len(f) == 0 {
			c.invalid("the filter is empty, or has only empty lists: give it a condition")
		}
	}
	for _, field := range slices.Sorted(maps.Keys(f)) {
		if hasEmptyPart(f[field], placeholders) {
			c.invalid("filter.%.40s is empty, or a part of it is: give it a value, or leave it out if it is not meant to narrow the operation", field)
		}
	}
	plan := &api.BatchPlan{Type: kind, EndedAgo: b.EndedAgo}
	plan.Conditions = c.conditions(plan.Selects(), f)
	if kind == api.BatchPlan_DELETE_PROCESS_INSTANCE && c.isFromJavaClient() && !slices.ContainsFunc(plan.Conditions, namesInstances) {
		c.invalid("an erasure cannot be undone, and Camunda's Java client sends an empty list like no list, which would widen it: " +
			"search first and name the instances in filter.processInstanceKey, or send the filter with another client")
	}
	return plan
}

func namesInstances(c *api.Condition) bool {
	return c.Field == api.FieldInstanceKey && c.Operator == api.Condition_IN && len(c.Operands) > 0
}

// javaClient begins the User-Agent of Camunda's Java client. That client cannot leave out a list that its caller does not use,
// and writes an empty one as a placeholder.
const javaClient = "camunda-client-java/"

func (c *call) isFromJavaClient() bool { return strings.HasPrefix(c.r.UserAgent(), javaClient) }

// The Java client writes placeholders for these members of a filter, and for these inside an alternative or a comparison.
var (
	javaPlaceholders      = []string{"variables", api.FieldTags, api.FieldOr}
	javaInnerPlaceholders = []string{"variables", api.FieldTags, "$in", "$notIn"}
)

// hasEmptyPart reports whether valid JSON has null, or an empty string, list or object, at any depth.
// An empty list under one of the placeholders' names counts as absent, so an object that has nothing else is empty.
func hasEmptyPart(member json.RawMessage, placeholders []string) bool {
	decoder := json.NewDecoder(bytes.NewReader(member))
	decoder.UseNumber()
	justOpened := false
	for {
		token, err := decoder.Token()
		name, _ := token.(string)
		switch {
		case err != nil:
			return false
		case slices.Contains(placeholders, name) && bytes.HasPrefix(member[decoder.InputOffset():], []byte(":[]")):
			_ = decoder.Decode(new(json.RawMessage)) // That is the empty list.
		case token == nil, token == "", justOpened && (token == json.Delim(']') || token == json.Delim('}')):
			return true
		default:
			justOpened = token == json.Delim('[') || token == json.Delim('{')
		}
	}
}

func mappingsOf(instructions []mappingInstruction) []*api.ElementMapping {
	return list(instructions, func(m mappingInstruction) *api.ElementMapping {
		return &api.ElementMapping{SourceId: m.SourceElementID, TargetId: m.TargetElementID}
	})
}

func createBatch(plan *api.BatchPlan) *api.Request {
	return &api.Request{Op: &api.Request_CreateBatch{CreateBatch: plan}}
}

func filterBatch(kind api.BatchPlan_Type) func(*call, *batchRequest) *api.Request {
	return func(c *call, b *batchRequest) *api.Request { return createBatch(b.plan(c, kind)) }
}

func resolveIncidentsOfInstance(c *call, _ *emptyRequest) *api.Request {
	return createBatch(&api.BatchPlan{Type: api.BatchPlan_RESOLVE_INCIDENT, Conditions: []*api.Condition{c.withDescendants()}, ForInstance: c.path("key")})
}

func cancelBatch(c *call, b *batchCancellationRequest) *api.Request {
	plan := b.plan(c, api.BatchPlan_CANCEL_PROCESS_INSTANCE)
	plan.SkipListeners = b.SkipListeners
	return createBatch(plan)
}

func migrateBatch(c *call, b *batchMigrationRequest) *api.Request {
	plan := b.plan(c, api.BatchPlan_MIGRATE_PROCESS_INSTANCE)
	plan.DefinitionKey = uint64(b.MigrationPlan.TargetProcessDefinitionKey)
	plan.Mappings = mappingsOf(b.MigrationPlan.MappingInstructions)
	plan.MapUnchanged = b.MigrationPlan.MapUnchanged
	return createBatch(plan)
}

func modifyBatch(c *call, b *batchModificationRequest) *api.Request {
	plan := b.plan(c, api.BatchPlan_MODIFY_PROCESS_INSTANCE)
	plan.Mappings = mappingsOf(b.MoveInstructions)
	return createBatch(plan)
}

type batchJobUpdateRequest struct {
	Filter    jobFilter      `json:"filter" doc:"As in a search of jobs. Neither it nor any part of it may be empty or null."`
	Changeset batchChangeset `json:"changeset"`
}

type batchChangeset struct {
	Retries  int32       `json:"retries,omitempty"`
	Priority *int32      `json:"priority,omitempty"`
	Timeout  unsupported `json:"timeout"`
}

func updateJobsBatch(c *call, b *batchJobUpdateRequest) *api.Request {
	plan := (&batchRequest{Filter: instanceFilter(b.Filter)}).plan(c, api.BatchPlan_UPDATE_JOB)
	plan.Retries = b.Changeset.Retries
	plan.Priority = b.Changeset.Priority
	return createBatch(plan)
}

// BatchCreated answers the creation of a batch operation.
type BatchCreated struct {
	BatchOperationKey  Key    `json:"batchOperationKey"`
	BatchOperationType string `json:"batchOperationType" doc:"CANCEL_PROCESS_INSTANCE, RESOLVE_INCIDENT, MIGRATE_PROCESS_INSTANCE, MODIFY_PROCESS_INSTANCE, SUSPEND_PROCESS_INSTANCE, RESUME_PROCESS_INSTANCE, DELETE_PROCESS_INSTANCE or UPDATE_JOB."`
}

func batchCreatedOf(resp *api.Response) BatchCreated { return batchReply(resp).BatchCreated }

type batchPreviewRequest struct {
	batchRequest
	cancellationRequest
	suspensionRequest
	BatchOperationType string               `json:"batchOperationType"`
	MigrationPlan      migrationRequest     `json:"migrationPlan,omitzero"`
	MoveInstructions   []mappingInstruction `json:"moveInstructions,omitempty"`
}

// previewLimit is how many instances a preview counts one by one, where the index cannot count them.
const previewLimit = 1000

func previewBatch(c *call, b *batchPreviewRequest) *api.Request {
	plan := b.plan(c, api.BatchPlan_Type(api.BatchPlan_Type_value[b.BatchOperationType]))
	if plan.Type == api.BatchPlan_UNSPECIFIED {
		c.invalid("batchOperationType is %.40q: give one such as CANCEL_PROCESS_INSTANCE or RESOLVE_INCIDENT", b.BatchOperationType)
	}
	plan.DefinitionKey = uint64(b.MigrationPlan.TargetProcessDefinitionKey)
	plan.Mappings = mappingsOf(b.MoveInstructions)
	plan.HoldBefore = b.HoldBefore
	c.r = c.r.WithContext(gateway.AsWriter(c.r.Context()))
	if plan.Type == api.BatchPlan_MIGRATE_PROCESS_INSTANCE && plan.DefinitionKey != 0 {
		plan.Conditions = append(plan.Conditions, c.inTenantOf(plan.DefinitionKey))
	}
	search := plan.Search()
	search.Limit = previewLimit
	return &api.Request{Op: &api.Request_Search{Search: search}}
}

// inTenantOf returns the condition that an instance has the tenant of a definition.
func (c *call) inTenantOf(definition uint64) *api.Condition {
	resp := c.ask(&api.Request{Op: &api.Request_GetDefinition{GetDefinition: &api.GetDefinition{DefinitionKey: definition}}})
	return &api.Condition{Field: api.FieldTenant, Operands: list(resp.GetFound().GetItems(), func(item *api.Item) *api.Operand {
		return &api.Operand{Text: api.TenantID(item.Instance.GetDefinition().GetTenant())}
	})}
}

// A BatchPreview says how many instances a batch operation would select now.
type BatchPreview struct {
	TotalItems        uint64 `json:"totalItems"`
	HasMoreTotalItems bool   `json:"hasMoreTotalItems" doc:"totalItems is only a lower bound."`
	Coverage
}

func batchPreviewOf(resp *api.Response) BatchPreview {
	found := resp.GetFound()
	return BatchPreview{found.GetTotal(), !found.GetExact(), coverageOf(found.GetCoverage())}
}

func steerBatch(state api.Batch_State) func(*call, *emptyRequest) *api.Request {
	return func(c *call, _ *emptyRequest) *api.Request {
		return &api.Request{Op: &api.Request_SteerBatch{SteerBatch: &api.SteerBatch{BatchKey: c.path("key"), State: state}}}
	}
}

func getBatch(c *call) *api.Request {
	key := c.path("key")
	if key == 0 {
		c.invalid("the batch operation key is 0: it must be a positive 64-bit integer")
	}
	return &api.Request{Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: key}}}
}

type batchSearch struct {
	Filter unsupported `json:"filter"`
	Sort   unsupported `json:"sort"`
	Page   unsupported `json:"page"`
}

func listBatches(*call, *batchSearch) *api.Request {
	return &api.Request{Op: &api.Request_GetBatches{GetBatches: new(api.GetBatches)}}
}

// A BatchOperation says how far one has got. It counts instances, or for UPDATE_JOB jobs.
type BatchOperation struct {
	BatchCreated
	State                    string          `json:"state" doc:"ACTIVE, SUSPENDED, CANCELED, COMPLETED or FAILED. It is CREATED while some shard has not logged it."`
	StartDate                Time            `json:"startDate"`
	EndDate                  NullableTime    `json:"endDate"`
	OperationsTotalCount     uint64          `json:"operationsTotalCount" doc:"Until the operation has completed, this is an estimate, and only a lower bound if a search cannot count the filter's matches. Until every shard has counted, it is the number done so far."`
	OperationsCompletedCount uint64          `json:"operationsCompletedCount"`
	OperationsFailedCount    uint64          `json:"operationsFailedCount"`
	Failures                 []BatchFailure  `json:"failures" doc:"The first few. A list of operations leaves them out."`
	Filter                   json.RawMessage `json:"filter,omitempty" doc:"As in a search of instances. A list of operations leaves it out, and so does an operation whose filter has values that were erased."`
	HoldBefore               []string        `json:"holdBefore,omitempty" doc:"The elements that a suspension names."`
	TenantIDs                []string        `json:"tenantIds,omitempty" doc:"The tenants that it may reach, with * for all. Left out if that is only the default tenant."`
	Coverage

	ActorType Null         `json:"actorType"`
	ActorID   NullableText `json:"actorId" doc:"Who created it."`
	Errors    []Null       `json:"errors" doc:"Always empty: see failures."`
}

// A BatchFailure is an instance that refused a batch operation.
type BatchFailure struct {
	ProcessInstanceKey Key    `json:"processInstanceKey,omitempty" doc:"Left out where a shard has given up on the filter."`
	ErrorMessage       string `json:"errorMessage"`
}

// BatchPage lists batch operations, newest first.
type BatchPage struct {
	Items []BatchOperation `json:"items"`
	Page  Paging           `json:"page"`
	Coverage
}

func shownFilterOf(plan *api.BatchPlan) json.RawMessage {
	if plan.Redacted || plan.QuotesErasedData() {
		return nil
	}
	return filterOf(plan.Selects(), plan.Conditions)
}

func batchReply(resp *api.Response) BatchOperation { return batchPageOf(resp).Items[0] }

func batchPageOf(resp *api.Response) BatchPage {
	all := resp.GetBatches()
	items := list(all.GetBatches(), func(b *api.Batch) BatchOperation {
		total := b.Completed + b.Failed
		if b.State != api.Batch_COMPLETED {
			total = max(total, b.Expected)
		}
		return BatchOperation{
			BatchCreated: BatchCreated{Key(b.Key), b.Plan.Type.String()},
			State:        b.State.String(), StartDate: timeOf(b.CreatedAt), EndDate: nullableTime(b.EndedAt),
			OperationsTotalCount: total, OperationsCompletedCount: b.Completed, OperationsFailedCount: b.Failed,
			Failures: list(b.Failures, func(f *api.BatchFailure) BatchFailure { return BatchFailure{Key(f.InstanceKey), f.Detail} }),
			Filter:   shownFilterOf(b.Plan), Coverage: coverageOf(all.Coverage), ActorID: NullableText(b.Actor), Errors: []Null{},
			TenantIDs: b.Plan.Scope().GetTenants(), HoldBefore: b.Plan.HoldBefore,
		}
	})
	return BatchPage{items, Paging{TotalItems: uint64(len(items)), HasMoreTotalItems: len(items) >= api.MaxListedBatches}, coverageOf(all.GetCoverage())}
}
