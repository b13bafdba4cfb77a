package documents

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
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
		if c.store == 0 {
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
	code := upload(t, c.node(t, copied))
	knownissue.Expect(t, "copied-store-passes", "only the copy has", func(t testing.TB) {
		require.True(t, code != api.Code_OK || read(t, right, c.document) == api.Code_OK, "only the copy has an acknowledged upload")
	})
}
