package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A new part of a change is kept in a restored cluster unless ResourceChanges drops it. It must if it speaks of nodes or groups.
func TestALegacyHasOnlyResources(t *testing.T) {
	full := new(record.Change).ProtoReflect()
	for i, fields := 0, full.Descriptor().Fields(); i < fields.Len(); i++ {
		switch f := fields.Get(i); {
		case f.IsList():
			full.Mutable(f).List().Append(full.Mutable(f).List().NewElement())
		case f.Message() != nil:
			full.Mutable(f)
		default:
			full.Set(f, map[protoreflect.Kind]protoreflect.Value{
				protoreflect.BoolKind: protoreflect.ValueOf(true), protoreflect.Uint32Kind: protoreflect.ValueOf(uint32(1)),
				protoreflect.Uint64Kind: protoreflect.ValueOf(uint64(1)), protoreflect.Fixed64Kind: protoreflect.ValueOf(uint64(1)),
				protoreflect.Int64Kind: protoreflect.ValueOf(int64(1)), protoreflect.StringKind: protoreflect.ValueOf("a"),
			}[f.Kind()])
		}
	}
	var kept []protoreflect.Name
	m := &Map{Changes: []*record.Change{founding(), full.Interface().(*record.Change)}}
	m.ResourceChanges()[0].ProtoReflect().Range(func(f protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		kept = append(kept, f.Name())
		return true
	})
	onlyInTheFirst := []protoreflect.Name{"cluster", "shards", "catalog", "restored"}
	require.ElementsMatch(t, append(onlyInTheFirst, "sources", "deleted", "suspended", "resumed", "index", "logged_at", "actor", "id", "follows", "loss", "repaired"), kept)
}
