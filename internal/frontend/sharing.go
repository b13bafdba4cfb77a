package frontend

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Identical reads of all shards.
//
// The problem: every open console asks for the same counts, and each such read costs every shard.
//
// The invariant: a read is answered by a gathering that began after it came. So it is as fresh as if it were alone.
//
// The steps:
//
//  1. A read begins at once, unless an identical one is under way.
//  2. Otherwise it waits, with others like it, until that has ended or shareWait has passed.
//  3. One gathering then answers all of them.
const (
	shareWait = 200 * time.Millisecond
	// maxSharers bounds the copies of one answer. So many waiting reads begin at once.
	maxSharers = 64
)

type sharing struct {
	*core
	// load weighs the reads from before they reach the control loop.
	load load
	// rounds has the latest round of each read that is under way or waits.
	rounds map[string]*round
}

// A round is one gathering, and the callers that it answers.
type round struct {
	begun   bool
	read    func(done func(*api.Response))
	callers []func(*api.Response)
	next    *round
}

func newSharing(c *core) *sharing { return &sharing{core: c, rounds: map[string]*round{}} }

// do has read, or that of an identical request, called on the control loop. It is safe on any goroutine.
func (s *sharing) do(req *api.Request, done func(*api.Response), read func(done func(*api.Response))) {
	done = s.load.admitUntilDone(req, maxGatherLoad, done)
	if done == nil {
		return
	}
	key := string(wire.Marshal(&api.Request{Op: req.Op}))
	s.Loop.Post(func() {
		earlier := s.rounds[key]
		r := earlier
		if r == nil || r.begun {
			r = &round{read: read}
			s.rounds[key] = r
		}
		r.callers = append(r.callers, done)
		switch {
		case earlier == nil || len(r.callers) == maxSharers:
			s.begin(key, r)
		case earlier != r:
			earlier.next = r
			s.Loop.After(shareWait, func() { s.begin(key, r) })
		}
	})
}

func (s *sharing) begin(key string, r *round) {
	if r == nil || r.begun {
		return
	}
	r.begun = true
	r.read(func(response *api.Response) {
		if s.rounds[key] == r {
			delete(s.rounds, key)
		}
		s.answer(r.callers, response)
		s.begin(key, r.next)
	})
}

// answer gives each caller a response of its own, which it may change. The loop does other work between two copies.
func (s *sharing) answer(callers []func(*api.Response), response *api.Response) {
	if len(callers) == 1 {
		callers[0](response)
		return
	}
	s.Loop.Post(func() {
		callers[0](proto.CloneOf(response))
		s.answer(callers[1:], response)
	})
}
