//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
)

// recoverCalls opens calls on three nodes, wipes two of them, and runs millrace recover. The third has every one of those calls.
// If lossy, the third is first cut off while more calls are opened, so that the command really loses writes. Those are not judged.
// Afterwards no child may be cancelled directly, each result must reach its parent once, and a cancelled parent must end its child.
func (m *nemesis) recoverCalls(t []*node, count int, lossy bool) {
	m.deploy(0, definitions(keyedMessage("done", "xdone", "ck"),
		process("xcaller", row(begins(""), calls("xcall", "xcallee"))),
		process("xcallee", row(begins(""), receive("xwait", "done")))))
	entryNodes := t
	// The requests are not recorded, so they carry no ids, which the rule uncaused would report. No fault begins while they are sent.
	ask := func(method, path, body string) (status int, reply string) {
		await(*recoverLimit, func() string {
			var answer []byte
			status, answer, _ = m.call(pick(entryNodes).i, method, path, "", body, callTimeout)
			if reply = string(answer); status < 200 || status > 500 {
				return "no outcome"
			}
			return ""
		})
		return
	}
	instance := func(key uint64) string { return fmt.Sprint("/api/v1/instances/", key) }
	type pair struct{ parent, child uint64 }
	open := func(name string) []*pair {
		pairs := make([]*pair, count)
		for i := range pairs {
			pairs[i] = new(pair)
		}
		var serial atomic.Int64
		each(pairs, 16, func(p *pair) {
			id := fmt.Sprint(name, serial.Add(1))
			_, reply := ask("POST", "/v2/process-instances", text(object{"processDefinitionId": "xcaller", "variables": object{"ck": id}}))
			p.parent = keyOf(dig(reply, "processInstanceKey"))
			if why := await(*recoverLimit, func() string {
				_, state := ask("GET", instance(p.parent), "")
				if p.child = keyOf(waitOf(state, "CHILD")["key"]); p.child == 0 {
					return state
				}
				return ""
			}); why != "" {
				must(fmt.Errorf("%s has no child: %s", id, why))
			}
		})
		return pairs
	}
	pairs := open("kept")
	time.Sleep(3 * time.Second) // so that the third replica has them too
	wiped, heal := t[:2], func(string) {}
	if lossy {
		heal, entryNodes = m.cut(ways(t[2:], m.nodes, true)), wiped
		open("lost")
		entryNodes = t
	}
	each(wiped, 2, m.kill)
	for _, n := range wiped {
		must(os.RemoveAll(n.data()))
	}
	heal("reset")
	m.revive(wiped, "baddisk")()
	time.Sleep(8 * time.Second)
	out, err := exec.Command(*program, "recover", "--accept-data-loss", "--address", m.addr(t[2].i, 0)).CombinedOutput()
	say("millrace recover: %v\n%s", err, out)
	if why := await(*recoverLimit, m.unready); why != "" {
		m.stuck = true
		m.trouble("recover-in-vain", "%v after the command: %s", *recoverLimit, why)
		return
	}
	var judged, held atomic.Int64
	each(pairs, 16, func(p *pair) {
		turn := judged.Add(1)
		cancel := func(key uint64) (int, string) {
			return ask("POST", fmt.Sprintf("/v2/process-instances/%d/cancellation", key), "{}")
		}
		if status, reply := cancel(p.child); status != 409 {
			m.trouble("child", "the cancellation of %d, whose call by %d is open, got %d %s", p.child, p.parent, status, reply)
			return
		}
		want, results := "COMPLETED", 1
		status, reply := 0, ""
		if turn%2 == 0 {
			status, reply = ask("POST", instance(p.child)+"/messages", `{"name":"xdone"}`)
		} else {
			want, results = "TERMINATED", 0
			status, reply = cancel(p.parent)
		}
		if status/100 != 2 {
			m.trouble("child", "the request that should make %d and its child %d %s got %d %s", p.parent, p.child, want, status, reply)
			return
		}
		why := await(*recoverLimit, func() string {
			for _, key := range []uint64{p.parent, p.child} {
				if _, state := ask("GET", instance(key), ""); str(dig(state, "state")) != want {
					return state
				}
			}
			return ""
		})
		_, journal := ask("GET", instance(p.parent)+"/journal", "")
		completions := 0
		for _, e := range list(dig(journal, "events")) {
			if e := e.(object); e["type"] == "ELEMENT_COMPLETED" && e["elementId"] == "xcall.xcaller" {
				completions++
			}
		}
		if why != "" || completions != results {
			m.trouble("child", "%d and its child %d should be %s, with %d results and not %d: %.300s %.1500s", p.parent, p.child, want, results, completions, why, journal)
			return
		}
		held.Add(1)
	})
	say("%d of %d calls held after the recovery", held.Load(), judged.Load())
}
