//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// wrongClock steps one node's clock, or lets it drift away or jump about. P5 does not count that node as live.
func (m *nemesis) wrongClock(kind string, n *node) (string, func()) {
	if m.skewed {
		return "nothing", func() {}
	}
	m.skewed = true
	s, sign := m.span("down", n.i, 0), time.Duration(1-2*m.r.IntN(2))
	stop, what := func() {}, ""
	if kind == "clock" {
		by, _ := time.ParseDuration(m.one("8ms", "40ms", "150ms", "400ms", "700ms", "2s", "30s", "10m", "25h", "200h", "1000h", "175000h"))
		n.setClock(sign * by)
		what = fmt.Sprint("by ", sign*by)
	} else {
		var by time.Duration
		step, jumps := sign*m.between(0.0002, 0.01), m.r.IntN(3) == 0
		stop = repeat(func() {
			if by += step; jumps {
				by = upTo(1400*time.Millisecond) - 700*time.Millisecond
			}
			n.setClock(by)
			time.Sleep(100 * time.Millisecond)
		})
		if what = fmt.Sprint("by ", step.Round(100*time.Microsecond), " every 0.1 s"); jumps {
			what = "jumping within 0.7 s"
		}
	}
	return fmt.Sprintf("%s n%d %s", kind, n.i, what), func() {
		stop()
		n.setClock(0)
		time.Sleep(200 * time.Millisecond)
		m.end(s)
		m.skewed = false
	}
}

// harm stops a node, keeps its true disk aside, and spoils the one in use. An older or torn disk comes
// with a reboot only if mayHide, since no engine can tell two of those from a plain loss of power.
func (m *nemesis) harm(n *node, kind string, mayHide bool) string {
	if m.kill(n); (kind == "wipe" || mayHide) && m.r.IntN(2) == 0 {
		os.RemoveAll(n.mark())
		defer func() { say("    n%d was rebooted too", n.i) }()
	}
	os.RemoveAll(n.dir + "/true")
	must(shell("cp", "-a", n.data(), n.dir+"/true"))
	return m.damage(n, kind, fmt.Sprintf("%s n%d", kind, n.i))
}

// twoBad spoils two disks of one shard, together or in turn, while the third replica may lack the latest
// writes. The shard may wait but must not forget. If it waits, the true disks are put back, one by one.
func (m *nemesis) twoBad(t []*node) (string, func()) {
	m.r.Shuffle(3, func(a, b int) { t[a], t[b] = t[b], t[a] })
	if t = claim(t...); len(t) < 3 {
		m.revive(t, "restart")()
		return "nothing", func() {}
	}
	a, b, c := t[0], t[1], t[2]
	m.photograph(a)
	m.photograph(b)
	behind, heal := m.r.IntN(3) > 0, func(string) {}
	if behind {
		heal = m.cut(ways([]*node{c}, m.nodes, true))
	}
	time.Sleep(m.between(2, 4))
	harms := []string{"wipe", "wipe", "stale", "stale", "badlog", "badstore"}
	first, second := m.one(harms...), m.one(harms...)
	what := m.harm(a, first, !behind || second == "wipe")
	gap := []time.Duration{-1, 0, 100, 300, 700, 1500, 4000}[m.r.IntN(7)] * time.Millisecond
	if gap >= 0 {
		if m.start(a, "baddisk"); m.r.IntN(2) == 0 {
			heal("reset")
			heal = func(string) {}
			what += ", the third back in touch"
		}
		time.Sleep(gap)
	}
	what += fmt.Sprintf(", %v later %s", max(gap, 0), m.harm(b, second, first == "wipe"))
	m.revive(t, "baddisk")()
	heal("reset")
	return fmt.Sprintf("twobad: n%d behind: %v, %s", c.i, behind, what), func() {
		for _, n := range []*node{b, a} { // the second's disk is the newer
			if await(8*time.Second, m.unready) != "" && len(claim(n)) == 1 {
				say("    putting back the disk of n%d; it said %.300s", n.i, m.unready())
				m.putBack(n)
			}
			os.RemoveAll(n.dir + "/true")
		}
		if why := await(15*time.Second, m.unready); why != "" { // nothing is missing, so the override must lose nothing
			m.trouble("disks-back-in-vain", "%s: both disks are back, but %.700s", what, why)
			say("    millrace recover: %v", shell(*program, "recover", "--accept-data-loss", "--address", m.addr(c.i, 0)))
		}
	}
}

// fenced keeps one replica away. Then the others reboot, lose a disk or go away while it returns, in a random order.
// Each either crashes, or stops as planned and so leaves a fence. At most one disk is bad, and it is put back if the shard waits for it.
func (m *nemesis) fenced(t []*node) (string, func()) {
	m.r.Shuffle(3, func(a, b int) { t[a], t[b] = t[b], t[a] })
	if t = claim(t...); len(t) < 3 {
		m.revive(t, "restart")()
		return "nothing", func() {}
	}
	a, b, c := t[0], t[1], t[2]
	early := m.r.IntN(2) == 0
	if early {
		m.photograph(b)
	}
	back, what := func() { m.start(a, "reboot") }, "off"
	if m.r.IntN(2) == 0 {
		m.powerOff(a)
	} else {
		heal := m.cut(ways([]*node{a}, m.nodes, true))
		back, what = func() { heal("reset") }, "cut off"
	}
	time.Sleep(m.between(0, 3))
	if !early {
		m.photograph(b)
	}
	heal := func(string) {}
	mayPlanStop := func(n *node) string {
		if m.r.IntN(2) == 0 {
			return " after a crash"
		}
		m.stop(n, syscall.SIGTERM)
		return " after a planned stop"
	}
	steps := []func() string{
		func() string { back(); return "it returns" },
		func() string {
			how := mayPlanStop(c)
			m.powerOff(c)
			m.start(c, "reboot")
			return fmt.Sprintf("n%d reboots%s", c.i, how)
		},
		func() string {
			heal = m.cut(ways([]*node{t[2*m.r.IntN(2)]}, m.nodes, true))
			return "one of the sound two is cut off"
		},
		func() string {
			defer m.start(b, "baddisk")
			kind := m.one("stale", "stale", "wipe", "badlog")
			how := mayPlanStop(b)
			what := m.halt(b, kind) + how
			must(shell("cp", "-a", b.data(), b.dir+"/true"))
			return m.damage(b, kind, what)
		},
		func() string {
			heal("reset")
			heal = m.cut(ways([]*node{a}, m.nodes, true))
			return "it is cut off again"
		},
	}
	m.r.Shuffle(4, func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	what = fmt.Sprintf("fenced: n%d %s", a.i, what)
	for _, step := range steps[:4+m.r.IntN(2)] {
		what += ", " + step()
		time.Sleep(m.between(0, 3))
	}
	m.revive(t, "restart")()
	return what, func() {
		heal("reset")
		defer os.RemoveAll(b.dir + "/true")
		if why := await(*recoverLimit, m.unready); why != "" && len(claim(b)) == 1 { // a violation, but the rest is still to be judged
			m.trouble("one-bad-disk-waits", "%s: %.700s", what, why)
			m.putBack(b)
		}
	}
}

// tear flips a bit so many bytes before the end of a stopped node's log.
func tear(n *node, back int) {
	files := glob(n.data(), "*/log/*.log")
	if len(files) == 0 {
		must(fmt.Errorf("n%d has no log", n.i))
	}
	path := slices.Max(files)
	content, err := os.ReadFile(path)
	must(err)
	at := max(0, len(bytes.TrimRight(content, "\x00"))-back)
	content[at] ^= 1
	must(os.WriteFile(path, content, 0o644))
	say("flipped a bit at %d of %s", at, path)
}

// putBack restarts a claimed node on its true disk.
func (m *nemesis) putBack(n *node) {
	m.kill(n)
	os.RemoveAll(n.data())
	must(shell("cp", "-a", n.dir+"/true", n.data()))
	must(shell("sync", "-f", n.data())) // or a later loss of power would damage the copy
	m.revive([]*node{n}, "baddisk")()
}

// cutFarPair slows the links of a shard's followers, and then cuts their leader off in one direction to each, in all four ways.
func (m *nemesis) cutFarPair(delay time.Duration) {
	for _, shape := range []string{"deaf", "mute", "crossed", "crossed back"} {
		t := m.trio()
		e := m.episode(fmt.Sprintf("far-cut: n%d is %s, and n%d and n%d are %v apart", t[0].i, shape, t[1].i, t[2].i, delay))
		say("fault: %s", e.What)
		m.net.change(func() {
			for _, way := range ways(t[1:2], m.nodes, true) {
				m.net.delay[way] = delay
			}
		})
		time.Sleep(m.between(2, 4))
		heal := m.cut(map[string][][2]int{"deaf": ways(t[1:3], t[:1], false), "mute": ways(t[:1], t[1:3], false),
			"crossed": {{t[0].i, t[1].i}, {t[2].i, t[0].i}}, "crossed back": {{t[1].i, t[0].i}, {t[0].i, t[2].i}}}[shape])
		time.Sleep(*duration)
		heal("reset")
		m.net.change(func() { clear(m.net.delay) })
		if !m.recover(e) {
			return
		}
		time.Sleep(5 * time.Second)
	}
}
