package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAnArbiterNeverMakesAGroupDependOnOneZone(t *testing.T) {
	for zones, hasArbiters := range map[string]bool{"aaa": false, "aaaa": true, "abcabc": false, "abcd": true, "abcdabcd": true} {
		var founders []*record.Member
		for i, zone := range zones {
			name := fmt.Sprint("n", i)
			founders = append(founders, &record.Member{PeerAddress: name, Machine: name, Zone: string(zone), Cores: 1, Arbiter: record.Member_ALSO})
		}
		m := new(Map).With(Found(1, founders))
		require.True(t, m.Settled(), zones)
		for _, group := range m.Groups() {
			require.Equal(t, hasArbiters, group.Arbiter != 0, zones)
			for _, replica := range group.Replicas {
				require.NotEqual(t, replica, group.Arbiter)
				require.True(t, zones == "aaaa" || m.Member(replica).Zone != m.Member(group.Arbiter).GetZone(), zones)
			}
		}
	}
}

func TestADrainedArbiterIsNeededUntilItsGroupsHaveMoved(t *testing.T) {
	var founders []*record.Member
	for _, name := range []string{"a", "b", "c", "x"} {
		founders = append(founders, &record.Member{PeerAddress: name, Machine: name, Cores: 1})
	}
	founders[3].Arbiter = record.Member_ONLY
	m := new(Map).With(Found(1, founders))
	require.Equal(t, []uint64{1, 2, 3}, NodesOf(m.Groups()...))
	require.True(t, m.Settled())

	m = m.With(&record.Change{Members: []*record.Member{{Id: 4, PeerAddress: "x", Machine: "x", Arbiter: record.Member_ONLY, Draining: true}}})
	moves := 0
	for change := m.Plan(Conditions{}); change != nil; change = m.Plan(Conditions{}) {
		require.True(t, m.Draining())
		m = m.With(change)
		for _, move := range change.Moves {
			require.Equal(t, m.Placement(move.From).Replicas, move.To[0].Replicas)
			m = m.With(&record.Change{Finished: []uint64{MoveID(move)}})
			moves++
		}
		require.LessOrEqual(t, moves, len(m.Groups()))
	}
	require.False(t, m.Draining())
}
