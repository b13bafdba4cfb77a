package rest

import (
	"net/http"
	"reflect"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const setAsidePath = "/api/v1/shards/{id}/set-aside"

// SetAside names the command or the instance that a halted shard is to skip.
type SetAside struct {
	Command  Key `json:"command,omitempty" doc:"The number by which the status of a halted replica names a command."`
	Instance Key `json:"instance,omitempty"`
}

func serveSetAside(self Self, w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r}
	shard := c.path("id")
	c.decode(new(emptyRequest))
	what := SetAside{Command: Key(c.query("command")), Instance: Key(c.query("instance"))}
	if c.problem != nil {
		refuse(w, r, c.problem)
		return
	}
	switch response, err := self.SetAside(r.Context(), shard, what); {
	case err != nil:
		refuse(w, r, problemOf(api.Failure(api.Code_UNKNOWN, "%v: it is safe to repeat this", err)))
	case response.Code != api.Code_OK:
		refuse(w, r, problemOf(response))
	default:
		send(w, http.StatusOK, jsonType, what)
	}
}

func (s schemas) setAsideOperation() dict {
	const summary = "Set aside a command or an instance"
	query := func(name string) dict { return dict{"name": name, "in": "query", "schema": digits} }
	return dict{
		"operationId": operationID(summary), "summary": summary,
		"description": "Lets a halted shard go on without what makes it panic, on all replicas alike. Give one of the two. It cannot be undone.",
		"parameters":  []dict{pathParameter("id"), query("command"), query("instance")},
		"responses": dict{
			"200": dict{"description": "The order is in the shard's log.", "content": s.content(jsonType, reflect.TypeFor[SetAside]())},
			"400": s.problem("Refused: it names both or neither, or an instance of another shard."),
			"404": s.problem("Refused: there is no such shard."),
			"503": s.problem("Refused: the shard has no leader, or its leader has halted and another replica has not yet."),
			"504": s.problem("The outcome is unknown. It is safe to repeat."),
		},
	}
}
