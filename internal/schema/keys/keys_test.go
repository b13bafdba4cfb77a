package keys

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const lastBlock = 1<<blockBits - 1

func TestEveryMemberOfABlockLeadsBackToItsHead(t *testing.T) {
	for _, slot := range []uint32{0, 1, Slots - 1} {
		for _, block := range []uint64{1, 12345, lastBlock} {
			head := New(slot, block)
			members := 0
			for key, ok := head, true; ok; key, ok = Next(key) {
				members++
				require.True(t, Valid(key))
				require.Equal(t, slot, Slot(key))
				require.Equal(t, head, Head(key))
				require.Equal(t, key, FromAge(AppendByAge(nil, key)))
			}
			require.Equal(t, 8, members)
		}
	}
}

func TestRangesTileTheValidKeys(t *testing.T) {
	low := Range{0, 99}
	high := Range{100, Slots - 1}
	first, lowLast := low.Keys()
	highFirst, last := high.Keys()
	require.Equal(t, lowLast+1, highFirst)
	require.True(t, Valid(first) && !Valid(first-1) && Valid(last) && !Valid(last+1))
	require.True(t, low.Contains(Slot(lowLast)) && !high.Contains(Slot(lowLast)))
	require.True(t, high.Contains(Slot(highFirst)) && !low.Contains(Slot(highFirst)))
}

func TestOlderKeysSortFirstWhateverTheirSlot(t *testing.T) {
	byAge := []uint64{New(Slots-1, 1), New(Slots-1, 1) + 7, New(0, 2), New(77, 256), New(3, lastBlock)}
	require.True(t, slices.IsSortedFunc(byAge, func(a, b uint64) int { return bytes.Compare(AppendByAge(nil, a), AppendByAge(nil, b)) }))
}

func TestSequentialNamesSpreadEvenly(t *testing.T) {
	const shards, each = 64, 2000
	for _, salt := range []uint64{1, 1 << 63} {
		counts := make([]int, shards)
		for i := range shards * each {
			counts[SlotOf(Salt(salt), fmt.Sprint("order-", i))*shards/Slots]++
		}
		require.InEpsilon(t, each, slices.Min(counts), 0.1)
		require.InEpsilon(t, each, slices.Max(counts), 0.1)
	}
}

// Stored data is placed by these, so a release that changes them loses it.
func TestTheLayoutNeverChanges(t *testing.T) {
	require.Equal(t, "140305 152446 a00000000048 0000000002400005", fmt.Sprintf("%d %d %x %x", SlotOf(1, "order-17"), SlotOf(2, "order-17"), New(5, 9), AppendByAge(nil, New(5, 9))))
}
