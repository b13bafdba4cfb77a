package sim

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// foundAcme gives the same processes to the tenant acme and to the default one.
func (w *world) foundAcme() {
	w.sendUntilAnswered(&api.Request{RequestId: "acme", Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Name: "Acme"}}}}, w.nodes...)
	for _, tenant := range []string{"", "acme"} {
		for _, model := range []*api.Resource{
			sketched("order", "work: serviceTask; job pack\nstart -> work"),
			sketched("quick", "start -> end"),
			sketched("manifest", "wait: intermediateCatchEvent; duration PT10S\ncall: callActivity; call quick; each item =for i in 1..200 return i\nstart -> wait -> call -> end"),
		} {
			w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Tenant: tenant, Op: deployment(model.Content)}, w.nodes...)
		}
	}
}

// holdAcmeTo returns once every node has heard of the quota.
func (w *world) holdAcmeTo(quota *api.Quota) {
	op := &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Quota: quota}, OnlyQuota: true}
	w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: &api.Request_SaveTenant{SaveTenant: op}}, w.nodes...)
	w.sleep(2 * time.Second)
}

func startIn(tenant, process, id string, variableBytes int) *api.Request {
	op := &api.Start{ProcessId: process, Variables: fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", variableBytes))}
	return &api.Request{RequestId: id, Tenant: tenant, Op: &api.Request_Start{Start: op}}
}

// tryStarts tries so many starts, one each interval. It returns the instances, and how often the quota in words refused one.
func (w *world) tryStarts(tenant string, starts int, interval time.Duration, variableBytes int, quota string) (started []uint64, refused int) {
	clients := taskGroup{scheduler: &w.scheduler}
	for range starts {
		clients.spawn(func() {
			if _, r := w.exchange(w.anyNode(), startIn(tenant, "order", w.fresh("id"), variableBytes)); r.IsOverQuota() {
				w.must(strings.Contains(r.Detail, `tenant "acme" has used up its quota of `+quota), "the refusal is %q", r.Detail)
				refused++
			} else if r.GetKey() != 0 {
				started = append(started, r.Key)
			}
		})
		w.sleep(interval)
	}
	w.must(w.eventually(time.Minute, clients.idle), "a start was never answered")
	return started, refused
}

// throughUpsets checks something after a failover, a split and a restore. check gets the instances that prepare has started.
func throughUpsets(t *testing.T, prepare func(*world) []uint64, check func(w *world, stored []uint64, after string)) {
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		p := movingPlan(seed, 3)
		var backup string
		var stored []uint64
		inLife(t, p, 0, "", func(w *world) {
			w.foundAcme()
			stored = prepare(w)
			check(w, stored, "the beginning")
			w.keepDown(record.Kill, "", w.anyNode(), 5*time.Second)
			w.awaitReady()
			check(w, stored, "a failover")
			shards := len(w.catalog().Shards)
			w.join(2)
			w.settle(time.Minute)
			w.must(len(w.catalog().Shards) > shards, "no shard has split")
			w.sleep(5 * time.Second)
			check(w, stored, "a split")
			backup = w.awaitBackup(w.beginBackup()).Name
		})
		p.seed += 1 << 40
		p.restore = backupDir + "/" + backup
		require.Empty(t, simulate(t, p, logs(), func(w *world) {
			w.clockShift = time.Hour // The first life has taken minutes.
			w.names = 1_000_000      // Its request ids are still known.
			w.awaitReady()
			w.persist(w.survey)
			w.sleep(5 * time.Second)
			check(w, stored, "a restore")
		}).failures)
	})
}

func TestAQuotaOfStartsHoldsOnlyItsTenant(t *testing.T) {
	t.Parallel()
	throughUpsets(t, func(w *world) []uint64 {
		w.holdAcmeTo(&api.Quota{StartsPerSecond: 20})
		return nil
	}, func(w *world, _ []uint64, after string) {
		w.sleep(10 * time.Second)
		_, refused := w.tryStarts("acme", 100, 100*time.Millisecond, 0, "20 starts a second")
		w.must(refused == 0, "after %s, half of the quota met %d refusals", after, refused)
		started, _ := w.tryStarts("acme", 1000, 10*time.Millisecond, 0, "20 starts a second")
		most := 20*11 + 11*len(w.catalog().Shards)
		w.must(200 <= len(started) && len(started) <= most, "after %s, 10 s had %d starts, and may have %d", after, len(started), most)
		started, _ = w.tryStarts("", 100, time.Millisecond, 0, "nothing")
		w.must(len(started) == 100, "after %s, another tenant got %d of 100 starts", after, len(started))
	})
}

func TestAQuotaOfStoredBytesHoldsUntilInstancesAreErased(t *testing.T) {
	t.Parallel()
	const quota = "3000000 stored bytes"
	throughUpsets(t, func(w *world) []uint64 {
		stored, _ := w.tryStarts("acme", 400, time.Millisecond, 30_000, quota)
		w.holdAcmeTo(&api.Quota{StoredBytes: 3_000_000})
		return stored
	}, func(w *world, stored []uint64, after string) {
		_, refused := w.tryStarts("acme", 50, 10*time.Millisecond, 0, quota)
		w.must(refused == 50, "after %s, %d of 50 starts were refused", after, refused)
		started, _ := w.tryStarts("", 50, 10*time.Millisecond, 0, "nothing")
		w.must(len(started) == 50, "after %s, another tenant got %d of 50 starts", after, len(started))
		if after != "a restore" {
			return
		}
		all(w, stored, func(key uint64) {
			w.cancelInstance(key)
			w.sendUntilAnswered(&api.Request{RequestId: "erase", Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}}, w.nodes...)
		})
		w.sleep(2 * time.Second)
		started, refused = w.tryStarts("acme", 300, 100*time.Millisecond, 30_000, quota)
		w.must(95 <= len(started) && len(started) <= 125, "%d instances of 30 kB found room, and %d were refused", len(started), refused)
	})
}

func TestBeyondAQuotaInstancesGoOnAndARepeatGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.foundAcme()
		w.tryStarts("acme", 30, time.Millisecond, 0, "nothing")
		manifest := w.sendUntilAnswered(startIn("acme", "manifest", "first", 0), w.nodes...).Key
		w.holdAcmeTo(&api.Quota{StoredBytes: 1})
		_, refused := w.tryStarts("acme", 10, time.Millisecond, 0, "1 stored bytes")
		w.must(refused == 10, "%d of 10 starts were refused", refused)
		_, repeat := w.exchange(w.anyNode(), startIn("acme", "manifest", "first", 0))
		w.must(repeat.Code == api.Code_OK && repeat.Key == manifest, "the repeat got %v", repeat)

		w.sleep(15 * time.Second)
		_, read := w.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: manifest}}})
		w.must(read.GetInstance().GetSummary().GetState() == api.State_COMPLETED, "the instance that calls others is %v", read.GetInstance().GetSummary())

		rename := &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Name: "Acme Ltd"}, Exists: true}
		w.command(&api.Request{Op: &api.Request_SaveTenant{SaveTenant: rename}})
		w.sleep(2 * time.Second)
		_, refused = w.tryStarts("acme", 10, time.Millisecond, 0, "1 stored bytes")
		w.must(refused == 10, "after a change of its name, %d of 10 starts were refused", refused)
		w.holdAcmeTo(nil)
		started, _ := w.tryStarts("acme", 10, time.Millisecond, 0, "nothing")
		w.must(len(started) == 10, "without the quota, %d of 10 starts were taken", len(started))
	})
}

func TestASearchBeyondItsQuotaIsRefusedAsAWholeUntilTheTimeIsMadeUpFor(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 5), func(w *world) {
		w.foundAcme()
		w.tryStarts("acme", 200, time.Millisecond, 0, "nothing")
		w.holdAcmeTo(&api.Quota{SearchMillisPerSecond: 1})
		search := func(tenant string) *api.Response {
			_, r := w.exchange(w.anyNode(), &api.Request{Tenant: tenant, Op: &api.Request_Search{Search: &api.Search{Limit: 200}}})
			return r
		}
		answered := 0
		for r := search("acme"); !r.IsOverQuota(); r = search("acme") {
			answered++
			w.must(len(r.GetFound().GetItems()) > 0 && len(r.GetFound().Coverage.MissingShards) == 0 && answered < 1000, "search %d got %v", answered, r)
		}
		w.must(answered > 0, "the first search was refused")
		w.must(search(api.DefaultTenant).Code == api.Code_OK && search("").Code == api.Code_OK, "others cannot search")
		w.sleep(time.Minute)
		w.must(search("acme").Code == api.Code_OK, "a minute later, the tenant still cannot search")
	})
}

func TestOneShardMayUseTheStartsThatTheOthersLeave(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 5), func(w *world) {
		w.foundAcme()
		scan := sketched("scan", "scanned: startEvent; message scanned\nscanned -> end")
		w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Tenant: "acme", Op: deployment(scan.Content)}, w.nodes...)
		w.holdAcmeTo(&api.Quota{StartsPerSecond: 100})
		takenOf := func(perSecond, seconds int) (taken int) {
			clients := taskGroup{scheduler: &w.scheduler}
			for range perSecond * seconds {
				clients.spawn(func() {
					op := &api.Publish{Name: "scanned", CorrelationKey: "depot"}
					if _, r := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Tenant: "acme", Op: &api.Request_Publish{Publish: op}}); r.GetKey() != 0 {
						taken++
					}
				})
				w.sleep(time.Second / time.Duration(perSecond))
			}
			w.must(w.eventually(time.Minute, clients.idle), "a message was never answered")
			return taken
		}
		taken := takenOf(80, 1)
		w.must(taken >= 30, "the first second had %d of 80", taken)
		taken = takenOf(80, 5)
		w.must(taken == 400, "at four fifths of the quota, %d of 400 messages were taken", taken)
		taken = takenOf(300, 5)
		w.must(480 <= taken && taken <= 700, "five seconds and the burst had %d", taken)
	})
}

func TestAQuotaOfStoredBytesCountsAllShardsTogether(t *testing.T) {
	t.Parallel()
	const quota = "700000 stored bytes"
	runScript(t, reliablePlan(1, 5), func(w *world) {
		w.foundAcme()
		w.holdAcmeTo(&api.Quota{StoredBytes: 700_000})
		store := func(bytes int) {
			noise := make([]byte, bytes*3/4) // A large value is stored compressed.
			_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
			req := startIn("acme", "order", w.fresh("id"), 0)
			req.GetStart().Variables = fmt.Appendf(nil, `{"scan":%q}`, base64.StdEncoding.EncodeToString(noise))
			r := w.sendUntilAnswered(req, w.nodes...)
			w.must(r.Code == api.Code_OK, "a large start got %v", r)
			w.sleep(2 * time.Second)
		}
		store(350_000)
		_, refused := w.tryStarts("acme", 120, 10*time.Millisecond, 0, quota)
		w.must(refused == 0, "beside one large instance, %d of 120 starts were refused", refused)
		store(350_000)
		_, refused = w.tryStarts("acme", 120, 10*time.Millisecond, 0, quota)
		w.must(refused == 120, "beyond the quota, %d of 120 starts were refused", refused)
	})
}

func TestAQuotaOfStoredBytesHoldsWhileShardsSplit(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-to-5", func(t *testing.T, seed uint64) {
		inLife(t, movingPlan(seed, 3), 0, "", func(w *world) {
			w.foundAcme()
			w.tryStarts("acme", 400, time.Millisecond, 0, "nothing")
			w.holdAcmeTo(&api.Quota{StoredBytes: 1000})
			growth := taskGroup{scheduler: &w.scheduler}
			growth.spawn(func() {
				w.join(2)
				w.settle(time.Minute)
			})
			for !growth.idle() {
				started, _ := w.tryStarts("acme", 20, 10*time.Millisecond, 0, "1000 stored bytes")
				w.must(len(started) == 0, "%d starts were taken", len(started))
			}
		})
	})
}

func TestAMessageThatNamesAnEarlierVersionIsHeldToTheQuota(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.foundAcme()
		deploy := func(sketch string) uint64 {
			op := deployment(sketched("scan", sketch).Content)
			return w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Tenant: "acme", Op: op}, w.nodes...).GetDeployment().Definitions[0].Key
		}
		earlier := deploy("scanned: startEvent; message scanned\nscanned -> end")
		deploy("wait: receiveTask; message scanned =1\nstart -> wait")
		w.tryStarts("acme", 1, time.Millisecond, 0, "nothing")
		w.holdAcmeTo(&api.Quota{StoredBytes: 1})
		op := &api.Publish{Name: "scanned", CorrelationKey: "depot", Starts: []uint64{earlier}}
		_, r := w.exchange(w.anyNode(), &api.Request{RequestId: w.fresh("id"), Tenant: "acme", Op: &api.Request_Publish{Publish: op}})
		w.must(r.IsOverQuota(), "the message got %v", r)
	})
}
