package rest

import (
	"context"
	"net/http"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A Sandbox is a node for tests, whose clock can be set and whose data can be thrown away. An error says why
// it cannot do that in its present state.
type Sandbox interface {
	Pin(ctx context.Context, at time.Time) error
	Unpin(ctx context.Context) error
	Purge(ctx context.Context) error
	Now() time.Time
}

const clockPath, resetClockPath, purgePath = "/v2/clock", "/v2/clock/reset", "/api/v1/purge"

// latestTimestamp is the end of the year 2199. Go cannot count the nanoseconds of times that are much later.
const latestTimestamp = 7258118399999

type clockReading struct {
	Timestamp millis `json:"timestamp"`
}

// HandleSandbox adds Camunda's clock API and the purge to mux. Without it, mux refuses them.
func HandleSandbox(mux *Mux, s Sandbox) {
	change := func(method, path string, apply func(*call) error) {
		mux.Handle(method, path, api.RoleAdmin, func(w http.ResponseWriter, r *http.Request) {
			c := &call{w: w, r: r}
			if err := apply(c); err != nil {
				c.fail(api.Code_INVALID_STATE, "%v", err)
			}
			if c.problem != nil {
				refuse(w, r, c.problem)
			} else {
				w.WriteHeader(http.StatusNoContent)
			}
		})
	}
	change("PUT", clockPath, func(c *call) error {
		var body clockReading
		c.decode(&body)
		if body.Timestamp <= 0 || body.Timestamp > latestTimestamp {
			c.invalid("timestamp is %d: give the milliseconds since the Unix epoch of a time from 1970 to 2199", body.Timestamp)
		}
		if c.problem != nil {
			return nil
		}
		return s.Pin(c.r.Context(), time.UnixMilli(int64(body.Timestamp)))
	})
	for path, apply := range map[string]func(context.Context) error{resetClockPath: s.Unpin, purgePath: s.Purge} {
		change("POST", path, func(c *call) error {
			c.decode(new(emptyRequest))
			if c.problem != nil {
				return nil
			}
			return apply(c.r.Context())
		})
	}
	mux.Handle("GET", clockPath, api.RoleRead, func(w http.ResponseWriter, _ *http.Request) {
		send(w, http.StatusOK, jsonType, clockReading{millis(s.Now().UnixMilli())})
	})
}

// sandboxOnly returns an ordinary node's answer to the routes of HandleSandbox, and nil for any other.
func sandboxOnly(r *http.Request) *Problem {
	if path := r.URL.Path; path != clockPath && path != resetClockPath && path != purgePath {
		return nil
	}
	return problemOf(api.Failure(api.Code_PERMISSION_DENIED, "only a node for tests lets its clock be set or its data be purged: run `millrace dev`"))
}
