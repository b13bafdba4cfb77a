//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The requests FIFREEZE and FITHAW of ioctl.
const (
	freezeFileSystem = 0xc0045877
	thawFileSystem   = 0xc0045878
)

// control freezes or thaws a node's file system. It needs -power, or it would reach the machine's own.
func (n *node) control(request uintptr) {
	if !*power {
		must(fmt.Errorf("a disk can be frozen only with -power"))
	}
	if !n.mounted.Load() {
		return
	}
	if f, err := os.Open(filepath.Dir(n.data())); err == nil {
		defer f.Close()
		syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), request, 0) // it fails only if the disk is in that state already
	}
}

// leads asks a node whether it leads a shard.
func (c *cluster) leads(n *node, shard int64) bool {
	_, reply, _ := c.call(n.i, "GET", fmt.Sprintf("/api/v1/shards/%d/replica", shard), "", "", 100*time.Millisecond)
	return dig(string(reply), "leading") == true
}

// electInBlackout stalls the disks of followers, freezes their leader for long enough to start an election, and cuts
// the power of all nodes as soon as another leads, or at a random moment. All disks are sound, so no operator may be needed.
func (m *nemesis) electInBlackout(until time.Time) {
	rounds, won := 0, 0
	for ; time.Now().Before(until) && !m.stuck; rounds++ {
		time.Sleep(m.between(1, 3))
		shards := m.info.Load().Shards
		shard := shards[m.r.IntN(len(shards))]
		if shard.Leader == nil {
			continue
		}
		leader := m.byID(*shard.Leader)
		var followers []*node
		for _, id := range shard.Replicas {
			if n := m.byID(id); n != leader {
				followers = append(followers, n)
			}
		}
		m.r.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
		slow, lead, silence := followers[:1+m.r.IntN(4)/3], m.between(0, 0.3), m.between(0.6, 2.5)
		stalled, working := m.between(0.2, 4), m.between(0.002, 0.05)
		e := m.episode(fmt.Sprintf("election: n%d is silent for %v, and the disks of%s stall for %v at a time", leader.i, silence.Round(time.Millisecond), names(slow), stalled.Round(time.Millisecond)))
		say("fault: %s", e.What)
		all := claim(m.members()...)
		var spans []*Span
		for _, n := range slow {
			spans = append(spans, m.span("down", n.i, 0))
		}
		quit := make(chan struct{})
		stop := repeat(func() {
			each(slow, 2, func(n *node) { n.control(freezeFileSystem) })
			select {
			case <-quit: // the disks stay frozen until the power has gone
			case <-time.After(stalled):
				each(slow, 2, func(n *node) { n.control(thawFileSystem) })
				time.Sleep(working)
			}
		})
		time.Sleep(lead)
		resume := m.pause(leader)
		awake := time.AfterFunc(silence, resume) // so that its vote can elect a candidate who lacks its own
		for end := time.Now().Add(silence + m.between(0, 2)); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
			if slices.ContainsFunc(followers, func(n *node) bool { return m.leads(n, shard.ID) }) {
				won++
				time.Sleep([]time.Duration{0, 0, 5, 20, 100, 400}[m.r.IntN(6)] * time.Millisecond)
				break
			}
		}
		awake.Stop()
		close(quit)
		stop()
		m.powerOff(all...)
		for _, s := range spans {
			m.end(s)
		}
		m.revive(all, "reboot")()
		m.recover(e)
	}
	say("%d blackouts, %d of them just after a follower was seen to lead", rounds, won)
}

// electWhenReady restarts one node, and stops a second the moment that the first is ready. The first must stay ready
// for the 2 s that growth.md allows an election.
func (m *nemesis) electWhenReady(until time.Time) {
	readiness := func(n *node) string {
		if status, reply, _ := m.call(n.i, "GET", "/readyz", "", "", time.Second); status != 200 {
			return fmt.Sprint(status, " ", strings.TrimSpace(string(reply)))
		}
		return ""
	}
	rounds := 0
	for ; time.Now().Before(until) && !m.stuck; rounds++ {
		t := m.trio()
		first, second, how := t[1], t[0], m.one("restart", "restart", "reboot")
		e := m.episode(fmt.Sprintf("ready: n%d has a %s, and n%d is stopped once that is ready", first.i, how, second.i))
		if how == "reboot" {
			m.powerOff(first)
		} else {
			m.kill(first)
		}
		time.Sleep(m.between(0, 2.5))
		m.start(first, how)
		for end := time.Now().Add(*recoverLimit); readiness(first) != "" && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		stopped, back := now(), func() { m.start(second, "restart") }
		if m.r.IntN(2) == 0 {
			m.kill(second)
		} else {
			back = m.pause(second)
		}
		for ; now() < stopped+2*sec; time.Sleep(10 * time.Millisecond) {
			if why := readiness(first); why != "" && now() < stopped+2*sec {
				m.trouble("ready-lapsed", "%s: after %d ms it said %.300s", e.What, (now()-stopped)/ms, why)
				break
			}
		}
		back()
		m.recover(e)
		time.Sleep(m.between(1, 3))
	}
	say("%d nodes were watched through an election", rounds)
}
