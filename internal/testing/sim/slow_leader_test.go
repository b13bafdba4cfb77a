package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// underLoad runs a script on three nodes that get a start every 20 ms. The script is given the node that
// leads the first shard. Its answers are not judged, because some of the scripts overload the cluster.
func underLoad(t *testing.T, seed uint64, script func(w *world, leader *node)) {
	w := simulate(t, reliablePlan(seed, 3), logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.sleep(5 * time.Second)
		w.spawn(func() {
			for {
				w.sleep(20 * time.Millisecond)
				w.spawn(func() { w.call(w.anyNode(), w.waiter()) })
			}
		})
		w.sleep(time.Second)
		script(w, w.groups()[1].nodes[0])
	})
	require.Empty(t, w.failures)
}

func (n *node) leadsAnyGroup() bool {
	health, _ := n.health()
	for _, r := range health.Replicas {
		if r.Leading {
			return true
		}
	}
	return false
}

func (n *node) slowSyncsFor(syncTime, d, now time.Duration) {
	n.slowSync = syncTime
	n.slowUntil = now + d
}

func TestALeaderWithASlowerDiskHandsOverUntilItRecovers(t *testing.T) {
	t.Parallel()
	eachSeed(t, "60ms", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, leader *node) {
			leader.slowSyncsFor(100*time.Millisecond, 18*time.Second, w.now) // That is 60 ms on average.
			w.must(w.eventually(5*time.Second, func() bool { return !leader.leadsAnyGroup() }), "the slow node still leads")
			w.sleep(time.Second)
			elections := len(w.elections)
			w.sleep(leader.slowUntil - w.now)
			w.must(len(w.elections) == elections, "there were %d more elections while it was slow", len(w.elections)-elections)
			w.must(w.eventually(8*time.Second, leader.leadsAnyGroup), "it did not take the lead back")
		})
	})
}

func TestWhatWouldSlowAnyLeaderCausesNoElection(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(w *world, n *node){
		"60ms-disks":  func(w *world, n *node) { n.slowSyncsFor(100*time.Millisecond, time.Hour, w.now) },
		"400ms-disks": func(w *world, n *node) { n.slowSyncsFor(600*time.Millisecond, time.Hour, w.now) },
		// Followers take their leader's write sets, so it is the leader of a busy shard that falls behind.
		"busy-shard": func(w *world, n *node) {
			if n == w.groups()[1].nodes[0] {
				n.slowApply = 150 * time.Millisecond
			}
		},
	} {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			underLoad(t, seed, func(w *world, _ *node) {
				elections := len(w.elections)
				for _, n := range w.nodes {
					slow(w, n)
				}
				w.sleep(12 * time.Second)
				w.must(len(w.elections) == elections, "there were %d elections", len(w.elections)-elections)
			})
		})
	}
}

// Each leader is busy for a fifth of the time, so the slow machine cannot keep up, and another can take on its shard.
func TestASlowerMachineGivesUpTheLeadOnce(t *testing.T) {
	t.Parallel()
	eachSeed(t, "6-times", func(t *testing.T, seed uint64) {
		runScript(t, withSeed(slowPlan(), seed), func(w *world) {
			w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
			var longest time.Duration
			load := func(lasting time.Duration) {
				callers := taskGroup{scheduler: &w.scheduler}
				longest = 0
				for end := w.now + lasting; w.now < end; w.sleep(time.Second / 60) {
					callers.spawn(func() {
						began := w.now
						w.exchange(w.nodes[1], startOf("heavy"))
						longest = max(longest, w.now-began)
					})
				}
				w.must(w.eventually(time.Minute, callers.idle), "a start never ended")
			}
			load(5 * time.Second)
			usual := longest
			elections := len(w.elections)
			w.nodes[0].slowdown = 6
			load(8 * time.Second)
			t.Logf("the longest start took %s before, and %s while the slow machine led", usual, longest)
			load(30 * time.Second)
			t.Logf("it took %s afterwards", longest)
			w.must(len(w.elections) == elections+1, "there were %d elections", len(w.elections)-elections)
			w.must(longest < 200*time.Millisecond, "a start took %s", longest)
		})
	})
}

func TestALeaderThatAppliesNothingHandsOver(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, leader *node) {
			leader.slowApply = time.Minute
			elections := len(w.elections)
			w.must(w.eventually(3*time.Second, func() bool { return len(w.elections) > elections }), "there was no election")
		})
	})
}

// The first disk is too slow to take the lead back, and the second also makes its replica unfit to lead.
func TestAnIdleNodeWhoseDiskWasSlowerTakesItsLeadBack(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{22 * time.Millisecond, 100 * time.Millisecond} {
		eachSeed(t, syncTime.String(), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				shard := w.groups()[1]
				preferred := shard.nodes[0]
				w.pause(preferred, 2*time.Second)
				w.meanwhile(0, func() { w.slowDisk(preferred, syncTime, 2*time.Second) })
				w.startWaiters()
				w.must(w.eventually(10*time.Second, func() bool { return preferred.leads(shard.id) }), "%s does not take the lead back", preferred)
			})
		})
	}
}

// The votes of the two others are a majority. But a replica that led on them could forget its term, and lead in it a second time.
// It would also report that all replicas have stored entries which its own disk lacks, and after a reboot count as an older copy.
func TestACandidateLeadsOnlyOnceItsOwnVoteIsDurable(t *testing.T) {
	t.Parallel()
	for _, stop := range []record.Kind{record.Kill, record.Reboot} {
		eachSeed(t, string(stop), func(t *testing.T, seed uint64) {
			mustHold(t, reliablePlan(seed, 3), func(w *world) {
				shard := w.groups()[1]
				preferred := shard.nodes[0]
				w.pause(preferred, 2*time.Second)
				w.sleep(3500 * time.Millisecond)
				w.must(!preferred.leads(shard.id), "%s has taken the lead back too soon for this test", preferred)
				term := preferred.replica(shard.id).Term
				elections := len(w.elections)
				endWait := w.logWait("stalled", w.nodes)
				preferred.slowSyncsFor(time.Hour, time.Hour, w.now)
				w.must(w.eventually(5*time.Second, func() bool { return preferred.replica(shard.id).Term > term }), "%s does not campaign", preferred)
				w.sleep(3 * time.Second)
				id := int(w.catalog().MemberAt(preferred.address).Id)
				hasLed := slices.ContainsFunc(w.elections[elections:], func(e election) bool { return e.node == id })
				w.must(!hasLed, "%s leads in a term that its disk does not know of", preferred)
				w.must(slices.ContainsFunc(w.others(preferred), func(n *node) bool { return n.leads(shard.id) }), "no other replica has taken the lead")
				restart := w.stopAll(stop, w.nodes...)
				preferred.slowSyncsFor(0, 0, w.now)
				restart()
				endWait()
				w.awaitReady()
			})
		})
	}
}

// With the leader dead, an election needs the slow replica's vote, which takes seconds to store. If one log is longer, only that
// replica can win.
func TestTwoReplicasElectALeaderAlthoughOneHasAVerySlowDisk(t *testing.T) {
	t.Parallel()
	for _, longerLog := range []string{"neither", "slow", "sound"} {
		eachSeed(t, longerLog, func(t *testing.T, seed uint64) {
			underLoad(t, seed, func(w *world, first *node) {
				shard := w.groups()[1]
				slow := shard.nodes[1+seed%2]
				sound := shard.nodes[2-seed%2]
				w.must(first.leads(shard.id), "%s does not lead", first)
				if behind := map[string]*node{"slow": sound, "sound": slow}[longerLog]; behind != nil {
					w.sever([]*node{first}, []*node{behind})
					w.sleep(500 * time.Millisecond)
				}
				slow.slowSyncsFor(time.Second, time.Hour, w.now)
				w.stop(record.Kill, first)
				w.must(w.eventually(time.Minute, func() bool { return sound.leads(shard.id) }), "%s does not come to lead", sound)
				term := sound.replica(shard.id).Term
				w.sleep(10 * time.Second)
				w.must(sound.leads(shard.id) && sound.replica(shard.id).Term == term, "%s does not keep the lead", sound)
			})
		})
	}
}

// termsToElect returns how many terms two followers with equal logs need to elect one of them, while one has a slow disk.
func termsToElect(t *testing.T, seed uint64, slowMember int) (terms uint64) {
	underLoad(t, seed, func(w *world, first *node) {
		shard := w.groups()[1]
		slow := shard.nodes[slowMember]
		term := first.replica(shard.id).Term
		// A leader that hears nobody steps down, and leaves its followers with equal logs. They cannot replace it meanwhile.
		w.cut(w.others(first), []*node{first})
		heal := w.sever(shard.nodes[1:2], shard.nodes[2:])
		w.must(w.eventually(5*time.Second, func() bool { return !first.leads(shard.id) }), "%s still leads", first)
		slow.slowSyncsFor(2*time.Second, time.Hour, w.now)
		w.sleep(100 * time.Millisecond)
		w.stop(record.Kill, first)
		heal()
		elections := len(w.elections)
		isOver := func() bool {
			return slices.ContainsFunc(w.elections[elections:], func(e election) bool { return e.group == shard.id })
		}
		w.must(w.eventually(time.Minute, isOver), "nobody is elected")
		terms = slow.replica(shard.id).Term - term
	})
	return terms
}

// termsOfOneElection allows for a winner that has already begun to pass the lead on.
const termsOfOneElection uint64 = 2

func TestASlowDiskDoesNotSplitTheVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		require.LessOrEqual(t, termsToElect(t, seed, 1), termsOfOneElection)
	})
}

// The vote comes later than expected in about one timing in five, so several are tried.
func TestASlowDiskOfTheLastMemberDoesNotSplitTheVote(t *testing.T) {
	t.Parallel()
	var terms uint64
	for seed := uint64(1); seed <= 40 && terms <= termsOfOneElection; seed++ {
		terms = termsToElect(t, seed, 2)
	}
	require.LessOrEqual(t, terms, termsOfOneElection)
}

// Only one replica can win, and it expects a vote from a slow disk. The voter dies first, and a majority with sound disks is back at once.
func TestACandidateDoesNotWaitForASlowVoteOnceAQuickPeerIsBack(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, first *node) {
			shard := w.groups()[1]
			candidate := shard.nodes[1]
			voter := shard.nodes[2]
			voter.slowSyncsFor(2*time.Second, time.Hour, w.now)
			w.sleep(16 * time.Second)
			w.sever([]*node{first}, []*node{voter})
			w.sleep(200 * time.Millisecond)
			w.must(first.leads(shard.id), "%s does not lead", first)
			term := candidate.replica(shard.id).Term
			w.stop(record.Kill, first)
			w.must(w.eventually(30*time.Second, func() bool { return candidate.replica(shard.id).Term > term }), "%s does not campaign", candidate)
			w.sleep(100 * time.Millisecond)
			w.must(!candidate.leads(shard.id), "%s has won too soon for this test", candidate)
			restart := w.stop(record.Kill, voter)
			voter.slowSyncsFor(0, 0, w.now)
			restart()
			w.must(w.eventually(3*time.Second, func() bool { return candidate.leads(shard.id) }), "%s still waits for the vote", candidate)
		})
	})
}

// A replica that hears nobody asks for pre-votes for ever, and its disk is quick. But it can give no vote, so the slow one is needed.
func TestAPeerThatHearsNobodyDoesNotEndTheWaitForASlowVote(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		underLoad(t, seed, func(w *world, first *node) {
			shard := w.groups()[1]
			slow := shard.nodes[1+seed%2]
			sound := shard.nodes[2-seed%2]
			w.must(first.leads(shard.id), "%s does not lead", first)
			w.sever([]*node{first}, []*node{slow})
			w.sleep(500 * time.Millisecond)
			slow.slowSyncsFor(time.Second, time.Hour, w.now)
			w.cut(w.others(first), []*node{first})
			w.must(w.eventually(time.Minute, func() bool { return sound.leads(shard.id) }), "%s does not come to lead", sound)
		})
	})
}

// latestAfterASlowVoterDies kills a slow replica whose vote a candidate expects, just as the third comes back from a partition with
// a shorter log. From then on a majority is live. It returns how late the latest timer was, of those that fell due since.
func latestAfterASlowVoterDies(t *testing.T, seed uint64) (latest time.Duration) {
	underLoad(t, seed, func(w *world, candidate *node) {
		shard := w.groups()[1]
		voter := shard.nodes[1]
		third := shard.nodes[2]
		w.deploy(sketched("nap", "doze: intermediateCatchEvent; duration PT15S\nstart -> doze -> end"))
		voter.slowSyncsFor(2*time.Second, time.Hour, w.now)
		var naps []uint64
		var dueFrom []time.Duration
		for end := w.now + 16*time.Second; w.now < end; w.sleep(100 * time.Millisecond) {
			dueFrom = append(dueFrom, w.now+15*time.Second)
			naps = append(naps, w.command(startNap()).Key)
		}
		bringBack := w.sever([]*node{third}, w.others(third))
		w.sleep(200 * time.Millisecond)
		w.must(candidate.leads(shard.id), "%s does not lead", candidate)
		term := candidate.replica(shard.id).Term
		heal := w.sever([]*node{candidate}, []*node{voter})
		w.must(w.eventually(5*time.Second, func() bool { return !candidate.leads(shard.id) }), "%s still leads", candidate)
		heal()
		w.must(w.eventually(10*time.Second, func() bool { return candidate.replica(shard.id).Term > term }), "%s does not campaign", candidate)
		w.stop(record.Kill, voter)
		bringBack()
		next, _ := slices.BinarySearch(dueFrom, w.now)
		w.must(next < len(naps), "all timers are due already")
		w.sleep(30 * time.Second)
		latest = w.latestTimerOf(naps[next:])
	})
	return latest
}

func TestTimersAreOnTimeWhenASlowVoterDiesAndTheThirdReplicaIsBack(t *testing.T) {
	t.Parallel()
	var latest time.Duration
	for seed := range uint64(3) {
		latest = max(latest, latestAfterASlowVoterDies(t, 1+seed))
	}
	require.LessOrEqual(t, latest, promisedDelay)
}

// A vote is given for the log that the request describes, so the candidate must not be able to lose that log's end.
// Here the two others cannot reach each other, and both support a replica whose last entries are stuck on the way to its disk.
func TestACandidateAsksForVotesOnlyOnceItsLogIsDurable(t *testing.T) {
	t.Parallel()
	eachSeed(t, "3-nodes", func(t *testing.T, seed uint64) {
		mustHold(t, reliablePlan(seed, 3), func(w *world) {
			shard := w.groups()[1]
			stalled := shard.nodes[0]
			others := shard.nodes[1:]
			w.pause(stalled, 2*time.Second)
			w.sleep(3 * time.Second)
			w.must(!stalled.leads(shard.id), "%s has taken the lead back too soon for this test", stalled)
			term := stalled.replica(shard.id).Term
			endWait := w.logWait("stalled", w.nodes)
			stalled.slowSyncsFor(time.Hour, 15*time.Second, w.now)
			w.startThrough(others, 500*time.Millisecond)
			w.sleep(500 * time.Millisecond)
			healOthers := w.sever(others[:1], others[1:])
			healStalled := w.sever([]*node{stalled}, others)
			w.sleep(2 * time.Second)
			healStalled()
			w.must(w.eventually(6*time.Second, func() bool { return stalled.replica(shard.id).Term > term }), "%s does not campaign", stalled)
			w.sleep(2 * time.Second)
			for _, n := range others {
				w.must(n.replica(shard.id).Term == term, "%s was asked to vote for a log that is not durable", n)
			}
			w.must(w.eventually(time.Minute, func() bool { return stalled.leads(shard.id) }), "%s does not lead once its disk works", stalled)
			healOthers()
			endWait()
		})
	})
}
