//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// recoverCatalog wipes two of the catalog's nodes, lets them come back, and kills the third after a gap.
// After millrace recover, the two must take a deployment and a start. If it is refused and asks for --gone, that is added once.
// The command accepts a loss, so there is no other load.
func (m *nemesis) recoverCatalog(gap time.Duration, reboot bool) {
	var t []*node
	for _, id := range m.info.Load().CatalogReplicas {
		t = append(t, m.byID(id))
	}
	m.r.Shuffle(len(t), func(i, j int) { t[i], t[j] = t[j], t[i] })
	wiped, last := t[:2], t[2]
	if each(wiped, 2, m.kill); reboot {
		m.powerOff(wiped...)
	}
	for _, n := range wiped {
		must(os.RemoveAll(n.data()))
	}
	m.revive(wiped, "baddisk")()
	time.Sleep(gap)
	m.kill(last)
	last.member.Store(false)
	time.Sleep(4 * time.Second)
	order := []string{"recover", "--accept-data-loss", "--address", m.addr(wiped[0].i, 0)}
	out, err := exec.Command(*program, order...).CombinedOutput()
	say("%s were wiped, and n%d died %v after their return. millrace recover: %v\n%s", names(wiped), last.i, gap, err, out)
	if err != nil && strings.Contains(string(out), "name them with --gone") { // an order that was accepted gets no second try
		out, err = exec.Command(*program, append(order, "--gone", fmt.Sprint(last.id.Load()))...).CombinedOutput()
		say("millrace recover --gone: %v\n%s", err, out)
	}
	began, model := now(), upload(definitions(process("xrecovered", row(begins("")))))
	succeeds := func(path, body string) func() string {
		return func() string {
			if status, reply, _ := m.call(pick(wiped).i, "POST", path, "", body, callTimeout); status != 200 {
				return fmt.Sprint(path, " got ", status, " ", string(reply))
			}
			return ""
		}
	}
	why := await(*recoverLimit, succeeds("/v2/deployments", model))
	if why == "" {
		why = await(*recoverLimit, succeeds("/v2/process-instances", `{"processDefinitionId":"xrecovered"}`))
	}
	if why != "" {
		m.stuck = true
		m.trouble("recover-in-vain", "%v after the command, %s; %s", *recoverLimit, why, m.unready())
		return
	}
	say("a deployment and a start were acknowledged %.1f s after the command", secs(now()-began))
	must(os.RemoveAll(last.data()))
	m.start(last, "baddisk")
}
