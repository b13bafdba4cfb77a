package bench

import (
	"context"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/platform/machine"
)

// gaugeTimeout is how long a node that has lost power can hold up a look at the others.
const gaugeTimeout = 4 * time.Second

// scrapeInterval is how often the nodes are looked at during a trial.
// The look costs the first generator more, the more nodes there are.
func scrapeInterval(nodes int) time.Duration {
	return max(2*time.Second, time.Duration(nodes)*50*time.Millisecond)
}

// gaugeTime is allowed for a look at every node.
func gaugeTime(nodes int) time.Duration {
	return 100*time.Millisecond + time.Duration(nodes)*5*time.Millisecond
}

// NodeLoad is what one node used while load was offered.
type NodeLoad struct {
	Address string `json:"address"`
	// CPU is in cores.
	CPU float64 `json:"cpu"`
	// A packet is a frame sent to another node.
	PacketsPerSecond      float64 `json:"packetsPerSecond"`
	Peers                 float64 `json:"peers"`
	RSSBeforeBytes        int64   `json:"rssBeforeBytes"`
	PeakRSSBytes          int64   `json:"peakRssBytes"`
	WrittenBytesPerSecond int64   `json:"writtenBytesPerSecond,omitempty"`
	// LogWriteMs is the mean time of a write to the Raft log, and SlowLogWriteMs that between the two looks at which it was longest.
	LogWriteMs     float64 `json:"logWriteMs,omitempty"`
	SlowLogWriteMs float64 `json:"slowLogWriteMs,omitempty"`
	// CoreSpeed is the median of millrace_core_speed, and SlowCoreSpeed its lowest reading.
	CoreSpeed     float64 `json:"coreSpeed,omitempty"`
	SlowCoreSpeed float64 `json:"slowCoreSpeed,omitempty"`
}

// A gauge is one look at a node.
type gauge struct {
	cpu            time.Duration
	rss, peakRSS   int64
	written        int64
	packets, peers float64
	// read and readCalls include what came from the page cache and from sockets.
	read, readCalls, diskRead int64
	// These are the bytes of its stores, and of its --memory.
	stores, budget float64
	// applied adds up the log entries that its replicas have applied.
	applied                               float64
	coreSpeed, logWrites, logWriteSeconds float64
	// refusals is by their reason.
	refusals map[string]float64
}

// gauges looks at every node at once. It is empty for all generators but the
// first. The gauge of a node that does not answer is zero.
func (r *run) gauges() []gauge {
	if r.cfg.Generator > 0 {
		return nil
	}
	all := make([]gauge, len(r.servers.all))
	var looks sync.WaitGroup
	for i := range all {
		looks.Go(func() { all[i] = r.gauge(i) })
	}
	looks.Wait()
	return all
}

func (r *run) gauge(node int) gauge {
	d := newRESTEndpoint(r.servers.login, r.servers.all[node])
	defer d.Close()
	ctx, cancel := context.WithTimeout(r.ctx, gaugeTimeout)
	defer cancel()
	_, page, err := d.exchange(ctx, "/metrics", "", nil)
	if err != nil {
		return gauge{}
	}
	metrics, refusals := sumMetrics(string(page))
	g := gauge{packets: metrics["millrace_frames_sent_total"], peers: metrics["millrace_peers"], applied: metrics["millrace_replica_applied_index"]}
	g.stores = metrics["millrace_replica_disk_bytes"]
	g.budget = metrics["millrace_memory_budget_bytes"]
	g.coreSpeed = metrics["millrace_core_speed"]
	g.logWrites = metrics["millrace_log_syncs_total"]
	g.logWriteSeconds = metrics["millrace_log_sync_seconds_total"]
	g.refusals = refusals
	if own := r.servers.own; own != nil {
		usage := own.Nodes[node].Usage()
		g.cpu = usage.CPU
		g.rss = usage.RSS
		g.peakRSS = usage.PeakRSS
		g.written = usage.Written
		g.read = usage.Read
		g.readCalls = usage.ReadCalls
		g.diskRead = usage.DiskRead
		return g
	}
	g.cpu = time.Duration(metrics["process_cpu_seconds_total"] * float64(time.Second))
	g.rss = int64(metrics["process_resident_memory_bytes"])
	g.peakRSS = g.rss
	g.written = int64(metrics["millrace_disk_written_bytes_total"])
	return g
}

// sumMetrics adds up each metric of a Prometheus page over its labels, and the refusals by their reason.
func sumMetrics(page string) (sums, refusals map[string]float64) {
	sums = map[string]float64{}
	refusals = map[string]float64{}
	for line := range strings.Lines(page) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] != "#" {
			name, labels, _ := strings.Cut(fields[0], "{")
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sums[name] += value
			if name == "millrace_request_refusals_total" {
				_, rest, _ := strings.Cut(labels, `reason="`)
				reason, _, _ := strings.Cut(rest, `"`)
				refusals[reason] += value
			}
		}
	}
	return sums, refusals
}

// measureLoad records what the nodes and the generator use from now, when the
// nodes read as before, until offering ends.
func (r *run) measureLoad(m *meter, before []gauge) {
	began := time.Now()
	generatorBefore := machine.CPUTime()
	histories := make([]history, len(before))
	note := func(all []gauge) []gauge {
		for i := range histories {
			histories[i].note(all[i])
		}
		return all
	}
	note(before)
	stop := every(scrapeInterval(len(before)), func() { note(r.gauges()) })
	r.sleepInTrial(m, m.Start.Add(m.Duration))
	stop()
	seconds := time.Since(began).Seconds()
	m.sample(generatorLoad, (machine.CPUTime()-generatorBefore).Seconds()/seconds/float64(runtime.GOMAXPROCS(0)))
	for i, after := range note(r.gauges()) {
		if !ranThroughout(before[i], after) {
			continue
		}
		load := NodeLoad{
			Address: r.servers.all[i], CPU: round((after.cpu - before[i].cpu).Seconds() / seconds),
			PacketsPerSecond: round((after.packets - before[i].packets) / seconds), Peers: after.peers,
			RSSBeforeBytes:        before[i].rss,
			WrittenBytesPerSecond: int64(float64(after.written-before[i].written) / seconds),
			LogWriteMs:            logWriteMs(before[i], after),
		}
		histories[i].describe(&load)
		m.Nodes = append(m.Nodes, load)
		for reason, count := range after.refusals {
			m.refusedFor(reason, int64(count-before[i].refusals[reason]))
		}
	}
}

func ranThroughout(before, after gauge) bool {
	return before.cpu > 0 && after.cpu >= before.cpu && after.packets >= before.packets
}

// measureCost records nothing if it cannot be told, as when a node was restarted by someone else.
func (r *run) measureCost(m *meter, before []gauge) {
	const replicas = 3
	var cpu time.Duration
	var applied float64
	after := r.gauges()
	for i := range min(len(before), len(after)) {
		if !ranThroughout(before[i], after[i]) {
			return
		}
		cpu += after[i].cpu - before[i].cpu
		applied += after[i].applied - before[i].applied
	}
	m.ServerCPU = cpu
	m.add(countLogEntries, int(applied)/min(replicas, len(r.servers.all)))
}
