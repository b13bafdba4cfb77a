//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// recoverOrphans makes three of six nodes lose their latest writes, among them calls whose children live on the other three.
// Half of the parents are started in the lost time. The others are older, and only the message that leads to their call is lost.
// Half of those get that message again after millrace recover. Then a child must refuse its cancellation exactly if its parent waits for it.
// As in recoverCalls, the requests are not recorded and carry no ids.
func (m *nemesis) recoverOrphans(t []*node, count int) {
	m.deploy(0, definitions(keyedMessage("go", "xgo", "ck"), keyedMessage("done", "xdone", "ck"),
		process("xcaller", row(begins(""), receive("xgo", "go"), calls("xcall", "xcallee"))),
		process("xcallee", row(begins(""), receive("xwait", "done")))))
	entryNodes := m.members()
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
	childOf := func(parent uint64) uint64 {
		_, state := ask("GET", instance(parent), "")
		return keyOf(waitOf(state, "CHILD")["key"])
	}
	type pair struct {
		turn          int
		parent, child uint64
	}
	pairs := make([]*pair, count)
	for i := range pairs {
		pairs[i] = &pair{turn: i}
	}
	start := func(p *pair) {
		_, reply := ask("POST", "/v2/process-instances", text(object{"processDefinitionId": "xcaller", "variables": object{"ck": fmt.Sprint("orphan", p.turn)}}))
		p.parent = keyOf(dig(reply, "processInstanceKey"))
	}
	proceed := func(p *pair) { ask("POST", instance(p.parent)+"/messages", `{"name":"xgo"}`) }
	each(pairs[:count/2], 16, start)
	time.Sleep(3 * time.Second) // so that the third replica has them too
	heal := m.cut(ways(t[2:], m.nodes, true))
	entryNodes = slices.DeleteFunc(m.members(), func(n *node) bool { return n == t[2] })
	time.Sleep(3 * time.Second)
	each(pairs[count/2:], 16, start)
	each(pairs, 16, func(p *pair) {
		proceed(p)
		if why := await(*recoverLimit, func() string {
			p.child = childOf(p.parent)
			return map[bool]string{true: "no child"}[p.child == 0]
		}); why != "" {
			must(fmt.Errorf("%d has no child", p.parent))
		}
	})
	each(t[:2], 2, m.kill)
	for _, n := range t[:2] {
		must(os.RemoveAll(n.data()))
	}
	heal("reset")
	m.revive(t[:2], "baddisk")()
	time.Sleep(8 * time.Second)
	entryNodes = m.members()
	out, err := exec.Command(*program, "recover", "--accept-data-loss", "--address", m.addr(t[2].i, 0)).CombinedOutput()
	say("millrace recover: %v\n%s", err, out)
	if why := await(*recoverLimit, m.unready); why != "" {
		m.stuck = true
		m.trouble("recover-in-vain", "%v after the command: %s", *recoverLimit, why)
		return
	}
	var mu sync.Mutex
	outcomes := map[string]int{}
	judge := func(p *pair) string {
		if status, _ := ask("GET", instance(p.child), ""); status == 404 {
			return "child lost"
		}
		kind := "call lost"
		if status, _ := ask("GET", instance(p.parent), ""); status == 404 {
			kind = "parent lost"
		} else if childOf(p.parent) == p.child {
			kind = "call open"
		} else if p.turn%2 == 0 {
			kind = "called again"
			proceed(p)
		}
		// An orphan may be refused until it has been told. An open call's child is asked for as long as that may take.
		status, reply, began := 0, "", time.Now()
		await(10*time.Second, func() string {
			status, reply = ask("POST", fmt.Sprintf("/v2/process-instances/%d/cancellation", p.child), "{}")
			return map[bool]string{true: "refused"}[status == 409]
		})
		_, state := ask("GET", instance(p.child), "")
		switch waits := childOf(p.parent) == p.child; {
		case waits && status == 409 && dig(state, "state") == "ACTIVE":
			return kind + ", rightly refused"
		case !waits && kind != "call open" && status/100 == 2 && dig(state, "state") == "TERMINATED":
			return kind + ", rightly cancelled"
		default:
			m.trouble("child", "%s: %d waits for %d: %v; after %.1f s its cancellation got %d %.200s, and it is %v", kind, p.parent, p.child, waits, time.Since(began).Seconds(), status, reply, dig(state, "state"))
			return kind + ", WRONG"
		}
	}
	each(pairs, count, func(p *pair) {
		outcome := judge(p)
		mu.Lock()
		defer mu.Unlock()
		outcomes[outcome]++
	})
	say("children after the recovery: %v", outcomes)
}
