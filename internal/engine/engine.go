// Package engine is one node without its sockets: it wires replicas, routing, job
// dispatch and the catalog together, and answers requests.
//
// It is handed its clocks, loops, network, files and randomness, so that a
// simulation can run a whole cluster of engines from one seed.
package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// Config is all that an engine has of the world.
type Config struct {
	Runtime loop.Runtime
	Network mesh.Network
	// Seed must differ at each start.
	Seed   [32]byte
	Logger *slog.Logger
	// Fatal stops the node. It may be called on any loop, and more than once.
	Fatal func(error)

	// Pacer, if set, paces checkpoints, compactions and backups.
	Pacer store.Pacer
	// ExpectMemory, if set, is told on any loop that so many more bytes will soon be needed.
	ExpectMemory func(bytes int)

	FS  vfs.FS
	Dir string
	// MarkDir holds the log's high-water mark, apart from Dir; see raftlog.
	MarkFS     vfs.FS
	MarkDir    string
	TrustDisks bool
	// Backups go to BackupDir. Restore, if set, is the one that the cluster begins from.
	BackupFS           vfs.FS
	BackupDir, Restore string

	// Self describes the node, without an id.
	Self   *record.Member
	Join   []string
	Expect int

	DedupWindow, Retention time.Duration
	// ReplaceAfter is how long a node may be silent before its replicas are made again elsewhere. Zero is for ever.
	ReplaceAfter time.Duration
	// FenceAfter is how long a replica may be silent before the other two fence it off. Zero is for ever.
	FenceAfter time.Duration
	Sizes      Sizes
	// Strict turns on the stores' costly checks, for tests.
	Strict bool
}

// Sizes trade memory and disk for speed, and never change an answer. A simulation
// makes them small, so that checkpoints and snapshots happen all the time.
type Sizes struct {
	// BlockCache and InstanceCache are for the whole node, as is CheckpointBytes.
	BlockCache, InstanceCache, CheckpointBytes int
	CheckpointEvery                            time.Duration
	LogSegment, LogSpare                       int64
	// WriteSetEvery is how often a leader sends its followers rows. With zero they run all commands themselves.
	WriteSetEvery time.Duration
	// ScrubEvery is the least time between two scrubs of the same files. With zero there are none.
	ScrubEvery time.Duration
	// CompareEvery and AuditOneIn say how closely replicas check each other; see replica.Config.
	CompareEvery time.Duration
	AuditOneIn   uint64
	// RelayFrom is how many peers a node must be writing to at once before it uses relays.
	RelayFrom float64
}

// slowReplicaFactor is how many times LogSpare is kept for a replica that is slow but in touch.
const slowReplicaFactor = 16

// DefaultSizes keep a node under 2 GiB.
var DefaultSizes = Sizes{
	BlockCache: 128 << 20, InstanceCache: 48 << 20, CheckpointBytes: 240 << 20, CheckpointEvery: 15 * time.Second,
	LogSegment: 16 << 20, LogSpare: 256 << 20, WriteSetEvery: 100 * time.Millisecond, RelayFrom: 16,
	ScrubEvery: time.Minute, CompareEvery: 15 * time.Second, AuditOneIn: 200,
}

// An Engine is an api.Backend, for requests that gateway.Checked has passed.
type Engine struct {
	Config
	Counters shardhost.Counters
	// Failures is for the doors to fill in.
	Failures Failures

	loop      loop.Loop
	rand      *rand.Rand
	catalog   *catalog.LocalCache
	bootstrap *catalog.Bootstrap
	cache     *store.Cache
	origin    *origin
	loneRun   loneRunFile
	// aside takes work that would hold up the control loop.
	aside loop.Loop

	// These are set once the node is a member.
	self       uint64
	log        *wal.Log
	mesh       *mesh.Mesh
	host       *replica.Host
	router     *router.Router
	gossip     *catalog.Gossip
	dispatcher *dispatch.Dispatcher
	member     atomic.Bool
	// settled says that the copy of the catalog can be trusted for starts. Until then
	// they wait in unsettled.
	settled   atomic.Bool
	unsettled []*parked

	requests
	surveys
	holdings
	membership
}

// Start reads what is on disk and starts the engine's loops.
func Start(config Config) (*Engine, error) {
	if err := checkNotOutrun(config.FS, config.Dir); err != nil {
		return nil, err
	}
	e := &Engine{
		Config:     config,
		loop:       config.Runtime.NewLoop(loop.Control),
		aside:      config.Runtime.NewLoop(loop.Background),
		rand:       rand.New(rand.NewChaCha8(config.Seed)),
		membership: membership{telling: map[string]bool{}},
	}
	e.requests.init(e.rand)
	var err error
	e.origin, err = e.openOrigin()
	if err != nil {
		return nil, err
	}
	e.catalog, err = catalog.OpenLocalCache(e.FS, e.FS.PathJoin(e.Dir, "catalog"), e.loop, e.Runtime.NewLoop(loop.Sync), e.Logger, e.catalogMarks()...)
	if err != nil {
		return nil, err
	}
	if err := e.recallLoneRun(); err != nil {
		return nil, err
	}
	former := e.recallFellows()
	e.cache = store.NewCache(int64(e.Sizes.BlockCache))
	e.loop.Post(func() {
		e.bootstrap = catalog.NewBootstrap(catalog.BootstrapConfig{
			Runtime: e.Runtime, Loop: e.loop, Network: e.Network, Rand: e.rand, Logger: e.Logger, Cache: e.catalog,
			Self: e.Self, Join: e.Join, Expect: e.Expect, Former: former, Found: e.found, Admit: e.admit,
			WentOn: func(group uint64) bool { return e.host != nil && e.host.Verified(group) }, SplitBrain: e.stopOutrun,
		})
		e.catalog.Watch(e.joinIfMember)
		e.joinIfMember()
	})
	return e, nil
}

// catalogMarks go by the node's address, which is all that it knows of itself when it is wiped.
// A disk that is trusted never to be an older copy can keep a mark through a reboot.
func (e *Engine) catalogMarks() []catalog.MarkFile {
	name := fmt.Sprintf("catalog-%016x", xxhash.Sum64String(e.Self.PeerAddress))
	marks := []catalog.MarkFile{{FS: e.MarkFS, Path: e.MarkFS.PathJoin(e.MarkDir, name)}}
	if e.TrustDisks {
		marks = append(marks, catalog.MarkFile{FS: e.FS, Path: e.FS.PathJoin(e.Dir, name)})
	}
	return marks
}

// Receive takes a frame from the network. It is safe on any goroutine, and calls
// done once the frame has been handled.
func (e *Engine) Receive(frame []byte, done func()) {
	e.loop.Post(func() {
		if len(frame) > 0 && frame[0] == catalog.GreetingFrame {
			e.bootstrap.Receive(frame)
		} else if e.mesh != nil {
			e.mesh.Receive(frame)
			if len(e.catalog.Map().Members) == 1 {
				e.bootstrap.Overhear()
			}
		} else {
			e.bootstrap.Overhear()
		}
		done()
	})
}

// Close releases the engine's files. Its loops must have stopped.
func (e *Engine) Close() error {
	defer e.cache.Close()
	if e.host == nil {
		return nil
	}
	e.host.Close()
	return e.log.Close()
}

func (e *Engine) joinIfMember() {
	m := e.catalog.Map()
	if err := e.checkCatalog(m); err != nil {
		e.Fatal(err)
		return
	}
	listed := m.Admitted(e.Self.PeerAddress)
	if listed == nil || e.self != 0 {
		return
	}
	e.self = listed.Id
	e.Logger = e.Logger.With("node", e.self)
	if err := e.join(m); err != nil {
		e.Fatal(err)
		return
	}
	e.Logger.Info("member of a cluster", "cluster", clusterName(m), "nodes", len(m.Members), "shards", len(m.Shards))
	e.member.Store(true)
	e.gossip.Settle(func() {
		e.lastOldGroup = e.catalog.Map().LastGroup
		e.settled.Store(true)
		for _, p := range e.unsettled {
			p.proceed()
		}
		e.unsettled = nil
	})
	e.correctListing()
}

func clusterName(m *catalog.Map) string { return fmt.Sprintf("%016x", m.Cluster) }

func (e *Engine) join(m *catalog.Map) error {
	// Logs and stores are filed under who wrote them, so that they cannot be taken
	// for another node's, or another cluster's.
	name := fmt.Sprintf("%s-node-%d", clusterName(m), e.self)
	dir := e.FS.PathJoin(e.Dir, name)
	err := folder.Make(e.FS, e.FS.PathJoin(dir, "groups"))
	if err != nil {
		return err
	}
	e.log, err = wal.Open(wal.Options{
		FS: e.FS, Dir: e.FS.PathJoin(dir, "log"), MarkFS: e.MarkFS, MarkPath: e.MarkFS.PathJoin(e.MarkDir, name),
		Nonce: e.rand.Uint64(), SegmentBytes: e.Sizes.LogSegment, SpareBytes: e.Sizes.LogSpare, Logger: e.Logger,
	})
	if err != nil {
		return err
	}

	e.mesh = mesh.New(mesh.Config{
		Runtime: e.Runtime, Loop: e.loop, Network: e.Network, Logger: e.Logger,
		Cluster: m.Cluster, Self: e.self, Boot: e.rand.Uint64(),
		Address: func(node uint64) string { return e.catalog.Map().Member(node).GetPeerAddress() },
		Relay:   func(node uint64) uint64 { return e.catalog.Map().Relay(e.self, node) }, RelayFrom: e.Sizes.RelayFrom,
	})
	e.host, err = replica.NewHost(replica.Config{
		Self: e.self, Runtime: e.Runtime, Loop: e.loop, Mesh: e.mesh, Rand: e.rand, Logger: e.Logger, Fatal: e.Fatal,
		Log: e.log, LogLimit: slowReplicaFactor * e.Sizes.LogSpare, Dir: e.FS.PathJoin(dir, "groups"), Store: store.Options{FS: e.FS, Cache: e.cache, Logger: e.Logger, Pacer: e.Pacer, Strict: e.Strict},
		PollMembers: e.canvass,
		Established: e.finishMove, Abandoned: e.abandonMove, CheckpointEvery: e.Sizes.CheckpointEvery, TrustDisks: e.TrustDisks,
		WriteSetEvery: e.Sizes.WriteSetEvery, ScrubEvery: e.Sizes.ScrubEvery, CompareEvery: e.Sizes.CompareEvery, AuditOneIn: e.Sizes.AuditOneIn,
		FenceAfter: e.FenceAfter,
	})
	if err != nil {
		return err
	}
	e.router = router.New(router.Config{
		Self: e.self, Runtime: e.Runtime, Loop: e.loop, Transport: e.mesh, Replicas: e.host, Rand: e.rand,
		ShardMap: func() router.ShardMap { return e.catalog.Map() }, AskForCatalog: func(node uint64) { e.gossip.Ask(node) }, Neighbours: e.neighbours,
	})
	mesh.Handle(e.mesh, mesh.Call, e.router.ReceiveCall)
	mesh.Handle(e.mesh, mesh.Reply, e.router.ReceiveReply)
	e.gossip = catalog.NewGossip(catalog.GossipConfig{
		Self: e.self, Runtime: e.Runtime, Loop: e.loop, Mesh: e.mesh, Router: e.router, Cache: e.catalog, Bootstrap: e.bootstrap,
	})
	e.dispatcher = dispatch.New(dispatch.Config{Self: e.self, Runtime: e.Runtime, Loop: e.loop, Mesh: e.mesh, Router: e.router, Map: e.catalog.Map})
	mesh.Handle(e.mesh, mesh.Report, e.receiveReport)

	e.arrange()
	e.catalog.Watch(e.arrange)
	e.catalog.Watch(e.correctListing)
	e.noteFellows()
	e.catalog.Watch(e.noteFellows)
	loop.Every(e.loop, watchEvery, e.watch)
	return nil
}

func marshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	b, _ := m.MarshalVT() // Generated code has no error to give.
	return b
}
