package bench

import (
	"fmt"
	"io"
	"math"
	"time"
)

// generations divides the measurements of a season's trial by time.
type generations struct {
	// whole is the meter of the trial.
	whole  *meter
	length time.Duration
	// meters has one for each generation, and a last one for whatever comes before or after them.
	meters []*meter
	// figures has what the nodes used in those that are over.
	figures []Generation
}

// A Generation is one wait of a season. Its amounts are those of all nodes together.
type Generation struct {
	Judged           bool    `json:"judged"`
	Started          int64   `json:"started"`
	Refused          int64   `json:"refused"`
	P99Ms            float64 `json:"p99Ms"`
	CPUMicroseconds  int64   `json:"cpuMicroseconds"`
	StoreBytes       int64   `json:"storeBytes"`
	MemoryBytes      int64   `json:"memoryBytes"`
	ReadCalls        int64   `json:"readCalls,omitempty"`
	ReadBytes        int64   `json:"readBytes,omitempty"`
	DiskReadBytes    int64   `json:"diskReadBytes,omitempty"`
	DiskWrittenBytes int64   `json:"diskWrittenBytes,omitempty"`
}

func newGenerations(whole *meter, length time.Duration, judged int) *generations {
	g := &generations{whole: whole, length: length}
	for range unjudgedGenerations + judged + 1 {
		g.meters = append(g.meters, newMeter())
	}
	return g
}

// begin is called once the clock has started. It gives every meter the times of what is judged.
func (g *generations) begin(judged *meter) {
	judged.Start = g.whole.Start.Add(unjudgedGenerations * g.length)
	judged.Duration = g.whole.Duration - unjudgedGenerations*g.length
	for _, m := range g.meters {
		m.Start = judged.Start
		m.Duration = judged.Duration
	}
}

func (g *generations) at(t time.Time) *meter {
	last := len(g.meters) - 1
	if offset := t.Sub(g.whole.Start); offset >= 0 {
		return g.meters[min(last, int(offset/g.length))]
	}
	return g.meters[last]
}

// followGenerations looks at the nodes after each. It also drops the files of the run's own nodes from the page cache,
// which on a large machine would otherwise hold all of their stores.
func (r *run) followGenerations(g *generations, before []gauge) {
	for n := range len(g.meters) - 1 {
		if !r.sleepUntil(g.whole.Start.Add(time.Duration(n+1) * g.length)) {
			return
		}
		after := r.gauges()
		f := Generation{Judged: n >= unjudgedGenerations}
		for i, now := range after {
			f.StoreBytes += int64(now.stores)
			f.MemoryBytes += int64(now.budget)
			if ranThroughout(before[i], now) {
				f.CPUMicroseconds += (now.cpu - before[i].cpu).Microseconds()
				f.ReadCalls += now.readCalls - before[i].readCalls
				f.ReadBytes += now.read - before[i].read
				f.DiskReadBytes += now.diskRead - before[i].diskRead
				f.DiskWrittenBytes += now.written - before[i].written
			}
		}
		before = after
		f.takeRequests(g.meters[n])
		g.figures = append(g.figures, f)
		r.say("generation %d: %s", n+1, f.describe(r.cfg.Generators))
		if own := r.servers.own; own != nil {
			if err := own.Uncache(); err != nil {
				r.abort(err)
			}
		}
	}
}

func (f *Generation) takeRequests(m *meter) {
	m.updates.await(func() {
		f.P99Ms = m.worstP99()
		if starts := m.Requests[kindStart]; starts != nil {
			f.Started = starts.Latency.TotalCount()
			f.Refused = starts.Refused
		}
	})
}

// describe takes the number of generators of which the starts are one's.
func (f Generation) describe(generators int) string {
	each := func(amount int64) float64 { return ratio(float64(amount), float64(f.Started)*float64(generators)) }
	return fmt.Sprintf("%d started, %d refused, p99 %.0f ms, %.0f µs each, stores of %d MiB", f.Started, f.Refused, f.P99Ms, each(f.CPUMicroseconds), f.StoreBytes>>20)
}

// sumUp adds the generations that are judged to a meter, once the trial is over.
func (g *generations) sumUp(judged *meter) {
	for n := range g.figures {
		f := &g.figures[n]
		f.takeRequests(g.meters[n])
		if f.Judged {
			judged.absorb(g.meters[n])
			judged.ServerCPU += time.Duration(f.CPUMicroseconds) * time.Microsecond
			judged.add(countAccepted, int(f.Started))
		}
	}
	judged.Generations = g.figures
	if starts := judged.Requests[kindStart]; starts != nil {
		judged.add(countOffered, int(starts.Sent))
		judged.add(countRefused, int(starts.Sent-starts.Latency.TotalCount()))
	}
	judged.Samples[sendingDelay] = g.whole.Samples[sendingDelay]
	judged.add(countUnread, int(g.whole.Counts[countUnread]))
	judged.add(countForeignJobs, int(g.whole.Counts[countForeignJobs]))
}

// absorbGenerations adds those of another generator. Only the first has looked at the nodes.
func (m *meter) absorbGenerations(theirs []Generation) {
	for n, f := range theirs {
		if n == len(m.Generations) {
			m.Generations = append(m.Generations, Generation{})
		}
		own := &m.Generations[n]
		started := own.Started + f.Started
		refused := own.Refused + f.Refused
		p99 := max(own.P99Ms, f.P99Ms)
		if own.CPUMicroseconds == 0 {
			*own = f
		}
		own.Started = started
		own.Refused = refused
		own.P99Ms = p99
	}
}

// SeasonFigures cover the generations that are judged. The bytes and calls are for each shipment, on all nodes together.
type SeasonFigures struct {
	ReadCalls        float64 `json:"readCalls,omitempty"`
	ReadBytes        float64 `json:"readBytes,omitempty"`
	DiskReadBytes    float64 `json:"diskReadBytes,omitempty"`
	DiskWrittenBytes float64 `json:"diskWrittenBytes,omitempty"`
	// StoresPerMemory is the least size of the stores, in multiples of the nodes' --memory.
	StoresPerMemory float64      `json:"storesPerMemory"`
	ExpiryLateMaxMs float64      `json:"expiryLateMaxMs"`
	Generations     []Generation `json:"generations"`
}

func newSeasonFigures(m *meter) *SeasonFigures {
	f := &SeasonFigures{Generations: m.Generations, ExpiryLateMaxMs: m.Samples[expiryLate].Max}
	each := func(amount int64) float64 { return round(ratio(float64(amount), float64(m.Counts[countCompleted]))) }
	least := math.Inf(1)
	for _, g := range m.Generations {
		if g.Judged {
			f.ReadCalls += each(g.ReadCalls)
			f.ReadBytes += each(g.ReadBytes)
			f.DiskReadBytes += each(g.DiskReadBytes)
			f.DiskWrittenBytes += each(g.DiskWrittenBytes)
			least = min(least, ratio(float64(g.StoreBytes), float64(g.MemoryBytes)))
			f.StoresPerMemory = round(least)
		}
	}
	return f
}

func (f *SeasonFigures) print(w io.Writer) {
	fmt.Fprintf(w, "stores\tat least %.1f times the memory; instances expired up to %.0f ms late\n", f.StoresPerMemory, f.ExpiryLateMaxMs)
	if f.ReadCalls > 0 {
		fmt.Fprintf(w, "each shipment\tread %.1f KB in %.1f calls, of which the disk gave %.1f KB; wrote %.1f KB\n",
			f.ReadBytes/1000, f.ReadCalls, f.DiskReadBytes/1000, f.DiskWrittenBytes/1000)
	}
	for n, g := range f.Generations {
		if g.Judged {
			fmt.Fprintf(w, "generation %d\t%s\n", n+1, g.describe(1))
		}
	}
}
