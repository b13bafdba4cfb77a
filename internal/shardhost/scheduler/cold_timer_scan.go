package scheduler

import (
	"time"

	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// A scan looks scanSpan ahead, at scanRows rows in each tick, and the next begins scanPause after its end.
	scanSpan, scanPause = 5 * time.Minute, 5 * time.Second
	scanRows            = 4096
	// fewColdTimers can be read at the usual pace in a small part of readAheadBy.
	fewColdTimers = 8192
	// So many timers in each second can be read as they come, however long that goes on.
	steadyTimers = int(rowsPerStep * time.Second / readStep)
	// earlyRowTime is the time that is allowed for each row that is read early. A third of it is spare.
	earlyRowTime = readStep / earlyRowsPerStep * 3 / 2
)

// A coldTimerScan counts the timers of the next minutes whose instances are cold, to find out how early reading has to begin.
type coldTimerScan struct {
	leader *term.Term
	// horizon is the time before which timers are to be read now, in order for all to be read in time.
	horizon int64

	// cold has a count for each second after from. It is nil between scans.
	cold []int
	from int64
	// process and cursor say where the scan goes on.
	process uint64
	cursor  []byte
	nextAt  time.Duration
	// found says that the scan has asked for rows since the last call of isNew.
	found bool
}

// advance does one tick's part of the scan.
func (v *coldTimerScan) advance() {
	now := v.leader.Runtime.Now()
	if now < v.nextAt {
		return
	}
	if v.cold == nil {
		v.cold = make([]int, scanSpan/time.Second)
		v.from = v.leader.Env.Now() + readAheadBy.Milliseconds()
		v.process = 0
		v.cursor = nil
	}
	finished := v.count()
	v.plan()
	if finished {
		v.cold = nil
		v.nextAt = now + scanPause
	}
}

// count reports whether it has come to the end of the last queue.
func (v *coldTimerScan) count() (finished bool) {
	s := v.leader.Shard
	rows := v.leader.Env.Store()
	until := v.from + scanSpan.Milliseconds()
	scans := readAheadQueues
	left := scanRows
	for _, q := range s.TimerQueues() {
		if q.Process < v.process || q.Next >= until || q.OfPauses() {
			continue
		}
		if q.Process > v.process {
			v.process = q.Process
			v.cursor = nil
		}
		if scans == 0 {
			return false
		}
		scans--
		v.cursor = s.VisitTimers(q.Process, v.cursor, v.from, until, left, func(due int64, instance []byte) {
			left--
			if rows.IsCold(instance) {
				v.cold[(due-v.from)/1000]++
			}
		})
		if left == 0 {
			return false
		}
	}
	return true
}

// plan moves the horizon beyond each second whose timers, with all before them, cannot wait for the next scan.
func (v *coldTimerScan) plan() {
	now := v.leader.Env.Now()
	total := 0
	for second, count := range v.cold {
		if count <= steadyTimers {
			continue
		}
		total += count
		due := v.from + int64(second)*1000
		needed := readAheadBy + scanPause + time.Duration(total)*earlyRowTime
		if total > fewColdTimers && due-now < needed.Milliseconds() {
			v.horizon = max(v.horizon, due+1000)
			v.found = true
		}
	}
}

// isNew reports whether cold instances have been found before the horizon since it was last called.
func (v *coldTimerScan) isNew() bool {
	found := v.found
	v.found = false
	return found
}
