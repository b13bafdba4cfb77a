package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// An endedRun is an instance that has ended, and so is soon in a segment with those of other tenants.
type endedRun struct {
	start   *api.Request
	key     uint64
	journal *api.Response
	erased  bool
}

func (run *endedRun) secret() []byte { return []byte("secret-" + run.start.RequestId + "-") }

func (w *world) journalIn(tenant string, key uint64) *api.Response {
	_, response := w.ask(&api.Request{Tenant: tenant, Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key}}})
	return response
}

func (w *world) startRuns(count int) (runs []*endedRun) {
	for n := range count {
		run := &endedRun{start: &api.Request{RequestId: w.fresh("run"), Tenant: []string{"", "acme"}[n%2]}}
		variables := fmt.Appendf(nil, `{"v":"%s%s"}`, run.secret(), strings.Repeat("x", w.rand.IntN(3000)))
		run.start.Op = &api.Request_Start{Start: &api.Start{ProcessId: "order", BusinessId: w.fresh("order"), Variables: variables}}
		run.key = w.sendUntilAnswered(run.start, w.nodes...).Key
		runs = append(runs, run)
	}
	return runs
}

// endRuns reads each journal at once, before most are in a segment.
func (w *world) endRuns(runs []*endedRun) []*endedRun {
	for _, run := range runs {
		w.cancelInstance(run.key)
		run.journal = w.journalIn(run.start.Tenant, run.key)
	}
	return runs
}

func (w *world) eraseSome(runs []*endedRun) {
	for range 5 {
		if run := oneOf(w.rand, runs...); !run.erased {
			w.sendUntilAnswered(&api.Request{RequestId: "erase", Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: run.key}}}, w.nodes...)
			run.erased = true
		}
	}
}

// mustHaveHistory reads the runs in every way, and looks for the erased ones in the rows of all replicas.
func (w *world) mustHaveHistory(runs []*endedRun, after string) {
	spare := w.spareRows()
	stored := bytes.Join(spare, nil)
	w.must(slices.ContainsFunc(spare, func(row []byte) bool { return row[0] == rows.TableSegment }), "after %s, there is no segment", after)
	var kept, found []uint64
	for _, run := range runs {
		journal := w.journalIn(run.start.Tenant, run.key)
		w.must(bytes.Contains(stored, run.secret()) != run.erased, "after %s, the rows are wrong about instance %d (erased: %t)", after, run.key, run.erased)
		if run.erased {
			w.must(journal.Code == api.Code_NOT_FOUND, "after %s, an erased journal reads as %v", after, journal)
			continue
		}
		kept = append(kept, run.key)
		restored := w.plan.restore != ""
		w.must((journal.GetJournal().GetHistory() != 0) == restored, "after %s, a journal's history is %d", after, journal.GetJournal().GetHistory())
		want := proto.CloneOf(run.journal.GetJournal())
		want.History = journal.GetJournal().GetHistory()
		w.must(proto.Equal(journal.GetJournal(), want), "after %s, the journal %v is %v", after, run.journal, journal)
		w.must(w.sendUntilAnswered(run.start, w.nodes...).Key == run.key, "after %s, a repeat starts another instance", after)
		w.must(run.start.Tenant != "" || w.journalIn("acme", run.key).Code == api.Code_NOT_FOUND, "after %s, a tenant reads another's journal", after)
	}
	for _, item := range w.allPages(&api.Search{Limit: 1000}) {
		if item.Instance.State.Ended() {
			found = append(found, item.Instance.InstanceKey)
		}
	}
	slices.Sort(kept)
	slices.Sort(found)
	w.must(slices.Equal(kept, found), "after %s, a search finds %v instead of %v", after, found, kept)
	_, fed, _ := w.readFeeds([]*api.FeedCursor{nil}, w.clockShift > retention) // The erased ones' changes are gone by then.
	w.must(!slices.ContainsFunc(kept, func(key uint64) bool { return !fed[record.Key(key)] }), "after %s, the feed lacks an instance", after)
	for _, g := range w.groups() {
		w.compareReplicas(g)
	}
}

// Each upset comes while further instances end, and others are erased.
func TestEndedInstancesOutlastFaultsSplitsAndARestore(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		var runs []*endedRun
		var backup string
		inLife(t, p, 0, "", func(w *world) {
			w.sendUntilAnswered(&api.Request{RequestId: "acme", Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Name: "Acme"}}}}, w.nodes...)
			for _, tenant := range []string{"", "acme"} {
				w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Tenant: tenant, Op: deployment(sketched("order", "work: serviceTask; job pack\nstart -> work").Content)}, w.nodes...)
			}
			waiting := w.startRuns(180)
			w.sleep(time.Minute)
			runs = w.endRuns(slices.Clone(waiting[120:]))
			for n, upset := range []struct {
				name  string
				cause func()
			}{
				{"a failover", func() { w.crash(record.Kill, w.anyNode()) }},
				{"a power cut", w.blackout},
				{"a split", func() { w.join(2) }},
				{"a wiped disk", func() { w.spoilDisk(record.Wipe) }},
			} {
				all(w, []func(){upset.cause, func() { runs = append(runs, w.endRuns(waiting[30*n:][:30])...) }, func() { w.eraseSome(runs) }}, func(f func()) { f() })
				w.settle(time.Minute)
				w.awaitReady()
				w.sleep(20 * time.Second) // A successor has purged the other's rows by then.
				w.mustHaveHistory(runs, upset.name)
			}
			backup = w.awaitBackup(w.beginBackup()).Name
		})
		p.seed += 1 << 40
		p.restore = backupDir + "/" + backup
		require.Empty(t, simulate(t, p, logs(), func(w *world) {
			w.clockShift = time.Hour // The first life has taken minutes.
			w.awaitReady()
			w.persist(w.survey)
			w.eraseSome(runs)
			w.mustHaveHistory(runs, "a restore")
			longer := &api.Settings{Retention: new(2 * retention.Milliseconds())}
			w.sendUntilAnswered(&api.Request{RequestId: "longer", Op: &api.Request_ChangeSettings{ChangeSettings: longer}}, w.nodes...)
			w.leap(retention + day)
			w.mustHaveHistory(runs, "a longer retention")
			for range 4 {
				w.leap(2 * retention)
			}
			left := w.spareRows()
			w.must(len(left) == 0, "in the end, the instances have left %q", left)
		}).failures)
	})
}
