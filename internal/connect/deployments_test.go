package connect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/inbound"
)

func TestADeletedVersionIsServedWhileItsProcessHasAMigratedInstance(t *testing.T) {
	v := client.DeployedVersion{Definition: client.Definition{ProcessID: "p"}, Deleted: true}
	now := time.Now()
	d := deployments{deletedAt: map[file]time.Time{fileOf(v): now.Add(-2 * lingerFor)}, countedAt: now, migratedAt: map[string]time.Time{"p": now}}
	require.Equal(t, inbound.Dormant, d.standing(v))
	d.countedAt = now.Add(censusEvery)
	require.Equal(t, inbound.Retired, d.standing(v))
}
