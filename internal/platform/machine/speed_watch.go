package machine

import (
	"context"
	"math"
	"os"
	"sync/atomic"
	"time"
)

const (
	// A sample of the speed takes speedTasks tasks, or about a thousandth of speedEvery. The mean is over about speedSamples of them.
	speedEvery, speedTasks, speedSamples = 250 * time.Millisecond, 4, 12
	// A process that uses less than idleCPU in speedEvery takes no sample.
	idleCPU = speedEvery / 20
)

// WatchSpeed samples the machine until the context ends. The result says how much work each of the process's cores could lately do in a second.
//
// That is the speed of a short trial, times the part of the cores' time that is the process's own. The trial is the same work everywhere,
// so the figure does not follow the process's load. It is good only for comparing machines that run the same build.
func WatchSpeed(ctx context.Context, cores int) (speed func() float64) {
	quota := quotaShare(os.DirFS("/"), cores)
	mean := speedMean{trial: timeTasks(speedSamples * speedTasks)}
	var latest atomic.Uint64
	publish := func() { latest.Store(math.Float64bits(quota * mean.speed())) }
	publish()
	go func() {
		ticker := time.NewTicker(speedEvery)
		defer ticker.Stop()
		own := CPUTime()
		before, _ := readCoreTimes()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			used := CPUTime() - own
			own += used
			now, allowed := readCoreTimes()
			if used >= idleCPU {
				perCore := func(d time.Duration) float64 { return float64(d) / float64(max(1, allowed)) }
				stolen := now.stolen - before.stolen
				mean.add(timeTasks(speedTasks), float64(used)/float64(cores), perCore(now.taken-before.taken-stolen-used), perCore(stolen))
				publish()
			}
			before = now
		}
	}()
	return func() float64 { return math.Float64frombits(latest.Load()) }
}

// coreTimes is for how long some cores have not been free, and the part of that which their host has withheld.
type coreTimes struct{ taken, stolen time.Duration }

// A speedMean has the moving averages of the trials' speed, and of each core's time for the process, for other programs and for the host.
type speedMean struct{ trial, own, others, stolen float64 }

func (m *speedMean) add(trial, own, others, stolen float64) {
	m.trial += (trial - m.trial) / speedSamples
	m.own += (own - m.own) / speedSamples
	m.others += (others - m.others) / speedSamples
	m.stolen += (stolen - m.stolen) / speedSamples
}

// speed counts other programs for no more than the process itself, since the kernel would give it a fair part of what they use.
// A host withholds a like part of anybody's time.
func (m *speedMean) speed() float64 {
	if m.own == 0 {
		return m.trial
	}
	others := max(0, m.others)
	return m.trial * m.own / (m.own + min(others, m.own)) * (m.own + others) / (m.own + others + m.stolen)
}
