package api

import "maps"

// The fields that a Condition can name.
const (
	FieldAssignee            = "assignee"
	FieldBusinessID          = "businessId"
	FieldCandidateGroup      = "candidateGroup"
	FieldCandidateUser       = "candidateUser"
	FieldCreationDate        = "creationDate"
	FieldCreationTime        = "creationTime"
	FieldCorrelationKey      = "correlationKey"
	FieldDecisionID          = "decisionDefinitionId"
	FieldDecisionKey         = "decisionDefinitionKey"
	FieldDefinitionKey       = "processDefinitionKey"
	FieldDefinitionVersion   = "processDefinitionVersion"
	FieldDueDate             = "dueDate"
	FieldElementID           = "elementId"
	FieldElementInstanceKey  = "elementInstanceKey"
	FieldElementName         = "elementName"
	FieldEndDate             = "endDate"
	FieldErrorMessage        = "errorMessage"
	FieldErrorType           = "errorType"
	FieldFollowUpDate        = "followUpDate"
	FieldHasIncident         = "hasIncident"
	FieldIncidentKey         = "incidentKey"
	FieldInstanceKey         = "processInstanceKey"
	FieldIsLatest            = "isLatestVersion"
	FieldJobKey              = "jobKey"
	FieldMessageName         = "messageName"
	FieldName                = "name"
	FieldParentKey           = "parentProcessInstanceKey"
	FieldPriority            = "priority"
	FieldProcessID           = "processDefinitionId"
	FieldRequirementsID      = "decisionRequirementsId"
	FieldRequirementsKey     = "decisionRequirementsKey"
	FieldRequirementsName    = "decisionRequirementsName"
	FieldRequirementsVersion = "decisionRequirementsVersion"
	FieldResourceName        = "resourceName"
	FieldRetries             = "retries"
	FieldScopeKey            = "scopeKey"
	FieldStartDate           = "startDate"
	FieldState               = "state"
	FieldSubscriptionState   = "messageSubscriptionState"
	FieldTenant              = "tenantId"
	FieldType                = "type"
	FieldUserTaskKey         = "userTaskKey"
	FieldValue               = "value"
	FieldVariables           = "variables"
	FieldVersion             = "version"
)

// DefaultTenant is the only one.
const DefaultTenant = "<default>"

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
	Search_DEFINITIONS: ofDefinition(map[string]Datatype{FieldName: Text, FieldVersion: Number, FieldResourceName: Text, FieldIsLatest: Truth}),
	Search_INSTANCES: ofInstance(map[string]Datatype{
		FieldState: Text, FieldHasIncident: Truth, FieldStartDate: Time, FieldEndDate: Time, FieldElementID: Text,
		FieldErrorMessage: Text, FieldParentKey: Key, FieldVariables: Text,
	}),
	Search_INCIDENTS: ofInstance(map[string]Datatype{
		FieldIncidentKey: Key, FieldErrorType: Text, FieldErrorMessage: Text, FieldElementID: Text,
		FieldElementInstanceKey: Key, FieldJobKey: Key, FieldCreationTime: Time, FieldState: Text,
	}),
	Search_ELEMENTS: ofInstance(map[string]Datatype{
		FieldElementInstanceKey: Key, FieldElementID: Text, FieldElementName: Text, FieldType: Text,
		FieldHasIncident: Truth, FieldStartDate: Time, FieldState: Text,
	}),
	Search_VARIABLES: ofInstance(map[string]Datatype{FieldName: Text, FieldValue: Text, FieldScopeKey: Key}),
	Search_USER_TASKS: ofInstance(map[string]Datatype{
		FieldUserTaskKey: Key, FieldElementInstanceKey: Key, FieldElementID: Text, FieldName: Text, FieldAssignee: Text,
		FieldCandidateUser: Text, FieldCandidateGroup: Text, FieldPriority: Number, FieldCreationDate: Time,
		FieldDueDate: Time, FieldFollowUpDate: Time, FieldState: Text,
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
	}),
	Search_MESSAGE_SUBSCRIPTIONS: ofInstance(map[string]Datatype{
		FieldMessageName: Text, FieldCorrelationKey: Text, FieldElementID: Text, FieldSubscriptionState: Text,
	}),
	Search_TASK_VARIABLES:           {FieldUserTaskKey: Key, FieldName: Text},
	Search_EFFECTIVE_TASK_VARIABLES: {FieldUserTaskKey: Key, FieldName: Text},
}

// InCatalog reports whether a kind of search finds what is deployed, and so asks no shard.
func (k Search_Kind) InCatalog() bool {
	return k == Search_DEFINITIONS || k == Search_DECISIONS || k == Search_REQUIREMENTS
}

// OnlyState gives, for each kind of search that finds only current items, the one state that those
// have.
var OnlyState = map[Search_Kind]string{
	Search_INCIDENTS: "ACTIVE", Search_ELEMENTS: "ACTIVE", Search_USER_TASKS: "CREATED", Search_JOBS: "CREATED", Search_MESSAGE_SUBSCRIPTIONS: "CREATED",
}

func ofDefinition(fields map[string]Datatype) map[string]Datatype {
	maps.Copy(fields, map[string]Datatype{FieldProcessID: Text, FieldDefinitionKey: Key, FieldDefinitionVersion: Number, FieldTenant: Text})
	return fields
}

func ofInstance(fields map[string]Datatype) map[string]Datatype {
	fields[FieldInstanceKey] = Key
	fields[FieldBusinessID] = Text
	return ofDefinition(fields)
}
