package check

import (
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// callChild has a parent, started by the request named after root, call and learn of a child.
func (s script) callChild(stamp int, root, parent, child record.Key) {
	s.log(stamp, parent, record.ChildRequested, "call", "")
	s.createChild(stamp+10, root, parent, child)
	s.log(stamp+20, parent, record.ChildStarted, "call", "").Key = child
}

func (s script) createChild(stamp int, root, parent, child record.Key) {
	s.create(stamp, child, "helper", fmt.Sprint("start", root))
	s.event(child, 1).RequestID = ""
	s.log(stamp, child, record.CallReceived, "start", "").Key = parent
}

// calls has instance 700 get a result, 701 be cancelled, 702 catch its grandchild's error, and 703 wait.
func (s script) calls() {
	for key := record.Key(700); key <= 703; key++ {
		s.start(130_000, key, "patron", record.Request{})
		s.callChild(130_005, key, key, key+1000)
	}
	s.log(130_100, 1700, record.InstanceCompleted, "", "")
	result := s.log(130_110, 700, record.ChildCompleted, "call", "start700")
	result.Key = 1700
	result.RequestID = ""
	s.read(130_200, 700, record.FromJournal, 4)

	s.send(130_300, "presumptuous", record.Request{Op: record.Cancel, Target: 1701}, 409, 701)
	s.send(130_400, "recant", record.Request{Op: record.Cancel, Target: 701}, 204, 0)
	s.log(130_405, 701, record.InstanceTerminated, "", "recant")
	s.log(130_415, 1701, record.InstanceTerminated, "", "")

	s.callChild(130_015, 702, 1702, 712)
	s.log(130_100, 712, record.ThrownToParent, "end", "")
	s.log(130_120, 702, record.ErrorCaught, "call-failed", "")
	s.log(130_130, 1702, record.InstanceTerminated, "", "")
	s.log(130_140, 712, record.InstanceTerminated, "", "")
}

// chime records an instance that a turn of a revision's cycle started.
func (s script) chime(due int, key record.Key, revision int) {
	s.create(due+5, key, "chime", "")
	s.log(due+5, key, record.TimerFired, "start", "").DueAt = at(due)
	s.log(due+5, key, "ELEMENT_COMPLETED", fmt.Sprint(record.RevisionElement, revision), "")
}

// cycles has one start instances 800 and 801, until another replaces it and starts 802 and 803.
func (s script) cycles() {
	for i, turns := range []int{20, 2} {
		sent := 170_000 + 2500*i
		key := record.Key(800 + 2*i)
		r := record.Request{Op: record.Deploy, Process: "chime", Revision: i + 1, Due: at(sent + 1000), Delay: time.Second, Turns: turns}
		s.send(sent, fmt.Sprint("wind", i+1), r, 200, 0)
		s.chime(sent+1000, key, i+1)
		s.chime(sent+2000, key+1, i+1)
	}
}

func (s script) rise(stamp int, key record.Key, token string) {
	s.create(stamp, key, "riser", "")
	s.log(stamp, key, record.SignalReceived, "start", token)
}

// signalStarts has a client's signal start instance 810, and one that 811 throws start 812.
func (s script) signalStarts() {
	s.send(140_000, "deploy riser", record.Request{Op: record.Deploy, Process: "riser", Name: "reveille"}, 200, 0)
	s.signal(141_000, "reveille", 200, 819, 1)
	s.call("reveille").Name = "reveille"
	s.rise(141_005, 810, "reveille")
	s.start(142_000, 811, "trumpeter", record.Request{})
	s.log(142_005, 811, record.SignalThrown, "end", "")
	s.rise(142_015, 812, "")
	s.event(812, 2).RequestID = "~811.2"
}

func answer(sent int, commits uint64) record.Answer {
	return record.Answer{Exchange: exchange(sent, 200), Position: record.Position{{First: 1, Last: 1000, Commits: commits}, {First: 1001, Last: 2000, Commits: 1}}}
}

// surveys sees instance 900 end while it is counted, and 1900 stay active. The last search misses 1900's shard.
func (s script) surveys() {
	s.start(150_000, 900, "surveyed", record.Request{})
	s.start(150_000, 1900, "surveyed", record.Request{})
	s.log(152_000, 900, record.InstanceCompleted, "", "")
	partial := answer(153_000, 6)
	partial.Missing = []int{2}
	partial.Asked = answer(0, 5).Position
	partial.Position = partial.Position[:1]
	s.Searches = []*record.Search{
		{Process: "surveyed", Pages: []record.Answer{answer(151_000, 5), answer(151_020, 5)}, Keys: []record.Key{900, 1900}},
		{Process: "surveyed", Pages: []record.Answer{partial}},
	}
	s.Counts = []*record.Count{
		{Answer: answer(151_500, 5), Process: "surveyed", Active: 2},
		{Answer: answer(152_100, 6), Process: "surveyed", Active: 1, Completed: 1},
		{Answer: answer(auditAt, 6), Process: "surveyed", Active: 1, Completed: 1},
	}
}

// feed gives every event, in the audit.
func (s script) feed() {
	page := &record.FeedPage{Exchange: exchange(auditAt+500, 200)}
	for _, in := range s.Instances {
		for _, e := range in.Events {
			page.Events = append(page.Events, record.FeedEvent{Instance: in.Key, Version: e.Version, Gist: e.Gist()})
		}
	}
	s.Feed = []*record.FeedPage{page}
	s.Audit.FeedRead = true
}
