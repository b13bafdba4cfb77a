package node

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/platform/version"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/security/certs"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost"
	"github.com/millrace-io/millrace/internal/shardhost/quota"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
	"github.com/millrace-io/millrace/internal/transport/tcp"
	"github.com/millrace-io/millrace/internal/view"
)

// A collector asks the engine, the network and the disk how they are at each scrape.
type collector struct {
	engine      *engine.Engine
	system      *loop.System
	network     *tcp.Network
	data        string
	budget      memory.Bytes
	clients     *memory.Pool
	security    Security
	credentials credentialSources
	backupEvery time.Duration
}

// Describe implements prometheus.Collector. Describing nothing leaves it unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(out chan<- prometheus.Metric) {
	s := scrape{out: out}
	h := health(context.Background(), c.engine)
	s.gauge("ready", "Whether every replica on this node is caught up and voting.", oneIf(h.Trouble == ""))
	s.with("version", version.Current()).gauge("build_info", "Always 1. The label is the node's version.", 1)
	s.gauge("groups", "Raft groups that the cluster should have, by this node's catalog: the shards and the catalog itself.", c.groups())
	s.gauge("certificate_expiry_timestamp_seconds", "When the first of this node's certificates expires. It is infinite without TLS, and 0 if one cannot be read.", c.certificateExpiry())
	for source, age := range c.credentials.unchecked() {
		s.with("source", source).gauge("credentials_unchecked_seconds", "For how long the file of tokens, the issuer's keys or the revoked certificates have not been read.", age.Seconds())
	}
	s.gauge("backup_timestamp_seconds", "When the latest whole backup or point began, or 0 if there is none.", float64(h.BackedUpAt)/1000)
	s.gauge("backup_interval_seconds", "This node's --backup-every, or 0 if it has no schedule.", c.backupEvery.Seconds())
	s.counter("backup_scrubbed_bytes_total", "Bytes of the latest point that this node has verified in the background, as the catalog's leader.", float64(c.engine.BackupCounters.ScrubbedBytes.Load()))
	s.counter("backup_damage_total", "How often that has met a damaged file.", float64(c.engine.BackupCounters.Damaged.Load()))
	if h.Standby != nil {
		s.gauge("standby_timestamp_seconds", "When the last point that this standby's node has loaded began, or 0 before the first.", float64(h.Standby.Began)/1000)
		s.gauge("standby_healthy", "Whether this standby's node can load the newest point, and sees all the nodes that a promotion needs.", oneIf(h.Standby.Trouble == ""))
	}
	s.gauge("time_uncertainty_seconds", "How unsure this node is of the cluster's time. Each write waits as long, up to twice --max-clock-error. It grows while the catalog is out of reach.", h.Time.Uncertainty.Seconds())
	s.gauge("time_wall_offset_seconds", "How far this node's clock is ahead of the cluster's time.", h.Time.WallOffset.Seconds())
	s.counter("time_conflicts_total", "Frames whose sender differed from this node on the cluster's time, as after a machine was suspended.", float64(h.Time.Conflicts))
	s.gauge("log_bytes", "Size of the Raft log on disk.", float64(h.LogBytes))
	s.counter("log_syncs_total", "Writes to the Raft log, each with its fsyncs.", float64(h.Syncs))
	s.counter("log_sync_seconds_total", "Time spent writing and syncing the Raft log.", h.SyncTime.Seconds())
	s.counter("scrubbed_bytes_total", "Bytes of stores and of the Raft log whose checksums were verified in the background.", float64(h.ScrubbedBytes))
	s.counter("snapshot_repeats_total", "Copies of a store that this node began again, because the last one did not bring its replica up to date.", float64(h.SnapshotRepeats))
	s.counter("damaged_files_total", "Damaged files that were found, by a scrub, by a read or at start-up. Damage at the end of a manifest looks like a loss of power, and is not counted.", float64(h.DamagedFiles))
	if usage, err := vfs.Default.GetDiskUsage(c.data); err == nil {
		s.gauge("disk_free_bytes", "Room left on the disk of --data.", float64(usage.AvailBytes))
		s.gauge("disk_size_bytes", "Size of the disk of --data.", float64(usage.TotalBytes))
	}
	if traffic, err := ownTraffic(); err == nil {
		s.counter("disk_written_bytes_total", "Bytes that the node has written to disks. Only Linux tells.", float64(traffic.WriteBytes))
	}
	s.gauge("core_speed", "How many small sorts each core could lately do in a second, without the time that the host and other programs take. It compares machines and moments, within one build.", c.engine.Speed())
	held, evictions := c.clients.Stats()
	s.gauge("memory_budget_bytes", "The node's memory budget.", float64(c.budget))
	s.gauge("client_memory_bytes", "Memory that clients' requests and replies occupy.", float64(held))
	s.counter("client_evictions_total", "Connections that were closed because they held the most when clients' memory ran out.", float64(evictions))
	frames, bytes, peers := c.network.Stats()
	s.counter("frames_sent_total", "Frames sent to other nodes.", float64(frames))
	s.counter("frame_bytes_sent_total", "Bytes sent to other nodes.", float64(bytes))
	s.counter("call_attempts_total", "Attempts to call a group's leader, of which a request usually takes one.", float64(h.Attempts))
	s.counter("call_inquiries_total", "Questions to a leader about attempts whose replies were late.", float64(h.Inquiries))
	s.counter("call_copies_total", "Attempts that were sent again because they had not arrived.", float64(h.Copies))
	s.counter("call_attempts_given_up_total", "Attempts that got no reply, because it was lost, the leader was replaced or the time was up.", float64(h.GivenUp))
	s.counter("shortcuts_total", "Requests that the second shard on their way has answered, which saves a crossing of the mesh.", float64(h.DirectReplies))
	s.counter("frames_relayed_total", "Messages passed on for other nodes.", float64(h.Relayed))
	s.counter("leader_pings_total", "Questions from other nodes about who leads a group. Like reports and job hints, they should not grow with the cluster.", float64(h.Pings))
	s.counter("survey_reports_total", "Reports sent to nodes that describe the cluster.", float64(h.Reports))
	s.counter("job_hints_total", "Hints from other nodes that a shard has jobs for this node's workers.", float64(h.JobHints))
	s.gauge("peers", "Nodes that this one is connected to.", float64(peers))
	for id, busy := range c.system.ControlBusy() {
		s.with("lane", strconv.Itoa(id)).counter("lane_busy_seconds_total", "Time for which the loop of a lane has had work. One that nears a second a second is the node's limit.", busy.Seconds())
	}
	s.timings("all", h.Timings.All)
	s.timings("slow", h.Timings.Slow)
	s.counter("trunk_frames_sent_total", "Frames that the control loop has sent to other control loops. Their number does not depend on the lanes.", float64(h.Traffic.TrunkFrames))
	for _, sent := range h.Traffic.Kinds {
		of := s.with("kind", sent.Kind)
		of.counter("mesh_messages_sent_total", "Messages sent to other nodes. Each hop counts, at the node that makes it.", float64(sent.Messages))
		of.counter("mesh_message_bytes_sent_total", "Their bytes, without the headers of their frames.", float64(sent.Bytes))
	}
	for _, link := range h.Links {
		s.with("peer", strconv.FormatUint(link.Node, 10)).link(link)
	}
	s.queues(api.MergeQueues(append(c.engine.Counters.Queues(h.Replicas), h.Workers...)))
	s.processes(c.engine.Counters.Totals(h.Replicas))
	s.tenants(&c.engine.Counters.Tenants)
	s.tally(c.engine.Counters.Tally())
	for _, r := range h.Replicas {
		s.with("group", strconv.FormatUint(r.Group, 10)).replica(r, &c.engine.Counters)
	}
}

func ownTraffic() (procfs.ProcIO, error) {
	self, err := procfs.Self()
	if err != nil {
		return procfs.ProcIO{}, err
	}
	return self.IO()
}

// groups lets an alert notice a shard of which no replica is left to report.
func (c collector) groups() float64 {
	shards := len(c.engine.Catalog().Shards)
	if shards == 0 {
		return 0
	}
	return float64(shards + 1)
}

// certificateExpiry counts an unreadable certificate as expired, because the node could not start with it.
func (c collector) certificateExpiry() float64 {
	first := math.Inf(1)
	for _, dir := range []string{c.security.Certs, c.security.PublicCerts} {
		if dir == "" {
			continue
		}
		end, err := certs.Expiry(dir)
		if err != nil {
			return 0
		}
		first = min(first, float64(end.Unix()))
	}
	return first
}

// A scrape sends metrics that share their labels.
type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s scrape) with(label, value string) scrape {
	return scrape{s.out, prometheus.Labels{label: value}}
}

// withName is with for a qualified name.
func (s scrape) withName(label, qualified string) scrape {
	tenant, name := api.Split(qualified)
	return s.with(label, name).in(tenant)
}

// in adds a tenant to the result of with. The default tenant's series have no label for that.
func (s scrape) in(tenant string) scrape {
	if tenant != api.DefaultTenant {
		s.labels[tenantLabel] = tenant
	}
	return s
}

func (s scrape) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("millrace_"+name, help, nil, s.labels)
}

func (s scrape) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, value)
}

func (s scrape) timings(writes string, t router.StageTimes) {
	s.with("writes", writes).counter("timed_writes_total", "One in 16 of the writes that this node sent to other nodes. The slow ones took over 60 ms.", float64(t.Writes))
	for stage, spent := range t.Stages() {
		labelled := scrape{s.out, prometheus.Labels{"writes": writes, "stage": stage}}
		labelled.counter("timed_write_seconds_total", "Where the sampled writes spent their time: in the mesh, in the leader's queue, until their commit, and to apply.", spent.Seconds())
	}
}

func (s scrape) link(l mesh.Link) {
	s.counter("link_round_trips_total", "Round trips that were timed on a link of the overlay. Peer 0 stands for all other direct connections.", float64(l.RoundTrips))
	s.counter("link_round_trip_seconds_total", "Their time in the network and in the two nodes' queues.", l.RoundTripTime.Seconds())
}

func (s scrape) replica(r replica.Status, counters *shardhost.Counters) {
	s.gauge("replica_leading", "Whether this replica leads its group.", oneIf(r.Leading))
	s.gauge("replica_scrubbed", "Whether all of this replica's files have been scrubbed since the node started.", oneIf(r.Scrubbed))
	s.gauge("replica_waiting", "Whether this replica must hear from other nodes before it trusts its disk.", oneIf(r.Wait.Reason != ""))
	s.counter("replica_comparisons_total", "Spans of keys in which a quorum of replicas had the same rows as this one.", float64(r.Agreed))
	s.counter("replica_differences_total", "Times that this replica found its rows to differ from another's.", float64(r.Differences))
	s.counter("replica_outvoted_total", "Times that this replica was rebuilt because a quorum had other rows.", float64(r.Outvoted))
	s.gauge("replica_differs", "Whether this replica knows of a difference that is not settled.", oneIf(r.Agreement != replica.Agreeing))
	s.gauge("replica_halted", "Whether this replica has stopped applying its log because of a panic.", oneIf(r.Halted))
	s.counter("replica_panics_total", "Panics on this replica's apply loop.", float64(r.Panics))
	s.gauge("replica_term", "The Raft term.", float64(r.Term))
	s.gauge("replica_applied_index", "The last entry applied.", float64(r.Applied))
	s.counter("replica_write_set_entries_total", "Entries for which a follower wrote its leader's write set instead of running their commands.", float64(r.WriteSetEntries))
	s.gauge("replica_delay_seconds", "How long the oldest unapplied entry has waited. Followers wait for write sets, so 0.2 s is normal for them.", r.Delay.Seconds())
	s.gauge("replica_view_lag_changes", "Commits that this replica's view has yet to take in.", float64(counters.ViewLag(r.Group)))
	s.gauge("replica_expiry_lag_seconds", "For how long a leader's oldest data has been due for deletion. Expiry gives way to requests until the disk is low.", counters.ExpiryLag(r.Group).Seconds())
	s.gauge("replica_timer_lateness_seconds", "How far a leader's timers, and the steps that were postponed or paused, are behind.", oneIf(r.Leading)*r.Lateness.Seconds())
	s.gauge("replica_time_ahead_seconds", "How far the time in the log is ahead of the clocks or of the cluster's time, if that is over 5 s. New timers, or all writes, wait as long.", r.TimeAhead.Seconds())
	s.gauge("replica_disk_bytes", "Size of the replica's store.", float64(r.Store.DiskBytes))
	s.gauge("replica_compaction_debt_bytes", "Bytes that compaction has yet to rewrite.", float64(r.Store.CompactionDebt))
	s.gauge("replica_l0_sublevels", "Checkpoints that compaction has yet to merge.", float64(r.Store.L0Sublevels))
}

// maxLabelledQueues bounds the job types of a tenant that a node names in its metrics, because models choose those names.
const maxLabelledQueues = 20

// queues names the types with the oldest jobs. The others are added up under the empty name. One that a worker has
// asked this node for keeps its idle time, because another node may name its jobs, and an alert takes the least of all.
func (s scrape) queues(all []*api.JobQueue) {
	listed, unlisted := api.CreditUnlisted(all)
	unlistedIdle := math.Inf(1)
	if unlisted != nil {
		unlistedIdle = float64(unlisted.Unasked) / 1000
	}
	s.gauge("jobs_unlisted_idle_seconds", "How long ago a worker fetched jobs of a type that this node had no room to remember, beyond 2,048. That counts as a worker for every type. It is infinite if none has lately.", unlistedIdle)

	onlyHeld := func(q *api.JobQueue) bool { return q.Waiting == 0 && len(q.Workers) == 0 }
	named, rest := chooseLabels(slices.DeleteFunc(listed, onlyHeld), (*api.JobQueue).GetType, maxLabelledQueues)
	for _, q := range named {
		s.withName("job_type", q.Type).queue(q)
	}
	sums := map[string]*api.JobQueue{api.DefaultTenant: {}}
	for _, q := range rest {
		if fitsLabel(q.Type) && len(q.Workers) > 0 {
			s.withName("job_type", q.Type).idleTime(q)
		}
		others := cmp.Or(sums[api.TenantOf(q.Type)], new(api.JobQueue))
		others.Waiting += q.Waiting
		others.OldestAge = max(others.OldestAge, q.OldestAge)
		others.Idle = max(others.Idle, q.Idle)
		others.Unasked = max(others.Unasked, q.Unasked)
		sums[api.TenantOf(q.Type)] = others
	}
	for tenant, others := range sums {
		s.with("job_type", "").in(tenant).queue(others)
	}
}

func fitsLabel(qualified string) bool { return utf8.ValidString(api.Bare(qualified)) }

// chooseLabels divides a list into the items that get series of their own, and the rest.
func chooseLabels[T any](items []T, qualifiedName func(T) string, each int) (named, rest []T) {
	first, rest := api.CutForEachTenant(items, qualifiedName, each)
	for _, item := range first {
		if fitsLabel(qualifiedName(item)) {
			named = append(named, item)
		} else {
			rest = append(rest, item)
		}
	}
	return named, rest
}

func (s scrape) queue(q *api.JobQueue) {
	s.gauge("jobs_waiting", "Jobs that no worker holds, on the shards that this node leads.", float64(q.Waiting))
	s.gauge("jobs_oldest_seconds", "How long the oldest waiting job has been queued.", float64(q.OldestAge)/1000)
	s.idleTime(q)
	s.gauge("jobs_unserved_seconds", "How long jobs have been waiting since a worker last asked for them.", float64(q.Idle)/1000)
}

func (s scrape) idleTime(q *api.JobQueue) {
	s.gauge("jobs_idle_seconds", "How long ago a worker last asked this node or its shards for these jobs, or else for how long none is known to have.", float64(q.Unasked)/1000)
}

// maxLabelledProcesses bounds the processes of a tenant that a node names in its metrics.
const maxLabelledProcesses = 50

// processes names those with the most incidents, and then those with the most instances. The others are added up under the empty name.
func (s scrape) processes(totals map[string]view.Total) {
	ids := slices.SortedFunc(maps.Keys(totals), func(a, b string) int {
		return cmp.Or(cmp.Compare(totals[b].Incidents, totals[a].Incidents), cmp.Compare(totals[b].Instances, totals[a].Instances), cmp.Compare(a, b))
	})
	named, rest := chooseLabels(ids, func(id string) string { return id }, maxLabelledProcesses)
	for _, id := range named {
		s.withName("process", id).process(totals[id])
	}
	sums := map[string]view.Total{api.DefaultTenant: {}}
	for _, id := range rest {
		sums[api.TenantOf(id)] = sums[api.TenantOf(id)].Plus(totals[id])
	}
	for tenant, others := range sums {
		s.with("process", "").in(tenant).process(others)
	}
}

func (s scrape) process(t view.Total) {
	s.gauge("instances_live", "Instances that have not ended, on the shards that this node leads.", float64(t.Instances))
	s.gauge("incidents_open", "Incidents that are open, on the shards that this node leads.", float64(t.Incidents))
}

func (s scrape) tenants(usage *quota.Usage) {
	for tenant, bytes := range usage.StoredBytes() {
		scrape{s.out, prometheus.Labels{}}.in(tenant).gauge("tenant_stored_bytes", "The tenant's journals on the shards that this node leads, as its quota counts them.", float64(bytes))
	}
	for tenant, use := range usage.All() {
		of := scrape{s.out, prometheus.Labels{}}.in(tenant)
		of.counter("tenant_starts_total", "Starts that shards led by this node have counted towards the tenant's quota.", float64(use.Starts.Load()))
		of.counter("tenant_search_seconds_total", "Time that they have spent on its searches, counts and statistics.", time.Duration(use.SearchTime.Load()).Seconds())
		const refusals, help = "tenant_refusals_total", "Requests that they have refused because of one of its quotas."
		s.with("quota", "starts").in(tenant).counter(refusals, help, float64(use.RefusedForStarts.Load()))
		s.with("quota", "stored_bytes").in(tenant).counter(refusals, help, float64(use.RefusedForBytes.Load()))
		s.with("quota", "search_time").in(tenant).counter(refusals, help, float64(use.RefusedForSearches.Load()))
	}
}

func (s scrape) tally(t shard.Tally) {
	for kind, count := range t.Events.All() {
		s.with("type", kind).counter("events_total", "Events added to journals by shards that this node led. A few are missed at each election.", float64(count))
	}
	s.counter("envelopes_total", "Envelopes that shards put in their outboxes while this node led them.", float64(t.Envelopes))

	fired := uint64(0)
	buckets := map[float64]uint64{}
	for i, count := range t.Timers {
		fired += count
		if i < len(shard.LatenessBounds) {
			buckets[float64(shard.LatenessBounds[i])/1000] = fired
		}
	}
	s.out <- prometheus.MustNewConstHistogram(
		s.describe("timer_lateness_seconds", "From a timer's due time to the timestamp of the entry that fired it."), fired, float64(t.Lateness)/1000, buckets)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
