package mesh

import (
	"slices"
	"time"
)

// Slow relays.
//
// The problem: a sender measures only its own links, and most relays are further away. Nor does any fixed limit say which
// are slow, or how long an answer may take: under overload all nodes pass it together.
//
// The steps:
//
//  1. Each node works out its relay delay: the round trip of its typical link, and a penalty for its hold-ups.
//  2. It says so in each header and label, which costs no message.
//  3. A node compares the delays that it has heard. Its paths go round those that are far above the usual one.
//  4. It gives a distant node as much longer to answer as those delays explain. So a load that slows the whole
//     overlay causes no pings, bypasses, inquiries or searches.
const (
	// holdUpPenalty is the delay of a node that is always held up. It is more than hold-ups last, because they set the p99.
	holdUpPenalty = 200 * time.Millisecond
	// longestRelayDelay bounds a node's delay, and the allowance of step 4.
	longestRelayDelay = 2 * time.Second
	// A relay is avoided for at least avoidRelayFor, because it soon looks quick when it has less to do.
	avoidRelayFor = 5 * time.Second
)

// crawls reports whether going round a relay is worth any number of hops.
func crawls(delay, usual time.Duration) bool { return delay > 4*usual+20*time.Millisecond }

// measureRelayDelay is step 1.
func (m *Mesh) measureRelayDelay(now time.Duration) {
	trips := m.delays[:0]
	for _, link := range m.Overlay().Links(m.Self) {
		if r := m.remote(link); r != nil {
			if p := r.measured(now); p != nil {
				trips = append(trips, p.roundTrips.uncapped)
			}
		}
	}
	m.delays = trips
	if len(trips) > 0 {
		m.typicalTrip = quantile(trips, 1.0/2)
	} else {
		m.typicalTrip -= m.typicalTrip / lagTicks // A node that is too slow to measure any must not look quick at once.
	}
	delay := m.typicalTrip + time.Duration(m.holdUps.share*float64(holdUpPenalty))
	m.relayDelay.set(min(delay, longestRelayDelay).Round(time.Millisecond))
}

// compareRelayDelays takes steps 3 and 4.
func (m *Mesh) compareRelayDelays(now time.Duration) {
	heard := append(m.delays[:0], m.relayDelay.get())
	for _, p := range m.active {
		if p.isTrunk && now-p.heardAt.get() < activeFor {
			heard = append(heard, p.relayDelay.get())
		}
	}
	m.delays = heard
	usual := quantile(heard, 2.0/3)
	for _, p := range m.active {
		if !p.isTrunk {
			continue
		}
		delay := p.relayDelay.get()
		if now-p.heardAt.get() < activeFor {
			p.judgeAsRelay(delay, usual, now)
		}
		p.allowance.set(m.allowanceFor(p, usual))
	}
}

// allowanceFor is zero for a node that is written to directly as a rule.
func (m *Mesh) allowanceFor(p *peer, usual time.Duration) time.Duration {
	if !m.usesRelays.Load() || p.nearFor > 0 {
		return 0
	}
	relays := time.Duration(len(m.currentRoutes().to(p.id)) - 1)
	if relays < 1 {
		return 0
	}
	return min(relays*usual+max(usual, p.relayDelay.get()), longestRelayDelay)
}

func (p *peer) judgeAsRelay(delay, usual, now time.Duration) {
	if muchSlower(delay, usual) {
		p.slowUntil = max(p.slowUntil, now+avoidRelayFor)
	}
	if crawls(delay, usual) {
		p.crawlingUntil = now + avoidRelayFor
	}
}

// quantile sorts some times, and returns the one at a share of their number, rounded down.
func quantile(times []time.Duration, share float64) time.Duration {
	slices.Sort(times)
	return times[int(float64(len(times)-1)*share)]
}
