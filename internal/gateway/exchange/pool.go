package exchange

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// lookEvery is how often a pool in use looks at its lines, and restAfter how long it goes on after its last call.
	lookEvery, restAfter = 20 * time.Millisecond, 10 * time.Second
	// A line's latency is its mean over about latencyMemory. No call counts as more than slowCall, which is also what a refusal for load counts as.
	latencyMemory, slowCall = time.Second, 300 * time.Millisecond
	// A line's share falls by a factor of e for each steerScale of the median line's latency by which it is slower, down to leastShare.
	steerScale, leastShare = 0.12, 0.02
	// Differences of up to unnoticed do not count, and the others count in full only after many more than fewCalls.
	unnoticed, fewCalls = 2 * time.Millisecond, 5
	// A node that is over fullLoad percent busy also loses a factor of e for each loadScale by which it is busier than the median one,
	// beyond loadNoise. Its latency would not tell, since the calls through all nodes wait for the shards that it leads.
	fullLoad, loadScale, loadNoise = 80, 15, 3
)

// A Pool spreads calls over the lines to some nodes, and gives fewer to those that are slow. It knows nothing of shards.
// See journal/2027-01-10-steering.md.
type Pool struct {
	lines []*pooled
	// breaksOff says that the callers repeat what a silent node has not answered; see silence.go.
	breaksOff bool
	turn      atomic.Uint64
	// used is set by each call, and looking while the goroutine of look runs.
	used, looking atomic.Bool
}

type pooled struct {
	*Line
	// shunned is the share of its turns that the line passes on, out of 2³².
	shunned atomic.Uint32
	// down is set from a failure until a probe is answered. Calls avoid the line meanwhile, so that only the probe waits on it.
	down, examined atomic.Bool
	// spared says that calls avoid the line because its node is not ready. It is then probed, last at probedAt.
	spared   atomic.Bool
	probedAt time.Time
	// took and calls are fading sums, in nanoseconds and calls. They belong to look.
	took, calls float64
}

// NewPool takes at least one line. breaksOff is for callers that repeat a call elsewhere if it fails.
func NewPool(lines []*Line, breaksOff bool) *Pool {
	p := &Pool{breaksOff: breaksOff}
	p.turn.Store(uint64(rand.Uint32()))
	for _, line := range lines {
		p.lines = append(p.lines, &pooled{Line: line})
	}
	return p
}

// Pick returns the index of the line for a call's first attempt.
func (p *Pool) Pick() (at int) {
	if len(p.lines) == 1 {
		return 0
	}
	if !p.used.Load() {
		p.used.Store(true)
	}
	if !p.looking.Load() && p.looking.CompareAndSwap(false, true) {
		go p.look()
	}
	for range p.lines {
		at = p.Prefer(int(p.turn.Add(1) % uint64(len(p.lines))))
		if rand.Uint32() >= p.lines[at].shunned.Load() {
			break
		}
	}
	return at
}

// Prefer returns at, modulo the number of lines. If that one is avoided, it draws at random among the others, so that no neighbour gets a double share.
func (p *Pool) Prefer(at int) int {
	at %= len(p.lines)
	if !p.lines[at].avoided() {
		return at
	}
	up := 0
	for i, line := range p.lines {
		if !line.avoided() {
			up++
			if rand.N(up) == 0 {
				at = i
			}
		}
	}
	return at
}

func (l *pooled) avoided() bool { return l.down.Load() || l.spared.Load() }

// mayAvoidUnready reports whether at least half of the lines would be left. Fewer could not bear the load.
func (p *Pool) mayAvoidUnready() bool {
	unfit := 0
	for _, line := range p.lines {
		if line.down.Load() || line.unready.Load() {
			unfit++
		}
	}
	return 2*unfit <= len(p.lines)
}

// spareUnready does what a load balancer does with a node's /readyz.
func (p *Pool) spareUnready() {
	may := p.mayAvoidUnready()
	for _, line := range p.lines {
		spared := may && line.unready.Load()
		line.spared.Store(spared)
		if spared && !line.down.Load() && time.Since(line.probedAt) >= probeInterval {
			line.probedAt = time.Now()
			go func() {
				if !line.answersProbe() {
					p.fail(line)
				}
			}()
		}
	}
}

func (p *Pool) look() {
	defer p.looking.Store(false)
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for usedAt := time.Now(); time.Since(usedAt) < restAfter; {
		select {
		case <-ticker.C:
		case <-p.open().Done():
			return
		}
		if p.used.Swap(false) {
			usedAt = time.Now()
		}
		p.steer()
		p.spareUnready()
		p.findSilent()
	}
}

func (p *Pool) open() context.Context { return p.lines[0].Open }

func (p *Pool) steer() {
	const kept = 1 - float64(lookEvery)/float64(latencyMemory)
	var latencies, loads []float64
	for _, line := range p.lines {
		took, calls := line.takeLatencies()
		line.took = kept*line.took + float64(took)
		line.calls = kept*line.calls + float64(calls)
		if line.calls >= 1 {
			latencies = append(latencies, line.latency())
		}
		if !line.avoided() {
			loads = append(loads, float64(line.loadPercent.Load()))
		}
	}
	slices.Sort(latencies)
	slices.Sort(loads)
	for _, line := range p.lines {
		share := 1.0
		if line.calls >= 1 {
			share = shareOf(line.latency(), latencies[(len(latencies)-1)/2], line.calls)
		}
		if len(loads) > 0 {
			share = min(share, shareAtLoad(float64(line.loadPercent.Load()), loads[(len(loads)-1)/2]))
		}
		line.shunned.Store(uint32((1 - share) * math.MaxUint32))
	}
}

func (l *pooled) latency() float64 { return l.took / max(1, l.calls) }

// shareOf is given a line's latency, that of the median line, and how many calls the former rests on.
func shareOf(own, usual, calls float64) float64 {
	excess := max(0, own-usual-float64(unnoticed)) / max(1, usual) * calls / (calls + fewCalls)
	return max(leastShare, math.Exp(-excess/steerScale))
}

// shareAtLoad is given the load of a line's node, and that of the median one.
func shareAtLoad(own, usual float64) float64 {
	excess := min(own-usual-loadNoise, 2*(own-fullLoad))
	return max(leastShare, math.Exp(-max(0, excess)/loadScale))
}
