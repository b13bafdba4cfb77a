package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/record"
	"github.com/millrace-io/millrace/internal/replica"
	"github.com/millrace-io/millrace/internal/store"
	"github.com/millrace-io/millrace/internal/wire"
)

func founding() *record.Change { return Found(7, founders(3, 1, layouts["no zones"])) }

// A catalog is a machine on a store of its own. It needs no more of a seat than that.
type catalog struct {
	replica.Seat
	rows    *store.Store
	machine *Machine
	*Map
}

func (c *catalog) Store() *store.Store { return c.rows }

func newCatalog(t *testing.T) *catalog {
	rows, err := store.Open("catalog", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	c := &catalog{rows: rows}
	c.reopen()
	return c
}

func (c *catalog) reopen() { c.machine = OpenMachine(c, founding(), func(m *Map) { c.Map = m }) }

func (c *catalog) apply(cmd *record.CatalogCommand) (response *api.Response) {
	command, _ := cmd.MarshalVT()
	c.machine.Apply(replica.Stamp{}, [][]byte{command}, []replica.Reply{func(r *wire.Reply) { response = r.Response }})
	return response
}

func source(xml, process string, messageStarts ...string) *record.Source {
	return &record.Source{Xml: []byte(xml), Processes: []*record.Deployed{{Definition: &api.Definition{ProcessId: process}, MessageStarts: messageStarts}}}
}

// deploy returns the key and the version of each process.
func (c *catalog) deploy(id string, sources ...*record.Source) (got [][2]int) {
	for _, d := range c.apply(&record.CatalogCommand{RequestId: id, Fingerprint: 1, Deploy: sources}).GetDeployment().GetDefinitions() {
		got = append(got, [2]int{int(d.Key), int(d.Version)})
	}
	return got
}

func TestOnlyAChangedFileGetsANewVersion(t *testing.T) {
	c := newCatalog(t)
	require.Equal(t, [][2]int{{1, 1}, {2, 1}}, c.deploy("r1", source("a1", "a", "go"), source("b1", "b", "go")))
	first := c.Map
	require.Equal(t, [][2]int{{1, 1}}, c.deploy("r2", source("a1", "a", "go")))
	require.Same(t, first, c.Map)
	require.Equal(t, [][2]int{{2, 1}, {3, 2}}, c.deploy("r3", source("b1", "b", "go"), source("a2", "a")))
	require.Equal(t, []uint64{2}, c.StartedBy("go"), "an old version still starts")
	require.Equal(t, [][2]int{{4, 3}}, c.deploy("r4", source("a1", "a", "go")), "going back is a new version")

	c.reopen()
	require.Equal(t, "a2", string(c.Process("a", 2).XML))
	require.Same(t, c.Definition(4), c.Process("a", 0))
	require.Equal(t, []*Definition{nil, nil, nil, nil, nil}, []*Definition{c.Process("a", 4), c.Process("a", -1), c.Process("c", 0), c.Definition(0), c.Definition(5)})
	require.Same(t, first.Definition(1), first.Process("a", 0), "an earlier map has changed")
}

func TestADeploymentsIDIsRemembered(t *testing.T) {
	c := newCatalog(t)
	c.deploy("r1", source("a1", "a"))
	c.deploy("r2", source("a2", "a"))
	c.reopen()
	require.Equal(t, [][2]int{{1, 1}}, c.deploy("r1", source("a1", "a")))
	reused := c.apply(&record.CatalogCommand{RequestId: "r1", Fingerprint: 3, Deploy: []*record.Source{source("a3", "a")}})
	require.Equal(t, api.Code_REQUEST_ID_REUSED, reused.Code)
	require.EqualValues(t, 3, c.Version())
}

func TestAMemberIsKnownByItsPeerAddress(t *testing.T) {
	c := newCatalog(t)
	first := c.Map
	for range 2 {
		require.EqualValues(t, 2, c.apply(&record.CatalogCommand{Join: &record.Member{Id: 1, PeerAddress: "new:7400"}}).Key)
	}
	moved := proto.CloneOf(c.Member(2))
	moved.HttpAddress = "elsewhere:8080"
	c.apply(&record.CatalogCommand{Join: moved})

	c.reopen()
	require.Len(t, c.Members, 4)
	require.EqualValues(t, 4, c.MemberAt("new:7400").Id)
	require.Equal(t, "elsewhere:8080", c.Member(2).HttpAddress)
	require.Empty(t, first.Member(2).HttpAddress, "an earlier map has changed")
}

func TestAnUnreadableCommandChangesNothing(t *testing.T) {
	c := newCatalog(t)
	c.machine.Apply(replica.Stamp{}, [][]byte{{0xFF}}, nil)
	var version uint64
	c.machine.Query(nil, func(r *wire.Reply) { version = r.Response.Key })
	require.EqualValues(t, 1, version)
}
