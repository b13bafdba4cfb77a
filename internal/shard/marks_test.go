package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// A sender chooses its marks, so a record's may equal an input's.
func TestMarksThatCollideStopNoShard(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		mark := func() uint64 { return random.Uint64N(4) }
		c := newCluster(t)
		digests := c.deployConnected("take: receiveTask; message item k2; with first\nstart -> take -> take", "first")
		key := c.must("start", "k1", start("p", "", nil))
		for n := range 12 {
			to := &api.Receiver{ProcessId: "p", ElementId: "take", Connector: digests["take"], Alternatives: []uint64{mark()}[:random.IntN(2)]}
			if random.IntN(3) == 0 {
				to.ProcessId = "other"
			}
			req := copyFor(to)
			p := req.GetPublish()
			p.Record = mark()
			p.Input = mark()
			p.Taking = mark()
			p.SameId = []uint64{mark()}
			c.must(fmt.Sprint(n), "", req)
			c.settle()
		}
		taken := len(c.messagesTakenBy(key))
		c.must("last", "", copyFor(&api.Receiver{ProcessId: "p", ElementId: "take", Connector: digests["take"]}))
		c.settle()
		require.Len(t, c.messagesTakenBy(key), taken+1, "seed %d", seed)
	}
}

func TestARecordWithTheMarkOfItsInputDoesNotHideThatInput(t *testing.T) {
	c := newCluster(t)
	digests := c.deployConnected("take: receiveTask; message item k2; with first\nstart -> take -> take", "first")
	key := c.must("start", "k1", start("p", "", nil))
	for version, record := range []uint64{7, 0} {
		// No version gives an instance both.
		v := int32(version + 1)
		req := copyFor(&api.Receiver{ProcessId: "p", ElementId: "take", Connector: digests["take"], SinceVersion: v, UntilVersion: v})
		req.GetPublish().Input = 7
		req.GetPublish().Record = record
		c.must(fmt.Sprint(version), "", req)
		c.settle()
		require.Len(t, c.messagesTakenBy(key), 1)
	}
}
