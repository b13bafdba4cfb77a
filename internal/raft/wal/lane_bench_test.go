package wal

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// BenchmarkLanes has six lanes of four groups write as fast as they can, through one log or through one each.
func BenchmarkLanes(b *testing.B) {
	const lanes, groupsPerLane = 6, 4
	for _, entryBytes := range []int{1 << 10, 8 << 10, 64 << 10} {
		for _, logs := range []int{1, lanes} {
			b.Run(fmt.Sprintf("entry=%d/logs=%d", entryBytes, logs), func(b *testing.B) {
				data := make([]byte, entryBytes)
				b.SetBytes(int64(lanes * groupsPerLane * entryBytes))
				var all sync.WaitGroup
				for range logs {
					l, err := Open(Options{
						FS: vfs.Default, Dir: b.TempDir(), MarkFS: vfs.NewMem(), MarkPath: "mark", Lanes: lanes / logs, SpareBytes: int64(256 << 20 / logs),
					})
					require.NoError(b, err)
					defer l.Close()
					all.Go(func() {
						runLanes(b, l, func(own *Lane, submit func(mostUnfinished int)) {
							for index := range uint64(b.N) {
								for i := range uint64(groupsPerLane) {
									g := own.Group(uint64(own.id)*groupsPerLane + i)
									g.Release(g.last())
									g.Append([]*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: data}})
								}
								submit(1)
							}
						})
					})
				}
				all.Wait()
			})
		}
	}
}
