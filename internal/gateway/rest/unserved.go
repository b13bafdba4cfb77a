package rest

import (
	"net/http"
	"slices"
	"strings"
)

// camundaCollections are the first segments of the paths in Camunda's API.
var camundaCollections = strings.Fields(`audit-logs authentication authorizations batch-operation-items batch-operations
	clock cluster-variables conditionals correlated-message-subscriptions decision-definitions decision-instances
	decision-requirements documents element-instances expression global-task-listeners groups incidents jobs license
	mapping-rules message-subscriptions messages process-definitions process-instances resources roles setup signals
	status system tenants user-tasks users variables`)

// unserved returns the answer to a request that matches no route but may exist in Camunda's API.
// The answer tells the client that the feature is missing, and that its request is not at fault.
func unserved(r *http.Request) *Problem {
	path, isV2 := strings.CutPrefix(r.URL.Path, "/v2/")
	if collection, _, _ := strings.Cut(path, "/"); !isV2 || !slices.Contains(camundaCollections, collection) {
		return nil
	}
	return problem(http.StatusNotImplemented, "NOT_IMPLEMENTED", "%s %.200s is not implemented: /openapi.json lists what is", r.Method, r.URL.EscapedPath())
}
