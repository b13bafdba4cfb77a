package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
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
	require.ElementsMatch(t, append(onlyInTheFirst, "sources", "deleted", "suspended", "resumed", "hold_before", "index", "logged_at", "actor", "id", "follows", "loss", "repaired", "catchers", "era", "era_reached", "tenant", "settings", "answered", "job_limit", "cluster_variable", "document_store", "audited"), kept)
}

// The two clusters could claim no generation, and have drawn ids that differ only in their upper bits.
func TestOnlyChanceKeepsApartTwoRestoresThatCanWriteNowhere(t *testing.T) {
	firstKey := func(cluster uint64) uint64 {
		first := Found(cluster, founders(3, 1, layouts["no zones"]))
		Refound(first, "backup", new(Map).With(founding()), []keys.Range{{Last: keys.Slots - 1}}, 1)
		return new(Map).With(first).skippedKeys() + 1
	}
	require.NotEqual(t, firstKey(9), firstKey(11))
	knownissue.Limit(t, "two-restores-share-keys", "Should not be", func(t testing.TB) { require.NotEqual(t, firstKey(9), firstKey(9+1<<60)) })
}
