//go:build linux

package main

import (
	"os"
	"strings"
)

// alarms are what a node logs only because of a bug, with the rule that each breaks. It survives most of them, and a replica
// halts only after one. The runtime's two also show a crash that a fault's kill or stop has covered.
var alarms = map[string]string{
	"\npanic: ":                                      "node-exited",
	"\nfatal error: ":                                "node-exited",
	"a gRPC handler panicked":                        "node-panicked",
	"an HTTP handler panicked":                       "node-panicked",
	"a replica has met a panic: its node goes on":    "node-panicked",
	"the replicas of this group have different rows": "replicas-differ",
	"an internal count or estimate has gone wrong, and the node goes on; please report this": "count-gone-wrong",
}

// A Log is all that one node has written, in all its lives.
type Log struct{ Path, Text string }

// keepLog puts the log of a node that has been stopped for good into the record.
func (c *cluster) keepLog(n *node) {
	path := n.dir + ".log"
	text, _ := os.ReadFile(path) // A node that never started has none.
	c.rec.do(func() { c.rec.Logs = append(c.rec.Logs, Log{path, string(text)}) })
}

func (v *verdict) logs() {
	for _, log := range v.Logs {
		for alarm, rule := range alarms {
			_, rest, found := strings.Cut(log.Text, alarm)
			v.need(rule, !found, f("%s has %s %.600s", log.Path, strings.TrimSpace(alarm), rest))
		}
	}
}

// hasAlarms prints what went wrong with the nodes of a run whose requests are not recorded.
func hasAlarms(rec *Record) bool {
	v := check(&Record{Logs: rec.Logs, Troubles: rec.Troubles})
	for rule, found := range v.found {
		say("BROKEN %s: %s", rule, found[0].text)
	}
	return len(v.found) > 0
}
