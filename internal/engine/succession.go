package engine

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/restore"
	"github.com/millrace-io/millrace/internal/cluster/standby"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// This file has both sides of a promotion: the standby that takes a cluster's place, and the node of that cluster which then stops.

const (
	checkSuccessionEvery = 2 * time.Second
	// checkSuccessionWithin is how long the storage may hold up a node's start.
	checkSuccessionWithin = 2 * time.Second
)

// watchSuccession has each node look in the storage for itself, because it may have lost touch with the others. The first look keeps a region
// that returns from serving at all. A node that cannot reach the storage goes on, or the storage's outage would be the cluster's.
func (e *Engine) watchSuccession() error {
	if e.BackupEvery == 0 {
		return nil
	}
	atStart := e.Backups
	if e.WithinTime != nil {
		atStart = e.WithinTime(atStart, checkSuccessionWithin)
	}
	if err := e.checkSuccession(atStart); err != nil {
		return err
	}
	if err := e.checkGivenUp(atStart); err != nil {
		return err
	}
	e.watchGivenUp()
	// The loop is its own, since any other request to the storage may hang.
	loop.Every(e.Runtime.NewLoop(loop.Background), checkSuccessionEvery, func() { e.stopFor(e.checkSuccession(e.Backups)) })
	return nil
}

// stopFor stops the node, unless the reason is nil.
func (e *Engine) stopFor(reason error) {
	if reason != nil {
		e.member.Store(false)
		e.Fatal(reason)
	}
}

// checkSuccession returns the error with which the node must stop, if the storage shows that its cluster has been superseded.
func (e *Engine) checkSuccession(backups backup.Place) error {
	if m := e.catalog.Map(); m.Version() > 0 {
		if err := backup.PointsOf(backups, m.Cluster).CheckSuccession(0); errors.Is(err, backup.ErrSuperseded) {
			return e.RecordSuperseded(err)
		}
	}
	return nil
}

// receivePromotion stops the node if its cluster's successor says so, and passes anything else to the standby.
func (e *Engine) receivePromotion(frame []byte) {
	var message wire.Promotion
	switch m := e.catalog.Map(); {
	case message.UnmarshalVT(frame[1:]) != nil:
	case message.Supersedes != 0 && message.Supersedes == m.Cluster:
		e.stopFor(e.RecordSuperseded(fmt.Errorf("%w, as one of its nodes says", backup.ErrSuperseded)))
	case e.standby != nil:
		e.standby.Receive(&message)
	}
}

func (e *Engine) sendToAddress(address string, frame []byte) {
	e.Network.Send(address, lane.Trunk, frame)
}

func (e *Engine) startStandby() {
	e.standby, e.origin = standby.Start(standby.Config{
		Config: e.restoreConfig(), Runtime: e.Runtime, Catalog: e.catalog, Self: e.Self, Roster: func() []*record.Member { return e.bootstrap.Roster() },
		Dir: e.FS.PathJoin(e.Dir, "standby"), Store: store.Options{FS: e.FS, Cache: e.cache, Logger: e.Logger, Space: e.space}, Rand: e.rand, Send: e.sendToAddress,
	})
}

func (e *Engine) promote(first *record.Change, done func(*record.Change, error)) {
	e.standby.Promote(first, e.Backups, func(origin *restore.Origin, err error) {
		if err == nil {
			e.origin = origin
		}
		done(first, err)
	})
}

// Promotion says how far a standby's node is on its way to being a primary's.
type Promotion struct {
	// Status has the times of the point that the cluster began from, once there is one.
	standby.Status
	// Cluster is empty until then, and Serves says that all its shards are loaded.
	Cluster string
	Serves  bool
	// Refusal says why the promotion has failed, or that the node is not of a standby.
	Refusal string
}

// Promote reports on a standby, and with order passes on an operator's word to promote it. That lapses as for OrderFounding.
// It is safe on any goroutine.
func (e *Engine) Promote(order bool, done func(Promotion)) {
	e.loop.Post(func() {
		if !e.IsStandby {
			done(Promotion{Refusal: "this node is not of a standby: name one that was started with --standby-of"})
			return
		}
		p := e.promotion()
		if order && p.Cluster == "" && p.Refusal == "" {
			e.bootstrap.Order()
		}
		if p.PassedOver != "" {
			warning := fmt.Sprintf("the full backup %s is newer than that, and a promotion does not use it: "+
				"to have its writes, start the nodes on empty --data folders with --restore", p.PassedOver)
			p.Trouble = strings.TrimSuffix(warning+"; "+p.Trouble, "; ")
		}
		done(p)
	})
}

func (e *Engine) promotion() Promotion {
	m := e.catalog.Map()
	if from := m.Restored(); from != nil {
		p := Promotion{Cluster: m.ClusterName(), Status: standby.Status{Primary: from.Cluster, Times: backup.Times{Began: from.Began, Until: from.Until}, PassedOver: from.PassedOver}}
		if e.member.Load() {
			p.Trouble = e.whyNotReady(e.hosts.Status())
			p.Serves = !m.IsLoading() && e.settled
		}
		return p
	}
	p := Promotion{Status: e.standby.Status(), Refusal: e.bootstrap.Refusal()}
	p.Trouble = cmp.Or(p.Trouble, e.bootstrap.WhyNotFoundable())
	return p
}

// standbyHealth is for a node that has no cluster yet.
func (e *Engine) standbyHealth() Health {
	p := e.promotion()
	position := "it has not loaded a point yet"
	if p.Began != 0 {
		position = fmt.Sprintf("it has the writes of cluster %016x up to %s", p.Primary, time.UnixMilli(p.Began).UTC().Format(time.RFC3339Nano))
	}
	return Health{Trouble: fmt.Sprintf("this node is of a standby: %s, and %s", position, cmp.Or(p.Trouble, e.bootstrap.WhyWaiting())), Standby: &p.Status}
}
