package check

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// crowd deals business ids to two shards, of which the first has one in so many keys.
func crowd(ids, oneIn, onFirst int) script {
	const firstKeys = 100_000
	s := newScript()
	shards := s.Layouts[0].Shards
	shards[0].LastKey = firstKeys
	shards[1].FirstKey = firstKeys + 1
	shards[1].LastKey = record.Key(oneIn * firstKeys)
	for i := range ids {
		key := record.Key(1 + i)
		if i >= onFirst {
			key += firstKeys
		}
		s.send(1000, fmt.Sprint("start", i), record.Request{Op: record.Start, Process: "blip", BusinessID: fmt.Sprint("parcel-", i)}, 200, key)
	}
	return s
}

// The limits were worked out apart, in exact fractions.
func TestOneIDMoreThanChanceAllowsBreaksTheSpread(t *testing.T) {
	for _, c := range []struct{ ids, oneIn, most int }{
		{48, 1000, 3},
		{48, 45, 9},
		{48, 3, 40},
		{300, 12, 56},
		{300, 3, 175},
		{3000, 20, 248},
		{3000, 2, 2068},
	} {
		for _, onFirst := range []int{c.most, c.most + 1} {
			rejected := slices.Contains(broken(crowd(c.ids, c.oneIn, onFirst)), "ids-spread")
			require.Equal(t, onFirst > c.most, rejected, "%d of %d ids on one key in %d", onFirst, c.ids, c.oneIn)
		}
	}
}
