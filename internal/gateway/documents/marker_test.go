package documents

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// A cluster has the rows of one document, which it forgets at once when told to discard it.
type cluster struct {
	sync.Mutex
	name     string
	store    uint64
	document *api.Document
	discards []*api.Discard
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
		if op.StoreDocument.Step == api.StoreDocument_COMMIT {
			c.document = op.StoreDocument.Document
		}
	case *api.Request_GetDocument:
		return &api.Response{Result: &api.Response_Document{Document: c.document}}
	case *api.Request_DeleteDocument:
		c.discards = []*api.Discard{{Object: c.document.Object}}
	case *api.Request_ListDiscards:
		return &api.Response{Result: &api.Response_Discards{Discards: &api.Discards{Discards: c.discards}}}
	case *api.Request_ForgetDiscard:
		c.discards = nil
	}
	return &api.Response{Key: 1}
}

func (c *cluster) node(t *testing.T, dir string) *Service {
	return New(Config{
		Store: InFolder(dir), MaxBytes: 100, SpoolDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Cluster: func() string { return c.name },
		Backend: gatewaytest.Func(func(_ context.Context, req *api.Request, done func(*api.Response)) { done(c.answer(req)) }),
	})
}

func upload(t *testing.T, s *Service) api.Code {
	spool := s.NewSpool(t.Context(), "")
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

	require.NoError(t, os.WriteFile(filepath.Join(dir, markerOf(live.store)), []byte("restored\n"), 0o600))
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

func TestAMoveOfTheStoreShutsOutTheFormerOne(t *testing.T) {
	c := &cluster{name: "live"}
	dirs := []string{t.TempDir(), t.TempDir()}
	require.Equal(t, api.Code_OK, upload(t, c.node(t, dirs[0])))
	require.NoError(t, os.CopyFS(dirs[1], os.DirFS(dirs[0])))
	for range 3 { // There, back, and there again.
		from := c.node(t, dirs[0])
		to := c.node(t, dirs[1])
		names := regexp.MustCompile(`copy its file (\S+) to (\S+)`).FindStringSubmatch(to.checkStore(t.Context(), false).Error())
		marker, err := os.ReadFile(filepath.Join(dirs[0], names[1]))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dirs[1], names[2]), marker, 0o600))
		require.Equal(t, api.Code_OK, upload(t, to))
		require.Equal(t, api.Code_UNAVAILABLE, upload(t, from))
		require.Equal(t, api.Code_UNAVAILABLE, read(t, from, c.document))
		require.Equal(t, api.Code_OK, read(t, to, c.document))
		slices.Reverse(dirs)
	}
}

// A clone is a copy of a whole disk, which keeps the inode numbers of the original.
type clone struct {
	Store
	original Store
}

func (c clone) Location(ctx context.Context) (uint32, error) { return c.original.Location(ctx) }

func TestANodeWithACloneOfTheDiskAcknowledgesNothingThatOthersLack(t *testing.T) {
	c := &cluster{name: "live"}
	dir := t.TempDir()
	copied := t.TempDir()
	right := c.node(t, dir)
	other := c.node(t, copied)
	require.Equal(t, api.Code_OK, upload(t, right))
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	other.Store = clone{other.Store, right.Store}
	code := upload(t, other)
	knownissue.Expect(t, "cloned-disk-passes", "only the clone has", func(t testing.TB) {
		require.True(t, code != api.Code_OK || read(t, right, c.document) == api.Code_OK, "only the clone has an acknowledged upload")
	})
}
