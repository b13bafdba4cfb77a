package rest

import (
	"fmt"
	"net/http"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const problemType = "application/problem+json"

// A Problem is an error in the format of RFC 9457.
type Problem struct {
	Type     string `json:"type"`
	Title    string `json:"title" doc:"The code, such as NOT_FOUND or RESOURCE_EXHAUSTED."`
	Status   int    `json:"status"`
	Detail   string `json:"detail" doc:"What went wrong and what to change."`
	Instance string `json:"instance,omitempty" doc:"The path of the request."`

	ProcessInstanceKey Key `json:"processInstanceKey,omitzero" doc:"The instance that has the business id, or whose end was awaited in vain."`
}

func (p *Problem) Error() string { return p.Title + ": " + p.Detail }

// statuses is the contract's table of outcomes. Stock clients resend on 503
// without an id, so only the refusals may have it.
var statuses = map[api.Code]int{
	api.Code_UNKNOWN:            http.StatusGatewayTimeout,
	api.Code_INVALID_ARGUMENT:   http.StatusBadRequest,
	api.Code_NOT_FOUND:          http.StatusNotFound,
	api.Code_ALREADY_EXISTS:     http.StatusConflict,
	api.Code_INVALID_STATE:      http.StatusConflict,
	api.Code_REQUEST_ID_REUSED:  http.StatusUnprocessableEntity,
	api.Code_UNAUTHENTICATED:    http.StatusUnauthorized,
	api.Code_PERMISSION_DENIED:  http.StatusForbidden,
	api.Code_TOO_LARGE:          http.StatusRequestEntityTooLarge,
	api.Code_RESOURCE_EXHAUSTED: http.StatusServiceUnavailable,
	api.Code_UNAVAILABLE:        http.StatusServiceUnavailable,
}

func problem(status int, title, format string, args ...any) *Problem {
	return &Problem{Type: "about:blank", Title: title, Status: status, Detail: fmt.Sprintf(format, args...)}
}

func problemOf(resp *api.Response) *Problem {
	status, known := statuses[resp.Code]
	if !known { // A newer node answered, and its code may not be a refusal.
		status = http.StatusGatewayTimeout
	}
	p := problem(status, resp.Code.String(), "%s", resp.Detail)
	p.ProcessInstanceKey = Key(resp.InstanceOfFailure())
	return p
}

func refuse(w http.ResponseWriter, r *http.Request, p *Problem) {
	p.Instance = r.URL.EscapedPath()
	switch p.Status {
	case http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", fmt.Sprint(api.RetryAfter.Seconds()))
	case http.StatusUnauthorized:
		w.Header().Set("Www-Authenticate", `Bearer realm="millrace"`)
		if w.Header().Get(api.SignInHeader) == "" {
			// Basic is for browsers, which then ask for the token themselves.
			w.Header().Add("Www-Authenticate", `Basic realm="Millrace: give a token as the password"`)
		}
	}
	send(w, p.Status, problemType, p)
}
