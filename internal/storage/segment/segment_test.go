package segment

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// drawEntries returns rows that are partly alike and partly random, like journals.
func drawEntries(seed uint64) (entries Entries, rows map[uint64][]byte) {
	r := rand.New(rand.NewPCG(seed, 0))
	rows = map[uint64][]byte{}
	for range 1 + r.IntN(64) {
		var row []byte
		for range r.IntN(20) {
			row = fmt.Appendf(row, `{"field%d":"%x"}`, r.IntN(5), r.Uint64()>>r.IntN(64))
		}
		instance := r.Uint64() >> 1
		rows[instance] = append([]byte{}, row...)
		entries = entries.Append(instance, row)
	}
	return entries, rows
}

func TestTwoSegmentsInARowHaveTheRowsOfBoth(t *testing.T) {
	for seed := range uint64(50) {
		first, rows := drawEntries(2 * seed)
		second, more := drawEntries(2*seed + 1)
		maps.Copy(rows, more)
		entries, err := Unpack(nil, slices.Concat(Pack(nil, first), Pack(nil, second)))
		require.NoError(t, err)
		require.Equal(t, rows, maps.Collect(entries.All()))
		for instance, row := range rows {
			require.Equal(t, row, entries.Row(instance))
		}
		require.Nil(t, entries.Row(1<<63))
	}
}

// If this fails after an update of the library, replicas of two builds would differ. Raise record.RulesRevision.
func TestTheSameEntriesAlwaysGiveTheSameBytes(t *testing.T) {
	for _, order := range [][]int{rand.New(rand.NewPCG(1, 1)).Perm(200), rand.New(rand.NewPCG(2, 2)).Perm(200)} {
		sum := uint64(0)
		for _, seed := range order { // What an encoder has packed before must not matter.
			entries, _ := drawEntries(uint64(seed))
			sum += xxhash.Sum64(Pack(nil, entries))
		}
		require.Equal(t, "24be85db98e196de", fmt.Sprintf("%016x", sum))
	}
}

func TestADamagedSegmentIsRefused(t *testing.T) {
	entries, _ := drawEntries(1)
	packed := Pack(nil, entries)
	for _, damaged := range [][]byte{packed[:len(packed)-1], packed[1:], Pack(nil, entries[:len(entries)-1]), Pack(nil, make(Entries, maxBytes+9))} {
		_, err := Unpack(nil, damaged)
		require.Error(t, err)
	}
}
