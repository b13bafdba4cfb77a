package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (s site) wall() time.Time { return s.trueTime().Add(s.members[0].clockError) }

// The step comes before the timer is set, or while its shard is idle. After the largest, the cluster's time runs slowly.
func TestAWaitBehindATimerCountsFromItsDueTimeByTheWallClocks(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-40 * time.Second, -1500 * time.Millisecond, 1500 * time.Millisecond} {
		for _, stepsFirst := range []bool{true, false} {
			t.Run(fmt.Sprint("by ", step, ", first ", stepsFirst), func(t *testing.T) {
				withSites(t, *firstSeed, 2, func(w *world, sites []site) {
					home := sites[0]
					d := distantSites{w, home, sites[1], 0, home.anyShard(), sites[1].anyShard()}
					name := w.boxOn(d.buffers)
					due := w.trueTime().Add(20*time.Second + step).Truncate(time.Second)
					if !stepsFirst {
						due = due.Add(max(0, -step)).Truncate(time.Second)
					}
					w.deploy(sketched("sleeper", fmt.Sprintf("gate: intermediateCatchEvent; date %s\nstart -> gate\n%s", due.UTC().Format(time.RFC3339), hearAfterGate(name))))
					stepIf := func(now bool) {
						if now {
							site{w, w.nodes}.stepClocks(step)
						}
						w.sleep(3 * time.Second)
					}
					stepIf(stepsFirst)
					key := home.tell(startAt("sleeper", w.boxOn(d.instances), name)).Key
					stepIf(!stepsFirst)
					w.sleep(due.Sub(home.wall()) - 300*time.Millisecond)
					d.broadcast(name)
					w.sleep(due.Sub(home.wall()) + 300*time.Millisecond)
					since := d.broadcast(name)
					w.sleep(time.Minute)
					assert.Equal(t, []uint64{since}, home.keysOfEvents(key, record.SignalReceived))
				})
			})
		}
	}
}

// Such a timer is set by the cluster's time, so the wall clocks show its due time only after its duration is over.
func TestAWaitBehindADurationCountsFromItsEndAfterTheClocksAreSetBack(t *testing.T) {
	t.Parallel()
	for _, timer := range []string{"duration PT10S", "cycle R1/PT10S"} {
		t.Run(timer, func(t *testing.T) {
			withSites(t, *firstSeed, 2, func(w *world, sites []site) {
				home := sites[0]
				d := distantSites{w, home, sites[1], 0, home.anyShard(), sites[1].anyShard()}
				name := w.boxOn(d.buffers)
				w.deploy(sketched("sleeper", "work: serviceTask; job work\ngate: boundaryEvent; on work; "+timer+"\nstart -> work\n"+hearAfterGate(name)))
				site{w, w.nodes}.stepClocks(-1500 * time.Millisecond)
				w.sleep(3 * time.Second)
				key := home.tell(startAt("sleeper", w.boxOn(d.instances), name)).Key
				w.sleep(9700 * time.Millisecond)
				d.broadcast(name)
				w.sleep(600 * time.Millisecond)
				since := d.broadcast(name)
				w.sleep(10 * time.Second)
				assert.Equal(t, []uint64{since}, home.keysOfEvents(key, record.SignalReceived))
			})
		})
	}
}

// The timer falls due during an outage, and the clocks step between that and its firing.
func TestALateTimerGoesByTheClocksOfItsDueTime(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-1500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			withThirdSite(t, func(d distantSites, _ site) {
				name := d.boxOn(d.buffers)
				d.deploy(sketched("sleeper", "gate: intermediateCatchEvent; duration PT10S\nstart -> gate\n"+hearAfterGate(name)))
				key := d.home.tell(startAt("sleeper", d.boxOn(d.instances), name)).Key
				restart := d.stopAll(record.Kill, d.home.members...)
				d.sleep(9500 * time.Millisecond)
				d.broadcast(name)
				d.sleep(time.Second)
				since := d.broadcast(name)
				d.sleep(5 * time.Second)
				d.home.stepClocks(step)
				restart()
				d.sleep(20 * time.Second)
				assert.Equal(t, []uint64{since}, d.home.keysOfEvents(key, record.SignalReceived))
			})
		})
	}
}

// everySecond deploys a process with such a timer start event, and returns a function that counts its instances.
func (s site) everySecond(process string) (count func() int) {
	s.deploy(sketched(process, "start: startEvent; cycle R/PT1S\nwork: serviceTask; job work\nstart -> work"))
	return func() int {
		return int(s.tell(&api.Request{Op: &api.Request_Search{Search: &api.Search{Limit: 1}}}).GetFound().GetTotal())
	}
}

func TestATimerStartEventKeepsUpAfterTheClocksAreSetBack(t *testing.T) {
	t.Parallel()
	withSites(t, *firstSeed, 1, func(w *world, sites []site) {
		count := sites[0].everySecond("ticker")
		w.sleep(5 * time.Second)
		sites[0].stepClocks(-1800 * time.Millisecond)
		w.sleep(10 * time.Second)
		before := count()
		w.sleep(time.Minute)
		assert.InDelta(t, 60, count()-before, 1)
	})
}

// No shard has more than one of the wrong clocks.
func TestTwoWrongClocksThatWereCutOffDoNotMoveTheClustersTime(t *testing.T) {
	t.Parallel()
	withSites(t, *firstSeed, 3, func(w *world, sites []site) {
		w.deploy(sketched("napper", napFirst))
		wrong := w.groups()[0].nodes[:2]
		heal := w.sever(wrong, w.others(wrong...))
		w.sleep(5 * time.Second)
		site{w, wrong}.stepClocks(time.Hour)
		w.sleep(90 * time.Second)
		heal()
		w.sleep(30 * time.Second)
		key := sites[0].tell(startAt("napper", w.boxOn(sites[0].anyShard()), "box")).Key
		assert.WithinDuration(t, w.trueTime(), time.UnixMilli(w.describe(key).GetSummary().GetStartedAt()), time.Second)
	})
}

// A site reboots while no other machine is up that could tell it the time.
func TestAnExpiredMessageIsNotReadAsBufferedAfterABlackout(t *testing.T) {
	t.Parallel()
	sitesBesideCatalog(t, func(w *world, _, _, home site) {
		key := home.tell(publication("note", w.boxOn(home.anyShard()), time.Minute)).Key
		read := func() *api.Request {
			return &api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: key}}}
		}
		restartOthers := w.stopAll(record.Reboot, w.others(home.members...)...)
		restartHome := w.stopAll(record.Reboot, home.members...)
		w.sleep(2 * time.Minute)
		restartHome()
		w.sleep(10 * time.Second)
		_, early := w.exchange(home.members[0], read())
		assert.Nil(t, early.GetMessage())
		restartOthers()
		assert.Equal(t, api.MessageStatus_EXPIRED, home.tell(read()).GetMessage().GetState())
	})
}

func oneOfTheCatalogIn(sites []site) (nodes []*node) {
	for _, s := range sites {
		catalog := s.groups()[0].nodes
		nodes = append(nodes, catalog[slices.IndexFunc(catalog, func(n *node) bool { return slices.Contains(s.members, n) })])
	}
	return nodes
}

func TestADeadlineWaitsForAShardThatAnOutageOfTheCatalogHasSlowed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	withSites(t, *firstSeed, 2, func(w *world, sites []site) {
		down := oneOfTheCatalogIn(sites)
		home := sites[0]
		post := sites[1]
		homeShard := home.anyShard()
		postShard := post.anyShard()
		w.deploy(sketched("reader", awaitLetter+"limit: boundaryEvent; on read; duration PT0.1S\nstart -> read"))
		boxes := make([]string, 20)
		for n := range boxes {
			boxes[n] = w.boxOn(postShard)
			post.tell(publication("letter", boxes[n], 24*time.Hour))
		}
		home.tell(startAt("reader", w.boxOn(homeShard), w.boxOn(postShard)))
		restart := w.stopAll(record.Kill, down...)
		w.sleep(20 * time.Minute)
		home.setLag(post, 300*time.Millisecond)
		all(w, boxes, func(box string) {
			w.sleep(time.Duration(slices.Index(boxes, box)) * 125 * time.Millisecond)
			key := home.tell(startAt("reader", w.boxOn(homeShard), box)).Key
			w.sleep(10 * time.Second)
			assert.NotEmpty(t, home.keysOfEvents(key, record.MessageReceived))
		})
		restart()
	})
}

// The machine's state folder vouches for its logs, but nothing does for its cache of the catalog.
func TestAMachineThatRebootsWithoutTheCatalogStopsNoTimerStartEvent(t *testing.T) {
	t.Parallel()
	const processes = 12
	p := reliablePlan(*firstSeed, 6)
	p.keepsNotes = true
	p.trustsNotes = true
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		down := w.groups()[0].nodes[:2]
		up := w.others(down...)
		rebooted := up[len(up)-1]
		var count func() int
		for n := range processes {
			count = site{w, up[:1]}.everySecond(fmt.Sprint("ticker", n))
		}
		w.sleep(5 * time.Second)
		restart := w.stopAll(record.Kill, down...)
		w.sleep(5 * time.Second)
		w.stopAll(record.Reboot, rebooted)()
		w.sleep(35 * time.Second)
		before := count()
		w.sleep(20 * time.Second)
		assert.InDelta(t, 20*processes, count()-before, processes)
		restart()
	})
	require.Empty(t, w.failures)
}

func TestJournalsFollowASmallStepBackOfTheClocks(t *testing.T) {
	t.Parallel()
	var ahead time.Duration
	runScript(t, reliablePlan(1, 3), func(w *world) {
		all := site{w, w.nodes}
		all.stepClocks(-50 * time.Millisecond)
		w.sleep(20 * time.Second)
		started := w.eventsOf(uint64(w.insist(w.waiter()).Key), record.InstanceStarted)
		ahead = started[0].Time.UTC().Sub(all.wall())
	})
	knownissue.Expect(t, "cluster-time-lags-clocks", "the journal is ahead", func(t testing.TB) {
		require.LessOrEqual(t, ahead, 2*maxSkew, "the journal is ahead of every clock")
	})
}
