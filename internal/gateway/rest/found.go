package rest

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// The pages of each kind of search.
type (
	InstancePage   Page[View]
	DefinitionPage Page[ProcessDefinition]
	IncidentPage   Page[Incident]
	ElementPage    Page[ElementInstance]
	VariablePage   Page[Variable]
	UserTaskPage   Page[UserTask]
)

func instancePageOf(resp *api.Response) InstancePage {
	return InstancePage(pageOf(api.Search_INSTANCES, resp, foundInstanceOf))
}

func foundInstanceOf(item *api.Item) View { return viewOf(item.Instance) }

func userTaskPageOf(resp *api.Response) UserTaskPage {
	return UserTaskPage(pageOf(api.Search_USER_TASKS, resp, foundTaskOf))
}

func foundTaskOf(item *api.Item) UserTask {
	task := userTaskOf(item.UserTask)
	task.JournalVersion = item.Instance.GetJournalVersion()
	return task
}

// A ProcessDefinition is one version of a process.
type ProcessDefinition struct {
	ProcessDefinitionKey Key          `json:"processDefinitionKey"`
	ProcessDefinitionID  string       `json:"processDefinitionId"`
	Name                 string       `json:"name" doc:"The process's id, if it has no name."`
	Version              int32        `json:"version"`
	ResourceName         string       `json:"resourceName"`
	TenantID             string       `json:"tenantId"`
	HasStartForm         bool         `json:"hasStartForm"`
	State                string       `json:"state" doc:"ACTIVE, SUSPENDED or DELETED. Instances of a deleted version may still run."`
	VersionTag           NullableText `json:"versionTag"`
	IndexedVariables     []string     `json:"indexedVariables" doc:"Those that its model or an operator has declared."`
	HoldBefore           []string     `json:"holdBefore,omitempty" doc:"The elements that its suspension names."`
}

func processDefinitionOf(item *api.Item) ProcessDefinition {
	d := item.Instance.Definition
	return ProcessDefinition{
		Key(d.Key), d.ProcessId, item.Instance.ProcessName, d.Version, d.ResourceName, api.TenantID(d.Tenant), d.StartForm != nil, search.DefinitionState(item),
		NullableText(item.Instance.VersionTag), append([]string{}, item.Status.GetIndexedVariables()...), item.Status.GetHoldBefore(),
	}
}

func definitionPageOf(resp *api.Response) DefinitionPage {
	return DefinitionPage(pageOf(api.Search_DEFINITIONS, resp, processDefinitionOf))
}

func getDefinition(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetDefinition{GetDefinition: &api.GetDefinition{DefinitionKey: c.path("key")}}}
}

func getDefinitionWithStatus(c *call) *api.Request {
	req := getDefinition(c)
	req.GetGetDefinition().WithStatus = true
	return req
}

func processDefinitionReply(resp *api.Response) ProcessDefinition {
	return processDefinitionOf(resp.GetFound().Items[0])
}

// An xmlDocument is sent as it is.
type xmlDocument []byte

const xmlType = "text/xml"

func xmlOf(resp *api.Response) xmlDocument { return resp.GetFound().Items[0].Xml }

// An Owner is the instance that something found belongs to.
type Owner struct {
	ProcessInstanceKey Key          `json:"processInstanceKey"`
	JournalVersion     uint64       `json:"journalVersion" doc:"The last event of the instance that this item reflects."`
	BusinessID         NullableText `json:"businessId"`
	Definition
	RootProcessInstanceKey Key `json:"rootProcessInstanceKey" doc:"The instance at the top of the tree of calls, which may be this one."`
}

func ownerOf(v *api.View) Owner {
	return Owner{Key(v.InstanceKey), v.JournalVersion, NullableText(v.BusinessId), definitionOf(v.Definition), rootOf(v)}
}

// rootOf returns the key of the instance at the top of the tree of calls that something belongs to.
func rootOf(owned interface {
	GetRootInstanceKey() uint64
	GetInstanceKey() uint64
}) Key {
	return Key(cmp.Or(owned.GetRootInstanceKey(), owned.GetInstanceKey()))
}

// An Incident is a failure that holds an element up, or once did.
type Incident struct {
	IncidentKey        Key         `json:"incidentKey"`
	State              string      `json:"state" doc:"ACTIVE, or RESOLVED once it is resolved or its element has ended."`
	ErrorType          string      `json:"errorType"`
	ErrorMessage       string      `json:"errorMessage"`
	CreationTime       Time        `json:"creationTime"`
	ElementID          string      `json:"elementId"`
	ElementInstanceKey Key         `json:"elementInstanceKey"`
	JobKey             NullableKey `json:"jobKey"`
	StorageOrdinal     Null        `json:"storageOrdinal"`
	Owner
}

func incidentOf(item *api.Item) Incident {
	e := item.Element
	i := item.Element.Incident
	return Incident{
		Key(i.Key), item.State, i.Type, i.Message, timeOf(i.RaisedAt),
		e.ElementId, Key(e.Key), NullableKey(i.JobKey), Null{}, ownerOf(item.Instance),
	}
}

func incidentPageOf(resp *api.Response) IncidentPage {
	return IncidentPage(pageOf(api.Search_INCIDENTS, resp, incidentOf))
}

// An ElementInstance is one run of an element.
type ElementInstance struct {
	ElementInstanceKey Key          `json:"elementInstanceKey"`
	State              string       `json:"state" doc:"ACTIVE, COMPLETED or TERMINATED."`
	ElementID          string       `json:"elementId"`
	ElementName        string       `json:"elementName" doc:"Its id, if it has no name."`
	Type               string       `json:"type"`
	StartDate          Time         `json:"startDate"`
	EndDate            NullableTime `json:"endDate"`
	HasIncident        bool         `json:"hasIncident"`
	IncidentKey        NullableKey  `json:"incidentKey"`
	Owner
}

func elementOf(item *api.Item) ElementInstance {
	e := item.Element
	return ElementInstance{
		Key(e.Key), item.State, e.ElementId, cmp.Or(e.Name, e.ElementId), e.Type, timeOf(e.StartedAt), nullableTime(item.EndedAt),
		e.Incident != nil, NullableKey(e.Incident.GetKey()), ownerOf(item.Instance),
	}
}

func elementPageOf(resp *api.Response) ElementPage {
	return ElementPage(pageOf(api.Search_ELEMENTS, resp, elementOf))
}

// A Variable is a variable of an instance or of one of its elements.
type Variable struct {
	Name        string `json:"name"`
	Value       string `json:"value" doc:"Its JSON text."`
	IsTruncated bool   `json:"isTruncated"`
	ScopeKey    Key    `json:"scopeKey" doc:"The key of the instance or the element."`
	VariableKey Key    `json:"variableKey" doc:"It follows from the instance, the scope and the name."`
	Metadata    Null   `json:"metadata"`
	Owner
}

func variablePageOf(resp *api.Response) VariablePage {
	return VariablePage(pageOf(api.Search_VARIABLES, resp, variableOf))
}

func variableOf(item *api.Item) Variable {
	v := item.Variable
	return Variable{v.Name, string(v.Value), v.Truncated, Key(v.ScopeKey), Key(v.Key), Null{}, ownerOf(item.Instance)}
}
