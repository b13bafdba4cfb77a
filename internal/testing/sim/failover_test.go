package sim

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestTimersAreOnTimeThroughAFailover(t *testing.T) {
	t.Parallel()
	// The fault outlasts the 5 s that a timer has, for all the timers.
	const timers, timerGap, faultLength = 150, 40 * time.Millisecond, 14 * time.Second
	for name, strike := range map[string]func(w *world, leader, follower *node){
		"killed": func(w *world, leader, _ *node) {
			leader.kill()
			w.keepDown(record.Kill, "", leader, faultLength)
		},
		"paused": func(w *world, leader, _ *node) { w.pause(leader, faultLength) },
		"deaf": func(w *world, leader, _ *node) {
			w.block(record.OneWay, w.others(leader), []*node{leader}, faultLength)
		},
		"mute": func(w *world, leader, _ *node) {
			w.block(record.OneWay, []*node{leader}, w.others(leader), faultLength)
		},
		"one-follower": func(w *world, leader, other *node) {
			w.block(record.Partition, []*node{leader}, []*node{other}, faultLength)
		},
		"slow-disk":    func(w *world, leader, _ *node) { w.slowDisk(leader, 900*time.Millisecond, faultLength) },
		"stuck-disk":   func(w *world, leader, _ *node) { w.slowDisk(leader, 30*time.Second, faultLength) },
		"third-flaps":  func(w *world, _, follower *node) { w.flap(follower, faultLength) },
		"leader-flaps": func(w *world, leader, _ *node) { w.flap(leader, faultLength) },
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			p := plainPlan(seed, 3)
			p.length = faultLength
			v := mustHold(t, p, func(w *world) {
				// Requests are only held to a cluster that has been live for 5 s.
				w.sleep(5 * time.Second)
				for i := range timers {
					w.meanwhile(0, func() {
						start := record.Request{Op: record.Start, Process: lateReader, Box: w.fresh("box"), Delay: time.Second + time.Duration(i)*timerGap}
						w.follow(w.insist(w.identify(start)).Key, faultLength)
					})
				}
				w.meanwhile(0, w.tellStories)
				w.sleep(time.Second)
				leader := w.byAddress[w.layout().Address(w.layout().Shards[0].Leader)]
				strike(w, leader, oneOf(w.rand, w.others(leader)...))
			})
			require.GreaterOrEqual(t, v.rules["timer-within-5s"].Cases, timers)
			t.Logf("the latest timer: %d ms, the longest wait: %d ms", v.report.TimerLateMaxMs, v.report.LongestWaitMs)
		})
	}
}

// Spells this short depose nobody, and most tries through them lose the call or its reply.
func TestALeaderThatFlapsFastStillAnswers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "200ms", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.linkLatency = 10 * time.Millisecond
		p.syncLatency = 20 * time.Millisecond
		p.storyGap = 100 * time.Millisecond
		p.length = time.Minute
		mustHold(t, p, func(w *world) {
			w.sleep(5 * time.Second)
			w.meanwhile(0, w.tellStories)
			w.flapWithin(200*time.Millisecond, w.byAddress[w.layout().Address(w.layout().Shards[0].Leader)], p.length)
		})
	})
}

// No request itself crosses the link that fails. The router leaves a write alone for half a second if a copy could
// turn its refusal into a doubt, but nobody is told of the refusal of an envelope or of a query for horizons.
func TestALostEnvelopeOrQueryIsSentAgainAtOnce(t *testing.T) {
	t.Parallel()
	lose := func(w *world, a, b *node, request func() *api.Request) {
		heal := w.sever([]*node{a}, []*node{b})
		w.meanwhile(0, func() {
			w.sleep(100 * time.Millisecond)
			heal()
		})
		all(w, make([]int, 30), func(int) {
			began := w.now
			_, response := w.exchange(w.nodes[0], request())
			w.must(response.GetCode() == api.Code_OK && w.now-began < 500*time.Millisecond, "a request got %v after %s", response, w.now-began)
		})
	}
	for name, script := range map[string]func(*world){
		"envelope": func(w *world) {
			lose(w, w.nodes[1], w.nodes[2], func() *api.Request {
				variables := fmt.Appendf(nil, `{"box":%q}`, w.fresh("box"))
				return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "payee", Variables: variables}}}
			})
		},
		"query": func(w *world) {
			lose(w, w.nodes[0], w.nodes[1], func() *api.Request {
				for {
					if box := w.fresh("box"); w.nodes[0].leads(w.shardOfBox(box).id) {
						return publication("paid", box, time.Hour)
					}
				}
			})
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				w.deploy(sketched("payee", "wait: receiveTask; message paid =box\nstart -> wait"))
				for range 30 {
					w.startWith("payee", fmt.Sprintf(`{"box":%q}`, w.fresh("box")))
				}
				w.sleep(15 * time.Second)
				script(w)
			})
			require.Empty(t, w.failures)
		})
	}
}

func TestAWriteThatWasHeldIsGivenUpWithinSevenSecondsInAll(t *testing.T) {
	t.Parallel()
	const held = 4 * time.Second
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		defer w.stopAll(record.Kill, w.nodes[1:]...)()
		var response *api.Response
		w.nodes[0].process.engine.SubmitHeld(context.Background(), publication("paid", "box", time.Hour), held, func(r *api.Response) { response = r })
		w.sleep(7*time.Second - held - 200*time.Millisecond)
		w.must(response == nil, "the write was given up too soon: %v", response)
		w.sleep(400 * time.Millisecond)
		w.must(response != nil, "the write is still being tried")
	})
	require.Empty(t, w.failures)
}

func TestAReadThatWasHeldIsGivenUpWithinSevenSecondsInAll(t *testing.T) {
	t.Parallel()
	const held = 4 * time.Second
	w := simulate(t, reliablePlan(1, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		key := uint64(w.mustStart(record.Request{Process: lookout, Name: "storm", Box: "box"}))
		for _, read := range []*api.Request{
			{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}},
			{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key}}},
			{Op: &api.Request_GetBatches{GetBatches: new(api.GetBatches)}},
		} {
			// Each read has an outage of its own, because an older one would get it refused at once.
			restart := w.stopAll(record.Kill, w.nodes[1:]...)
			var codes []api.Code
			w.nodes[0].process.engine.SubmitHeld(context.Background(), read, held, func(r *api.Response) { codes = append(codes, r.Code) })
			w.sleep(7*time.Second - held - 200*time.Millisecond)
			w.must(len(codes) == 0, "%v was given up too soon: %v", read, codes)
			w.sleep(400 * time.Millisecond)
			w.must(len(codes) == 1, "%v is still being tried", read)
			w.sleep(10 * time.Second)
			w.must(len(codes) == 1 && codes[0] == api.Code_UNAVAILABLE, "%v got %v", read, codes)
			restart()
			w.awaitReady()
		}
	})
	require.Empty(t, w.failures)
}

func TestAHandOverIsNotUndone(t *testing.T) {
	t.Parallel()
	eachSeed(t, "slow-syncs", func(t *testing.T, seed uint64) {
		p := plainPlan(seed, 3)
		p.syncLatency = 50 * time.Millisecond
		mustHold(t, p, func(w *world) {
			n := w.nodes[0]
			term := func() uint64 {
				health, _ := n.health()
				return health.Replicas[1].Term
			}
			for range 10 {
				w.pause(n, 2*time.Second)
				w.sleep(2 * time.Second)
				before := term()
				w.sleep(10 * time.Second)
				w.must(term() == before+1, "%s took from term %d to %d to get its shard back", n, before, term())
			}
		})
	})
}

// Machines without NTP drift that far apart within the hour.
func TestTwoClocksALittleApartTakeWrites(t *testing.T) {
	for _, skew := range []time.Duration{400 * time.Millisecond, -400 * time.Millisecond} {
		eachSeed(t, skew.String(), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				n := w.nodes[0]
				n.clockError = skew
				mend := w.logFault(record.Clock, skew.String(), []*node{n}, nil)
				restart := w.stop(record.Kill, w.nodes[2])
				w.sleep(3 * time.Second)
				all(w, make([]int, 20), func(int) {
					w.sleep(w.between(0, 3*time.Second))
					c := w.call(n, w.identify(record.Request{Op: record.Start, Process: lateReader, Box: w.fresh("box"), Delay: time.Second}))
					w.must(c.OK(), "a start got %s", c.Exchange)
					w.follow(c.Key, 10*time.Second)
				})
				n.clockError = 0
				mend()
				restart()
			})
		})
	}
}

// Random faults seldom leave one shard dead and another alive for long enough.
func TestLiveShardsDeliverASignalPastADeadOne(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		v := mustHold(t, reliablePlan(seed, 6), func(w *world) {
			var signals []record.Request
			var listeners []record.Key
			for range 10 {
				name := w.fresh("signal")
				signals = append(signals, w.identify(record.Request{Op: record.Signal, Name: name}))
				for range 12 {
					listeners = append(listeners, w.start(record.Request{Process: patrol, Name: name, Box: w.fresh("box")}))
				}
			}
			w.sleep(5 * time.Second) // One rule asks that the live shards have been so for a while.
			dead := w.groups()[1].nodes[:2]
			restarts := []func(){w.stop(record.Kill, dead[0]), w.stop(record.Kill, dead[1])}
			w.sleep(3 * time.Second)
			all(w, signals, func(signal record.Request) { w.call(w.others(dead...)[0], signal) })
			for _, restart := range restarts {
				restart()
			}
			all(w, signals, func(signal record.Request) { w.insist(signal) })
			all(w, listeners, func(key record.Key) { w.cancel(key) })
		})
		for _, rule := range scriptedRules {
			require.NotZero(t, v.rules[rule].Cases, rule)
		}
	})
}

func TestAReusedSignalIDIsRefusedAfterAShortOutage(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 6), func(w *world) {
			var impostors []record.Request
			for range 10 {
				signal := w.identify(record.Request{Op: record.Signal, Name: w.fresh("signal")})
				w.insist(signal)
				signal.Token = w.identify(signal).Token
				impostors = append(impostors, signal)
			}
			dead := w.groups()[1].nodes[:2]
			for _, n := range dead {
				restart := w.stop(record.Kill, n)
				w.meanwhile(0, func() {
					w.sleep(2 * time.Second)
					restart()
				})
			}
			all(w, impostors, func(signal record.Request) {
				c := w.call(w.others(dead...)[0], signal)
				w.must(c.Status == http.StatusUnprocessableEntity, "a reused id got %s", c.Exchange)
			})
		})
	})
}

func TestANodeThatReachesNoReplicaGoesThroughANeighbour(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 6), func(w *world) {
			cell := w.groups()[1].nodes
			outsider := w.others(cell...)[0]
			w.meanwhile(0, func() { w.block(record.Partition, []*node{outsider}, cell, time.Minute) })
			w.sleep(2 * time.Second)
			for range 20 {
				c := w.call(outsider, w.waiter())
				w.must(c.OK(), "a start got %s", c.Exchange)
			}
		})
	})
}

// Only its two neighbours can relay for the outsider. Each dies in turn, while starts are on their way.
func TestADeadRelayCostsNoAnswer(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 6), func(w *world) {
			cell := w.groups()[1].nodes
			outsider := w.others(cell...)[0]
			relays := w.others(cell...)[1:]
			w.meanwhile(0, func() { w.block(record.Partition, []*node{outsider}, cell, time.Minute) })
			w.sleep(2 * time.Second)
			for _, relay := range relays {
				var restart func()
				callers := taskGroup{scheduler: &w.scheduler}
				for i := range 200 {
					callers.spawn(func() {
						c := w.call(outsider, w.waiter())
						w.must(c.OK(), "with %s killed, a start got %s", relay, c.Exchange)
					})
					w.sleep(w.linkLatency)
					if i == 100 {
						restart = w.stop(record.Kill, relay)
					}
				}
				w.eventually(time.Minute, callers.idle)
				restart()
				w.sleep(5 * time.Second)
			}
		})
	})
}

// The node that has relayed most is killed, while starts between the others go through it.
func TestLosingABusyRelayCostsAMoment(t *testing.T) {
	t.Parallel()
	eachSeed(t, "12-nodes", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 12)
		p.sizes.DirectPeers = 0
		mustHold(t, p, func(w *world) {
			relayed := func(n *node) uint64 {
				health, _ := n.health()
				return health.Relayed
			}
			startEverywhere := func(but *node) {
				callers := taskGroup{scheduler: &w.scheduler}
				for range 40 {
					for _, n := range w.others(but) {
						callers.spawn(func() {
							c := w.call(n, w.waiter())
							w.must(c.OK(), "a start through %s got %s", n, c.Exchange)
						})
					}
					w.sleep(20 * time.Millisecond)
				}
				w.eventually(time.Minute, callers.idle)
			}
			w.sleep(5 * time.Second)
			startEverywhere(nil)
			busiest := slices.MaxFunc(w.nodes, func(a, b *node) int { return cmp.Compare(relayed(a), relayed(b)) })
			w.must(relayed(busiest) > 20, "only %d frames were relayed", relayed(busiest))
			restart := w.stop(record.Kill, busiest)
			startEverywhere(busiest)
			restart()
		})
	})
}

// Each batch waits out the difference between the clocks, and refusing starts would not shorten that.
func TestWaitingForTheClocksIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	eachSeed(t, "400ms", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			n := w.nodes[0]
			n.clockError = 400 * time.Millisecond
			mend := w.logFault(record.Clock, n.clockError.String(), []*node{n}, nil)
			restart := w.stop(record.Kill, w.nodes[2])
			w.sleep(3 * time.Second)
			all(w, make([]int, 100), func(int) {
				w.sleep(w.between(0, 3*time.Second))
				c := w.call(n, w.waiter())
				w.must(c.OK(), "a start got %s", c.Exchange)
			})
			n.clockError = 0
			mend()
			restart()
		})
	})
}

// A commit here is quicker than the part of the clocks' uncertainty that a leader waits out during replication.
// The right clocks are exact, so the rules allow for nothing but rounding.
func TestAQuickCommitShowsNoTimeThatLiesAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{4 * time.Millisecond, 80 * time.Millisecond} {
		eachSeed(t, ahead.String(), func(t *testing.T, seed uint64) {
			p := reliablePlan(seed, 3)
			p.linkLatency = 50 * time.Microsecond
			p.syncLatency = 50 * time.Microsecond
			mustHold(t, p, func(w *world) {
				w.makeClocksExact()
				n := w.nodes[0]
				n.clockError = ahead
				mend := w.logFault(record.Clock, ahead.String(), []*node{n}, nil)
				restart := w.stop(record.Kill, w.nodes[2])
				w.sleep(3 * time.Second)
				for range 20 {
					c := w.call(n, w.waiter())
					w.must(c.OK(), "a start got %s", c.Exchange)
					w.mustKeep([]*record.Call{c})
				}
				n.clockError = 0
				mend()
				restart()
			})
		})
	}
}

func (w *world) makeClocksExact() {
	for _, n := range w.nodes {
		n.skew = 0
	}
	w.history.Run.Skew = 0
}

// The followers' timeouts differ by one tick, and the one with the longer timeout misses the last heartbeat.
func TestFollowersThatCampaignAtOnceDoNotSplitTheVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 3)
		p.linkLatency = 10 * time.Millisecond
		mustHold(t, p, func(w *world) {
			shard := w.groups()[1]
			leader := shard.nodes[0]
			follower := shard.nodes[1]
			w.sleep(10 * time.Second)
			w.must(leader.leads(shard.id), "%s does not lead its shard", leader)
			term := follower.replica(shard.id).Term
			heal := w.cut([]*node{leader}, shard.nodes[2:])
			w.sleep(100 * time.Millisecond)
			restart := w.stop(record.Kill, leader)
			heal()
			w.sleep(3 * time.Second)
			elections := follower.replica(shard.id).Term - term
			w.must(elections == 1, "it took %d elections to replace the leader", elections)
			restart()
		})
	})
}

// The leader dies before its followers have had a tick in which they were healthy. Few timings meet that moment, so this tries many.
func TestANodeThatHasJustBecomeReadyStaysReadyThroughAnElection(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(40) {
		w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
			for slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.ready() }) {
				w.must(w.now < time.Minute, "the cluster is never ready")
				w.sleep(time.Millisecond)
			}
			last := w.byAddress[w.catalog().Member(uint64(w.elections[len(w.elections)-1].node)).PeerAddress]
			restart := w.stop(record.Kill, last)
			w.sleep(10 * time.Millisecond)
			restart()
			for end := w.now + time.Second; w.now < end; w.sleep(10 * time.Millisecond) {
				for _, n := range w.others(last) {
					health, _ := n.health()
					w.must(health.Trouble == "", "%s was ready, and now says: %s", n, health.Trouble)
				}
			}
		})
		require.Empty(t, w.failures, "seed %d", seed)
	}
}

// Each probe that finds a replica healthy renews the time for which an election is excused. No other probe may.
func TestProbesDoNotKeepANodeWithoutAMajorityReady(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, _ *node) {
			left := w.nodes[seed%3]
			w.stopAll(record.Kill, w.others(left)...)
			// A leader takes up to 1.6 s to notice, and the election is excused for 2 s.
			for end := w.now + 4*time.Second; left.ready(); w.sleep(time.Millisecond) {
				w.must(w.now < end, "%s is still ready", left)
			}
		})
	})
}

// The next node is killed in the very millisecond in which the last one first says that it is ready.
func TestARollingRestartMayGoOnAtTheFirstAnswerOfReady(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				for _, n := range slices.Concat(w.nodes, w.nodes) {
					restart := w.stop(stop, n)
					w.startThrough(w.others(n), 500*time.Millisecond)
					shard := w.groups()[1].id
					missed := w.others(n)[0].replica(shard).Applied
					restart()
					for end := w.now + time.Minute; !n.ready(); w.sleep(time.Millisecond) {
						w.must(w.now < end, "%s is never ready", n)
					}
					r := n.replica(shard)
					w.must(r.Verified && r.Applied >= missed, "%s is ready at entry %d of %d, verified: %t", n, r.Applied, missed, r.Verified)
				}
			})
		})
	}
}
