package gateway

import (
	"maps"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// An enumeration has the values that a filter may give a field. Any other is refused, because an empty answer would mislead the client.
type enumeration struct {
	// used has the values that items have, and unused those of Camunda's that none ever has here.
	used, unused []string
}

var (
	elementTypes = enumeration{
		used: strings.Fields(`AD_HOC_SUB_PROCESS AD_HOC_SUB_PROCESS_INNER_INSTANCE BOUNDARY_EVENT BUSINESS_RULE_TASK CALL_ACTIVITY END_EVENT
			EVENT_BASED_GATEWAY EVENT_SUB_PROCESS EXCLUSIVE_GATEWAY INCLUSIVE_GATEWAY INTERMEDIATE_CATCH_EVENT INTERMEDIATE_THROW_EVENT MANUAL_TASK
			MULTI_INSTANCE_BODY PARALLEL_GATEWAY RECEIVE_TASK SCRIPT_TASK SEND_TASK SERVICE_TASK START_EVENT SUB_PROCESS TASK USER_TASK`),
		unused: strings.Fields("PROCESS SEQUENCE_FLOW UNKNOWN UNSPECIFIED"),
	}
	errorTypes = enumeration{
		used: strings.Fields(`CALLED_DECISION_ERROR CALLED_ELEMENT_ERROR CONDITION_ERROR DECISION_EVALUATION_ERROR DISK_NEARLY_FULL EXTRACT_VALUE_ERROR
			ENGINE_PANIC FORM_NOT_FOUND IO_MAPPING_ERROR JOB_NO_RETRIES PATHS_DEFERRED RUN_TOO_LONG TOO_MANY_TOKENS UNHANDLED_ERROR_EVENT VARIABLES_TOO_LARGE WAIT_STRANDED`),
		unused: strings.Fields(`AD_HOC_SUB_PROCESS_NO_RETRIES EXECUTION_LISTENER_NO_RETRIES MESSAGE_SIZE_EXCEEDED RESOURCE_NOT_FOUND
			SECRET_RESOLUTION_ERROR TASK_LISTENER_NO_RETRIES UNKNOWN UNSPECIFIED`),
	}
)

// shownOtherwise says where to look for what happens here too, but not under Camunda's word for it.
var shownOtherwise = map[string]string{
	"PROCESS":                       "search process instances",
	"SEQUENCE_FLOW":                 "read /v2/process-instances/{key}/sequence-flows",
	"MIGRATED":                      "a migration changes no state, so filter by the definition",
	"RETRIES_UPDATED":               "such a job keeps its state, so filter by retries",
	"TIMED_OUT":                     "a job whose lease has run out is CREATED",
	"AD_HOC_SUB_PROCESS_NO_RETRIES": "filter by JOB_NO_RETRIES",
	"EXECUTION_LISTENER_NO_RETRIES": "filter by JOB_NO_RETRIES",
	"TASK_LISTENER_NO_RETRIES":      "filter by JOB_NO_RETRIES",
	"MESSAGE_SIZE_EXCEEDED":         "filter by VARIABLES_TOO_LARGE",
}

// enumerationOf returns the zero value for a field that can have any value.
func enumerationOf(kind api.Search_Kind, field string) enumeration {
	switch {
	case field == api.FieldState || field == api.FieldSubscriptionState:
		states := api.States[kind]
		return enumeration{slices.Concat(states.Current, states.Past), states.Unused}
	case field == api.FieldType && kind == api.Search_ELEMENTS:
		return elementTypes
	case field == api.FieldErrorType:
		return errorTypes
	case field == api.FieldKind:
		return enumeration{used: slices.Sorted(maps.Keys(api.Job_Kind_value))}
	case field == api.FieldListenerEvent:
		return enumeration{used: slices.Sorted(maps.Keys(api.ListenerEvent_value))}
	case field == api.FieldDecisionType:
		return enumeration{[]string{"DECISION_TABLE", "LITERAL_EXPRESSION"}, []string{"UNKNOWN", "UNSPECIFIED"}}
	}
	return enumeration{}
}

// enumerated refuses a value that does not exist, and a condition that asks only for what is shown otherwise.
func (c *check) enumerated(e enumeration, condition *api.Condition) {
	if e.used == nil || condition.Operator == api.Condition_LIKE {
		return
	}
	isUsed := func(operand *api.Operand) bool { return slices.Contains(e.used, operand.Text) }
	findsNothing := condition.Operator == api.Condition_IN && !slices.ContainsFunc(condition.Operands, isUsed)
	for _, operand := range condition.Operands {
		if !isUsed(operand) && !slices.Contains(e.unused, operand.Text) {
			c.invalid("the %s is %.40q: give one of %s", condition.Field, operand.Text, strings.Join(e.used, ", "))
		} else if remedy := shownOtherwise[operand.Text]; remedy != "" && findsNothing {
			c.invalid("the %s %s is not recorded: %s", condition.Field, operand.Text, remedy)
		}
	}
}
