package mesh

import (
	"slices"
	"time"
)

// Lag.
//
// A machine can be slow without failing: its processor may be old, or shared with a noisy neighbour.
// Frames then wait before they are read and written, which shows in the round trips of all its
// connections. So the mesh keeps a moving average of each. A link whose round trip is much longer than most
// is avoided by labels, and Delay sums a link up for those who choose leaders.
const (
	// The average is over about lagTicks. No round trip counts for more than longestSample, so that
	// one pause is soon forgotten.
	lagTicks, longestSample = 10, 50 * time.Millisecond
	// A link is avoided for at least avoidFor, because a node that has less to relay soon looks quick.
	avoidFor = 20 * time.Second
	// usualHold is how long a peer may keep an echo before that counts as a delay.
	usualHold = tick * 3 / 2
	// The share of losses is taken over about lossFrames frames. Each one beyond usualLosses costs a resend.
	lossFrames, usualLosses, resendTime = 32, 0.15, time.Second
	// A link's distance is its least round trip in distanceSeconds. A shorter window would take more queues for
	// distance, and a longer one would be slower to see that a link has grown longer.
	distanceSeconds = 10
)

// muchSlower reports whether one lag is clearly longer than another, beyond the usual noise.
func muchSlower(lag, other time.Duration) bool { return lag > 2*other+2*time.Millisecond }

// roundTrips times the echoes in a peer's direct frames, without the time for which it held them.
type roundTrips struct {
	count uint64
	total time.Duration
	// recentCount and recentTotal are since the last tick.
	recentCount, recentTotal, recentUncapped time.Duration
	// average was last updated at averagedAt. uncapped is the same, but its samples count up to longestRelayDelay.
	average, uncapped, averagedAt time.Duration
	// shortest is the least since the last tick, and lastShortest the least in the tick before averagedAt.
	shortest, lastShortest time.Duration
	// lasting has the last few values of lastShortest.
	lasting [lagTicks / 2]time.Duration
	least   windowedMin
}

// A windowedMin has the least sample in each of the last distanceSeconds.
type windowedMin [distanceSeconds]struct{ sample, at time.Duration }

func (w *windowedMin) add(sample, now time.Duration) {
	slot := &w[now/time.Second%distanceSeconds]
	if slot.at == 0 || slot.at/time.Second != now/time.Second || sample < slot.sample {
		slot.sample = sample
		slot.at = now
	}
}

// below lowers a sample to the least in the window.
func (w *windowedMin) below(sample, now time.Duration) time.Duration {
	for _, slot := range w {
		if slot.at != 0 && now-slot.at < distanceSeconds*time.Second {
			sample = min(sample, slot.sample)
		}
	}
	return sample
}

func (r *roundTrips) add(took time.Duration) {
	r.count++
	r.total += took
	if r.recentCount == 0 || took < r.shortest {
		r.shortest = took
	}
	r.recentCount++
	r.recentTotal += min(took, longestSample)
	r.recentUncapped += min(took, longestRelayDelay)
}

func (r *roundTrips) tick(now time.Duration) {
	if r.recentCount == 0 {
		return
	}
	mean := r.recentTotal / r.recentCount
	uncapped := r.recentUncapped / r.recentCount
	if !r.current(now) {
		r.average = mean
		r.uncapped = uncapped
	}
	r.uncapped += (uncapped - r.uncapped) / lagTicks
	r.average += (mean - r.average) / lagTicks
	r.averagedAt = now
	r.lastShortest = r.shortest
	copy(r.lasting[1:], r.lasting[:])
	r.lasting[0] = r.shortest
	r.least.add(r.shortest, now)
	r.recentCount = 0
	r.recentTotal = 0
	r.recentUncapped = 0
}

func (r *roundTrips) current(now time.Duration) bool {
	return r.averagedAt != 0 && now-r.averagedAt < lagTicks*tick
}

// A lossShare is a moving average of the share of frames that are lost, to or from a peer.
type lossShare float64

// add counts a frame that has come, and some that have not. One long gap counts as a short one.
func (s *lossShare) add(lost uint64) {
	for range min(lost, 3) {
		*s += (1 - *s) / lossFrames
	}
	*s -= *s / lossFrames
}

func (s lossShare) delay() time.Duration {
	return time.Duration(max(0, s-usualLosses) * lossShare(resendTime))
}

// Delay returns how long it now takes to get an answer from a node to which something goes in each tick.
//
// That is the round trip, while answers come. When they stop, or only repeat an old echo, it is the age of the latest
// frame that was answered. So it grows from the first moment, whether the node is frozen, deaf, mute or far away.
func (m *Mesh) Delay(node uint64) time.Duration {
	now := m.Runtime.Now()
	quickest := now - m.startedAt
	if r := m.remote(node); r != nil {
		for i, p := range r.ends {
			if delay := m.delayOf(p, now); i == 0 || delay < quickest {
				quickest = delay
			}
		}
	}
	return quickest
}

func (m *Mesh) delayOf(p *peer, now time.Duration) time.Duration {
	delay := max(0, now-max(p.answeredAt, m.startedAt)-usualHold)
	if p.roundTrips.current(now) {
		delay = max(delay, p.roundTrips.average, p.roundTrips.lastShortest)
	}
	return delay + p.losses.delay()
}

// RoundTrip returns the shortest of the latest round trips to a node. It is unknown if there has been none for a second.
// That of a distant node is then estimated from the relays' delays.
func (m *Mesh) RoundTrip(node uint64) (shortest time.Duration, known bool) {
	r := m.remote(node)
	if r == nil {
		return 0, false
	}
	if p := r.measured(m.Runtime.Now()); p != nil {
		return p.roundTrips.lastShortest, true
	}
	if published := r.trunkRoundTrip.get(); published != 0 {
		return published - 1, m.id != 0
	}
	return r.allowance.get(), false
}

// measured returns the end with the shortest round trip, or nil if none has had one for a second.
func (r *remote) measured(now time.Duration) (best *peer) {
	for _, p := range r.ends {
		if p.roundTrips.current(now) && (best == nil || p.roundTrips.lastShortest < best.roundTrips.lastShortest) {
			best = p
		}
	}
	return best
}

// Distance returns the part of a node's round trip that no queue explains: the least in the last ten seconds. It is known
// when RoundTrip is.
func (m *Mesh) Distance(node uint64) (least time.Duration, known bool) {
	latest, known := m.RoundTrip(node)
	if !known {
		return 0, false
	}
	now := m.Runtime.Now()
	for _, p := range m.remote(node).ends {
		latest = p.roundTrips.least.below(latest, now)
	}
	return latest, true
}

// reviewLag averages the round trips, and marks the nodes whose trunks are slow.
func (m *Mesh) reviewLag(now time.Duration) {
	var averages []time.Duration
	for _, p := range m.active {
		p.roundTrips.tick(now)
		switch {
		case !p.isTrunk:
		case p.roundTrips.current(now):
			averages = append(averages, p.roundTrips.average)
			p.trunkRoundTrip.set(p.roundTrips.lastShortest + 1)
		default:
			p.trunkRoundTrip.set(0)
		}
	}
	if len(averages) == 0 {
		return
	}
	slices.Sort(averages)
	// Most links may be to the same machine, and those to others are not slow merely for that.
	usual := averages[len(averages)*2/3]
	for _, p := range m.active {
		if p.isTrunk && p.roundTrips.current(now) && muchSlower(p.roundTrips.average, usual) {
			p.slowUntil = now + avoidFor
		}
	}
}
