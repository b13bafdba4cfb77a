//go:build linux

package main

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"
)

// stored is the size in MiB of the nodes' stores. It leaves out the Raft log, which has a bound of its own.
func (c *cluster) stored() float64 {
	var bytes int64
	for _, n := range c.members() {
		filepath.WalkDir(n.data(), func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() && strings.Contains(path, "/groups/") {
				if info, err := d.Info(); err == nil {
					bytes += info.Size()
				}
			}
			return nil
		})
	}
	return float64(bytes) / (1 << 20)
}

// runaway lets one instance loop until its journal has so many events, and compares the cost of its first and last third.
// An operator then suspends, cancels and erases it, and must get most of its space back.
func (m *nemesis) runaway(length int64) {
	step := tag("scriptTask", "xstep", "", ext(`<zeebe:script expression="=modulo(n * 48271, 2147483647)" resultVariable="n"/>`))
	m.deploy(0, definitions(process("xrunaway", row(begins(""), tag("exclusiveGateway", "xmerge", "", ""), step, ref("xmerge")))))
	insist := func(path string, body any) (reply string) {
		id := fmt.Sprint("runaway", m.serial.Add(1))
		if why := await(30*time.Second, func() string {
			status, answer, _ := m.call(m.anyNode(), "POST", path, id, text(body), callTimeout)
			if reply = string(answer); status/100 == 2 {
				return ""
			}
			return fmt.Sprint(status, reply)
		}); why != "" {
			m.trouble("runaway", "%s: %s", path, why)
		}
		return
	}
	before := m.stored()
	key := keyOf(dig(insist("/v2/process-instances", object{"processDefinitionId": "xrunaway", "variables": object{"n": 1}}), "processInstanceKey"))
	var state wireInstance
	var costs []float64 // microseconds of the nodes' processor time for each event
	for third := range int64(3) {
		from, cpu := state.JournalVersion, m.cpu()
		if why := await(*duration, func() string {
			if m.get(fmt.Sprint("/api/v1/instances/", key), &state); state.JournalVersion < length*(third+1)/3 {
				return fmt.Sprint("it has only ", state.JournalVersion, " events")
			}
			return ""
		}); why != "" {
			m.trouble("long-history", "%s", why)
		}
		costs = append(costs, 1e6*(m.cpu()-cpu)/float64(state.JournalVersion-from))
	}
	if say("%d events; each cost %.1f µs in the three thirds", state.JournalVersion, costs); costs[2] > 2*costs[0] {
		m.trouble("long-history", "the cost of an event grew: %.1f µs", costs)
	}
	began := now()
	insist(fmt.Sprintf("/v2/process-instances/%d/suspension", key), object{})
	insist(fmt.Sprintf("/v2/process-instances/%d/cancellation", key), object{})
	full := m.stored()
	insist(fmt.Sprintf("/v2/process-instances/%d/deletion", key), object{})
	why := await(*recoverLimit, func() string {
		if m.stored()-before > (full-before)/2 {
			return "less than half of its space came back"
		}
		return ""
	})
	if say("the stores had %.1f MiB before, %.1f with it, and %.1f MiB %.1f s after its suspension", before, full, m.stored(), secs(now()-began)); why != "" {
		m.trouble("runaway", "%s", why)
	}
}

// outliveWindow repeats six kinds of request 40 s after a dedup window of a minute, while their instances are active.
func (m *nemesis) outliveWindow() {
	rest, merge := pause("xrest", "PT1H"), tag("exclusiveGateway", "xmerge", "", "")
	m.deploy(0, definitions(process("xkept-message", row(begins(onMessage("kept")), rest)),
		process("xkept-signal", row(begins(`<signalEventDefinition signalRef="s-kept"/>`), rest)), process("xkept-condition", row(begins(onCondition("kept")), rest)),
		process("xkept-loop", row(begins(""), merge, receive("xscan", "scan"), ref("xmerge"))), `<message id="m-kept" name="xkept"/><signal id="s-kept" name="xkept"/>`,
		`<message id="m-scan" name="xscan">`+ext(`<zeebe:subscription correlationKey="=ck"/>`)+`</message>`))
	s := &Story{ID: "xkept0", Kind: "kept", Began: now(), l: m.load}
	m.rec.do(func() { m.rec.Stories = append(m.rec.Stories, s) })
	loop := s.start("kept", "xkept-loop", nil)
	s.write("kept", fmt.Sprintf("/api/v1/instances/%d/messages", loop), object{"name": "xscan"}, "MESSAGE_RECEIVED")
	s.write("kept", "/v2/messages/publication", object{"name": "xscan", "correlationKey": s.ID}, "MESSAGE_RECEIVED")
	s.write("kept", "/v2/messages/publication", object{"name": "xkept"}, "MESSAGE_RECEIVED")
	s.write("kept", "/v2/signals/broadcast", object{"signalName": "xkept"}, "SIGNAL_RECEIVED")
	s.write("kept", "/v2/conditionals/evaluation", object{"variables": object{"kept": true}}, "CONDITION_MET")
	time.Sleep(100 * time.Second)
	s.again("kept")
}
