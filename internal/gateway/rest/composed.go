package rest

import (
	"fmt"
	"net/http"
	"reflect"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The routes in this file need several reads, or must judge an answer before they can reply. Their functions
// call ask for each read. Once a read has failed, the call has a problem, and what they return is ignored.

// noBody stands for the body of a GET.
type noBody struct{}

// composed returns a route that only reads.
func composed[Body, Reply any](method, path, summary string, answer func(*call, *Body) *Reply, query ...string) route {
	r := route{method: method, path: path, role: api.RoleRead, summary: summary, reply: reply{body: reflect.TypeFor[Reply]()}}
	r.request.query = query
	if method != http.MethodGet {
		r.request.body = reflect.TypeFor[Body]()
	}
	r.request.compose = func(c *call) any {
		body := new(Body)
		if method != http.MethodGet {
			c.decode(body)
		}
		if reply := answer(c, body); reply != nil {
			return reply
		}
		return nil
	}
	return r
}

// writing returns a composed route that writes too.
func (r route) writing() route {
	r.role = api.RoleWrite
	return r
}

// ask returns nil if the call has a problem, whether from this read or from before.
func (c *call) ask(req *api.Request) *api.Response {
	if c.problem != nil {
		return nil
	}
	resp := c.answer(req)
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
	}
	if c.problem != nil {
		return nil
	}
	return resp
}

func (c *call) sendComposed(body any) {
	switch {
	case c.problem != nil:
		refuse(c.w, c.r, c.problem)
	case body == nil:
		c.w.WriteHeader(http.StatusNoContent)
	default:
		send(c.w, http.StatusOK, jsonType, body)
	}
}

// keyIs returns the condition that a field equals the key in the path.
func (c *call) keyIs(field string) *api.Condition {
	return &api.Condition{Field: field, Operands: []*api.Operand{{Number: int64(c.path("key"))}}}
}

// findOne searches for the item whose key is in the path. what names it for a refusal.
func findOne[Reply any](c *call, kind api.Search_Kind, keyField, what string, convert func(*api.Item) Reply) *Reply {
	return findOnly(c, &api.Search{Kind: kind, Conditions: []*api.Condition{c.keyIs(keyField)}}, what, convert)
}

// findOnly returns the one item that a search finds.
func findOnly[Reply any](c *call, op *api.Search, what string, convert func(*api.Item) Reply) *Reply {
	kind := op.Kind
	found := c.ask(&api.Request{Op: &api.Request_Search{Search: op}}).GetFound()
	switch {
	case kind == api.Search_VARIABLES && len(found.GetItems()) > 1:
		c.fail(api.Code_INVALID_STATE, "two variables have this key by chance: search by scopeKey and name instead")
	case len(found.GetItems()) > 1 && found.Items[0].Instance.GetInstanceKey() != found.Items[1].Instance.GetInstanceKey():
		c.fail(api.Code_INVALID_STATE, "two instances have something with this key by chance: search by processInstanceKey as well")
	case len(found.GetItems()) > 0:
		return new(convert(found.Items[0]))
	case len(found.GetCoverage().GetMissingShards()) > 0 || found.GetNext() != nil:
		c.fail(api.Code_UNAVAILABLE, "the shard of this key did not answer in time: try again")
	case kind.InCatalog():
		c.auditNotFound()
		c.fail(api.Code_NOT_FOUND, "there is no %s with this key: a search lists them", what)
	default:
		c.auditNotFound()
		c.fail(api.Code_NOT_FOUND, "there is no %s with this key: it never existed, or its instance is no longer kept", what)
	}
	return nil
}

// auditNotFound records that a search for one key has found nothing among what the caller's grants reach.
func (c *call) auditNotFound() {
	if caller := api.CallerOf(c.r.Context()); c.problem == nil && caller != nil && caller.Role < api.RoleRead {
		caller.Refused(c.r.Method+" "+c.r.Pattern, api.Code_NOT_FOUND, "key", c.r.PathValue("key")+c.r.PathValue(evaluationParameter))
	}
}

func readIncident(c *call, _ *noBody) *Incident {
	return findOne(c, api.Search_INCIDENTS, api.FieldIncidentKey, "incident", incidentOf)
}

func readElement(c *call, _ *noBody) *ElementInstance {
	return findOne(c, api.Search_ELEMENTS, api.FieldElementInstanceKey, "element instance", elementOf)
}

func readVariable(c *call, _ *noBody) *Variable {
	return findOne(c, api.Search_VARIABLES, api.FieldVariableKey, "variable", variableOf)
}

func readDecision(c *call, _ *noBody) *DecisionDefinition {
	return findOne(c, api.Search_DECISIONS, api.FieldDecisionKey, "decision", decisionDefinitionOf)
}

func readRequirements(c *call, _ *noBody) *DeployedRequirements {
	return findOne(c, api.Search_REQUIREMENTS, api.FieldRequirementsKey, "DMN file", requirementsOf)
}

const startFormPath = "/v2/process-definitions/{key}/form"

func readStartForm(c *call, _ *noBody) *Form {
	resp := c.ask(getResource(api.GetResource_DEFINITION)(c))
	if resp.GetResource() == nil {
		return nil
	}
	return new(formOf(resp))
}

type taskVariableSearch searchRequest[taskVariableFilter]

func searchTaskVariables(kind api.Search_Kind) func(*call, *taskVariableSearch) *VariablePage {
	return func(c *call, b *taskVariableSearch) *VariablePage {
		req := (*searchRequest[taskVariableFilter])(b).parse(c, kind)
		op := req.GetSearch()
		op.Conditions = append(op.Conditions, c.keyIs(api.FieldUserTaskKey))
		op.Truncate = c.flag("truncateValues", true)
		resp := c.ask(req)
		c.ask(getUserTask(c)) // A task that does not exist gets 404.
		return new(variablePageOf(resp))
	}
}

// A SequenceFlow is a flow that an instance has taken at least once.
type SequenceFlow struct {
	SequenceFlowID string `json:"sequenceFlowId" doc:"The instance's key and the flow's id."`
	ElementID      string `json:"elementId"`
	Owner
}

// SequenceFlows are all those of one instance, in the order in which they were first taken.
type SequenceFlows struct {
	Items []SequenceFlow `json:"items"`
	Coverage
}

func readSequenceFlows(c *call, _ *noBody) *SequenceFlows {
	if c.ask(getView(c)) == nil {
		return nil
	}
	resp := c.gather(&api.Search{Kind: api.Search_SEQUENCE_FLOWS, Conditions: []*api.Condition{c.keyIs(api.FieldInstanceKey)}}, maxGatheredItems+1)
	if resp.Code != api.Code_OK {
		c.problem = problemOf(resp)
	} else if len(resp.GetFound().Coverage.GetMissingShards()) > 0 {
		c.fail(api.Code_UNAVAILABLE, "the shard of this key did not answer in time: try again")
	} else if len(resp.GetFound().PartialInstances) > 0 {
		c.fail(api.Code_TOO_LARGE, "this instance's journal is too long to search for its flows: read the journal itself, page by page")
	}
	return &SequenceFlows{list(resp.GetFound().GetItems(), func(item *api.Item) SequenceFlow {
		return SequenceFlow{fmt.Sprintf("%d_%s", item.Instance.InstanceKey, item.SequenceFlowId), item.SequenceFlowId, ownerOf(item.Instance)}
	}), coverageOf(resp.GetFound().GetCoverage())}
}

// A Caller is one instance in a chain of call activities.
type Caller struct {
	ProcessInstanceKey    Key    `json:"processInstanceKey"`
	ProcessDefinitionKey  Key    `json:"processDefinitionKey"`
	ProcessDefinitionName string `json:"processDefinitionName" doc:"The process's id, if it has no name."`
	JournalVersion        uint64 `json:"journalVersion" doc:"The last event of this instance that the entry reflects."`
}

// maxCallers bounds the reads for one call hierarchy.
const maxCallers = 1000

// readCallHierarchy returns the chain from the outermost instance that is still kept to the one asked for.
func readCallHierarchy(c *call, _ *noBody) *[]Caller {
	var chain []Caller
	for view := c.ask(getView(c)).GetView(); view != nil; {
		chain = append(chain, Caller{Key(view.InstanceKey), Key(view.Definition.GetKey()), view.ProcessName, view.JournalVersion})
		if view.ParentInstanceKey == 0 {
			break
		}
		if len(chain) == maxCallers {
			c.fail(api.Code_TOO_LARGE, "the instance has more than %d callers: follow parentProcessInstanceKey instead", maxCallers)
			break
		}
		resp := c.submit(&api.Request{Op: &api.Request_GetView{GetView: &api.GetView{InstanceKey: view.ParentInstanceKey}}})
		if resp.Code != api.Code_OK && resp.Code != api.Code_NOT_FOUND {
			c.problem = problemOf(resp)
		}
		view = resp.GetView()
	}
	slices.Reverse(chain)
	return &chain
}
