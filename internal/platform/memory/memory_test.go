package memory

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestTheBudgetIsHalfOfTheMemoryUpToAnAmountForEachCore(t *testing.T) {
	require.Equal(t, Standard, Default(4<<30, 1))
	require.Equal(t, Standard, Default(64<<30, 1))
	require.Equal(t, 8*Standard, Default(64<<30, 8))
	require.Equal(t, Standard, Default(4<<30, 8))
	require.Equal(t, Least, Default(100<<20, 1))
}

func TestAmountsAreReadWithTheirUnits(t *testing.T) {
	var b Bytes
	for text, want := range map[string]Bytes{"512MiB": 512 << 20, "1.5GiB": 3 << 29, "4Gi": 4 << 30, "2GB": 2e9, "1000": 1000} {
		require.NoError(t, b.Set(text))
		require.Equal(t, want, b)
		require.NoError(t, b.Set(want.String()))
		require.Equal(t, want, b)
	}
	for _, text := range []string{"", "GiB", "-1GiB", "0", "4 pages", "NaN", "1gm", "1e30"} {
		require.Error(t, b.Set(text), text)
	}
}

func TestLargeRequestsAreRefusedBeforeSmallOnes(t *testing.T) {
	pool := NewPool(8<<20, 1)
	heavy := pool.Open(func() { t.Error("evicted") })
	light := pool.Open(func() { t.Error("evicted") })
	require.True(t, heavy.Admit(4<<20))
	require.False(t, heavy.Admit(100))
	require.False(t, light.Admit(1<<20))
	require.True(t, light.Admit(100))
	heavy.Release(2 << 20)
	require.True(t, light.Admit(1<<20))
}

func TestAFullPoolEvictsTheAccountThatHoldsTheMost(t *testing.T) {
	pool := NewPool(100, 1)
	evicted := false
	heavy := pool.Open(func() { evicted = true })
	light := pool.Open(func() { t.Error("the wrong account was evicted") })
	heavy.Hold(90)
	light.Hold(20)
	require.True(t, evicted)
	require.False(t, heavy.Admit(1))

	heavy.Drop(90)
	heavy.Close()
	used, _ := pool.Stats()
	require.EqualValues(t, 20, used)
}

func TestOnlyLargeMessagesWaitToBeDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100, 1)
		decoding := make(chan int, 3)
		finish := make(chan struct{})
		for _, size := range []int{1 << 20, 1 << 20, 100} {
			go pool.Decode(size, func() {
				decoding <- size
				<-finish
			})
		}
		synctest.Wait()
		require.ElementsMatch(t, []int{1 << 20, 100}, []int{<-decoding, <-decoding})
		require.Empty(t, decoding)
		close(finish)
	})
}
