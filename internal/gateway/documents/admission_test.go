package documents

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// threeNodes returns a cluster whose nodes have each uploaded.
func threeNodes(t *testing.T) (c *cluster, dir string, nodes []*Service) {
	c = &cluster{name: "live"}
	dir = t.TempDir()
	nodes = []*Service{c.node(t, dir), c.node(t, dir), c.node(t, dir)}
	requireUploads(t, api.Code_OK, nodes...)
	return c, dir, nodes
}

func requireUploads(t *testing.T, want api.Code, nodes ...*Service) {
	t.Helper()
	for i, s := range nodes {
		require.Equal(t, want, upload(t, s), i)
	}
}

func requireReads(t *testing.T, want api.Code, d *api.Document, nodes ...*Service) {
	t.Helper()
	for i, s := range nodes {
		require.Equal(t, want, read(t, s, d), i)
	}
}

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func TestAMoveOfTheStoreShutsOutTheFormerOne(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	for range 3 {
		former := dir
		dir = copyOf(t, former)
		nodes = c.restart(t, dir, nodes...)
		requireUploads(t, api.Code_OK, nodes...)
		requireReads(t, api.Code_OK, c.document, nodes...)
		nodes = c.restart(t, former, nodes...)
		requireUploads(t, api.Code_UNAVAILABLE, nodes...)
		requireReads(t, api.Code_UNAVAILABLE, c.document, nodes...)
	}
}

func TestNodesThatAllRestartOnAnOlderCopyWaitForTheOperator(t *testing.T) {
	for name, change := range map[string]func(*Service){
		"upload": func(s *Service) { requireUploads(t, api.Code_OK, s) },
		"removal": func(s *Service) {
			require.Equal(t, api.Code_OK, s.Delete(t.Context(), "", "", "invoice").Code)
			require.Zero(t, s.Collect(t.Context(), 1))
		},
	} {
		c, dir, nodes := threeNodes(t)
		older := copyOf(t, dir)
		change(nodes[0])
		nodes = c.restart(t, older, nodes...)
		requireUploads(t, api.Code_UNAVAILABLE, nodes...)
		_, _, err := nodes[0].checkStore(t.Context())
		require.ErrorContains(t, err, "older copy", name)
		require.NoError(t, os.WriteFile(filepath.Join(older, regexp.MustCompile(`sentinel-[\w-]+`).FindString(err.Error())), nil, 0o600))
		requireUploads(t, api.Code_OK, nodes[1], nodes[0], nodes[2])
	}
}

func TestAfterARestartOfAllNoCopyIsTakenWhileNodesDisagree(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	onCopy := c.restart(t, copyOf(t, dir), nodes[:2]...)
	right := c.restart(t, dir, nodes[2])[0]
	requireUploads(t, api.Code_UNAVAILABLE, onCopy[0], onCopy[1], right)
	requireUploads(t, api.Code_OK, append(c.restart(t, dir, onCopy...), right)...)
}

func TestARestartOfAllNeedsMostNodes(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	c.stop(nodes...)
	first := c.restart(t, dir, nodes[0])[0]
	requireUploads(t, api.Code_UNAVAILABLE, first)
	second := c.restart(t, dir, nodes[1])[0]
	require.ErrorIs(t, first.admit(t.Context(), true), errWaitsForAll)
	requireUploads(t, api.Code_OK, first, second)
	requireUploads(t, api.Code_OK, c.restart(t, dir, nodes[2])...)
}

func TestNoObjectIsCalledMissingWhileTheNodeThatWroteItIsAwayOrHasAnotherStore(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	older := copyOf(t, dir)
	requireUploads(t, api.Code_OK, nodes[0])
	d := c.document
	c.stop(nodes[0])
	c.sentinels = nil // An earlier release left none in the shard.
	onCopy := c.restart(t, older, nodes[1:]...)
	requireReads(t, api.Code_UNAVAILABLE, d, onCopy...)
	c.nodes[nodes[0]] = true // It was only cut off.
	requireReads(t, api.Code_UNAVAILABLE, d, onCopy...)
	requireUploads(t, api.Code_UNAVAILABLE, nodes[0])
	requireReads(t, api.Code_OK, d, nodes[0])
}

func TestACopyThatTakesThePlaceOfARunningNodesFolderIsRefused(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	link := filepath.Join(t.TempDir(), "mount")
	require.NoError(t, os.Symlink(dir, link))
	node := c.restart(t, link, nodes[0])[0]
	requireUploads(t, api.Code_OK, node)
	for _, step := range []struct {
		target string
		want   api.Code
	}{{copyOf(t, dir), api.Code_UNAVAILABLE}, {dir, api.Code_OK}} {
		require.NoError(t, os.Remove(link))
		require.NoError(t, os.Symlink(step.target, link))
		requireUploads(t, step.want, node)
	}
}

func TestANodeWithAnOldDiskIsAdmittedByAnother(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	old, err := os.ReadFile(nodes[0].SentinelFile)
	require.NoError(t, err)
	requireUploads(t, api.Code_OK, nodes[0])
	require.NoError(t, os.WriteFile(nodes[0].SentinelFile, old, 0o600))
	requireUploads(t, api.Code_OK, c.restart(t, dir, nodes[0])...)
}

func TestANodeWithAnOldOrDamagedDiskHoldsUpNoRestartOfAll(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		c, dir, nodes := threeNodes(t)
		old, err := os.ReadFile(nodes[0].SentinelFile)
		require.NoError(t, err)
		requireUploads(t, api.Code_OK, nodes[0], nodes[0], nodes[0], nodes[0])
		if isDamaged {
			copy(old[len(sentinelPrefix):], "0123456789abcdef")
		}
		require.NoError(t, os.WriteFile(nodes[0].SentinelFile, old, 0o600))
		nodes = c.restart(t, dir, nodes...)
		requireUploads(t, api.Code_OK, nodes[1], nodes[0], nodes[2])

		older := copyOf(t, dir) // The sentinel that the old disk did not know must not vouch for this.
		requireUploads(t, api.Code_OK, nodes[0])
		requireUploads(t, api.Code_UNAVAILABLE, c.restart(t, older, nodes...)...)
	}
}

func TestAWriterThatReturnsToAnOlderCopyWaitsForItsFiles(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	older := copyOf(t, dir)
	requireUploads(t, api.Code_OK, nodes[0])
	d := c.document
	c.stop(nodes[0])
	c.sentinels = nil // An earlier release left none in the shard.
	onCopy := c.restart(t, older, nodes[1:]...)
	requireUploads(t, api.Code_OK, onCopy...)
	writer := c.restart(t, older, nodes[0])[0]
	requireUploads(t, api.Code_UNAVAILABLE, writer)
	requireReads(t, api.Code_UNAVAILABLE, d, append(onCopy, writer)...)

	for _, object := range []string{d.Object, writer.sentinels.latest.Load().String()} {
		require.NoError(t, writer.putText(t.Context(), object, "due: 12"))
	}
	requireUploads(t, api.Code_OK, writer)
	requireReads(t, api.Code_OK, d, append(onCopy, writer)...)
}

func TestAnOlderCopyIsRefusedAfterItsLastWriterHasLostItsDisk(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	older := copyOf(t, dir)
	requireUploads(t, api.Code_OK, nodes[0])
	require.NoError(t, os.Remove(nodes[0].SentinelFile))
	nodes = c.restart(t, older, nodes...)
	requireReads(t, api.Code_UNAVAILABLE, c.document, nodes...)
	requireUploads(t, api.Code_UNAVAILABLE, nodes...)
	requireUploads(t, api.Code_OK, c.restart(t, dir, nodes...)...)
}

func TestACopyWithErasedBytesIsRefusedWhileTheNodeThatRemovedThemIsDown(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	older := copyOf(t, dir)
	require.Equal(t, api.Code_OK, nodes[0].Delete(t.Context(), "", "", "invoice").Code)
	require.Zero(t, nodes[0].Collect(t.Context(), 1))
	c.stop(nodes[0])
	nodes = c.restart(t, older, nodes[1:]...)
	requireUploads(t, api.Code_UNAVAILABLE, nodes...)
	_, _, err := nodes[0].checkStore(t.Context())
	require.NoError(t, os.WriteFile(filepath.Join(older, regexp.MustCompile(`sentinel-[\w-]+`).FindString(err.Error())), nil, 0o600))
	requireUploads(t, api.Code_OK, nodes...)
}

func TestARestoredClusterTakesACopyThatWasMadeDuringUploads(t *testing.T) {
	live, dir, _ := threeNodes(t)
	copied := copyOf(t, dir)
	replaced, err := filepath.Glob(filepath.Join(copied, sentinelPrefix+"*"))
	require.NoError(t, err)
	require.Len(t, replaced, 3)
	for _, path := range replaced {
		require.NoError(t, os.Remove(path))
	}
	c := &cluster{name: "restored", store: live.store, sentinels: live.sentinels}
	nodes := []*Service{c.node(t, copied), c.node(t, copied), c.node(t, copied)}
	requireReads(t, api.Code_OK, live.document, nodes...)
	requireUploads(t, api.Code_OK, nodes...)

	older := copyOf(t, copied) // Its own writes count.
	requireUploads(t, api.Code_OK, nodes[0])
	c.stop(nodes[0])
	requireUploads(t, api.Code_UNAVAILABLE, c.restart(t, older, nodes[1:]...)...)
}

func (c *cluster) silenceShard(isSilent bool) {
	c.Lock()
	defer c.Unlock()
	c.isSilent = isSilent
}

func TestAShardThatWasSilentAtTheAdmissionExposesAnOlderCopyLater(t *testing.T) {
	for name, meetsShard := range map[string]func(*cluster, *Service, *api.Document){
		"review": func(_ *cluster, s *Service, _ *api.Document) { s.review(t.Context()) },
		"read":   func(_ *cluster, s *Service, d *api.Document) { requireReads(t, api.Code_UNAVAILABLE, d, s) },
		"removal": func(c *cluster, s *Service, d *api.Document) {
			require.Equal(t, api.Code_OK, s.Delete(t.Context(), "", "", "invoice").Code)
			require.Equal(t, 1, s.Collect(t.Context(), 1))
		},
	} {
		c, dir, nodes := threeNodes(t)
		older := copyOf(t, dir)
		requireUploads(t, api.Code_OK, nodes[0])
		d := c.document
		require.NoError(t, os.Remove(nodes[0].SentinelFile))
		c.silenceShard(true)
		nodes = c.restart(t, older, nodes...)
		require.ErrorIs(t, nodes[1].admit(t.Context(), true), errWaitsForAll)
		requireUploads(t, api.Code_OK, nodes...)
		requireReads(t, api.Code_UNAVAILABLE, d, nodes...)
		c.silenceShard(false)
		meetsShard(c, nodes[1], d)
		require.Equal(t, api.Code_UNAVAILABLE, upload(t, nodes[1]), "%s: the others are still admitted, but that is not enough", name)
	}
}

// A busyStore's first listing of all sentinels finds none, as if each had just been replaced.
type busyStore struct {
	Store
	hasListed *atomic.Bool
}

func (b busyStore) List(ctx context.Context, prefix string) ([]string, error) {
	if prefix == sentinelPrefix && !b.hasListed.Swap(true) {
		return nil, nil
	}
	return b.Store.List(ctx, prefix)
}

func TestAListingThatMissesSentinelsEndsNoAdmission(t *testing.T) {
	_, _, nodes := threeNodes(t)
	swapStore(nodes[0], busyStore{storeOf(nodes[0]), new(atomic.Bool)})
	nodes[0].review(t.Context())
	require.NotNil(t, nodes[0].admission.Load())
}

func TestOneNodesCopyIsNotTakenWhileTheStoreIsUnmounted(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	onCopy := c.restart(t, copyOf(t, dir), nodes[0])[0]
	away := filepath.Join(t.TempDir(), "away")
	require.NoError(t, os.Rename(dir, away))
	requireUploads(t, api.Code_UNAVAILABLE, onCopy, nodes[1], nodes[2])
	require.NoError(t, os.Rename(away, dir))
	requireUploads(t, api.Code_OK, c.restart(t, dir, onCopy)[0], nodes[1], nodes[2])
}

// A watchedStore calls a function before it takes a sentinel.
type watchedStore struct {
	Store
	beforeSentinel func()
}

func (w watchedStore) Put(ctx context.Context, object string, content *io.SectionReader) error {
	if strings.HasPrefix(object, sentinelPrefix) {
		w.beforeSentinel()
	}
	return w.Store.Put(ctx, object, content)
}

func TestANodeIsAdmittedAgainAfterItsSentinelHasMissedAnUnmountedStore(t *testing.T) {
	for _, duringAdmission := range []bool{false, true} {
		c, dir, nodes := threeNodes(t)
		if duringAdmission {
			nodes[0] = c.restart(t, dir, nodes[0])[0]
		}
		away := filepath.Join(t.TempDir(), "away")
		store := storeOf(nodes[0])
		swapStore(nodes[0], watchedStore{store, sync.OnceFunc(func() {
			require.NoError(t, errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700)))
		})})
		requireUploads(t, api.Code_UNAVAILABLE, nodes[0])
		require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(away, dir)))
		swapStore(nodes[0], store)
		requireUploads(t, api.Code_OK, nodes...)
		requireUploads(t, api.Code_OK, c.restart(t, dir, nodes...)...)
	}
}

// A fullStore creates objects, but has no room for their bytes for as long as it has one.
type fullStore struct {
	Store
	with string
}

func (f fullStore) Put(ctx context.Context, object string, content *io.SectionReader) error {
	large, err := f.Open(ctx, f.with)
	if err != nil {
		return f.Store.Put(ctx, object, content)
	}
	return errors.Join(syscall.ENOSPC, large.Close(), f.Store.Put(ctx, object, io.NewSectionReader(strings.NewReader(""), 0, 0)))
}

func TestADeletionFreesAStoreThatWasFullAtTheStart(t *testing.T) {
	c := &cluster{name: "live"}
	dir := t.TempDir()
	node := c.node(t, dir)
	requireUploads(t, api.Code_OK, node)
	d := c.document
	node = c.restart(t, dir, node)[0]
	swapStore(node, fullStore{storeOf(node), d.Object})
	requireUploads(t, api.Code_UNAVAILABLE, node, node)
	markers, err := filepath.Glob(filepath.Join(dir, markerPrefix+"*"))
	require.NoError(t, err)
	require.Len(t, markers, 1)

	require.Equal(t, api.Code_OK, node.Delete(t.Context(), "", "", "invoice").Code)
	c.name = "restored"
	require.Equal(t, 1, node.Collect(t.Context(), 1))
	requireReads(t, api.Code_OK, d, node)
	c.name = "live"
	require.Equal(t, 1, node.Collect(t.Context(), 1), "it forgets nothing before the store is admitted")
	require.Zero(t, node.Collect(t.Context(), 1))
	requireUploads(t, api.Code_OK, node)
}

func TestConcurrentUploadsAfterARestartOfAllSucceedAndLeaveOneSentinelForEachNode(t *testing.T) {
	c, dir, nodes := threeNodes(t)
	codes := make([]api.Code, 60)
	nodes = c.restart(t, dir, nodes...)
	var uploads sync.WaitGroup
	for i := range codes {
		uploads.Go(func() { codes[i] = upload(t, nodes[i%len(nodes)]) })
	}
	uploads.Wait()
	require.Equal(t, make([]api.Code, len(codes)), codes)
	sentinels, err := filepath.Glob(filepath.Join(dir, sentinelPrefix+"*"))
	require.NoError(t, err)
	require.Len(t, sentinels, len(nodes))
}

// A bucket is a store that cannot tell when its name has come to lead elsewhere.
type bucket struct{ Store }

func (bucket) Mount(context.Context) (uint64, error) { return 0, nil }

func TestACopyThatTakesThePlaceOfARunningNodesBucketIsRefused(t *testing.T) {
	_, dir, nodes := threeNodes(t)
	swapStore(nodes[0], bucket{InFolder(dir)})
	requireUploads(t, api.Code_OK, nodes[0])
	swapStore(nodes[0], bucket{InFolder(copyOf(t, dir))})
	requireUploads(t, api.Code_OK, nodes[1])
	code := upload(t, nodes[0])
	knownissue.Expect(t, "document-store-votes-gaps", "Not equal", func(t testing.TB) { require.Equal(t, api.Code_UNAVAILABLE, code) })
}
