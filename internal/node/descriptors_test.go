package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/memory"
)

func TestConnectionsAndStoresLeaveDescriptorsForTheLog(t *testing.T) {
	for _, limit := range []int{256, 1024, 4096, 20_000, 65_536, 1 << 30} {
		for documents, perPlace := range map[string]int{"": 2, "/documents": 3} {
			for _, most := range []int{0, 100, 1 << 20} {
				c := Config{Documents: documents, Security: Security{MaxConnections: most}, Logger: slog.New(slog.DiscardHandler)}
				s := c.fitDescriptors(limit, false)
				clients := perPlace*s.connections + 2*s.spare
				require.LessOrEqual(t, clients, limit/2)
				require.LessOrEqual(t, clients+s.stores, limit-limit/8)
				require.Greater(t, s.stores, limit/4)
				if most == 0 && limit >= 65_536 {
					require.Equal(t, standardMaxConnections, s.connections, "the limit of the systemd unit has room for the default")
				}
			}
		}
	}
}

func TestTheDefaultNumberOfConnectionsAllowsForTLS(t *testing.T) {
	require.Equal(t, 625, (&Config{Memory: memory.Least}).wantedConnections(true))
	require.Equal(t, 1250, (&Config{Memory: memory.Least}).wantedConnections(false))
	require.Equal(t, 10_000, (&Config{Memory: 4 << 30}).wantedConnections(true))
	require.Equal(t, 7000, (&Config{Memory: memory.Least, Security: Security{MaxConnections: 7000}}).wantedConnections(true))
}

func TestConnectionsAndStoresLeaveDescriptorsForEachReplica(t *testing.T) {
	const heldByAStore, replicasPerCore = 8, 3
	for limit, cores := range map[int]int{1024: 8, 4096: 64, 65_536: 64} {
		c := Config{Cores: cores, Logger: slog.New(slog.DiscardHandler)}
		s := c.fitDescriptors(limit, false)
		forTheLog := limit - 2*s.connections - 2*s.spare - s.stores - heldByAStore*replicasPerCore*cores
		require.Greater(t, forTheLog, limit/16, "under a limit of %d", limit)
	}
}
