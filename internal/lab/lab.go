// Package lab switches experimental settings on all nodes at once. It is scratch code.
package lab

import (
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	start  = time.Now()
	offset atomic.Int64
	cur    atomic.Pointer[Setting]
	// Frames counts frames sent.
	Unc, UncN, Frames, Syncs atomic.Int64
)

// Setting is one line of the file LAB_SETTINGS.
type Setting struct {
	ID int
	V  map[string]float64
}

// Beat is a clock that all nodes share.
func Beat() time.Duration { return time.Since(start) + time.Duration(offset.Load()) }

// Hear advances the clock, and returns the frame's delay.
func Hear(b time.Duration) time.Duration {
	d := Beat() - b
	if d < 0 {
		offset.Add(int64(-d))
	}
	return d
}

func Get(k string) float64 {
	if s := cur.Load(); s != nil {
		return s.V[k]
	}
	return 0
}
func Ms(k string) time.Duration { return time.Duration(Get(k) * float64(time.Millisecond)) }
func ID() int {
	if s := cur.Load(); s != nil {
		return s.ID
	}
	return 0
}

// Until returns the time to the next instant at which the clock is phase modulo period.
func Until(period, phase time.Duration) time.Duration { return period - (Beat()+period*8-phase)%period }

const slot = 2 * time.Second

var events struct {
	sync.Mutex
	b []byte
}

// Event logs something that ended now.
func Event(kind string, took time.Duration) {
	events.Lock()
	events.b = fmt.Appendf(events.b, "EV %s %.1f %.1f %d\n", kind, float64(time.Now().UnixMicro())/1000, took.Seconds()*1000, ID())
	events.Unlock()
}

func stat() (busy, steal, all, ctxt, pk int) {
	b, _ := os.ReadFile("/proc/stat")
	lines := strings.Split(string(b), "\n")
	for i, f := range strings.Fields(lines[0])[1:9] {
		n, _ := strconv.Atoi(f)
		all += n
		if i == 7 {
			steal = n
		} else if i != 3 && i != 4 {
			busy += n
		}
	}
	for _, l := range lines {
		if strings.HasPrefix(l, "ctxt") {
			ctxt, _ = strconv.Atoi(l[5:])
		}
	}
	b, _ = os.ReadFile("/sys/class/net/" + os.Getenv("LAB_INTERFACE") + "/statistics/tx_packets")
	pk, _ = strconv.Atoi(strings.TrimSpace(string(b)))
	return
}

// Run follows the settings.
func Run() {
	for {
		time.Sleep(Until(slot, 0) + time.Millisecond)
		text, _ := os.ReadFile(os.Getenv("LAB_SETTINGS"))
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		n := int(Beat() / slot)
		k := len(lines) - 1
		s := &Setting{V: map[string]float64{}}
		line := lines[0]
		if k > 0 {
			s.ID = 1 + rand.New(rand.NewSource(int64(n / k))).Perm(k)[n%k]
			line += " " + lines[s.ID]
		}
		for _, f := range strings.Fields(line) {
			key, v, _ := strings.Cut(f, "=")
			s.V[key], _ = strconv.ParseFloat(v, 64)
		}
		before := ID()
		cur.Store(s)
		if p := int(s.V["procs"]); p > 0 {
			runtime.GOMAXPROCS(p)
		}
		if g := int(s.V["gogc"]); g != 0 {
			debug.SetGCPercent(g)
		}
		busy, steal, all, ctxt, pk := stat()
		events.Lock()
		events.b = fmt.Appendf(events.b, "ST %d %d %d %d %d %d %d %d %d\n", time.Now().UnixMilli(), before, busy, steal, all, ctxt, pk, Frames.Load(), Syncs.Load())
		events.b = fmt.Appendf(events.b, "UN %d %d %d\n", before, Unc.Swap(0), UncN.Swap(0))
		out := events.b
		events.b = nil
		events.Unlock()
		os.Stderr.Write(out)
	}
}

// Generator side.
var (
	Seen  atomic.Int64
	since atomic.Int64
	hist  struct {
		sync.Mutex
		b []byte
		h map[[2]int]*[400]int
	}
)

func See(id int64) {
	if now := int64(time.Since(start)); now-since.Load() > int64(300*time.Millisecond) && Seen.Swap(id) != id {
		since.Store(now)
		go flush()
	}
}

func flush() {
	hist.Lock()
	defer hist.Unlock()
	if f, err := os.OpenFile(os.Getenv("LABOUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644); err == nil {
		for k, h := range hist.h {
			fmt.Fprintln(f, "H", time.Now().UnixMilli(), k[0], k[1], strings.Trim(fmt.Sprint(h[:]), "[]"))
		}
		f.Close()
	}
	hist.h = nil
}

func Record(kind int, latency time.Duration) {
	if time.Since(start)-time.Duration(since.Load()) < 200*time.Millisecond {
		return
	}
	hist.Lock()
	defer hist.Unlock()
	if hist.h == nil {
		hist.h = map[[2]int]*[400]int{}
	}
	k := [2]int{int(Seen.Load()), kind}
	if hist.h[k] == nil {
		hist.h[k] = new([400]int)
	}
	hist.h[k][min(399, max(0, int(latency/time.Millisecond)))]++
}
