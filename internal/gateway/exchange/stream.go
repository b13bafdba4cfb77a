package exchange

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// firstLinger applies until a node asks for another linger, and maxLinger bounds what it can ask
// for.
const firstLinger, maxLinger = time.Millisecond, 20 * time.Millisecond

// deadlineSlack is how late an attempt may time out if no goroutine waits for it.
const deadlineSlack = time.Second

// A stream is one Exchange call and the attempts that wait on it.
type stream struct {
	address string
	alive   context.Context
	fail    context.CancelCauseFunc
	outbox  *Outbox[uint64]
	// asked is the linger that the node last asked for, in microseconds.
	asked atomic.Int64

	mu      sync.Mutex
	lastTag uint64
	pending map[uint64]*attempt
	broken  bool
	// watching says that the deadlines of the attempts are looked after.
	watching bool
	// heardAt is when the last batch came. took is the sum of the latencies of some calls; see takeLatencies.
	heardAt time.Time
	took    time.Duration
	calls   int
}

// An attempt is one request in flight. Whoever removes it from pending must answer it.
type attempt struct {
	Call
	began time.Time
	// sent is set before the first byte can leave, so an attempt without it certainly had no effect.
	sent bool
	// done is told whether the response is the node's own.
	done func(resp *api.Response, answered bool)
}

func (s *stream) giveUp(a *attempt, reason any) { a.done(s.lost(a, reason), false) }

func openStream(n *Line) *stream {
	s := &stream{address: n.Address, outbox: NewOutbox[uint64](), pending: map[uint64]*attempt{}}
	s.asked.Store(firstLinger.Microseconds())
	s.alive, s.fail = context.WithCancelCause(n.Open)
	context.AfterFunc(s.alive, s.releaseAll)
	go func() {
		rpc, err := api.NewMillraceClient(n.Conn).Exchange(s.alive)
		if err != nil {
			s.fail(err)
			return
		}
		go func() { s.fail(s.receive(n, rpc)) }()
		linger := func() time.Duration { return n.Linger }
		if n.Linger < 0 {
			linger = func() time.Duration { return min(time.Duration(s.asked.Load())*time.Microsecond, maxLinger) }
		}
		w := &Writer{Stream: rpc}
		err = s.outbox.Drain(s.alive, linger, func(tags []uint64) error { return s.send(w, tags) })
		if err != io.EOF { // After EOF the receiver has the real reason.
			s.fail(err)
		}
	}()
	return s
}

// exchange sends body and reports whether the response is the node's own.
func (s *stream) exchange(ctx context.Context, call Call) (resp *api.Response, answered bool) {
	ended := make(chan struct{})
	a := &attempt{Call: call, began: time.Now(), done: func(r *api.Response, own bool) {
		resp = r
		answered = own
		close(ended)
	}}
	tag := s.submit(a, false)
	timer := time.NewTimer(call.Timeout)
	defer timer.Stop()

	select {
	case <-ended:
	case <-timer.C:
		if s.remove(tag) != nil {
			s.giveUp(a, fmt.Errorf("silent for %s", call.Timeout))
		}
	case <-ctx.Done():
		if s.remove(tag) != nil {
			s.giveUp(a, "the caller stopped waiting")
		}
	}
	<-ended
	return resp, answered
}

func (s *stream) begin(call Call, done func(*api.Response, bool)) {
	s.submit(&attempt{Call: call, began: time.Now(), done: done}, true)
}

// submit queues an attempt, or fails it if the stream has broken. watched says that it has no timer of its own.
func (s *stream) submit(a *attempt, watched bool) (tag uint64) {
	tag, ok := s.register(a, watched)
	if ok {
		s.outbox.Put(tag)
	} else {
		a.done(s.broke(a))
	}
	return tag
}

// watchDeadlines spares each attempt a timer of its own.
func (s *stream) watchDeadlines() {
	for s.alive.Err() == nil {
		time.Sleep(deadlineSlack)
		now := time.Now()
		for _, a := range s.removeAll(func(a *attempt) bool { return now.Sub(a.began) > a.Timeout }) {
			s.giveUp(a, "it has been silent for too long")
		}
	}
}

func (s *stream) removeAll(matches func(*attempt) bool) (removed []*attempt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for tag, a := range s.pending {
		if matches(a) {
			removed = append(removed, a)
			delete(s.pending, tag)
		}
	}
	return removed
}

func (s *stream) broke(a *attempt) (resp *api.Response, answered bool) {
	if context.Cause(s.alive) == io.EOF {
		return api.Failure(api.Code_UNAVAILABLE, "%s is stopping, and did not take this", s.address), false
	}
	if refusal := authRefusal(context.Cause(s.alive)); refusal != nil {
		return refusal, true
	}
	return s.lost(a, context.Cause(s.alive)), false
}

func (s *stream) lost(a *attempt, reason any) *api.Response {
	if a.sent {
		return api.Failure(api.Code_UNKNOWN, "no answer from %s: %v", s.address, reason)
	}
	return api.Failure(api.Code_UNAVAILABLE, "not sent to %s: %v", s.address, reason)
}

func (s *stream) register(a *attempt, watched bool) (tag uint64, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken {
		return 0, false
	}
	if watched && !s.watching {
		s.watching = true
		go s.watchDeadlines()
	}
	s.lastTag++
	s.pending[s.lastTag] = a
	return s.lastTag, true
}

func (s *stream) remove(tag uint64) *attempt {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.pending[tag]
	delete(s.pending, tag)
	return a
}

func (s *stream) releaseAll() {
	s.mu.Lock()
	pending := s.pending
	s.pending = nil
	s.broken = true
	s.mu.Unlock()
	for _, a := range pending {
		a.done(s.broke(a))
	}
}

// send writes the attempts whose callers still wait.
//
// It takes the lock once for the whole batch, and so does receive. Were they to queue for it with
// thousands of callers for each request, the stream would slow down the more callers waited for it.
func (s *stream) send(w *Writer, tags []uint64) error {
	for i, a := range s.markSent(tags) {
		if a == nil {
			continue
		}
		if err := w.Add(tags[i], &a.Body); err != nil {
			return err
		}
	}
	return w.Flush()
}

// markSent returns the attempt of each tag, or nil where its caller has stopped waiting.
func (s *stream) markSent(tags []uint64) []*attempt {
	attempts := make([]*attempt, len(tags))
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, tag := range tags {
		if a := s.pending[tag]; a != nil {
			a.sent = true
			attempts[i] = a
		}
	}
	return attempts
}

func (s *stream) receive(n *Line, rpc api.Millrace_ExchangeClient) error {
	for {
		batch, err := rpc.Recv()
		if err != nil {
			return err
		}
		s.asked.Store(batch.LingerMicroseconds)
		n.unready.Store(batch.Unready)
		n.loadPercent.Store(batch.LoadPercent)
		for i, a := range s.removeAnswered(batch.Responses) {
			if a != nil {
				a.done(batch.Responses[i], true)
			}
		}
	}
}

// removeAnswered returns the attempt of each response, or nil where its caller has stopped waiting.
func (s *stream) removeAnswered(responses []*api.Response) []*attempt {
	attempts := make([]*attempt, len(responses))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heardAt = time.Now()
	for i, resp := range responses {
		a := s.pending[resp.Tag]
		delete(s.pending, resp.Tag)
		attempts[i] = a
		if a != nil && a.Brief {
			s.took += latencyOf(resp, s.heardAt.Sub(a.began))
			s.calls++
		}
	}
	return attempts
}

// latencyOf keeps a node that refuses quickly from passing for a fast one.
func latencyOf(resp *api.Response, took time.Duration) time.Duration {
	if resp.Code == api.Code_RESOURCE_EXHAUSTED || resp.Code == api.Code_UNAVAILABLE {
		return slowCall
	}
	return min(took, slowCall)
}
