package api

import (
	"iter"
	"maps"
	"reflect"
	"sync"
)

// operations has the name of each kind of request by the Go type of its op. It is
// filled late, since the descriptors are not ready while the package is initialized.
var operations = sync.OnceValue(func() map[reflect.Type]string {
	names := map[reflect.Type]string{nil: "none"}
	ops := new(Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range ops.Len() {
		req := new(Request)
		req.ProtoReflect().Mutable(ops.Get(i))
		names[reflect.TypeOf(req.Op)] = string(ops.Get(i).Name())
	}
	return names
})

// Operation names the kind of a request as the protocol does, like complete_job.
func (r *Request) Operation() string { return operations()[reflect.TypeOf(r.Op)] }

// Operations yields every name that Operation returns.
func Operations() iter.Seq[string] { return maps.Values(operations()) }
