package replay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/view"
)

// A Backup is a backup as a Source. It loads each shard's rows into a scratch folder, and reads them with the shard's own code.
// No command is applied, so no timer fires and nothing is sent.
type Backup struct {
	parts []*part
	files map[uint64][]byte
}

// A part is one shard of a backup.
type part struct {
	// mutex guards the rest, since a shard is used by one goroutine at a time.
	mutex sync.Mutex
	rows  *store.Store
	shard *shard.Shard
	judge shard.Judge
}

// OpenBackup needs room in scratch for all of a backup's rows. It selects the instances that meet a search's conditions.
func OpenBackup(ctx context.Context, b *backup.Backup, scratch string, conditions []*api.Condition) (*Backup, error) {
	source := &Backup{files: map[uint64][]byte{}}
	for _, change := range b.Changes {
		if change.ClusterVersion > stored.ClusterVersion {
			return nil, fmt.Errorf("the backup has cluster version %d: replay it with a later release", change.ClusterVersion)
		}
		for _, file := range change.Sources {
			for _, p := range file.Processes {
				source.files[p.Definition.GetKey()] = file.Xml
			}
			for _, d := range file.Decisions {
				source.files[d.Key] = file.Xml
			}
		}
	}
	config := shard.Config{Salt: new(catalog.Map).With(b.Changes...).Salt, CacheBytes: 16 << 20}
	for _, change := range b.Changes {
		config.Generation = max(config.Generation, change.Restored.GetGeneration())
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, slots := range b.Parts {
		p := new(part)
		source.parts = append(source.parts, p)
		own := config
		own.Slots = slots
		group.Go(func() error { return p.load(ctx, b, filepath.Join(scratch, fmt.Sprint(i)), own, conditions) })
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(fmt.Errorf("backup %s: %w", b.Name, err), source.Close())
	}
	return source, nil
}

func (p *part) load(ctx context.Context, b *backup.Backup, dir string, config shard.Config, conditions []*api.Condition) error {
	chunks, err := b.OpenRows(config.Slots, config.Keeps)
	if err != nil {
		return err
	}
	defer chunks.Close()
	if err := install(ctx, chunks.Next, dir); err != nil {
		return err
	}
	p.rows, err = store.Open(dir, store.Options{})
	if err != nil {
		return err
	}
	p.shard, err = shard.Open(p.rows, config)
	if err != nil {
		return err
	}
	p.judge = view.Open(p.shard, p.rows).NewJudgeWithoutSearch(conditions)
	return nil
}

func install(ctx context.Context, next store.Chunks, dir string) error {
	staged, err := store.NewImport(dir, store.Options{})
	if err != nil {
		return err
	}
	defer staged.Abort()
	for err == nil {
		var chunk []byte
		chunk, err = next()
		if err == nil {
			err = errors.Join(staged.Add(chunk), ctx.Err())
		}
	}
	if err != io.EOF {
		return err
	}
	if err := staged.Finish(store.Position{}); err != nil {
		return err
	}
	return staged.Install()
}

// Close leaves the scratch folder to the caller.
func (b *Backup) Close() (err error) {
	for _, p := range b.parts {
		if p.rows != nil {
			err = errors.Join(err, p.rows.Close())
		}
	}
	return err
}

// Roots implements Source. It takes an instance from each shard in turn, so that the shards are read in parallel.
func (b *Backup) Roots(context.Context) iter.Seq2[*Instance, error] {
	return func(yield func(*Instance, error) bool) {
		seen := map[uint64]bool{}
		var cursors []*cursor
		for _, p := range b.parts {
			cursors = append(cursors, &cursor{part: p})
		}
		for len(cursors) > 0 {
			for _, c := range cursors {
				root, err := c.next()
				if err != nil {
					yield(nil, err)
					return
				}
				if root != 0 && !seen[root] && !yield(&Instance{Key: root}, nil) {
					return
				}
				seen[root] = true
			}
			cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.ended })
		}
	}
}

// A cursor walks through the instances of a part.
type cursor struct {
	*part
	page  []uint64
	after uint64
	ended bool
}

// next examines one instance, and returns the key of its root if it is selected, or else zero.
func (c *cursor) next() (root uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.page) == 0 {
		list := &api.Request{Op: &api.Request_ListInstances{ListInstances: &api.ListInstances{After: c.after}}}
		c.page = c.shard.Read(list, 0).GetKeys().GetKeys()
	}
	c.ended = len(c.page) == 0
	if c.ended {
		return 0, nil
	}
	c.after = c.page[0]
	c.page = c.page[1:]
	c.shard.Visit(c.after, func(kept shard.Kept) {
		if judgement := c.judge(kept); judgement.Refusal != nil {
			err = fmt.Errorf("instance %d: %s", kept.Key, judgement.Refusal.Detail)
		} else if judgement.Matches {
			root = cmp.Or(kept.RootKey(), kept.Key)
		}
	})
	return root, err
}

// Read implements Source.
func (b *Backup) Read(ctx context.Context, inst *Instance) error {
	at := slices.IndexFunc(b.parts, func(p *part) bool { return p.shard.Config.Slots.Contains(keys.Slot(inst.Key)) })
	if at < 0 || !b.parts[at].read(inst) {
		return ErrUnreadable
	}
	inst.addChildren(inst.Events)
	for _, child := range inst.Children {
		if err := b.Read(ctx, child); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (p *part) read(inst *Instance) (found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.shard.Visit(inst.Key, func(kept shard.Kept) {
		inst.DefinitionKey = kept.DefinitionKey
		inst.ProcessID = api.Bare(kept.Model.ID)
		inst.BusinessID = api.Bare(kept.BusinessID)
		for more := true; more && uint64(len(inst.Events)) < kept.Version; {
			page := kept.Events(uint64(len(inst.Events))+1, 1000)
			inst.Events = append(inst.Events, page...)
			more = len(page) > 0
		}
		for _, e := range inst.Events {
			e.Name = api.Bare(e.Name)
			e.CorrelationKey = api.Bare(e.CorrelationKey)
			e.Variables = bytes.Clone(e.Variables) // The shard may use its memory again.
		}
	})
}

// File implements Source.
func (b *Backup) File(_ context.Context, key uint64, _ bool) ([]byte, error) {
	if xml := b.files[key]; xml != nil {
		return xml, nil
	}
	return nil, ErrUnreadable
}
