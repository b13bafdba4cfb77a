// Package catalog knows the cluster: its members, where its shards are, and what is deployed.
//
// The catalog is a list of changes, and its version is their number. One small Raft group decides
// on the changes (StateMachine), and does nothing else. Every node keeps them on its own disk
// (LocalCache) and works from the result (Map). So requests do not wait for the catalog's group,
// and shards keep working while it is down.
//
// The protocols are described where they are implemented:
//
//   - bootstrap.go: how a cluster is founded, and how a node joins it.
//   - gossip.go: how changes reach every node.
//   - verification.go: how a restarted node comes to trust its local cache.
//   - split_brain.go: how a node that has served alone by mistake is stopped.
//   - lost_changes.go: how the catalog's group gets back what it has lost with its disks.
//   - survivors.go and given_up.go: how a group goes on with one replica, and keeps out the others.
//   - plan.go, rebalancer.go and liveness.go: how shards are moved and split.
//   - second_cells.go: why a node of a large cluster is in two cells.
//   - weigh.go: how the speeds of machines decide their cells and their shares.
package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A Map is the catalog at one version. It is immutable, so any goroutine may read it.
type Map struct {
	// Changes is the history that led here. Its length is the version. It may lack the contents of
	// deployed files, which LocalCache.Change has.
	Changes []*record.Change
	// Cluster is the cluster's id. It is also the Salt with which keys are hashed to slots, unless
	// the cluster was restored from a backup.
	Cluster uint64
	Salt    keys.Salt
	// ClusterVersion is the latest that all nodes know. LastBackup is the id of the latest backup
	// that was begun, and LastWholeBackup that of the latest that is known to be whole.
	ClusterVersion  uint32
	LastBackup      uint64
	LastWholeBackup uint64
	// confirmedVersion is the latest cluster version for which all shards were found fit; see hand_over.go.
	confirmedVersion uint32
	// LastBackupStamp is what the shards know LastBackup by; see eras.go.
	LastBackupStamp uint64
	// DocumentStore is the id of the store of documents. It is zero until the first upload.
	DocumentStore uint64
	// Members are in order of id, from 1, and Shards in order of slot.
	Members []*record.Member
	Shards  []*record.Placement
	Catalog *record.Placement
	// Overlay is the graph through which the members relay each other's frames.
	Overlay *Overlay

	groupIndex
	// ring has the ids of the members that take part in gossip, and byAddress the id at each peer address.
	ring      []uint64
	byAddress map[string]uint64
	// definitions are in order of key, and each process's in order of version.
	definitions []*Definition
	versions    map[string][]*Definition
	// deleted has the keys of deleted resources. The resources are kept for running instances.
	deleted map[uint64]bool
	starts
	startEventsVersion uint64
	bindingsVersion    uint64
	// caught has the names of the messages that any version of any process waits for. caughtPrefixes has
	// what those that are expressions begin with.
	caught         map[string]bool
	caughtPrefixes []string
	// everStarting has the names of the messages that start any version of any process.
	everStarting map[string]bool
	resources    resources
	// tenants is nil until one has been saved.
	tenants []*api.Tenant
	// jobLimits is by qualified type.
	jobLimits map[string]*api.JobLimit
	// processSettings is nil until an operator has made one.
	processSettings *record.ProcessSettings
	losses          *record.Losses
	// settingsStamp is what the shards know the settings by; see settings.go.
	settings      *api.Settings
	settingsStamp uint64
	// shortestWindow is that of the former dedup windows, and windowChangedAt when the last of them ended.
	shortestWindow, windowChangedAt int64
	// keyFloor is how many keys a loss in the catalog may have used, and lastSkip the version that said so.
	keyFloor, lastSkip uint64
	// era is zero until such a loss; see eras.go.
	era uint32
	// unreachedEra is the era's first stamp until all shards are known to have logged it, and then zero.
	unreachedEra uint64
	// orders are those that have left groups to their survivors, oldest first; see given_up.go.
	orders []order
	// loaded says that all shards have their rows from the backup; see IsLoading.
	loaded bool
}

// A Definition is one version of a process.
type Definition struct {
	*record.Deployed
	File File
	// deployment is the change that added it.
	deployment *record.Change
}

// Version returns the number of changes in m.
func (m *Map) Version() uint64 { return uint64(len(m.Changes)) }

// ClusterName returns the cluster's id as users see it.
func (m *Map) ClusterName() string { return fmt.Sprintf("%016x", m.Cluster) }

// With returns the map that results from applying some changes to m.
func (m *Map) With(changes ...*record.Change) *Map {
	next := *m
	next.Changes = append(slices.Clip(m.Changes), changes...)
	changesMembers := slices.ContainsFunc(changes, func(c *record.Change) bool { return len(c.Members) > 0 })
	if changesMembers {
		next.Members = slices.Clone(m.Members)
	}
	next.definitions = slices.Clip(m.definitions)
	next.versions = map[string][]*Definition{}
	maps.Copy(next.versions, m.versions)
	next.everStarting = map[string]bool{}
	maps.Copy(next.everStarting, m.everStarting)
	if slices.ContainsFunc(changes, func(c *record.Change) bool { return len(c.Sources) > 0 }) {
		next.caught = map[string]bool{}
		maps.Copy(next.caught, m.caught)
	}
	if slices.ContainsFunc(changes, func(c *record.Change) bool { return c.Deleted != 0 }) {
		next.deleted = map[uint64]bool{}
		maps.Copy(next.deleted, m.deleted)
	}
	if slices.ContainsFunc(changes, movesGroups) {
		next.unshare()
	}
	for i, c := range changes {
		version := m.Version() + uint64(i) + 1
		next.apply(c, version)
		next.addMessageNames(c.Sources)
		if len(c.Sources) > 0 || c.Deleted != 0 || c.Era != 0 {
			next.bindingsVersion = next.stamp(version)
		}
		if c.Backup {
			next.LastBackup = version
			next.LastBackupStamp = next.stamp(version)
		}
		// A shard may have logged a part of a change with catchers, and would then ignore any earlier version.
		if len(c.Catchers) > 0 || next.rolloutOfChange(c.Sources, c.Deleted) != nil {
			next.startEventsVersion = next.stamp(version)
		}
	}
	if changesMembers {
		next.formRing()
		next.indexAddresses()
		next.Overlay = &Overlay{members: next.Members}
	}
	next.indexStarts()
	return &next
}

func (m *Map) apply(c *record.Change, version uint64) {
	if c.Cluster != 0 {
		m.found(c)
	}
	m.applyMoves(c)
	m.applyLosses(c)
	if c.SkipsKeys {
		m.skipKeys(c, version)
	}
	if c.Era != 0 {
		m.beginEra(c.Era, version)
	}
	if c.EraReached == m.unreachedEra {
		m.unreachedEra = 0
	}
	if c.ClusterVersion == m.ClusterVersion {
		m.confirmedVersion = c.ClusterVersion
	}
	m.ClusterVersion = max(m.ClusterVersion, c.ClusterVersion)
	m.DocumentStore = cmp.Or(c.DocumentStore, m.DocumentStore)
	m.loaded = m.loaded || c.Loaded
	m.LastWholeBackup = max(m.LastWholeBackup, c.WholeBackup)
	for _, member := range c.Members {
		if m.Member(member.Id) != nil {
			m.Members[member.Id-1] = member
		} else {
			m.Members = append(m.Members, member)
		}
	}
	m.resources = m.resources.with(c, version)
	if c.Tenant != nil {
		m.applyTenant(c.Tenant)
	}
	if c.JobLimit != nil {
		m.applyJobLimit(c.JobLimit)
	}
	m.applySettings(c, version)
	if changesProcessSettings(c) {
		m.applyProcessSettings(c, m.stamp(version))
	}
	if c.Deleted != 0 {
		m.deleted[c.Deleted] = true
	}
	for i, source := range c.Sources {
		for _, p := range source.Processes {
			d := &Definition{p, fileOf(version, i, source), c}
			id := p.Definition.GetProcessId()
			m.definitions = append(m.definitions, d)
			m.versions[id] = append(slices.Clip(m.versions[id]), d)
		}
	}
}

// BackupTime returns when a backup began, in milliseconds since the Unix epoch. It returns zero for the id zero.
func (m *Map) BackupTime(id uint64) int64 {
	if id == 0 {
		return 0
	}
	return m.Changes[id-1].LoggedAt
}

// Member returns the node with an id, or nil.
func (m *Map) Member(id uint64) *record.Member {
	if id == 0 || id > uint64(len(m.Members)) {
		return nil
	}
	return m.Members[id-1]
}

// MemberAt returns the node with a peer address, or nil.
func (m *Map) MemberAt(address string) *record.Member { return m.Member(m.byAddress[address]) }

func (m *Map) indexAddresses() {
	m.byAddress = make(map[string]uint64, len(m.Members))
	for _, member := range slices.Backward(m.Members) {
		m.byAddress[member.PeerAddress] = member.Id
	}
}

// NodeCount returns the number of members, not counting those that are gone.
func (m *Map) NodeCount() int { return len(m.ring) }

// Owner returns the shard that owns a slot.
func (m *Map) Owner(slot uint32) *record.Placement {
	return m.Shards[sort.Search(len(m.Shards)-1, func(i int) bool { return m.Shards[i].LastSlot >= slot })]
}

// Slots returns the slots of a shard.
func Slots(shard *record.Placement) keys.Range {
	return keys.Range{First: shard.FirstSlot, Last: shard.LastSlot}
}

// formRing lists the members that take part in gossip. It leaves out those that are gone, unless a
// node would then have no neighbour.
func (m *Map) formRing() {
	everyone := replicaSet(m.Members).ids()
	m.ring = slices.DeleteFunc(slices.Clone(everyone), func(id uint64) bool { return m.Member(id).Gone })
	if len(m.ring) < 2 {
		m.ring = everyone
	}
}

// Neighbours returns the few nodes that a node gossips to: those 1, 2, 4, 16, 64, … places before
// it on the ring of ids. A change reaches any node in a few hops.
func (m *Map) Neighbours(self uint64) []uint64 {
	var neighbours []uint64
	at, _ := slices.BinarySearch(m.ring, self)
	n := len(m.ring)
	for step := 1; step < n; step *= min(4, max(2, step)) {
		neighbours = append(neighbours, m.ring[(at+n-step)%n])
	}
	return neighbours
}

// Before yields the other nodes on the ring, going backwards from a node.
func (m *Map) Before(self uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		at, _ := slices.BinarySearch(m.ring, self)
		n := len(m.ring)
		for step := 1; step <= n; step++ {
			if node := m.ring[(at+n-step)%n]; node != self && !yield(node) {
				return
			}
		}
	}
}

// goneBefore returns the members that the ring skips between a node and its nearest neighbour.
func (m *Map) goneBefore(self uint64) (gone []*record.Member) {
	n := len(m.Members)
	for at := (int(self) + n - 2) % n; m.Members[at].Gone && m.Members[at].Id != self; at = (at + n - 1) % n {
		gone = append(gone, m.Members[at])
	}
	return gone
}
