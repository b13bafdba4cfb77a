package memory

import (
	"testing"
	"testing/fstest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestTheBudgetFollowsTheMachineAndItsControlGroups(t *testing.T) {
	const machine = "MemTotal:       16777216 kB\nMemFree: 1 kB\n"
	for name, test := range map[string]struct {
		files map[string]string
		nodes int
		want  Bytes
	}{
		"nothing known":   {nil, 1, Standard},
		"4 GiB":           {map[string]string{"proc/meminfo": "MemTotal: 4194304 kB\n"}, 1, Standard},
		"a large machine": {map[string]string{"proc/meminfo": machine}, 1, Standard},
		"shared by eight": {map[string]string{"proc/meminfo": machine}, 8, 1 << 30},
		"crowded":         {map[string]string{"proc/meminfo": machine}, 100, Least},
		"a limit further up": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/pod/node\n",
			"sys/fs/cgroup/pod/node/memory.max": "max\n", "sys/fs/cgroup/pod/memory.max": "1073741824\n",
		}, 1, 512 << 20},
		"a container with version 1": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "5:cpu:/\n4:memory:/docker/abc\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "2147483648\n",
		}, 1, 1 << 30},
	} {
		root := fstest.MapFS{}
		for path, text := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		require.Equal(t, test.want, share(available(root), test.nodes), name)
	}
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
