package api

import (
	"cmp"
	"fmt"
	"maps"
)

// The fields that a Condition can name.
const (
	FieldAssignee            = "assignee"
	FieldBusinessID          = "businessId"
	FieldCandidateGroup      = "candidateGroup"
	FieldCandidateUser       = "candidateUser"
	FieldCompletionDate      = "completionDate"
	FieldCorrelationKey      = "correlationKey"
	FieldCorrelationTime     = "correlationTime"
	FieldCreationDate        = "creationDate"
	FieldCreationTime        = "creationTime"
	FieldDecisionID          = "decisionDefinitionId"
	FieldDecisionKey         = "decisionDefinitionKey"
	FieldDecisionName        = "decisionDefinitionName"
	FieldDecisionType        = "decisionDefinitionType"
	FieldDecisionVersion     = "decisionDefinitionVersion"
	FieldDefinitionKey       = "processDefinitionKey"
	FieldDefinitionName      = "processDefinitionName"
	FieldDefinitionVersion   = "processDefinitionVersion"
	FieldDefinitionTag       = "processDefinitionVersionTag"
	FieldDeniedReason        = "deniedReason"
	FieldDueDate             = "dueDate"
	FieldElementID           = "elementId"
	FieldElementInstanceKey  = "elementInstanceKey"
	FieldElementName         = "elementName"
	FieldElementScopeKey     = "elementInstanceScopeKey"
	FieldEndDate             = "endDate"
	FieldEndTime             = "endTime"
	FieldErrorCode           = "errorCode"
	FieldErrorMessage        = "errorMessage"
	FieldErrorType           = "errorType"
	FieldEvaluationDate      = "evaluationDate"
	FieldEvaluationKey       = "decisionEvaluationInstanceKey"
	FieldEvaluationFailure   = "evaluationFailure"
	FieldFollowUpDate        = "followUpDate"
	FieldHadIncident         = "hadIncident"
	FieldHasFailed           = "hasFailedWithRetriesLeft"
	FieldHasIncident         = "hasIncident"
	FieldHasOwnIncident      = "hasOwnIncident"
	FieldHasStartForm        = "hasStartForm"
	FieldIncidentElementID   = "incidentElementId"
	FieldIncidentMessage     = "incidentErrorMessage"
	FieldIncidentKey         = "incidentKey"
	FieldInstanceKey         = "processInstanceKey"
	FieldInstanceVariables   = "processInstanceVariables"
	FieldIsDenied            = "isDenied"
	FieldIsLatest            = "isLatestVersion"
	FieldJobKey              = "jobKey"
	FieldKind                = "kind"
	FieldLastUpdatedDate     = "lastUpdatedDate"
	FieldLastUpdateTime      = "lastUpdateTime"
	FieldListenerEvent       = "listenerEventType"
	FieldLocalVariables      = "localVariables"
	FieldMessageKey          = "messageKey"
	FieldMessageName         = "messageName"
	FieldName                = "name"
	FieldParentElementKey    = "parentElementInstanceKey"
	FieldParentKey           = "parentProcessInstanceKey"
	FieldPriority            = "priority"
	FieldProcessID           = "processDefinitionId"
	FieldRequirementsID      = "decisionRequirementsId"
	FieldRequirementsKey     = "decisionRequirementsKey"
	FieldRequirementsName    = "decisionRequirementsName"
	FieldRequirementsVersion = "decisionRequirementsVersion"
	FieldResourceName        = "resourceName"
	FieldRetries             = "retries"
	FieldRootDecisionKey     = "rootDecisionDefinitionKey"
	FieldRootKey             = "rootProcessInstanceKey"
	FieldScopeKey            = "scopeKey"
	FieldSignalKey           = "signalKey"
	FieldStartDate           = "startDate"
	FieldState               = "state"
	FieldSubscriptionState   = "messageSubscriptionState"
	FieldTags                = "tags"
	FieldTenant              = "tenantId"
	FieldType                = "type"
	FieldUserTaskKey         = "userTaskKey"
	FieldValue               = "value"
	FieldVariableKey         = "variableKey"
	FieldVariables           = "variables"
	FieldVersion             = "version"
	FieldVersionTag          = "versionTag"
)

// The extension properties of an element that its message subscriptions show.
const InboundTypeProperty, ToolPropertyPrefix = "inbound.type", "io.camunda.tool:"

// FieldOr is the field of a condition that has alternatives. As in Camunda, only a filter of instances can have one.
const FieldOr = "$or"

// A Datatype says what a field's operands are.
type Datatype uint8

// All but Text are an Operand's number.
const (
	Text Datatype = iota + 1
	Number
	Key
	Time
	Truth
)

// Fields has the fields of each kind of search.
var Fields = map[Search_Kind]map[string]Datatype{
	Search_DEFINITIONS: ofDefinition(map[string]Datatype{
		FieldName: Text, FieldVersion: Number, FieldVersionTag: Text, FieldResourceName: Text, FieldIsLatest: Truth, FieldHasStartForm: Truth,
	}),
	Search_INSTANCES: ofInstance(map[string]Datatype{
		FieldState: Text, FieldHasIncident: Truth, FieldStartDate: Time, FieldEndDate: Time, FieldElementID: Text,
		FieldErrorMessage: Text, FieldParentKey: Key, FieldParentElementKey: Key, FieldVariables: Text, FieldTags: Text, FieldDefinitionName: Text,
		FieldHasOwnIncident: Truth, FieldIncidentElementID: Text, FieldIncidentMessage: Text, FieldDefinitionTag: Text,
		FieldHadIncident: Truth, FieldSignalKey: Key,
	}),
	Search_INCIDENTS: ofInstance(map[string]Datatype{
		FieldIncidentKey: Key, FieldErrorType: Text, FieldErrorMessage: Text, FieldElementID: Text,
		FieldElementInstanceKey: Key, FieldJobKey: Key, FieldCreationTime: Time, FieldState: Text,
	}),
	Search_ELEMENTS: ofInstance(map[string]Datatype{
		FieldElementInstanceKey: Key, FieldElementID: Text, FieldElementName: Text, FieldType: Text,
		FieldHasIncident: Truth, FieldStartDate: Time, FieldState: Text, FieldEndDate: Time, FieldIncidentKey: Key, FieldElementScopeKey: Key,
	}),
	Search_VARIABLES: ofInstance(map[string]Datatype{FieldName: Text, FieldValue: Text, FieldScopeKey: Key, FieldVariableKey: Key}),
	Search_USER_TASKS: ofInstance(map[string]Datatype{
		FieldUserTaskKey: Key, FieldElementInstanceKey: Key, FieldElementID: Text, FieldName: Text, FieldAssignee: Text,
		FieldCandidateUser: Text, FieldCandidateGroup: Text, FieldPriority: Number, FieldCreationDate: Time,
		FieldDueDate: Time, FieldFollowUpDate: Time, FieldState: Text, FieldCompletionDate: Time, FieldTags: Text,
		FieldInstanceVariables: Text, FieldLocalVariables: Text,
	}),
	Search_DECISIONS: {
		FieldDecisionID: Text, FieldDecisionKey: Key, FieldName: Text, FieldVersion: Number, FieldIsLatest: Truth, FieldTenant: Text,
		FieldRequirementsID: Text, FieldRequirementsKey: Key, FieldRequirementsName: Text, FieldRequirementsVersion: Number,
	},
	Search_REQUIREMENTS: {
		FieldRequirementsID: Text, FieldRequirementsKey: Key, FieldRequirementsName: Text, FieldVersion: Number, FieldResourceName: Text, FieldTenant: Text,
	},
	Search_JOBS: ofInstance(map[string]Datatype{
		FieldJobKey: Key, FieldType: Text, FieldRetries: Number, FieldElementID: Text, FieldElementInstanceKey: Key, FieldState: Text,
		FieldKind: Text, FieldListenerEvent: Text, FieldErrorCode: Text, FieldErrorMessage: Text, FieldHasFailed: Truth, FieldIsDenied: Truth,
		FieldDeniedReason: Text, FieldPriority: Number, FieldCreationTime: Time, FieldLastUpdateTime: Time, FieldEndTime: Time,
	}),
	Search_MESSAGE_SUBSCRIPTIONS: ofInstance(map[string]Datatype{
		FieldMessageName: Text, FieldCorrelationKey: Text, FieldElementID: Text, FieldSubscriptionState: Text,
		FieldElementInstanceKey: Key, FieldLastUpdatedDate: Time,
	}),
	Search_CORRELATIONS: ofInstance(map[string]Datatype{
		FieldMessageKey: Key, FieldMessageName: Text, FieldCorrelationKey: Text, FieldCorrelationTime: Time, FieldElementID: Text, FieldElementInstanceKey: Key,
	}),
	Search_DECISION_INSTANCES: ofInstance(map[string]Datatype{
		FieldDecisionID: Text, FieldDecisionKey: Key, FieldRootDecisionKey: Key, FieldDecisionName: Text, FieldDecisionVersion: Number, FieldDecisionType: Text,
		FieldRequirementsKey: Key, FieldState: Text, FieldEvaluationDate: Time, FieldEvaluationFailure: Text, FieldElementInstanceKey: Key,
		FieldEvaluationKey: Text,
	}),
	Search_SEQUENCE_FLOWS:           {FieldInstanceKey: Key},
	Search_TASK_VARIABLES:           {FieldUserTaskKey: Key, FieldName: Text},
	Search_EFFECTIVE_TASK_VARIABLES: {FieldUserTaskKey: Key, FieldName: Text},
}

// InCatalog reports whether a kind of search finds what is deployed, and so asks no shard.
func (k Search_Kind) InCatalog() bool {
	return k == Search_DEFINITIONS || k == Search_DECISIONS || k == Search_REQUIREMENTS
}

// FiltersVariables reports whether a field stands for variables, of which a Condition names one.
func FiltersVariables(field string) bool {
	return field == FieldVariables || field == FieldInstanceVariables || field == FieldLocalVariables
}

// FiltersIncidents reports whether a field of instances is about one of their incidents. An instance meets the
// conditions on these fields if one and the same open incident meets them all.
func FiltersIncidents(field string) bool {
	return field == FieldIncidentElementID || field == FieldIncidentMessage
}

// ItemStates has the states of one kind of item.
type ItemStates struct {
	// Current has the states that an instance's present state shows, with the usual one first. Past has those
	// that only its journal shows. Unused has those of Camunda's that no item ever has here.
	Current, Past, Unused []string
}

// States has the states of each kind of search that has any.
var States = map[Search_Kind]ItemStates{
	Search_INSTANCES: {Current: []string{"ACTIVE", "SUSPENDED", "COMPLETED", "TERMINATED"}},
	Search_ELEMENTS:  {Current: []string{"ACTIVE"}, Past: []string{"COMPLETED", "TERMINATED"}},
	Search_INCIDENTS: {Current: []string{"ACTIVE"}, Past: []string{"RESOLVED"}, Unused: []string{"MIGRATED", "PENDING", "UNKNOWN"}},
	Search_USER_TASKS: {
		Current: []string{"CREATED", "CREATING", "ASSIGNING", "UPDATING", "COMPLETING", "CANCELING"},
		Past:    []string{"COMPLETED", "CANCELED"}, Unused: []string{"FAILED"},
	},
	Search_JOBS: {
		Current: []string{"CREATED"}, Past: []string{"COMPLETED", "FAILED", "ERROR_THROWN", "CANCELED"},
		Unused: []string{"MIGRATED", "RETRIES_UPDATED", "TIMED_OUT"},
	},
	Search_MESSAGE_SUBSCRIPTIONS: {Current: []string{"CREATED"}, Past: []string{"CORRELATED", "DELETED"}, Unused: []string{"MIGRATED"}},
	Search_DECISION_INSTANCES:    {Past: []string{"EVALUATED", "FAILED"}, Unused: []string{"UNSPECIFIED", "UNKNOWN"}},
}

func ofDefinition(fields map[string]Datatype) map[string]Datatype {
	maps.Copy(fields, map[string]Datatype{FieldProcessID: Text, FieldDefinitionKey: Key, FieldDefinitionVersion: Number, FieldTenant: Text})
	return fields
}

func ofInstance(fields map[string]Datatype) map[string]Datatype {
	fields[FieldInstanceKey] = Key
	fields[FieldBusinessID] = Text
	fields[FieldRootKey] = Key
	return ofDefinition(fields)
}

// EvaluationKey returns the key of a decision instance, given its instance's key and its EvaluationNumber.
func EvaluationKey(instance, number uint64) string { return fmt.Sprintf("%d-%d", instance, number) }

// EvaluationNumber tells a decision instance from the others of its instance, also from those that a restore has taken back.
func (x *Item) EvaluationNumber() uint64 { return cmp.Or(x.OwnKey, x.DecisionInstance.Version) }

// IsLatestEndDate reports whether a condition bounds the end date from above, as one that stands for BatchPlan.EndedAgo does.
func (c *Condition) IsLatestEndDate() bool {
	return c.Field == FieldEndDate && (c.Operator == Condition_AT_MOST || c.Operator == Condition_BELOW)
}
