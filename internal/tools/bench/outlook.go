package bench

import "time"

const (
	// outlookInterval is how often the generators ask each other whether a trial of a search is lost. The first look
	// waits for as long as a probe lasts, so that every kind of request has reached its rate.
	outlookInterval = 5 * time.Second
	// outlookMargin allows for the kinds that begin some seconds after the starts, of which more will be sent than so far.
	outlookMargin = 1.5
)

// An outlook counts the requests of one kind that a trial has sent so far, and those of them that were over a limit.
type outlook struct{ Sent, Failed, Slow int64 }

func (m *meter) outlooks(anyLatency bool) map[kind]outlook {
	all := map[kind]outlook{}
	m.updates.await(func() {
		for k, t := range m.Requests {
			if k.judged() {
				all[k] = outlook{t.Sent, t.Refused + t.TimedOut, t.Latency.countOver(k.latencyLimit(anyLatency))}
			}
		}
	})
	return all
}

func (h histogram) countOver(limit time.Duration) (count int64) {
	for _, bar := range h.Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// isLost reports whether a trial would miss a limit even if the rest of it were perfect. It is given each generator's
// outlooks, and the share of the trial that has passed.
func isLost(generators []map[kind]outlook, passed float64) bool {
	sums := map[kind]outlook{}
	for _, outlooks := range generators {
		for k, o := range outlooks {
			sums[k] = outlook{sums[k].Sent + o.Sent, sums[k].Failed + o.Failed, sums[k].Slow + o.Slow}
		}
	}
	for _, o := range sums {
		planned := outlookMargin * float64(o.Sent) / passed
		if float64(o.Failed) > failureLimit*planned || float64(o.Slow) > slowLimit*planned {
			return true
		}
	}
	return false
}

// giveUpIfLost returns for how long load was offered, which is the same for all generators.
func (r *run) giveUpIfLost(m *meter) (lasted time.Duration) {
	for lasted = probeDuration; lasted < m.Duration && r.sleepUntil(m.Start.Add(lasted)); lasted += outlookInterval {
		if isLost(compare(r, m.outlooks(r.cfg.Capacity)), float64(lasted)/float64(m.Duration)) {
			r.say("giving up after %s, since the limits can no longer be kept", lasted)
			close(m.givenUp)
			return lasted
		}
	}
	return m.Duration
}
