package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMadeUpIDsDoNotFollowFromWhatJournalsShow(t *testing.T) {
	seen := map[string]bool{}
	for secret := range byte(2) {
		f, _ := stalledFrontend(t)
		f.IDSecret[0] = secret
		for range 1000 {
			id := f.makeUpID()
			require.False(t, seen[id], "%s follows from the prefix and the count", id)
			seen[id] = true
		}
	}
}
