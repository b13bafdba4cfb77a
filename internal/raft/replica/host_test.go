package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// The router has no window for a term that this run has not led, so nothing else would stop a second copy.
func TestALeaderTakesNoWriteThatNamesAnotherTerm(t *testing.T) {
	r := new(Replica)
	r.node = &raftNode{term: 5, leader: 2, leading: true, serving: true}
	h := &Host{byID: map[uint64]*Replica{1: r}}
	require.EqualValues(t, 5, h.LeadsIn(1))
	for _, kind := range []wire.Call_Kind{wire.Call_WRITE, wire.Call_START, wire.Call_LEASE, wire.Call_OVERRIDE} {
		for _, term := range []uint64{0, 4, 6} {
			var got *wire.Reply
			h.Serve(&wire.Call{Group: 1, Kind: kind, Term: term}, func(reply *wire.Reply) { got = reply })
			require.Equal(t, wire.Reply_NOT_LEADER, got.Status)
			require.EqualValues(t, 5, got.Term)
		}
	}
}
