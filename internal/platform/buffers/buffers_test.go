package buffers

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlicesInUseNeverShareMemory(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var held, want [16][]byte
	for round := range 2000 {
		at := rng.IntN(len(held))
		require.True(t, bytes.Equal(want[at], held[at]))
		Put(held[at])
		Put(make([]byte, rng.IntN(2<<leastBits)))
		want[at] = bytes.Repeat([]byte{byte(round)}, rng.IntN(1<<rng.IntN(mostBits+2)))
		held[at] = Clone(want[at])
		require.LessOrEqual(t, cap(held[at]), 2*len(want[at]))
	}
}
