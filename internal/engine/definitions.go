package engine

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/bpmn"
	"github.com/millrace-io/millrace/internal/catalog"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/router"
	"github.com/millrace-io/millrace/internal/wire"
)

// maxUnsettled bounds the requests that wait for a restarted node to check its catalog.
const maxUnsettled = 10_000

// deploy checks the files here, so that the catalog only ever logs sound ones.
func (e *Engine) deploy(cmd *record.Command, op *api.Deploy, deadline time.Duration, done func(*api.Response)) {
	sources, err := parseResources(op.Resources)
	if err != nil {
		done(api.Failure(api.Code_INVALID_ARGUMENT, "%v", err))
		return
	}
	body := marshal(&record.CatalogCommand{RequestId: cmd.Request.RequestId, Fingerprint: cmd.Fingerprint, Deploy: sources})
	e.send(catalog.Group, wire.Call_WRITE, body, nil, deadline-catalog.AnnounceFor, func(response *api.Response) {
		deployment := response.GetDeployment()
		if deployment == nil {
			done(response)
			return
		}
		e.newsroom.Announce(deployment.Key, func(unreached []uint64) {
			deployment.UnreachedNodes = unreached
			done(response)
		})
	})
}

func parseResources(resources []*api.Resource) ([]*record.Source, error) {
	var sources []*record.Source
	var problems []error
	definedIn := map[string]string{}
	for _, r := range resources {
		processes, err := bpmn.Parse(r.Name, r.Content)
		problems = append(problems, err)
		source := &record.Source{Xml: r.Content}
		for _, p := range processes {
			if other, twice := definedIn[p.ID]; twice {
				problems = append(problems, fmt.Errorf("%s: process %q is also defined in %s: deploy only one of them", r.Name, p.ID, other))
			}
			definedIn[p.ID] = r.Name
			source.Processes = append(source.Processes, &record.Deployed{
				Definition: &api.Definition{ProcessId: p.ID, ResourceName: r.Name}, MessageStarts: p.MessageStarts,
			})
		}
		sources = append(sources, source)
	}
	return sources, errors.Join(problems...)
}

func definitionFor(m *catalog.Map, op *api.Start) *catalog.Definition {
	if op.DefinitionKey != 0 {
		return m.Definition(op.DefinitionKey)
	}
	return m.Process(op.ProcessId, max(0, op.Version))
}

// whenSettled runs f once the copy of the catalog can be trusted, or refuses the request.
func (e *Engine) whenSettled(f func(), refuse func(*api.Response)) {
	if e.settled.Load() {
		f()
		return
	}
	const detail = "this node has just started and has not heard what is deployed; nothing was stored, try again"
	if len(e.unsettled) >= maxUnsettled {
		refuse(api.Failure(api.Code_UNAVAILABLE, detail))
		return
	}
	waiting := true
	e.unsettled = append(e.unsettled, func() {
		if waiting {
			waiting = false
			f()
		}
	})
	e.loop.After(router.Patience/2, func() {
		if waiting {
			waiting, e.unsettled = false, e.unsettled[1:]
			refuse(api.Failure(api.Code_UNAVAILABLE, detail))
		}
	})
}

// startUnknown handles a start that this node cannot place yet. Only the catalog
// can say that a process does not exist.
func (e *Engine) startUnknown(req *api.Request, deadline time.Duration, done func(*api.Response)) {
	op := req.GetStart()
	known := func() bool { return definitionFor(e.copy.Map(), op) != nil }
	e.whenSettled(func() {
		if known() {
			e.write(req, deadline, done)
			return
		}
		e.refresh(deadline, func(ok bool) {
			switch {
			case known():
				e.write(req, deadline, done)
			case ok:
				done(api.Failure(api.Code_NOT_FOUND, "%s is not deployed: deploy it first, or check the spelling", describeProcess(op)))
			default:
				done(api.Failure(api.Code_UNAVAILABLE, "this node does not have %s and cannot reach the catalog; nothing was stored, try again", describeProcess(op)))
			}
		})
	}, done)
}

// refresh is Newsroom.Refresh, for a caller that cannot wait beyond a deadline.
func (e *Engine) refresh(deadline time.Duration, done func(ok bool)) {
	waiting := true
	once := func(ok bool) {
		if waiting {
			waiting = false
			done(ok)
		}
	}
	e.newsroom.Refresh(once)
	e.loop.After(deadline-e.Runtime.Now(), func() { once(false) })
}

func describeProcess(op *api.Start) string {
	switch {
	case op.DefinitionKey != 0:
		return fmt.Sprint("process definition ", op.DefinitionKey)
	case op.Version > 0:
		return fmt.Sprintf("version %d of process %q", op.Version, op.ProcessId)
	default:
		return "process " + strconv.Quote(op.ProcessId)
	}
}

// An installation is a shard's logging of the models that some calls need.
type installation struct {
	shard uint64
	// definitions is their keys, printed.
	definitions string
}

// install sends a shard the models that a call needs, once for all the calls that
// need the same, and then tries those again.
func (e *Engine) install(c *call) {
	id := installation{c.Group, fmt.Sprint(c.definitions)}
	if e.installing[id] = append(e.installing[id], c); len(e.installing[id]) > 1 {
		return
	}
	left := len(c.definitions)
	var refusal *wire.Reply
	for _, key := range c.definitions {
		d := e.copy.Map().Definition(key)
		e.router.Send(&router.Request{
			Group: c.Group, Deadline: c.Deadline, Body: marshal(&record.Command{Model: &record.Model{Definition: d.Definition, Xml: d.XML}}),
			Done: func(reply *wire.Reply) {
				if reply.GetStatus() == wire.Reply_OVERLOADED {
					refusal = reply
				}
				if left--; left == 0 {
					e.installed(id, refusal)
				}
			},
		})
	}
}

func (e *Engine) installed(id installation, refusal *wire.Reply) {
	calls := e.installing[id]
	delete(e.installing, id)
	for _, c := range calls {
		if refusal != nil {
			c.replied(refusal)
		} else {
			c.attempt()
		}
	}
}
