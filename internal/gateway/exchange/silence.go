package exchange

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// A call may be slow because its shard is, and repeating it would then only add load. So a pool asks the node itself, with an
// empty request that costs nothing to refuse. It asks the other nodes too, since it may be this process or its network that has stalled.
const (
	// A line is examined once it has left a brief call without any response for quietFor.
	quietFor = 30 * time.Millisecond
	// It is silent if it has sent nothing minSilence after the first answer of another node, or silenceFactor times its usual latency or that node's.
	minSilence, silenceFactor = 60 * time.Millisecond, 3
	// probeTimeout and probeInterval are for a line that is down.
	probeTimeout, probeInterval = 10 * time.Second, 100 * time.Millisecond
)

// IsProbe reports whether an item of a batch has nothing but its tag.
func IsProbe(item []byte) bool {
	field, _, size := protowire.ConsumeField(item)
	return field == tagField && size == len(item)
}

// Fail says that a line has not answered. It gets no calls until it answers a probe.
func (p *Pool) Fail(at int) { p.fail(p.lines[at]) }

func (p *Pool) fail(line *pooled) {
	if line.down.CompareAndSwap(false, true) {
		go func() {
			for !line.answersProbe() && line.Open.Err() == nil {
				time.Sleep(probeInterval)
			}
			line.spared.Store(line.unready.Load() && p.mayAvoidUnready())
			line.down.Store(false)
		}()
	}
}

func (l *pooled) answersProbe() bool {
	_, answered := l.Exchange(l.Open, Call{Timeout: probeTimeout})
	return answered
}

func (p *Pool) findSilent() {
	for at, line := range p.lines {
		if s := line.current.Load(); s != nil && s.hasBeenQuietFor(quietFor) && line.examined.CompareAndSwap(false, true) {
			go p.examine(at, s, time.Duration(line.latency()))
		}
	}
}

func (p *Pool) examine(at int, s *stream, usual time.Duration) {
	line := p.lines[at]
	defer line.examined.Store(false)
	began := time.Now()
	if !p.awaitWitness(line, s, began) {
		return
	}
	deadline := time.Now().Add(max(minSilence, silenceFactor*max(usual, time.Since(began))))
	for ; time.Now().Before(deadline); time.Sleep(lookEvery) {
		if s.alive.Err() != nil || s.hasHeardSince(began) {
			return
		}
	}
	if s.hasHeardSince(began) {
		return
	}
	p.Fail(at)
	if p.breaksOff {
		s.breakOff()
	}
}

// awaitWitness probes a line and the others, twice as many at each look, since any of them may be silent too. It reports whether another
// node has answered while the line has not.
func (p *Pool) awaitWitness(line *pooled, s *stream, began time.Time) bool {
	witnesses := slices.DeleteFunc(slices.Clone(p.lines), func(other *pooled) bool { return other.Address == line.Address || other.down.Load() })
	if len(witnesses) == 0 {
		return false
	}
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	go line.answersProbe()
	answers := make(chan bool, len(witnesses))
	unasked := witnesses
	for failed := 0; failed < len(witnesses) && !s.hasHeardSince(began); {
		next := min(len(witnesses)-len(unasked)+1, len(unasked))
		for _, witness := range unasked[:next] {
			go func() { answers <- witness.answersProbe() }()
		}
		unasked = unasked[next:]
		select {
		case answered := <-answers:
			if answered {
				return true
			}
			failed++
		case <-time.After(lookEvery):
		}
	}
	return false
}

func (s *stream) hasHeardSince(then time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.heardAt.Before(then)
}

// hasBeenQuietFor reports whether a brief attempt has waited for so long, and the node has sent nothing meanwhile.
func (s *stream) hasBeenQuietFor(d time.Duration) bool {
	since := time.Now().Add(-d)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heardAt.Before(since) {
		for _, a := range s.pending {
			if a.Brief && a.began.Before(since) {
				return true
			}
		}
	}
	return false
}

// breakOff fails the brief attempts. The others stay, because a poll that is given up may leave jobs leased to nobody.
func (s *stream) breakOff() {
	for _, a := range s.removeAll(func(a *attempt) bool { return a.Brief }) {
		s.giveUp(a, "it has fallen silent")
	}
}
