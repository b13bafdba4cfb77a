package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// fillAtRandom goes by the descriptor, so that a field which a later Raft adds is tried too.
func fillAtRandom(r *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if r.IntN(3) == 0 || f.Message() != nil && f.Name() != "entries" && r.IntN(8) > 0 {
			continue
		}
		switch {
		case f.IsList() && f.Message() != nil:
			for range r.IntN(4) {
				fillAtRandom(r, m.Mutable(f).List().AppendMutable().Message())
			}
		case f.IsList():
		case f.Message() != nil:
			fillAtRandom(r, m.Mutable(f).Message())
		case f.Kind() == protoreflect.BytesKind:
			value := make([]byte, r.IntN(3)*r.IntN(200))
			for at := range value {
				value[at] = byte(r.Uint32())
			}
			m.Set(f, protoreflect.ValueOfBytes(value))
		case f.Kind() == protoreflect.BoolKind:
			m.Set(f, protoreflect.ValueOfBool(r.IntN(2) == 0))
		case f.Kind() == protoreflect.EnumKind:
			m.Set(f, protoreflect.ValueOfEnum(protoreflect.EnumNumber(r.IntN(f.Enum().Values().Len()))))
		default:
			m.Set(f, protoreflect.ValueOfUint64(r.Uint64()>>r.IntN(65)))
		}
	}
}

func TestRaftMessagesAreCodedAsTheLibraryDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		m := new(raftpb.Message)
		fillAtRandom(r, m.ProtoReflect())
		encoded, err := proto.Marshal(m)
		require.NoError(t, err)
		require.Equal(t, append([]byte{7}, encoded...), appendMessage([]byte{7}, m))
		require.Equal(t, m.Snapshot == nil && len(m.Responses) == 0, new(decodedMessage).decodeUsual(encoded))

		if len(encoded) > 0 && r.IntN(2) == 0 {
			encoded[r.IntN(min(len(encoded), 60))] = byte(r.Uint32())
			encoded = encoded[:len(encoded)-r.IntN(2)*r.IntN(len(encoded))]
		}
		want := new(raftpb.Message)
		isWellFormed := proto.Unmarshal(encoded, want) == nil
		var got decodedMessage
		require.Equal(t, isWellFormed, got.decode(encoded))
		clear(encoded)
		require.True(t, !isWellFormed || proto.Equal(want, &got.message), "%v", want)
	}
}

func BenchmarkRaftMessage(b *testing.B) {
	m := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(uint64(1)), From: new(uint64(2)), Term: new(uint64(3)),
		LogTerm: new(uint64(3)), Index: new(uint64(90_000)), Commit: new(uint64(89_999)),
		Entries: []*raftpb.Entry{{Term: new(uint64(3)), Index: new(uint64(90_001)), Data: make([]byte, 1000)}},
	}
	var frame []byte
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			frame, _ = proto.MarshalOptions{}.MarshalAppend(frame[:0], m)
			_ = proto.Unmarshal(frame, new(raftpb.Message))
		}
	})
	b.Run("own", func(b *testing.B) {
		for b.Loop() {
			frame = appendMessage(frame[:0], m)
			new(decodedMessage).decode(frame)
		}
	})
}
