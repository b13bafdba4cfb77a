package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheVerdictOnAReplicaWhoseDigestIsOne(t *testing.T) {
	for _, c := range []struct {
		replicas int
		others   []uint64
		want     verdict
	}{
		{3, nil, tooFewDigests},
		{3, []uint64{1}, allAgree},
		{3, []uint64{1, 1}, allAgree},
		{3, []uint64{2}, undecided},
		{3, []uint64{2, 1}, upheld},
		{3, []uint64{2, 2}, outvoted},
		{3, []uint64{2, 3}, noQuorum},
		{2, []uint64{1}, allAgree},
		{2, []uint64{2}, noQuorum},
	} {
		require.Equal(t, c.want, tally(1, c.others, c.replicas), "%+v", c)
	}
}
