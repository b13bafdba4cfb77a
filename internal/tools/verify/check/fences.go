package check

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// awaitsRelease matches the reason of a node that cannot lift a fence, and captures the fenced node and the fence's holder.
var awaitsRelease = regexp.MustCompile(`fenced off node (\d+) during its absence, and waits to hear from nodes \[(\d+)\]`)

// A stuckFence is a case of the known issue fenceBlocksMajority. It lasts for as long as the holder of the fence is stopped.
type stuckFence struct {
	// members are the sorted replicas of the groups that it blocks.
	members []string
	fenced  string
	stop
}

// findStuckFences takes a node's word for a fence only if the log of faults bears it out: the holder was stopped, and the
// fenced node had been out of reach until just before that. So a fence that outlasts its cause is still a violation.
func (l *liveness) findStuckFences(probes []*record.Probe) (found []stuckFence) {
	for _, p := range probes {
		match := awaitsRelease.FindStringSubmatch(p.Detail)
		if match == nil {
			continue
		}
		fenced := l.addressOf(match[1])
		holder := l.addressOf(match[2])
		if fenced == "" || holder == "" {
			continue
		}
		members := slices.Sorted(slices.Values([]string{p.Node, fenced, holder}))
		for _, s := range l.stops[holder] {
			known := slices.ContainsFunc(found, func(f stuckFence) bool {
				return f.stop == s && f.fenced == fenced && slices.Equal(f.members, members)
			})
			if !known && s.from <= p.Done && p.Sent <= s.until && l.wereApart(p.Node, fenced, s.from.Add(-deadline), s.from) {
				found = append(found, stuckFence{members, fenced, s})
			}
		}
	}
	return found
}

// addressOf returns the address of the node with an id, or nothing if no layout lists it.
func (l *liveness) addressOf(id string) string {
	number, _ := strconv.Atoi(id) // No node has the id that stands for an error.
	for _, layout := range l.layouts {
		if address := layout.Address(number); address != "" {
			return address
		}
	}
	return ""
}

// wereApart reports whether two nodes were not linked at some moment from one time to another.
func (l *liveness) wereApart(a, b string, from, until record.Time) bool {
	for i := l.tickOf(from); i <= l.tickOf(until); i++ {
		if !l.linked(a, b, i) {
			return true
		}
	}
	return false
}
