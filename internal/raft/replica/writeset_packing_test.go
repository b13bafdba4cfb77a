package replica

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/storage/store"
)

func TestAWriteSetIsPackedSmallAndDamageIsNoticed(t *testing.T) {
	leader, err := store.Open("leader", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer leader.Close()
	leader.Record(true)
	for n := range 1000 {
		leader.Put(fmt.Appendf(nil, "\x01customs-cleared-%d", n), []byte("shipment"))
	}
	var sender, receiver packer
	require.True(t, sender.fill([]byte("delta"), leader, 0))
	packed := sender.pack()

	indexDelta, rows, err := receiver.unpack(packed)
	require.NoError(t, err)
	require.Equal(t, "delta", string(indexDelta))
	require.Greater(t, len(rows), max(2*len(packed), 1000*len("shipment")))
	require.Nil(t, leader.CheckWriteSet(rows))

	for _, damaged := range [][]byte{nil, packed[:len(packed)-1], binary.AppendUvarint(nil, 1<<31)} {
		_, _, err := receiver.unpack(damaged)
		require.ErrorIs(t, err, errMalformedWriteSet)
	}
}
