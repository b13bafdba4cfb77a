package search

import (
	"cmp"
	"encoding/json"
	"maps"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// This file says what an item is sorted by for each member that the REST API shows. A test of that API compares the two.

// A value is what an item is sorted by in one field.
type value struct {
	null   bool
	number int64
	text   string
	json   []byte
}

type (
	member    func(*api.Item) value
	memberSet map[string]member
)

func number[N int32 | int64 | uint64](n N) value { return value{number: int64(n)} }

func optional[N int64 | uint64](n N) value { return value{null: n == 0, number: int64(n)} }

// text leaves out the tenant, as an answer does.
func text(s string) value { return value{text: api.Bare(s)} }

func optionalText(s string) value { return value{null: s == "", text: api.Bare(s)} }

func truth(is bool) value {
	if is {
		return value{number: 1}
	}
	return value{}
}

// tenant takes the field that has the tenant once an item has passed the gateway, and the name that has it before.
func tenant(field, name string) value { return value{text: cmp.Or(field, api.TenantOf(name))} }

func property(item *api.Item, name string) value {
	var properties map[string]string
	_ = json.Unmarshal(item.Properties, &properties) // It is an object of strings, or empty.
	return optionalText(properties[name])
}

func union(sets ...memberSet) memberSet {
	all := memberSet{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}

var members = map[api.Search_Kind]memberSet{
	api.Search_INSTANCES:                union(ownerMembers, instanceMembers),
	api.Search_DEFINITIONS:              definitionMembers,
	api.Search_DECISIONS:                union(fileMembers, decisionMembers),
	api.Search_REQUIREMENTS:             union(fileMembers, requirementsMembers),
	api.Search_INCIDENTS:                union(ownerMembers, runMembers, incidentMembers),
	api.Search_ELEMENTS:                 union(ownerMembers, runMembers, elementMembers),
	api.Search_VARIABLES:                union(ownerMembers, variableMembers),
	api.Search_TASK_VARIABLES:           union(ownerMembers, variableMembers),
	api.Search_EFFECTIVE_TASK_VARIABLES: union(ownerMembers, variableMembers),
	api.Search_USER_TASKS:               taskMembers,
	api.Search_JOBS:                     union(ownerMembers, jobMembers),
	api.Search_MESSAGE_SUBSCRIPTIONS:    union(ownerMembers, messageMembers, subscriptionMembers),
	api.Search_CORRELATIONS:             union(ownerMembers, messageMembers, correlationMembers),
	api.Search_DECISION_INSTANCES:       union(ownerMembers, evaluationMembers),
}

var ownerMembers = memberSet{
	"processDefinitionId":      func(i *api.Item) value { return text(i.Instance.GetDefinition().GetProcessId()) },
	"processDefinitionVersion": func(i *api.Item) value { return number(i.Instance.GetDefinition().GetVersion()) },
	"processDefinitionKey":     func(i *api.Item) value { return number(i.Instance.GetDefinition().GetKey()) },
	"tenantId": func(i *api.Item) value {
		return tenant(i.Instance.GetDefinition().GetTenant(), i.Instance.GetDefinition().GetProcessId())
	},
	"processInstanceKey": func(i *api.Item) value { return number(i.Instance.GetInstanceKey()) },
	"journalVersion":     func(i *api.Item) value { return number(i.Instance.GetJournalVersion()) },
	"businessId":         func(i *api.Item) value { return optionalText(i.Instance.GetBusinessId()) },
	"rootProcessInstanceKey": func(i *api.Item) value {
		return number(cmp.Or(i.Instance.GetRootInstanceKey(), i.Instance.GetInstanceKey()))
	},
}

var instanceMembers = memberSet{
	"state":                       func(i *api.Item) value { return text(i.Instance.GetState().String()) },
	"processDefinitionName":       func(i *api.Item) value { return text(i.Instance.GetProcessName()) },
	"startDate":                   func(i *api.Item) value { return number(i.Instance.GetStartedAt()) },
	"endDate":                     func(i *api.Item) value { return optional(i.Instance.GetEndedAt()) },
	"hasIncident":                 func(i *api.Item) value { return truth(i.Instance.GetHasIncident()) },
	"parentProcessInstanceKey":    func(i *api.Item) value { return optional(i.Instance.GetParentInstanceKey()) },
	"parentElementInstanceKey":    func(i *api.Item) value { return optional(i.Instance.GetParentElementInstanceKey()) },
	"processDefinitionVersionTag": func(i *api.Item) value { return optionalText(i.Instance.GetVersionTag()) },
	"suspendedDate":               func(i *api.Item) value { return optional(i.Instance.GetSuspendedAt()) },
}

var definitionMembers = memberSet{
	"processDefinitionKey": func(i *api.Item) value { return number(i.Instance.GetDefinition().GetKey()) },
	"processDefinitionId":  func(i *api.Item) value { return text(i.Instance.GetDefinition().GetProcessId()) },
	"name":                 func(i *api.Item) value { return text(i.Instance.GetProcessName()) },
	"version":              func(i *api.Item) value { return number(i.Instance.GetDefinition().GetVersion()) },
	"resourceName":         func(i *api.Item) value { return text(i.Instance.GetDefinition().GetResourceName()) },
	"tenantId": func(i *api.Item) value {
		return tenant(i.Instance.GetDefinition().GetTenant(), i.Instance.GetDefinition().GetProcessId())
	},
	"hasStartForm": func(i *api.Item) value { return truth(i.Instance.GetDefinition().GetStartForm() != nil) },
	"state":        func(i *api.Item) value { return text(DefinitionState(i)) },
	"versionTag":   func(i *api.Item) value { return optionalText(i.Instance.GetVersionTag()) },
}

var fileMembers = memberSet{
	"decisionRequirementsId":   func(i *api.Item) value { return text(i.Requirements.GetId()) },
	"decisionRequirementsName": func(i *api.Item) value { return text(i.Requirements.GetName()) },
	"decisionRequirementsKey":  func(i *api.Item) value { return number(i.Requirements.GetKey()) },
}

var requirementsMembers = memberSet{
	"version":      func(i *api.Item) value { return number(i.Requirements.GetVersion()) },
	"resourceName": func(i *api.Item) value { return text(i.Requirements.GetResourceName()) },
	"tenantId":     func(i *api.Item) value { return tenant(i.Requirements.GetTenant(), i.Requirements.GetId()) },
}

var decisionMembers = memberSet{
	"decisionDefinitionId":        func(i *api.Item) value { return text(i.Decision.GetId()) },
	"name":                        func(i *api.Item) value { return text(i.Decision.GetName()) },
	"version":                     func(i *api.Item) value { return number(i.Decision.GetVersion()) },
	"decisionDefinitionKey":       func(i *api.Item) value { return number(i.Decision.GetKey()) },
	"tenantId":                    func(i *api.Item) value { return tenant(i.Decision.GetTenant(), i.Decision.GetId()) },
	"decisionRequirementsVersion": func(i *api.Item) value { return number(i.Requirements.GetVersion()) },
}

var runMembers = memberSet{
	"state":              func(i *api.Item) value { return text(i.State) },
	"elementId":          func(i *api.Item) value { return text(i.Element.GetElementId()) },
	"elementInstanceKey": func(i *api.Item) value { return number(i.Element.GetKey()) },
}

var incidentMembers = memberSet{
	"incidentKey":  func(i *api.Item) value { return number(i.Element.GetIncident().GetKey()) },
	"errorType":    func(i *api.Item) value { return text(i.Element.GetIncident().GetType()) },
	"errorMessage": func(i *api.Item) value { return text(i.Element.GetIncident().GetMessage()) },
	"creationTime": func(i *api.Item) value { return number(i.Element.GetIncident().GetRaisedAt()) },
	"jobKey":       func(i *api.Item) value { return optional(i.Element.GetIncident().GetJobKey()) },
}

var elementMembers = memberSet{
	"elementName": func(i *api.Item) value { return text(cmp.Or(i.Element.GetName(), i.Element.GetElementId())) },
	"type":        func(i *api.Item) value { return text(i.Element.GetType()) },
	"startDate":   func(i *api.Item) value { return number(i.Element.GetStartedAt()) },
	"endDate":     func(i *api.Item) value { return optional(i.EndedAt) },
	"hasIncident": func(i *api.Item) value { return truth(i.Element.GetIncident() != nil) },
	"incidentKey": func(i *api.Item) value { return optional(i.Element.GetIncident().GetKey()) },
}

var variableMembers = memberSet{
	"name":        func(i *api.Item) value { return text(i.Variable.GetName()) },
	"value":       func(i *api.Item) value { return value{json: i.Variable.GetValue()} },
	"isTruncated": func(i *api.Item) value { return truth(i.Variable.GetTruncated()) },
	"scopeKey":    func(i *api.Item) value { return number(i.Variable.GetScopeKey()) },
	"variableKey": func(i *api.Item) value { return number(i.Variable.GetKey()) },
}

var taskMembers = memberSet{
	"processDefinitionId":      func(i *api.Item) value { return text(i.UserTask.GetDefinition().GetProcessId()) },
	"processDefinitionVersion": func(i *api.Item) value { return number(i.UserTask.GetDefinition().GetVersion()) },
	"processDefinitionKey":     func(i *api.Item) value { return number(i.UserTask.GetDefinition().GetKey()) },
	"tenantId": func(i *api.Item) value {
		return tenant(i.UserTask.GetDefinition().GetTenant(), i.UserTask.GetDefinition().GetProcessId())
	},
	"userTaskKey":           func(i *api.Item) value { return number(i.UserTask.GetKey()) },
	"state":                 func(i *api.Item) value { return text(i.UserTask.GetState().String()) },
	"name":                  func(i *api.Item) value { return text(cmp.Or(i.UserTask.GetName(), i.UserTask.GetElementId())) },
	"processInstanceKey":    func(i *api.Item) value { return number(i.UserTask.GetInstanceKey()) },
	"elementId":             func(i *api.Item) value { return text(i.UserTask.GetElementId()) },
	"elementInstanceKey":    func(i *api.Item) value { return number(i.UserTask.GetElementInstanceKey()) },
	"assignee":              func(i *api.Item) value { return optionalText(i.UserTask.GetAssignee()) },
	"dueDate":               func(i *api.Item) value { return optionalText(i.UserTask.GetDueDate()) },
	"followUpDate":          func(i *api.Item) value { return optionalText(i.UserTask.GetFollowUpDate()) },
	"priority":              func(i *api.Item) value { return number(i.UserTask.GetPriority()) },
	"formId":                func(i *api.Item) value { return text(i.UserTask.GetFormId()) },
	"externalFormReference": func(i *api.Item) value { return optionalText(i.UserTask.GetExternalFormReference()) },
	"creationDate":          func(i *api.Item) value { return number(i.UserTask.GetCreatedAt()) },
	"completionDate":        func(i *api.Item) value { return optional(i.UserTask.GetEndedAt()) },
	"formKey":               func(i *api.Item) value { return optional(i.UserTask.GetFormKey()) },
	"isSuspended":           func(i *api.Item) value { return truth(i.UserTask.GetSuspended()) },
	"rootProcessInstanceKey": func(i *api.Item) value {
		return number(cmp.Or(i.UserTask.GetRootInstanceKey(), i.UserTask.GetInstanceKey()))
	},
	"processName":    func(i *api.Item) value { return text(i.UserTask.GetProcessName()) },
	"businessId":     func(i *api.Item) value { return optionalText(i.UserTask.GetBusinessId()) },
	"journalVersion": func(i *api.Item) value { return number(i.Instance.GetJournalVersion()) },
}

var jobMembers = memberSet{
	"jobKey":                   func(i *api.Item) value { return number(i.Wait.GetKey()) },
	"state":                    func(i *api.Item) value { return text(i.State) },
	"type":                     func(i *api.Item) value { return text(i.Wait.GetName()) },
	"retries":                  func(i *api.Item) value { return number(i.Wait.GetRetries()) },
	"elementId":                func(i *api.Item) value { return text(i.Wait.GetElementId()) },
	"elementInstanceKey":       func(i *api.Item) value { return number(i.Wait.GetElementInstanceKey()) },
	"kind":                     func(i *api.Item) value { return text(i.Job.GetKind().String()) },
	"listenerEventType":        func(i *api.Item) value { return text(i.Job.GetListenerEvent().String()) },
	"creationTime":             func(i *api.Item) value { return optional(i.JobProgress.GetCreatedAt()) },
	"lastUpdateTime":           func(i *api.Item) value { return number(i.Wait.GetSince()) },
	"endTime":                  func(i *api.Item) value { return optional(i.EndedAt) },
	"errorCode":                func(i *api.Item) value { return optionalText(i.JobProgress.GetErrorCode()) },
	"errorMessage":             func(i *api.Item) value { return optionalText(i.JobProgress.GetErrorMessage()) },
	"hasFailedWithRetriesLeft": func(i *api.Item) value { return truth(i.JobProgress.GetFailedWithRetriesLeft()) },
	"isDenied":                 func(i *api.Item) value { return truth(i.JobProgress.GetDenied()) },
	"deniedReason":             func(i *api.Item) value { return optionalText(i.JobProgress.GetDeniedReason()) },
	"worker":                   func(i *api.Item) value { return text(i.Wait.GetWorker()) },
	"deadline":                 func(i *api.Item) value { return optional(i.Wait.GetLeasedUntil()) },
	"priority":                 func(i *api.Item) value { return number(i.Job.GetPriority()) },
}

var messageMembers = memberSet{
	"messageName":        func(i *api.Item) value { return text(i.Wait.GetName()) },
	"elementId":          func(i *api.Item) value { return text(i.Wait.GetElementId()) },
	"elementInstanceKey": func(i *api.Item) value { return optional(i.Wait.GetElementInstanceKey()) },
}

var subscriptionMembers = memberSet{
	"messageSubscriptionKey":   func(i *api.Item) value { return number(SubscriptionKey(i)) },
	"messageSubscriptionState": func(i *api.Item) value { return text(i.State) },
	"messageSubscriptionType":  func(*api.Item) value { return value{} },
	"correlationKey":           func(i *api.Item) value { return text(i.Wait.GetCorrelationKey()) },
	"lastUpdatedDate":          func(i *api.Item) value { return number(i.Wait.GetSince()) },
	"processDefinitionName":    func(i *api.Item) value { return text(i.Instance.GetProcessName()) },
	"toolName":                 func(i *api.Item) value { return property(i, api.ToolPropertyPrefix+"name") },
	"inboundConnectorType":     func(i *api.Item) value { return property(i, api.InboundTypeProperty) },
}

var correlationMembers = memberSet{
	"messageKey":      func(i *api.Item) value { return number(i.Wait.GetKey()) },
	"correlationKey":  func(i *api.Item) value { return optionalText(i.Wait.GetCorrelationKey()) },
	"correlationTime": func(i *api.Item) value { return number(i.Wait.GetSince()) },
	"subscriptionKey": func(i *api.Item) value { return number(SubscriptionKey(i)) },
	"partitionId":     func(*api.Item) value { return value{} },
}

var evaluationMembers = memberSet{
	"decisionEvaluationInstanceKey": func(i *api.Item) value {
		return text(api.EvaluationKey(i.Instance.GetInstanceKey(), i.EvaluationNumber()))
	},
	"decisionEvaluationKey":     func(i *api.Item) value { return number(DecisionEvaluationKey(i)) },
	"state":                     func(i *api.Item) value { return text(i.State) },
	"evaluationDate":            func(i *api.Item) value { return number(i.EndedAt) },
	"evaluationFailure":         func(i *api.Item) value { return optionalText(i.DecisionInstance.GetFailure()) },
	"result":                    func(i *api.Item) value { return value{json: i.DecisionInstance.GetResult()} },
	"decisionDefinitionId":      func(i *api.Item) value { return text(i.Decision.GetId()) },
	"decisionDefinitionKey":     func(i *api.Item) value { return number(i.Decision.GetKey()) },
	"decisionDefinitionName":    func(i *api.Item) value { return text(i.Decision.GetName()) },
	"decisionDefinitionVersion": func(i *api.Item) value { return number(i.Decision.GetVersion()) },
	"decisionDefinitionType":    func(i *api.Item) value { return text(i.DecisionInstance.GetType()) },
	"rootDecisionDefinitionKey": func(i *api.Item) value { return number(i.Decision.GetKey()) },
	"elementInstanceKey":        func(i *api.Item) value { return optional(i.Element.GetKey()) },
}
