package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/store"
)

func founding() *record.Change { return Found(7, founders(3, 1, layouts["no zones"])) }

// A catalog is a machine on a store of its own. It needs no more of an Env than that.
type catalog struct {
	replica.Env
	rows    *store.Store
	machine *StateMachine
	*Map
	// announced has the changes that the machine has passed on, with their files.
	announced []*record.Change
}

func (c *catalog) Store() *store.Store { return c.rows }

func newCatalog(t *testing.T) *catalog {
	rows, err := store.Open("catalog", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, rows.Close()) })
	c := &catalog{rows: rows, announced: []*record.Change{founding()}}
	c.reopen()
	return c
}

func (c *catalog) ClusterVersion() uint32 { return c.Map.ClusterVersion }

func (c *catalog) reopen() {
	c.announced = c.announced[:1]
	c.machine = nil
	c.machine = OpenStateMachine(c, StateMachineConfig{
		Founding: []*record.Change{founding()},
		Known:    func() uint64 { return uint64(len(c.announced)) },
		Changed: func(after uint64, changes []*record.Change) {
			c.announced = append(c.announced[:after], changes...)
			if c.machine != nil {
				c.Map = c.machine.current
			}
		},
	})
	c.Map = c.machine.current
}

func (c *catalog) content(file File) string {
	return string(c.announced[file.version-1].Sources[file.source].Xml)
}

func (c *catalog) modelContent(key uint64) string {
	_, file := c.model(key)
	return c.content(file)
}

func (c *catalog) apply(cmd *record.CatalogCommand) (response *api.Response) {
	command, _ := cmd.MarshalVT()
	c.machine.Apply(replica.Stamp{}, [][]byte{command}, []replica.Reply{func(r *wire.Reply) { response = r.Response }})
	return response
}

func source(xml, process string, messageStarts ...string) *record.Source {
	return &record.Source{Xml: []byte(xml), Processes: []*record.Deployed{{Definition: &api.Definition{ProcessId: process}, MessageStarts: messageStarts, Identities: new(record.Identities)}}}
}

// deploy returns the key and the version of each process.
func (c *catalog) deploy(id string, sources ...*record.Source) (got [][2]int) {
	for _, d := range c.apply(&record.CatalogCommand{RequestId: id, Fingerprint: 1, Deploy: sources}).GetDeployment().GetDefinitions() {
		got = append(got, [2]int{int(d.Key), int(d.Version)})
	}
	return got
}

func TestOnlyAChangedDeploymentGetsNewVersions(t *testing.T) {
	c := newCatalog(t)
	require.Equal(t, [][2]int{{1, 1}, {2, 1}}, c.deploy("r1", source("a1", "a", "go"), source("b1", "b", "go")))
	first := c.Map
	require.Equal(t, [][2]int{{1, 1}}, c.deploy("r2", source("a1", "a", "go")))
	require.Same(t, first, c.Map)
	require.Equal(t, [][2]int{{3, 2}, {4, 2}}, c.deploy("r3", source("b1", "b", "go"), source("a2", "a")))
	require.Equal(t, []uint64{3}, c.StartedBy("go"), "an old version still starts")
	require.Equal(t, [][2]int{{5, 3}}, c.deploy("r4", source("a1", "a", "go")), "going back is a new version")

	c.reopen()
	require.Equal(t, "a2", c.content(c.Process("a", 2).File))
	require.Same(t, c.Definition(5), c.Process("a", 0))
	require.Equal(t, []*Definition{nil, nil, nil, nil, nil}, []*Definition{c.Process("a", 4), c.Process("a", -1), c.Process("c", 0), c.Definition(0), c.Definition(6)})
	require.Same(t, first.Definition(1), first.Process("a", 0), "an earlier map has changed")
}

func (c *catalog) delete(id string, key uint64) api.Code {
	return c.apply(&record.CatalogCommand{RequestId: id, Fingerprint: key, Delete: key}).Code
}

func TestDeletingTheLatestVersionBringsBackTheOneBefore(t *testing.T) {
	c := newCatalog(t)
	c.deploy("r1", source("a1", "a", "go"))
	c.deploy("r2", source("a2", "a"))
	before := c.Map
	require.Equal(t, api.Code_OK, c.delete("d1", 2))
	require.Equal(t, api.Code_OK, c.delete("d1", 2), "a repeat gets the first answer")
	require.Equal(t, api.Code_REQUEST_ID_REUSED, c.delete("d1", 1))
	require.Equal(t, api.Code_NOT_FOUND, c.delete("d2", 2))
	require.Equal(t, api.Code_NOT_FOUND, c.delete("d2", 3))

	c.reopen()
	require.Same(t, c.Definition(1), c.Process("a", 0))
	require.Equal(t, []uint64{1}, c.StartedBy("go"))
	require.False(t, before.Deleted(2), "an earlier map has changed")

	require.Equal(t, api.Code_OK, c.delete("d2", 1))
	require.Empty(t, c.StartedBy("go"))
	require.Equal(t, [][2]int{{3, 3}}, c.deploy("r3", source("a2", "a")), "a version's number is never used again")
}

func TestABindingPicksItsVersion(t *testing.T) {
	tagged := func(xml, tag string) *record.Source {
		s := source(xml, "child")
		s.Processes[0].VersionTag = tag
		return s
	}
	c := newCatalog(t)
	c.deploy("r1", source("p", "parent"), tagged("c1", "stable"))
	c.deploy("r2", tagged("c2", "stable"))
	c.deploy("r3", tagged("c3", ""))
	bound := func(from uint64) (keys []uint64) {
		for _, kind := range []record.Binding_Type{record.Binding_DEPLOYMENT, record.Binding_VERSION_TAG, record.Binding_LATEST} {
			keys = append(keys, c.Bound(&record.Binding{Id: "child", Type: kind, Tag: "stable", From: from}))
		}
		return keys
	}
	require.Equal(t, []uint64{2, 3, 4}, bound(1))
	require.Equal(t, []uint64{0, 0, 0}, bound(5), "a map that lacks the caller cannot tell")
	c.delete("d1", 3)
	require.Equal(t, []uint64{2, 2, 4}, bound(1))
	c.delete("d2", 2)
	require.Equal(t, []uint64{0, 0, 4}, bound(1))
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
