package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/platform/loop"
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
	// maxTimeApart is in milliseconds.
	maxTimeApart = 2000
	warnEvery    = 10 * time.Second
)

// An upgrader connects a node to package upgrade. It runs only if the next build is at hand.
type upgrader struct {
	*Engine
	handOver   upgrade.HandOver
	reportedAt time.Duration
	caughtUpAt time.Duration
	warnsAt    time.Duration
	// acted is the last phase that the replicas have been told of.
	acted upgrade.Phase
	// caughtUp says that all the replicas have been ready in this run, and announced that the node has said so.
	caughtUp, announced bool
	leaving             bool
	// redirection is the last one as of the catalog's BindingsVersion readAt, which only deployments, deletions and eras change.
	redirection string
	readAt      uint64
}

func (e *Engine) startUpgrader() {
	if e.Self.ClusterVersion < nextClusterVersion {
		return
	}
	u := &upgrader{Engine: e, handOver: upgrade.HandOver{Self: e.self}}
	e.upgrader = u
	e.membership.versionToList = u.versionToList
	loop.Every(e.loop, upgradeTick, u.tick)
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
	if !u.caughtUp && u.Engine.whyNotReady(u.host.Status()) == "" {
		u.caughtUp = true
		u.caughtUpAt = now
		u.membership.correctListing()
	}
	if m.HandsOver() {
		u.handOver.Begin(now)
	} else if m.Confirmation() != nil && !u.awaitsRepeats(m) && u.host.Leader(m.Catalog.Id) == u.self {
		u.confirm(m.Confirmation())
	}
	if u.handOver.Phase() == upgrade.Preparing && u.acted == upgrade.Serving {
		u.Logger.Info("every node has the next build; preparing to hand over")
		u.host.PrepareUpgrade()
	}
	report, changeOver := u.handOver.Advance(now, u.host.UpgradeProgress())
	u.acted = report.Phase
	if report.Phase == upgrade.Sealing {
		u.host.SealForUpgrade()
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

// awaitsRepeats reports whether a sender may still repeat a call that the next version would not recognise, or that is not known yet.
func (u *upgrader) awaitsRepeats(m *catalog.Map) bool {
	if u.AcceptOldRepeats {
		return false
	}
	if u.readAt != m.BindingsVersion() {
		u.membership.once("redirections", func(done func()) { u.background.Post(func() { u.readRedirection(m, done) }) })
		return true
	}
	if u.redirection == "" {
		return false
	}
	u.warn("the switch to the next cluster version waits while a webhook's earlier calls may be repeated, because a change has sent them to another message, key or id. "+
		"The wait does not end by itself: restart the nodes with MILLRACE_ACCEPT_OLD_REPEATS=true once no sender has a call to any webhook from before that change to repeat", "change", u.redirection)
	return true
}

// versionToShow keeps an operator from taking a wait for the switch, and upgrading connect too early.
func versionToShow(m *catalog.Map) uint32 {
	if m.HandsOver() {
		return m.ClusterVersion
	}
	return min(m.ClusterVersion, record.ClusterVersion)
}

// readRedirection runs in the background.
func (u *upgrader) readRedirection(m *catalog.Map, done func()) {
	last, err := restore.LastRedirection(m, func(_ *record.Source, d *catalog.Definition) ([]byte, error) { return u.catalog.Content(d.File) })
	u.loop.Post(func() {
		if err == nil {
			u.redirection = last
			u.readAt = m.BindingsVersion()
		} else {
			u.warn("the switch to the next cluster version waits for a deployed file", "error", err)
		}
		done()
	})
}

// warn logs at most once in warnEvery.
func (u *upgrader) warn(text string, args ...any) {
	if now := u.runtime.Now(); now >= u.warnsAt {
		u.warnsAt = now + warnEvery
		u.Logger.Warn(text, args...)
	}
}

// confirm logs a confirmation if every shard can commit an entry, and has about the catalog's time. From the next version
// on the cluster has one time, and a shard that is ahead of it would have to stop.
func (u *upgrader) confirm(confirmation *record.CatalogCommand) {
	catalogReplicas := u.catalog.Map().Catalog.Replicas
	askedAt, _, ok := u.mesh.Time(catalogReplicas)
	if !ok {
		return
	}
	u.membership.once("upgrade", func(done func()) {
		var off []uint64
		compare := func(shard uint64, receipt *record.Receipt) {
			_, now, ok := u.mesh.Time(catalogReplicas)
			if !ok || receipt.Earliest > now+maxTimeApart || receipt.Latest < askedAt-maxTimeApart {
				off = append(off, shard)
			}
		}
		u.frontend.AwaitCommits(u.runtime.Now()+router.Timeout, compare, func(down []uint64) {
			if len(down) > 0 {
				u.Logger.Warn("the switch to the next cluster version waits for shards that are down", "shards", down)
			}
			if len(off) > 0 {
				u.warn("the switch to the next cluster version waits for shards whose time is over 2 s from the catalog's: correct the clocks of their nodes", "shards", off)
			}
			u.losses.tellUnlessBehind(confirmation, done)(append(down, off...))
		})
	})
}

// leave marks the folder as the next build's, and stops the node.
func (u *upgrader) leave() {
	u.leaving = true
	u.router.GiveUp()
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
	e.Network.Send(m.Member(to).PeerAddress, report.Encode())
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
