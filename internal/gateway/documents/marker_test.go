package documents

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A cluster has the rows of one document, which it forgets at once when told to discard it.
type cluster struct {
	sync.Mutex
	name     string
	store    uint64
	document *api.Document
	// hasRow says that an upload meets that document.
	hasRow   bool
	discards []*api.Discard
	// sentinels are those of the only shard, which does not list them while it is silent.
	sentinels []*api.Sentinel
	isSilent  bool
	// nodes says of each whether it runs.
	nodes map[*Service]bool
}

func (c *cluster) answer(req *api.Request) *api.Response {
	c.Lock()
	defer c.Unlock()
	switch op := req.Op.(type) {
	case *api.Request_ChooseStore:
		if op.ChooseStore.Replaces(c.store) {
			c.store = op.ChooseStore.Proposed
		}
		return &api.Response{Key: c.store}
	case *api.Request_StoreDocument:
		if c.hasRow {
			return new(api.Response)
		}
		if op.StoreDocument.Step == api.StoreDocument_COMMIT {
			c.document = op.StoreDocument.Document
			c.sentinels, _ = api.WithSentinel(c.sentinels, op.StoreDocument.Sentinel)
		}
	case *api.Request_GetDocument:
		return &api.Response{Result: &api.Response_Document{Document: c.document}}
	case *api.Request_DeleteDocument:
		c.discards = []*api.Discard{{Object: c.document.Object}}
	case *api.Request_ListDiscards:
		if c.isSilent {
			return api.RefuseForNow(api.Code_UNAVAILABLE, "no leader")
		}
		return &api.Response{Result: &api.Response_Discards{Discards: &api.Discards{Discards: c.discards, Sentinels: &api.Sentinels{Latest: slices.Clone(c.sentinels)}}}}
	case *api.Request_ForgetDiscard:
		c.discards = nil
		c.sentinels, _ = api.WithSentinel(c.sentinels, op.ForgetDiscard.Sentinel)
	}
	return &api.Response{Key: 1}
}

func (c *cluster) node(t *testing.T, dir string) *Service {
	return c.start(t, dir, t.TempDir())
}

func (c *cluster) start(t *testing.T, dir, data string) *Service {
	s := New(Config{
		Store: newSwappable(InFolder(dir)), MaxBytes: 100, SpoolDir: data, SentinelFile: filepath.Join(data, "sentinel"),
		Logger: slog.New(slog.DiscardHandler), Cluster: func() string { return c.name }, Shards: func() []uint64 { return []uint64{1} },
		Backend: gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) {
			done(proto.CloneOf(c.answer(req)))
		}),
	})
	s.Peers = func(ctx context.Context, marker uint64) (<-chan api.StoreCheck_Vote, int) {
		c.Lock()
		nodes := maps.Clone(c.nodes)
		c.Unlock()
		delete(nodes, s)
		votes := make(chan api.StoreCheck_Vote, len(nodes))
		for other, runs := range nodes {
			vote := silent
			if runs {
				vote, _ = other.Vote(ctx, marker)
			}
			votes <- vote
		}
		return votes, len(nodes)
	}
	c.Lock()
	defer c.Unlock()
	if c.nodes == nil {
		c.nodes = map[*Service]bool{}
	}
	c.nodes[s] = true
	return s
}

func (c *cluster) stop(nodes ...*Service) {
	c.Lock()
	defer c.Unlock()
	for _, s := range nodes {
		c.nodes[s] = false
	}
}

// restart keeps only the node's own disk.
func (c *cluster) restart(t *testing.T, dir string, nodes ...*Service) (restarted []*Service) {
	for _, s := range nodes {
		c.Lock()
		delete(c.nodes, s)
		c.Unlock()
		restarted = append(restarted, c.start(t, dir, s.SpoolDir))
	}
	return restarted
}

func upload(t *testing.T, s *Service) api.Code {
	spool := s.newSpool("")
	defer spool.Close()
	file, refusal, err := spool.Add(strings.NewReader("due: 12"))
	require.NoError(t, err)
	require.Nil(t, refusal)
	return s.Put(t.Context(), Upload{Document: &api.Document{Id: "invoice"}, File: file}).Code
}

func read(t testing.TB, s *Service, d *api.Document) api.Code {
	content, refusal := s.Open(t.Context(), d)
	if refusal != nil {
		return refusal.Code
	}
	require.NoError(t, content.Close())
	return api.Code_OK
}

func TestANodeWithAnotherStoreNeitherAcknowledgesNorForgets(t *testing.T) {
	c := &cluster{name: "live"}
	private := t.TempDir()
	right := c.node(t, t.TempDir())
	wrong := c.node(t, private)
	require.Equal(t, api.Code_OK, upload(t, right))
	require.Equal(t, api.Code_UNAVAILABLE, upload(t, wrong))
	require.Equal(t, api.Code_UNAVAILABLE, read(t, wrong, c.document))
	require.Equal(t, api.Code_OK, wrong.Delete(t.Context(), "", "", "invoice").Code)
	require.Equal(t, 1, wrong.Collect(t.Context(), 1))
	left, err := os.ReadDir(private)
	require.NoError(t, err)
	require.Empty(t, left)
	require.Zero(t, right.Collect(t.Context(), 1))
	require.Equal(t, api.Code_INVALID_STATE, read(t, right, c.document))
}

func TestAnUploadIsNotAcknowledgedByARowWhoseObjectIsGone(t *testing.T) {
	c := &cluster{name: "restored"}
	s := c.node(t, t.TempDir())
	require.Equal(t, api.Code_OK, upload(t, s))
	c.hasRow = true
	require.Equal(t, api.Code_OK, upload(t, s))
	require.NoError(t, s.Store.Remove(t.Context(), c.document.Object))
	require.Equal(t, api.Code_INVALID_STATE, upload(t, s))
}

func TestARestoredClusterRemovesNothingUntilItIsGivenTheStore(t *testing.T) {
	dir := t.TempDir()
	live := &cluster{name: "live"}
	require.Equal(t, api.Code_OK, upload(t, live.node(t, dir)))
	restored := &cluster{name: "restored", store: live.store, document: live.document}
	node := restored.node(t, dir)
	require.Equal(t, api.Code_OK, node.Delete(t.Context(), "", "", "invoice").Code)
	require.Equal(t, 1, node.Collect(t.Context(), 1))
	require.Equal(t, api.Code_OK, read(t, live.node(t, dir), live.document))
	require.Equal(t, api.Code_OK, upload(t, node))

	for _, id := range []uint64{live.store, restored.store} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, markerOf(id)), []byte("restored\n"), 0o600))
	}
	require.Zero(t, node.Collect(t.Context(), 1))
	require.Equal(t, api.Code_INVALID_STATE, read(t, live.node(t, dir), live.document))
	require.Equal(t, api.Code_OK, read(t, node, restored.document))
}

func TestANodeWithACopyOfTheStoreAcknowledgesNothingThatOthersLack(t *testing.T) {
	c := &cluster{name: "live"}
	dir := t.TempDir()
	right := c.node(t, dir)
	require.Equal(t, api.Code_OK, upload(t, right))
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	other := c.node(t, copied)
	require.Equal(t, api.Code_UNAVAILABLE, upload(t, other))
	require.Equal(t, api.Code_OK, upload(t, right))
	require.Equal(t, api.Code_UNAVAILABLE, read(t, other, c.document))
	require.Equal(t, api.Code_OK, other.Delete(t.Context(), "", "", "invoice").Code)
	require.Equal(t, 1, other.Collect(t.Context(), 1))
	require.Zero(t, right.Collect(t.Context(), 1))
}

// A node takes no notice of inode numbers, so a copy of the files stands for a clone.
func TestANodeWithACloneOfTheDiskAcknowledgesNothingThatOthersLack(t *testing.T) {
	c := &cluster{name: "live"}
	dir := t.TempDir()
	copied := t.TempDir()
	right := c.node(t, dir)
	other := c.node(t, copied)
	require.Equal(t, api.Code_OK, upload(t, right))
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	code := upload(t, other)
	require.True(t, code != api.Code_OK || read(t, right, c.document) == api.Code_OK, "only the clone has an acknowledged upload")
}
