package gateway_test

import (
	"testing"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestABatchPlanWithAnEmptyConditionIsRefused(t *testing.T) {
	for _, condition := range []string{
		`field: "processInstanceKey" operator: IN`,
		`field: "processInstanceKey" operator: NOT_IN`,
		`field: "businessId" operator: NOT_IN operands {}`,
		`field: "$or" alternatives {conditions {field: "businessId" operator: NOT_IN}}`,
	} {
		req := parse(t, `create_batch {type: CANCEL_PROCESS_INSTANCE conditions {`+condition+`}}`)
		requireRefused(t, req, api.Code_INVALID_ARGUMENT, "is empty")
	}
}

func TestAnAgeWithoutItsDateIsRefused(t *testing.T) {
	req := parse(t, `create_batch {type: DELETE_PROCESS_INSTANCE ended_ago: 1000 conditions {field: "state" operands {text: "COMPLETED"}}}`)
	requireRefused(t, req, api.Code_INVALID_ARGUMENT, "endDate")
}
