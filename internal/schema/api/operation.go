package api

import (
	"iter"
	"reflect"
	"slices"
	"sync"
)

// A descriptor has what all layers need to know of one kind of request, whose message is T. descriptors.go has one for each kind.
type descriptor[T any] struct {
	// role is what it needs, unless roleOf says that by its contents.
	role   Role
	roleOf func(T) Role
	// bulk says that programs send it in great numbers, so that its sender is not recorded.
	bulk bool
	// key returns the key that it addresses, if it has one. noun says what kind of thing that is.
	key  func(T) uint64
	noun string
	// actions are those whose grants count, within the caller's scope. A request that needs more has a rule instead.
	actions Actions
	rule    func(T, *Request, *Caller) Rule
	// logged is for a request whose sender neither a journal nor the catalog records. It returns names and values in turn, for the node's log.
	logged func(T) []any
}

// described is a descriptor of any kind, with the function that finds its message in a request.
type described interface {
	isFor(*Request) bool
	neededRole(*Request) Role
	isBulk() bool
	target(*Request) (uint64, string)
	ruleFor(*Request, *Caller) Rule
	loggedOf(*Request) []any
}

type boundDescriptor[M any] struct {
	descriptor[*M]
	of func(*Request) *M
}

func describe[M any](of func(*Request) *M, d descriptor[*M]) described {
	return &boundDescriptor[M]{d, of}
}

func (d *boundDescriptor[M]) isFor(r *Request) bool { return d.of(r) != nil }
func (d *boundDescriptor[M]) isBulk() bool          { return d.bulk }

func (d *boundDescriptor[M]) neededRole(r *Request) Role {
	if d.roleOf != nil {
		return d.roleOf(d.of(r))
	}
	return d.role
}

func (d *boundDescriptor[M]) target(r *Request) (uint64, string) {
	if d.key == nil {
		return 0, ""
	}
	return d.key(d.of(r)), d.noun
}

func (d *boundDescriptor[M]) ruleFor(r *Request, caller *Caller) Rule {
	if d.rule != nil {
		return d.rule(d.of(r), r, caller)
	}
	return r.byKey(d.actions)
}

func (d *boundDescriptor[M]) loggedOf(r *Request) []any {
	if d.logged == nil {
		return nil
	}
	return d.logged(d.of(r))
}

type operation struct {
	name   string
	goType reflect.Type
	described
}

// undescribed stands for a request without an operation or without a descriptor. Nobody may use it.
var undescribed = describe(func(*Request) *Request { return nil }, descriptor[*Request]{rule: always[*Request](Rule{})})

// operations has each kind of request in the protocol's order, which begins with the frequent ones, so that a search beats a map.
// It is filled late, since the protocol's descriptors are not ready while the package is initialized.
var operations = sync.OnceValue(func() (all []operation) {
	known := append(slices.Concat(workDescriptors, instanceDescriptors, readDescriptors, documentDescriptors, adminDescriptors), undescribed)
	for name, req := range EmptyRequests() {
		at := slices.IndexFunc(known, func(d described) bool { return d == undescribed || d.isFor(req) })
		all = append(all, operation{name, reflect.TypeOf(req.Op), known[at]})
	}
	return append(all, operation{"none", nil, undescribed})
})

// EmptyRequests yields a request of each kind, with the name of its operation.
func EmptyRequests() iter.Seq2[string, *Request] {
	return func(yield func(string, *Request) bool) {
		ops := new(Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
		for i := range ops.Len() {
			req := new(Request)
			req.ProtoReflect().Mutable(ops.Get(i))
			if !yield(string(ops.Get(i).Name()), req) {
				return
			}
		}
	}
}

func (r *Request) operation() *operation {
	all := operations()
	goType := reflect.TypeOf(r.Op)
	at := 0
	for all[at].goType != goType {
		at++
	}
	return &all[at]
}

// Operation names the kind of a request as the protocol does, like complete_job.
func (r *Request) Operation() string { return r.operation().name }

// Operations yields every name that Operation returns.
func Operations() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, op := range operations() {
			if !yield(op.name) {
				return
			}
		}
	}
}

// Role returns the role that a request needs.
func (r *Request) Role() Role { return r.operation().neededRole(r) }

// Audited reports whether the sender of a request is recorded. That is so for whatever an operator or a person does.
func (r *Request) Audited() bool {
	op := r.operation()
	return !op.isBulk() && op.neededRole(r) >= RoleWrite
}

// Logged returns what the node's log says of a request whose sender is recorded nowhere else. It is nil for all others.
func (r *Request) Logged() []any { return r.operation().loggedOf(r) }

// Target returns the key that a request addresses and what kind of thing that is, or zero if it addresses none.
func (r *Request) Target() (key uint64, noun string) { return r.operation().target(r) }

// Rule returns how grants and tenants apply to a request of some caller.
func (r *Request) Rule(caller *Caller) Rule { return r.operation().ruleFor(r, caller) }

// IsQuiet reports whether a page has nothing yet, although the journal may grow. It is false for nil.
func (j *Journal) IsQuiet() bool { return j != nil && len(j.Events) == 0 && !j.Ended }

// Awaits reports whether a request waits for an instance's end, or for its next events.
func (r *Request) Awaits() bool {
	return r.GetStart().GetAwait() != nil || r.GetGetInstance().GetAwait() != nil || r.GetGetJournal().GetAwait() != nil
}
