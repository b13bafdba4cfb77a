package serve

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/cpucache"
)

const (
	// eventLoopBatch is how many requests an event loop reads before others get the thread, which is after about a millisecond.
	eventLoopBatch = 128
	// lingerFrom is how many requests must be awaited for an event loop to linger. With fewer, it would add to their time and save little.
	lingerFrom = 32
)

// An eventLoop serves many HTTP connections with two goroutines, of which one reads requests and the other writes answers.
//
// The problem: with a goroutine of its own, a connection costs two wake-ups and a read that finds nothing for each request.
// Each collection scans its stack and shrinks it, and the next request grows it again (journal/2027-01-08-halls.md).
//
// The invariant: nothing in an event loop waits for a client, or for anything else.
//
// A connection joins after a small request whose handler has called Later, and its goroutine ends. As soon as anything might
// wait, it leaves, and a new goroutine goes on from that very point. So does one that has been silent for a while, and all
// timeouts are left to those goroutines.
type eventLoop struct {
	poller *poller
	rules  *Rules
	turns  *Turns

	// mu is held by whoever works on a member.
	mu sync.Mutex
	// members has each connection at its poll slot, and vacant lists the poll slots that are nil.
	members []*httpConn
	vacant  []int32
	// awaited counts the members that wait for an answer.
	awaited int
	closed  bool

	answers struct {
		sync.Mutex
		ready []*httpConn
	}
	wake chan struct{}
}

// A pollSlot is what an event loop knows of a member.
type pollSlot struct {
	number int32
	// spoke says that it has had a request answered since the last sweep.
	spoke, awaited bool
	// heard says that it is about to be read. A poller may name a poll slot twice, while a child process holds an earlier member's socket.
	heard bool
	// unwatched says that the poller no longer reports it, so that it must leave after its answer.
	unwatched bool
}

// openEventLoops returns none on a system that has no poller. HTTP takes less than half of a node's time.
func openEventLoops(rules *Rules, turns *Turns) (eventLoops []*eventLoop) {
	for range (runtime.GOMAXPROCS(0) + 1) / 2 {
		p, err := newPoller()
		if err != nil {
			break
		}
		h := &eventLoop{poller: p, rules: rules, turns: turns, wake: make(chan struct{}, 1)}
		eventLoops = append(eventLoops, h)
		go h.read()
		go h.write()
	}
	return eventLoops
}

// admit takes over a connection that is between two requests, unless it reports false.
func (h *eventLoop) admit(c *httpConn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.vacant) == 0 {
		h.vacant = append(h.vacant, int32(len(h.members)))
		h.members = append(h.members, nil)
	}
	number := h.vacant[len(h.vacant)-1]
	c.socket.nonblocking.begin(c.socket.socket)
	if h.closed || !c.isDrained() || h.poller.watch(c.socket.nonblocking.raw, number) != nil {
		c.socket.nonblocking.on = false
		return false
	}
	h.vacant = h.vacant[:len(h.vacant)-1]
	h.members[number] = c
	c.pollSlot = pollSlot{number: number, spoke: true}
	return true
}

// dismiss gives a member a goroutine, which begins with next.
func (h *eventLoop) dismiss(c *httpConn, next func() (goOn bool)) {
	h.unwatch(c)
	h.members[c.pollSlot.number] = nil
	h.vacant = append(h.vacant, c.pollSlot.number)
	c.socket.nonblocking.on = false
	go c.run(func() bool {
		c.socket.sendRest(h.rules.Timeout)
		return next()
	})
}

func (h *eventLoop) unwatch(c *httpConn) {
	if !c.pollSlot.unwatched {
		c.pollSlot.unwatched = true
		h.poller.unwatch(c.socket.nonblocking.raw)
	}
}

// read lasts until the poller is closed.
func (h *eventLoop) read() {
	sweepEvery := h.rules.greeting()
	h.poller.setDeadline(time.Now().Add(sweepEvery))
	for {
		switch pollSlots, err := h.poller.await(); {
		case err == nil:
			h.turns.await((len(pollSlots) + requestsPerTurn - 1) / requestsPerTurn)
			if awaited := h.readAll(pollSlots); awaited >= lingerFrom && len(pollSlots) < eventLoopBatch && h.rules.Linger != nil {
				time.Sleep(h.rules.Linger())
			} else {
				runtime.Gosched()
			}
		case errors.Is(err, os.ErrDeadlineExceeded):
			h.sweep(false)
			h.poller.setDeadline(time.Now().Add(sweepEvery))
		default:
			h.sweep(true)
			notify(h.wake)
			return
		}
	}
}

func (h *eventLoop) readAll(pollSlots []int32) (awaited int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	heard := make([]*httpConn, 0, eventLoopBatch)
	for _, number := range pollSlots {
		if c := h.members[number]; c != nil && c.pollSlot.awaited {
			h.unwatch(c) // It has hung up, or sent its next request early.
		} else if c != nil && !c.pollSlot.heard {
			c.pollSlot.heard = true
			heard = append(heard, c)
		}
	}
	for i, c := range heard {
		fetchAhead(heard[i+1:])
		c.pollSlot.heard = false
		h.readRequest(c)
	}
	return h.awaited
}

func (h *eventLoop) readRequest(c *httpConn) {
	defer h.survive(c)
	if err := c.fill(1); err == errWouldWait && len(c.socket.nonblocking.unsent) == 0 {
		return
	} else if err != nil || !c.hasWholeHead() || !c.state.CompareAndSwap(idle, active) {
		h.dismiss(c, c.resume)
	} else if err := c.request.read(); err != nil {
		h.dismiss(c, func() bool { return c.refuse(err) })
	} else if !c.hasSmallBody() || c.fill(int(c.request.ContentLength)) != nil || !c.handle() {
		h.dismiss(c, c.respond)
	} else if c.aside != nil {
		h.dismiss(c, c.awaitAndConclude)
	} else if c.later != nil {
		recycle(&c.request.Header)
		c.pollSlot.awaited = true
		h.awaited++
	} else {
		h.conclude(c)
	}
}

// survive keeps a handler's panic to its own connection.
func (h *eventLoop) survive(c *httpConn) {
	if failure := recover(); failure != nil {
		c.logPanic(failure)
		h.dismiss(c, func() bool { return false })
	}
}

// ready says that a member's answer can be written. It is safe on any goroutine.
func (h *eventLoop) ready(c *httpConn) {
	h.answers.Lock()
	defer h.answers.Unlock()
	h.answers.ready = append(h.answers.ready, c)
	if len(h.answers.ready) == 1 {
		notify(h.wake)
	}
}

// write lasts until the event loop is closed and empty.
func (h *eventLoop) write() {
	var ready []*httpConn
	for done := false; !done; {
		<-h.wake
		h.answers.Lock()
		ready, h.answers.ready = h.answers.ready, ready[:0]
		h.answers.Unlock()
		h.mu.Lock()
		for i, c := range ready {
			fetchAhead(ready[i+1:])
			h.writeAnswer(c)
		}
		done = h.closed && h.awaited == 0
		h.mu.Unlock()
		clear(ready)
	}
}

func (h *eventLoop) writeAnswer(c *httpConn) {
	if !c.pollSlot.awaited {
		return // Its handler has panicked after it called Later.
	}
	defer h.survive(c)
	c.pollSlot.awaited = false
	h.awaited--
	h.conclude(c)
}

func (h *eventLoop) conclude(c *httpConn) {
	if !c.conclude() {
		h.dismiss(c, c.closeGracefully)
	} else if h.closed || c.pollSlot.unwatched || !c.isDrained() {
		h.dismiss(c, func() bool { return true })
	} else {
		c.pollSlot.spoke = true
		c.rest()
	}
}

// sweep dismisses the members that have been silent since the last time, or all that can leave if the event loop is closing.
func (h *eventLoop) sweep(closing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = closing
	for _, c := range h.members {
		switch {
		case c == nil || c.pollSlot.awaited:
		case c.pollSlot.spoke && !closing:
			c.pollSlot.spoke = false
		default:
			h.dismiss(c, c.resume)
		}
	}
}

// fetchAhead is given the members that are served next, whose memory has left the processor's cache.
func fetchAhead(next []*httpConn) {
	if len(next) > 1 {
		cpucache.Fetch(next[1])
	}
	if len(next) > 0 {
		c := next[0]
		cpucache.Fetch(c.socket)
		cpucache.Fetch(c.link)
		cpucache.Fetch(c.in)
		cpucache.Fetch(c.account)
	}
}

// fill reads the socket at most once, to have so many bytes buffered.
func (c *httpConn) fill(bytes int) error {
	c.socket.nonblocking.mayRead = true
	_, err := c.in.Peek(bytes)
	c.socket.nonblocking.mayRead = false
	return err
}

// isDrained reports that no buffer above the socket holds anything, of which a poller would know nothing.
func (c *httpConn) isDrained() bool {
	_, err := c.in.Peek(1)
	return err == errWouldWait && len(c.socket.nonblocking.unsent) == 0
}

func (c *httpConn) hasWholeHead() bool {
	buffered, _ := c.in.Peek(c.in.Buffered())
	return buffered[0] > ' ' && bytes.Contains(buffered, []byte("\r\n\r\n"))
}

func (c *httpConn) hasSmallBody() bool {
	return c.request.ContentLength >= 0 && c.request.ContentLength <= int64(c.in.Size()) && !c.request.body.awaitsInvitation
}

func notify(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
