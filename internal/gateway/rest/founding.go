package rest

import (
	"net/http"
	"reflect"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const foundingPath = "/api/v1/cluster/founding"

// Founding answers the order to found a cluster.
type Founding struct {
	Cluster  string `json:"cluster,omitempty" doc:"The id of the node's cluster, once it has one."`
	WaitsFor string `json:"waitsFor,omitempty" doc:"Until then, what the node waits for."`
}

func serveFounding(self Self, w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r}
	c.decode(new(emptyRequest))
	if c.problem != nil {
		refuse(w, r, c.problem)
	} else if founding, err := self.Found(r.Context()); err != nil {
		refuse(w, r, problemOf(api.Failure(api.Code_UNKNOWN, "%v: it is safe to repeat this", err)))
	} else {
		send(w, http.StatusOK, jsonType, founding)
	}
}

func (s schemas) foundingOperation() dict {
	const summary = "Found a cluster"
	return dict{
		"operationId": operationID(summary), "summary": summary,
		"description": "Declares that the nodes on this node's --join list have no cluster yet. The order lapses within seconds, " +
			"so repeat it until the answer names a cluster. It does nothing on a member.",
		"responses": dict{
			"200": dict{"description": "The node has the order, or is a member.", "content": s.content(jsonType, reflect.TypeFor[Founding]())},
			"504": s.problem("The outcome is unknown. It is safe to repeat."),
		},
	}
}
