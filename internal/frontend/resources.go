package frontend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A resourceQuery finds a resource in a version of the catalog, and answers a request with it.
type resourceQuery struct {
	what   string
	find   func(*catalog.Map) *catalog.Resource
	answer func(*catalog.Resource) *api.Response
}

func (l resourceQuery) notFound() *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "%s is not deployed: deploy it first, or check the spelling", l.what)
}

// readResource answers a read, which must not show what another node has shown to be replaced or deleted.
func (f *Frontend) readResource(l resourceQuery, done func(*api.Response)) {
	f.readCatalog(resourceFlow, 0, func(m *catalog.Map) *api.Response {
		if r := l.find(m); r != nil {
			return l.answer(r)
		}
		return l.notFound()
	}, done)
}

// withResource answers a request of some size that runs a resource. As for a start, the node's cache
// will do, and only the catalog can say that there is no such thing.
func (f *Frontend) withResource(l resourceQuery, bytes int, done func(*api.Response)) {
	finish := f.admitLocalRead(bytes, done)
	if finish == nil {
		return
	}
	run := func(r *catalog.Resource) {
		flow := firstDecisionFlow + int(xxhash.Sum64String(l.what)%decisionFlows)
		f.localReads.run(flow, bytes, func() *api.Response { return l.answer(r) }, finish)
	}
	if r := l.find(f.Catalog.Map()); r != nil && f.settled.Load() {
		run(r)
		return
	}
	f.Loop.Post(func() {
		f.Gossip.Refresh(func(fresh bool) {
			switch r := l.find(f.Catalog.Map()); {
			case r != nil && (fresh || f.settled.Load()):
				run(r)
			case fresh:
				finish(l.notFound())
			default:
				finish(api.Failure(api.Code_UNAVAILABLE, "this node is not sure of %s and cannot reach the catalog; try again", l.what))
			}
		})
	})
}

func (f *Frontend) evaluateDecision(op *api.EvaluateDecision, done func(*api.Response)) {
	l := resourceQuery{
		what: fmt.Sprintf("decision %q", cmp.Or(op.DecisionId, fmt.Sprint(op.DecisionKey))),
		find: func(m *catalog.Map) *catalog.Resource {
			if op.DecisionKey != 0 {
				return resourceOfKind(m, api.GetResource_DECISION, op.DecisionKey)
			}
			return m.BoundResource(&record.Binding{Kind: record.Binding_DECISION, Id: op.DecisionId})
		},
	}
	f.withTime(done, func(now time.Time) {
		l.answer = func(r *catalog.Resource) *api.Response { return f.evaluate(r, op.Variables, now) }
		f.withResource(l, len(op.Variables), done)
	})
}

// A requestScope is the variables of a request to evaluate a decision.
type requestScope struct {
	variables.Index
	seed feel.Seed
}

// Seed implements feel.Seeded.
func (s requestScope) Seed() feel.Seed { return s.seed }

func (f *Frontend) evaluate(r *catalog.Resource, doc []byte, now time.Time) *api.Response {
	parse, err := f.Catalog.Graph(r)
	if err != nil {
		return unreadableFile(err)
	}
	graph, err := parse()
	if err != nil {
		return api.Failure(api.Code_INVALID_STATE, "this node cannot read a file that another accepted, so upgrade it: %v", err)
	}
	scope := requestScope{variables.IndexOf(doc), feel.Seed{xxhash.Sum64String(f.IDPrefix), f.lastID.Add(1)}}
	evaluation := graph.Decision(r.Decision.Id).Evaluate(scope, now).Explain(func(id string) *api.Decision {
		return r.Decisions[slices.IndexFunc(r.Decisions, func(d *api.Decision) bool { return api.Bare(d.Id) == id })]
	})
	evaluation.Decision = r.Decision
	return &api.Response{Result: &api.Response_Evaluation{Evaluation: evaluation}}
}

func (f *Frontend) getResource(op *api.GetResource, scope *api.Scope, done func(*api.Response)) {
	if op.Kind == api.GetResource_ANY {
		f.readCacheable(true, func(m *catalog.Map) *api.Response { return m.Identify(op.Key) }, done)
		return
	}
	if op.Kind == api.GetResource_USER_TASK {
		f.getTaskForm(op.Key, scope, done)
		return
	}
	if op.Kind == api.GetResource_DEFINITION {
		f.getStartForm(op.Key, done)
		return
	}
	find := func(m *catalog.Map) *catalog.Resource { return resourceOfKind(m, op.Kind, op.Key) }
	f.readResource(resourceQuery{fmt.Sprint(strings.ToLower(op.Kind.String()), " ", op.Key), find, f.describeResource}, done)
}

func (f *Frontend) getTaskForm(key uint64, scope *api.Scope, done func(*api.Response)) {
	f.read(&api.Request{Scope: scope, Op: &api.Request_GetUserTask{GetUserTask: &api.GetUserTask{UserTaskKey: key}}}, func(response *api.Response) {
		switch task := response.GetUserTask(); {
		case task == nil:
			done(response)
		case task.FormId == "":
			done(api.Failure(api.Code_NOT_FOUND, "user task %d names no deployed form: link one in its model", key))
		default:
			find := func(m *catalog.Map) *catalog.Resource { return m.Resource(task.FormKey) }
			f.readResource(resourceQuery{fmt.Sprintf("the task's version of form %q", task.FormId), find, f.describeResource}, done)
		}
	})
}

// getStartForm answers without a resource if the definition names no form.
func (f *Frontend) getStartForm(key uint64, done func(*api.Response)) {
	f.getDefinition(&api.GetDefinition{DefinitionKey: key}, func(response *api.Response) {
		if response.Code != api.Code_OK {
			done(response)
			return
		}
		form := response.GetFound().Items[0].Instance.Definition.StartForm
		if form == nil {
			done(new(api.Response))
			return
		}
		binding := &record.Binding{Kind: record.Binding_FORM, Id: form.Id, Type: record.Binding_Type(form.Binding), Tag: form.VersionTag, From: key}
		find := func(m *catalog.Map) *catalog.Resource { return m.BoundResource(binding) }
		f.readResource(resourceQuery{fmt.Sprintf("the definition's version of form %q", form.Id), find, f.describeResource}, done)
	})
}

// resourceOfKind returns nil for the key of another kind of resource.
func resourceOfKind(m *catalog.Map, kind api.GetResource_Kind, key uint64) *catalog.Resource {
	r := m.Resource(key)
	if r == nil || (r.Form != nil) != (kind == api.GetResource_FORM) || (r.Decision != nil) != (kind == api.GetResource_DECISION) {
		return nil
	}
	return r
}

func unreadableFile(err error) *api.Response {
	return api.Failure(api.Code_UNAVAILABLE, "%v; try again, or ask another node", err)
}

func (f *Frontend) describeResource(r *catalog.Resource) *api.Response {
	content, err := f.Catalog.Content(r.File)
	if err != nil {
		return unreadableFile(err)
	}
	return &api.Response{Result: &api.Response_Resource{Resource: &api.StoredResource{Content: content, Form: r.Form}}}
}
