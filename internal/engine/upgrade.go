package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/folder"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// ErrHandedOver is what Config.Fatal is given once the data folder belongs to the build of the next cluster version.
var ErrHandedOver = errors.New("this node has handed its data over to the next build")

const (
	nextClusterVersion = record.ClusterVersion + 1
	// A node reports at each upgradeTick during a hand-over, and once in idleReportEvery while it waits for one.
	upgradeTick, idleReportEvery = 25 * time.Millisecond, 500 * time.Millisecond
	// awaitSwitchFor is how long a node stays unready for a hand-over that has not begun, as while a shard is down.
	awaitSwitchFor = 15 * time.Second
)

// An upgrader connects a node to package upgrade. It runs only if the next build is at hand.
type upgrader struct {
	*Engine
	handOver   upgrade.HandOver
	reportedAt time.Duration
	caughtUpAt time.Duration
	// acted is the last phase that the replicas have been told of.
	acted upgrade.Phase
	// caughtUp says that all the replicas have been ready in this run, and announced that the node has said so.
	caughtUp, announced bool
	leaving             bool
}

func (e *Engine) startUpgrader() {
	if e.Self.ClusterVersion < nextClusterVersion {
		return
	}
	u := &upgrader{Engine: e, handOver: upgrade.HandOver{Self: e.self}}
	e.upgrader = u
	e.membership.versionToList = u.versionToList
	e.loop.After(upgradeTick, u.tick)
}

// versionToList returns the cluster version that the catalog is to have for this node.
func (u *upgrader) versionToList() uint32 {
	switch m := u.catalog.Map(); {
	case u.standsInForHolder():
		return m.ClusterVersion
	case !u.caughtUp:
		return max(m.Member(u.self).GetClusterVersion(), m.ClusterVersion)
	default:
		return u.Self.ClusterVersion
	}
}

// standsInForHolder reports whether a node that holds the switch back is silent. The catalog leaves out
// a dead node's version, so the others must hold back theirs, until it returns or an operator drains it.
func (u *upgrader) standsInForHolder() bool {
	return slices.ContainsFunc(u.catalog.Map().Members, func(other *record.Member) bool {
		isHolder := other.Id != u.self && !other.Draining && slices.Contains(other.SharedFlags, upgrade.Hold(record.ClusterVersion))
		return isHolder && (other.Gone || u.mesh.Dead(other.Id))
	})
}

func (u *upgrader) tick() {
	now := u.runtime.Now()
	m := u.catalog.Map()
	if !u.caughtUp && u.Engine.whyNotReady(u.hosts.Status()) == "" {
		u.caughtUp = true
		u.caughtUpAt = now
		u.membership.correctListing()
	}
	if m.HandsOver() {
		u.handOver.Begin(now)
	} else if u.hosts.Control().Leader(m.Catalog.Id) == u.self && m.Confirmation() != nil {
		u.confirm(m.Confirmation())
	}
	if u.handOver.Phase() == upgrade.Preparing && u.acted == upgrade.Serving {
		u.Logger.Info("every node has the next build; preparing to hand over")
		u.hosts.Each((*replica.Host).PrepareUpgrade)
	}
	u.acted = u.handOver.Phase()
	replica.Gather(u.hosts, (*replica.Host).UpgradeProgress, func(lanes [][]upgrade.Group) {
		u.advance(slices.Concat(lanes...))
		u.loop.After(upgradeTick, u.tick)
	})
}

// advance is given the progress of all the node's replicas.
func (u *upgrader) advance(groups []upgrade.Group) {
	if u.handOver.Phase() != u.acted {
		return // A peer has moved the hand-over on while the lanes were asked.
	}
	now := u.runtime.Now()
	m := u.catalog.Map()
	report, changeOver := u.handOver.Advance(now, groups)
	u.acted = report.Phase
	if report.Phase == upgrade.Sealing {
		u.hosts.Each((*replica.Host).SealForUpgrade)
	}
	if report.Phase != upgrade.Serving || now-u.reportedAt >= idleReportEvery {
		u.reportedAt = now
		for _, node := range u.holdings.neighbours() {
			// A node that has changed over is silent on the mesh. One that lacks the next build has no use for a report.
			if report.Phase != upgrade.Serving || m.Member(node).ClusterVersion >= nextClusterVersion || u.mesh.Suspect(node) {
				u.sendUpgradeReport(node, report)
			}
		}
	}
	if changeOver && !u.leaving {
		u.leave()
	}
}

// confirm logs a confirmation if every shard can commit an entry.
func (u *upgrader) confirm(confirmation *record.CatalogCommand) {
	u.membership.once("upgrade", func(done func()) {
		u.frontend.AwaitLossRepair(0, u.runtime.Now()+router.Timeout, func(down []uint64) {
			if len(down) > 0 {
				u.Logger.Warn("the switch to the next cluster version waits for shards that are down", "shards", down)
			}
			u.losses.tellUnlessBehind(confirmation, done)(down)
		})
	})
}

// leave marks the folder as the next build's, and stops the node.
func (u *upgrader) leave() {
	u.leaving = true
	u.eachRouter((*router.Router).GiveUp)
	marker := u.FS.PathJoin(u.Dir, identity.FolderName(u.catalog.Map(), u.self), upgrade.Marker(nextClusterVersion))
	u.Logger.Info("handing over to the next build", "cluster version", nextClusterVersion)
	u.background.Post(func() {
		if err := folder.Make(u.FS, marker); err != nil {
			u.Fatal(fmt.Errorf("hand over to the next build: %w", err))
		} else {
			u.Fatal(ErrHandedOver)
		}
	})
}

// whyNotReady keeps the last node of a rolling restart from being ready until the upgrade is over. It is asked
// only about a node that is otherwise ready. u may be nil.
func (u *upgrader) whyNotReady() string {
	if u == nil {
		return ""
	}
	m := u.catalog.Map()
	if m.ClusterVersion < nextClusterVersion && u.standsInForHolder() {
		return ""
	}
	awaited := func(other *record.Member) bool {
		return other.Id != u.self && !other.Gone && other.ClusterVersion < nextClusterVersion
	}
	isLast := !u.announced && len(m.Moves) == 0 && !slices.ContainsFunc(m.Members, awaited)
	isNear := m.HandsOver() || !u.caughtUp || u.runtime.Now()-u.caughtUpAt < awaitSwitchFor
	if isLast && isNear || u.handOver.Phase() == upgrade.Sealing {
		return fmt.Sprintf("changing over to cluster version %d", nextClusterVersion)
	}
	if !u.announced && m.Member(u.self).ClusterVersion < nextClusterVersion {
		return fmt.Sprintf("telling the catalog that it knows cluster version %d", nextClusterVersion)
	}
	u.announced = true
	return ""
}

func (e *Engine) sendUpgradeReport(to uint64, report upgrade.Report) {
	m := e.catalog.Map()
	report.Cluster = m.Cluster
	report.Version = record.ClusterVersion
	e.Network.Send(m.Member(to).PeerAddress, lane.Trunk, report.Encode())
}

func (e *Engine) receiveUpgradeReport(frame []byte) {
	m := e.catalog.Map()
	report, err := upgrade.Decode(frame)
	switch {
	case err != nil || !e.member.Load() || report.Cluster != m.Cluster || report.From == e.self || m.Member(report.From) == nil:
	case report.Version < record.ClusterVersion:
		e.noteLagging(report.From)
		e.answerEarlierBuild(report)
	case e.upgrader != nil:
		e.upgrader.handOver.Hear(e.runtime.Now(), report)
	}
}
