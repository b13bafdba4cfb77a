// Package knob is for an experiment. It switches between designs by the wall clock, and traces what they do.
package knob

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Design has zero for whatever stays as it is. Times are in milliseconds.
type Design struct {
	Curve, Batch, Hop, Linger, Gather            float64
	Rings, Copies, Acks, Procs, Hint, Lead, X, Y int
	NoAhead, Disorder, Direct, NoYield, NoSit    bool
	NoLead                                       []uint64
}

var (
	current                       atomic.Pointer[Design]
	Self, Frames, Interval, Leads atomic.Int64
	mu                            sync.Mutex
	trace                         []byte
	on                            bool
)

func D() *Design                 { return current.Load() }
func Ms(v float64) time.Duration { return time.Duration(v * 1e6) }

func Note(kind int64, v ...int64) {
	if !on {
		return
	}
	row := [9]int64{time.Now().UnixMilli() % 86400000, kind, Self.Load()}
	copy(row[3:], v)
	mu.Lock()
	for _, x := range row {
		trace = binary.LittleEndian.AppendUint32(trace, uint32(x))
	}
	mu.Unlock()
}

func init() {
	current.Store(&Design{})
	path := os.Getenv("DESIGNS")
	if on = path != ""; !on {
		return
	}
	go func() {
		var plan []*Design
		var last [6]int64
		procs := 0
		gc := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
		for n := 0; ; n++ {
			time.Sleep(100 * time.Millisecond)
			if n%10 == 0 {
				text, _ := os.ReadFile(path)
				plan = nil
				_ = json.Unmarshal(text, &plan)
				mu.Lock()
				rows := trace
				trace = nil
				mu.Unlock()
				f, _ := os.OpenFile(path+".trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
				f.Write(rows)
				f.Close()
			}
			if len(plan) > 0 {
				current.Store(plan[int(time.Now().Unix()/2)%len(plan)])
			}
			if p := D().Procs; p != procs && Self.Load() != 0 {
				procs = p
				if p == 0 {
					p = 3
				}
				runtime.GOMAXPROCS(p)
			}
			text, _ := os.ReadFile("/proc/stat")
			f := strings.Fields(string(text[:120]))
			at := func(i int) int64 { v, _ := strconv.ParseInt(f[i], 10, 64); return v }
			var use syscall.Rusage
			syscall.Getrusage(0, &use)
			metrics.Read(gc)
			now := [6]int64{at(4) + at(5), at(8), (use.Utime.Nano() + use.Stime.Nano()) / 1000, Frames.Load(), int64(gc[0].Value.Uint64()), Leads.Load()}
			Note(1, now[0]-last[0], now[1]-last[1], now[2]-last[2], now[3]-last[3], (now[4]-last[4])*1000+now[5]-last[5], Interval.Load()/1000)
			last = now
		}
	}()
}
