package documents

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A cluster has the rows of one document, which it forgets at once when told to discard it.
type cluster struct {
	sync.Mutex
	name      string
	store     uint64
	document  *api.Document
	discards  []*api.Discard
	proposals int
}

func (c *cluster) answer(req *api.Request) *api.Response {
	c.Lock()
	defer c.Unlock()
	switch op := req.Op.(type) {
	case *api.Request_ChooseStore:
		if op.ChooseStore.Proposed != 0 {
			c.proposals++
		}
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

func (c *cluster) node(t testing.TB, dir string) *Service {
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

	require.NoError(t, os.WriteFile(filepath.Join(dir, markerOf(restored.store)), []byte("restored\n"), 0o600))
	require.Zero(t, node.Collect(t.Context(), 1))
	require.Equal(t, api.Code_INVALID_STATE, read(t, live.node(t, dir), live.document))
	require.Equal(t, api.Code_OK, read(t, node, restored.document))
}

func TestOnlyTheCopyThatIsWrittenFirstRemainsTheStore(t *testing.T) {
	for first := range 2 {
		c := &cluster{name: "live"}
		dirs := []string{t.TempDir(), t.TempDir()}
		require.Equal(t, api.Code_OK, upload(t, c.node(t, dirs[0])))
		require.NoError(t, os.CopyFS(dirs[1], os.DirFS(dirs[0])))
		winner := c.node(t, dirs[first])
		loser := c.node(t, dirs[1-first])
		require.Equal(t, api.Code_OK, upload(t, winner))
		require.Equal(t, api.Code_UNAVAILABLE, upload(t, loser))
		require.Equal(t, api.Code_UNAVAILABLE, read(t, loser, c.document))
		require.Equal(t, api.Code_OK, loser.Delete(t.Context(), "", "", "invoice").Code)
		require.Equal(t, 1, loser.Collect(t.Context(), 1))
		require.Zero(t, winner.Collect(t.Context(), 1))
	}
}

func BenchmarkRenewals(b *testing.B) {
	for _, writers := range []int{1, 4, 16} {
		b.Run(strconv.Itoa(writers), func(b *testing.B) {
			c := &cluster{name: "live"}
			dir := b.TempDir()
			var all sync.WaitGroup
			for range writers {
				node := c.node(b, dir)
				all.Go(func() {
					for range b.N {
						if err := node.renewMarker(b.Context()); err != nil {
							b.Error(err)
						}
					}
				})
			}
			all.Wait()
			b.ReportMetric(float64(c.proposals)/float64(writers*b.N), "proposals/renewal")
		})
	}
}
