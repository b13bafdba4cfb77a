package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// The problem: once an operator has accepted a loss, the catalog's group may lack changes that the
// nodes' caches have. If it gave their versions to other changes, the caches would skip those.
//
// The invariant: no node goes on with a change that the catalog has replaced.
//
// The steps:
//
//  1. A replica accepts the loss only once all members have said that they have the same changes, apart
//     from those that the operator gives up (version_poll.go). Gossip does not need the catalog's group for that.
//  2. Each term begins with the version of the leader's cache. The group makes no change of its own
//     until it has reached that version.
//  3. The leader logs the missing changes again, from its cache. So nothing is lost after all.
//  4. A change that only the nodes given up had is lost, and its version is used again. Each change has an
//     id and names the one before it, so no cache ever joins the two histories.
//  5. Nodes whose ids differ each ask the catalog, and the one that is wrong stops.
//  6. Clients and shards may still have the keys that such a change handed out. Step 1 also waits until those
//     members have the news of the loss on disk. So each term begins with that too, whoever restarts, until the
//     catalog has skipped keys. It does so once it has all the changes, and begins an era (eras.go).

// keysPerLoss is more definitions, or other resources, than the lost changes are likely to have had.
const keysPerLoss = 1 << 15

// TermStart returns the first command of a term that this node leads.
func (g *Gossip) TermStart() *record.CatalogCommand {
	return &record.CatalogCommand{TermStart: &record.TermStart{CachedVersion: g.Cache.Map().Version(), LostAfter: g.Cache.loss.after}}
}

// lossFilePrefix and a version make the name of an empty file in the cache's directory. Such a file cannot be torn,
// and is never removed.
const lossFilePrefix = "lost-after-"

// lossNews is what a node knows of the losses that operators have accepted in the catalog.
type lossNews struct {
	// after is the highest version in a versionPoll that the node has heard of, or zero. saved is the highest that is durable.
	after, saved uint64
	// changed, if set, is called when after rises.
	changed func()
}

// expectLoss notes that an operator accepts the loss of what follows a version, and begins to save that.
// Gossip passes it on, also to nodes that have lost their disks.
func (c *LocalCache) expectLoss(version uint64) {
	if version <= c.loss.after {
		return
	}
	c.loss.after = version
	c.disk.Post(func() { c.saveLoss(version) })
	if c.loss.changed != nil {
		c.loss.changed()
	}
}

// writeEmptyFile saves a number in the name of a file. It runs on the disk loop.
func (c *LocalCache) writeEmptyFile(prefix string, number uint64) error {
	// Create would first remove the file of an earlier run, and a crash just then would lose the news.
	file, err := c.fs.OpenReadWrite(c.fs.PathJoin(c.dir, fmt.Sprint(prefix, number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), folder.Sync(c.fs, c.dir))
}

// saveLoss retries until it succeeds. It runs on the disk loop.
func (c *LocalCache) saveLoss(version uint64) {
	if err := c.writeEmptyFile(lossFilePrefix, version); err != nil {
		c.logger.Error("cannot save that the catalog is being recovered; trying again", "error", err)
		c.disk.After(time.Second, func() { c.saveLoss(version) })
		return
	}
	c.control.Post(func() { c.loss.saved = max(c.loss.saved, version) })
}

// skipKeys applies a change that does so. Its id keeps the keys apart from those of an earlier skip that is lost too.
func (m *Map) skipKeys(c *record.Change, version uint64) {
	used := max(m.lastDefinitionKey(), max(m.resources.lastKey, firstResourceKey)-firstResourceKey, m.skippedKeys())
	m.keyFloor = used + keysPerLoss + c.Id%keysPerLoss
	m.lastSkip = version
}

// skipKeysIfDue acts on a loss that a leader has heard of, once nothing more can be logged again.
func (m *StateMachine) skipKeysIfDue() {
	if m.rows.Get([]byte{tableSkipDue}) != nil && !m.lacksChanges() {
		m.rows.Delete([]byte{tableSkipDue})
		m.commit(&record.Change{SkipsKeys: true, Era: m.nextEra(), LoggedAt: m.now})
	}
}

// changeID returns the id of the change that made a version, or zero for the version zero.
func (m *Map) changeID(version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return m.Changes[version-1].Id
}

// identify gives the next change its id. Two histories are made at different times, so theirs differ.
func (m *StateMachine) identify(change *record.Change) {
	change.Follows = m.current.changeID(m.current.Version())
	change.Id = xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, change.Follows), uint64(m.now))) | 1
}

// beginTerm notes how far the group must come before it makes changes again. What an earlier leader
// had is forgotten, since this one could not supply it.
func (m *StateMachine) beginTerm(start *record.TermStart) *api.Response {
	key := []byte{tableAwaited}
	if start.CachedVersion > m.current.Version() {
		m.rows.Put(key, binary.BigEndian.AppendUint64(nil, start.CachedVersion))
	} else if m.rows.Get(key) != nil {
		m.rows.Delete(key)
	}
	if start.LostAfter != 0 && start.LostAfter >= m.current.lastSkip {
		m.rows.Put([]byte{tableSkipDue}, []byte{1})
	}
	m.skipKeysIfDue()
	m.adoptFlagsIfDue()
	return &api.Response{Key: m.current.Version()}
}

// lacksChanges reports whether the leader has yet to log changes that the group has lost.
func (m *StateMachine) lacksChanges() bool {
	awaited := m.rows.Get([]byte{tableAwaited})
	return awaited != nil && binary.BigEndian.Uint64(awaited) > m.current.Version()
}

// relog takes back a lost change, if it is the next.
func (m *StateMachine) relog(a *record.Arrangement) *api.Response {
	if version := m.current.Version(); a.After == version && a.Change.Follows == m.current.changeID(version) {
		m.add(a.Change)
		m.skipKeysIfDue()
		m.adoptFlagsIfDue()
	}
	return &api.Response{Key: m.current.Version()}
}

// proposeLostChange proposes the next change that the node's cache has and the group lacks. It reports
// whether there is one.
func (r *rebalancer) proposeLostChange() bool {
	version := r.current.Version()
	if r.config.Known() <= version {
		return false
	}
	change, err := r.config.Cached(version + 1)
	if err != nil {
		return true // Gossip fetches it.
	}
	r.waiting = true
	command, _ := (&record.CatalogCommand{Relog: &record.Arrangement{After: version, Change: change}}).MarshalVT()
	r.env.Propose(flow.Ticket{Flow: flow.Own}, command, func(*wire.Reply) {
		r.waiting = false
		if r.rebalancer == r && r.current.Version() > version {
			r.proposeLostChange()
		}
	})
	return true
}

// contradicts reports whether some gossip names another change than m has under the same version.
func (m *Map) contradicts(gossip *wire.Gossip) bool {
	return gossip.ChangeId != 0 && gossip.Version <= m.Version() && gossip.ChangeId != m.changeID(gossip.Version)
}

// agrees reports whether some gossip is from the same history as this node's cache, as far as that can be told.
// If it is not, both nodes ask the catalog, unless an operator's order decides between them (given_up.go).
func (g *Gossip) agrees(from uint64, gossip *wire.Gossip) bool {
	m := g.Cache.Map()
	isBehindOrder := gossip.Order < m.latestOrder()
	if !m.contradicts(gossip) && !gossip.Differs && !(isBehindOrder && gossip.Version > m.Version()) {
		return true
	}
	if isBehindOrder {
		g.Bootstrap.Invite(m.Member(from).GetPeerAddress())
		return false
	}
	if !gossip.Differs {
		answer := g.Cache.versionMessage()
		answer.Differs = true
		g.send(from, mesh.Batched, answer)
	}
	if !g.refreshing {
		g.Refresh(func(bool) {})
	}
	return false
}
