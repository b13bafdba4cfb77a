package connect_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
)

// withEvents deploys a version of p that takes every call as each of some messages, all at once.
func (r *rig) withEvents(messages ...string) client.Definition {
	hold := ct.Hold("none", nil)
	for _, name := range messages {
		hold = hold.And("on-"+name, name, scans("> 0"))
	}
	return r.redirect(ct.Process("p", ct.Start("", nil), hold))
}

func TestAMigrationGivesNoSecondMessageOfAnInputFromBeforeBothVersions(t *testing.T) {
	r := newRig(t)
	r.withEvents("x")
	r.withEvents("y")
	r.scan(1)
	r.withEvents("x", "y")
	key := r.start("p", parcelA)
	require.NoError(t, r.migrate(key, r.withEvents("x", "y", "z"), map[string]string{"hold": "hold"}))
	require.Equal(t, `{"n":1}`, r.received(key))
}

func TestAnInstanceTakesNoMoreMessagesOfAnInputThanAnyVersionHasMade(t *testing.T) {
	r := newRig(t)
	r.withEvents("x", "y")
	r.withEvents("y", "z")
	r.scan(1)
	r.redirect(ct.Process("p", ct.Start("", nil), ct.Catch("x", scans("> 0")), ct.Catch("y", scans("> 0")), ct.Hold("z", scans("> 0"))))
	require.Equal(t, `{"n":1}{"n":1}`, r.received(r.start("p", parcelA)))
}

func TestAMigratedInstanceStillGetsTheSecondMessageThatItsFormerVersionOwesIt(t *testing.T) {
	r := newRig(t)
	version := func(test string) client.Definition {
		return r.deploy(ct.Process("p", ct.Start("", nil), ct.Catch("x", scans(test)), ct.Catch("go", nil), ct.Hold("y", scans(test))))
	}
	version("> 0")
	key := r.start("p", parcelA)
	target := version("> -1")
	r.scan(1)
	require.NoError(t, r.client.Migrate(t.Context(), client.MigrateRequest{InstanceKey: key, DefinitionKey: target.Key, MapUnchanged: true}))
	must(r.client.Publish(t.Context(), client.PublishRequest{Name: "go", CorrelationKey: "a"}))
	require.Equal(t, `{"n":1}{"n":1}`, r.received(key))
}
