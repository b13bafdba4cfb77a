package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The rows of a queue lie in several sublevels. Its consumer always begins at the head, and somebody else looks ahead of it.
func TestScansThatGoOnThroughAQueueReadEachBlockOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sublevels, count, batch = 5, 5000, 4
		s := open(t, vfs.NewMem())
		for level := range sublevels {
			for i := level; i < count; i += sublevels {
				s.Insert(numbered(queue, i), noise(100))
			}
			checkpoint(t, s)
		}
		synctest.Wait()
		before := blocksRead(s)
		s.Scan([]byte{queue}, nil, func(_, _ []byte) bool { return true })
		once := blocksRead(s) - before
		s.Idle()

		before = blocksRead(s)
		for head := 0; head < count/2; head += batch {
			next := head
			s.Scan([]byte{queue}, nil, func(key, _ []byte) bool {
				require.Equal(t, numbered(queue, next), key)
				next++
				return next < head+2*batch
			})
			for i := range batch {
				s.Delete(numbered(queue, head+i))
			}
			if ahead := count/2 + head; head%(10*batch) == batch {
				s.Scan(numbered(queue, ahead), numbered(queue, ahead+10*batch), func(_, _ []byte) bool { return true })
			}
		}
		require.Less(t, blocksRead(s)-before, 3*once)
	})
}

func TestScansNearEachOtherAgreeWithAMap(t *testing.T) {
	const keys = 600
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 1))
		s := open(t, vfs.NewMem())
		model := rows{}
		write := func(key []byte) {
			if rng.IntN(3) == 0 {
				s.Delete(key)
				delete(model, string(key))
				return
			}
			value := noise([]int{0, 10, 10, 10, 10, 500, maxPassedRow}[rng.IntN(7)])
			s.Put(key, value)
			model[string(key)] = string(value)
		}
		var cursors [scannersPerTable + 1]int
		var scan func(depth int)
		scan = func(depth int) {
			at := &cursors[rng.IntN(1+int(seed)%len(cursors))]
			*at = (*at + keys + rng.IntN(12) - 4) % keys
			from := numbered(queue, *at)
			to := numbered(queue, *at+rng.IntN(40))
			want := model.between(from, to)
			want = want[:min(len(want), 2+2*rng.IntN(20))]
			var got []string
			s.Scan(from, to, func(key, value []byte) bool {
				if depth < 2 && rng.IntN(30) == 0 {
					scan(depth + 1)
				}
				got = append(got, string(key), string(value))
				return len(got) < len(want)
			})
			require.Equal(t, want, got, "seed %d", seed)
		}
		for step := range 1500 {
			if step%300 == 0 {
				for range keys / 2 {
					write(numbered(queue, rng.IntN(keys)))
				}
				checkpoint(t, s)
			}
			write(numbered(queue, cursors[0]))
			scan(0)
		}
	}
}
