package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms, usualPower = time.Millisecond, 1000

// A rig is one elector among the members 1, 2 and 3, whose peers are quick unless a test changes the facts.
type rig struct {
	*Elector
	Facts
	now time.Duration
	// Each tick takes elapsed, and the elector does work in it, which takes busy.
	elapsed, busy time.Duration
	work          uint64
	// neighbour is another leader on the node, which does neighbourWork.
	neighbour     *Elector
	neighbourWork uint64
	silent        bool
	// reading is that of its machine, which is busy for busyShare of each tick.
	reading   Reading
	busyShare float64
}

func newRig(self, leader uint64) *rig {
	members := []uint64{1, 2, 3}
	machine := new(Machine)
	noJitter := func(int) int { return 0 }
	r := &rig{Elector: NewElector(machine, 1, self, members, noJitter), neighbour: NewElector(machine, 1, self, members, noJitter), elapsed: Tick}
	r.reading = Reading{Cores: 1, Speed: usualPower}
	r.Facts = Facts{MayLead: true, Ready: true, BestSync: ms, UsualSync: ms}
	for _, id := range members {
		if id != self {
			r.Peers = append(r.Peers, Peer{ID: id, Condition: Condition{Sync: ms, Delay: 2 * ms, Standing: Standing{Power: usualPower}}, Link: ms, Able: true, HasLog: true, Streamed: true})
		}
	}
	r.follow(leader)
	r.tick()
	return r
}

func (r *rig) follow(leader uint64) {
	r.Leader = leader
	r.Leading = leader == r.self
}

func (r *rig) tick() Decision {
	if !r.Leading && !r.silent {
		r.OnLeaderHeard(r.Leader, 1, r.now)
	}
	r.now += r.elapsed
	r.reading.Busy += time.Duration(r.busyShare * float64(r.elapsed))
	r.machine.Tick(r.now, r.reading, Load{})
	r.setPeers(func(p *Peer) { p.Weight = p.Work + r.machine.held/2 })
	r.OnWork(r.work, r.busy)
	r.neighbour.OnWork(r.neighbourWork, 0)
	r.neighbour.Tick(Facts{Leading: true})
	return r.Tick(r.Facts)
}

const never = time.Hour

// until returns how long it takes to come to a decision.
func (r *rig) until(wanted func(Decision) bool) time.Duration {
	for began := r.now; r.now-began < never; {
		if wanted(r.tick()) {
			return r.now - began
		}
	}
	return never
}

func passes(d Decision) bool    { return d.PassTo != 0 }
func campaigns(d Decision) bool { return d.Campaign }

func (r *rig) setPeers(change func(*Peer)) {
	for i := range r.Peers {
		change(&r.Peers[i])
	}
}

// load has the elector do so much work in a fifth of each tick. Its peers lead so much.
func (r *rig) load(own, others uint64) {
	r.work = own
	r.busy = Tick / 5
	r.setPeers(func(p *Peer) { p.Work = others })
	r.setBusy(0.4, 0.4)
}

func (r *rig) setBusy(own, others float64) {
	r.busyShare = own
	r.setPeers(func(p *Peer) { p.Busy = others })
}

func (r *rig) slowLinks(link time.Duration) { r.setPeers(func(p *Peer) { p.Link = link }) }

func TestHowSoonASlowLeaderPassesTheLeadOn(t *testing.T) {
	for name, c := range map[string]struct {
		trouble     func(*rig)
		least, most time.Duration
	}{
		"none":          {func(*rig) {}, never, never},
		"a stuck disk":  {func(r *rig) { r.BestSync = time.Second }, 400 * ms, 500 * ms},
		"a slow disk":   {func(r *rig) { r.BestSync = 60 * ms }, 2 * time.Second, 4 * time.Second},
		"late notices":  {func(r *rig) { r.UsualSync = 90 * ms }, never, never},
		"slow links":    {func(r *rig) { r.slowLinks(400 * ms) }, 400 * ms, 500 * ms},
		"one slow link": {func(r *rig) { r.Peers[0].Link = time.Second }, never, never},
		"a stutter":     {func(r *rig) { r.elapsed = 250 * ms }, time.Second, 3 * time.Second},
		"an impairment": {func(r *rig) { r.Impairment = "it is stopping" }, Tick, Tick},
		"all disks are slow": {func(r *rig) {
			r.BestSync = time.Second
			r.setPeers(func(p *Peer) { p.Delay = 600 * ms })
		}, never, never},
		"a distant rival that the third replica contradicts": {func(r *rig) {
			r.slowLinks(400 * ms)
			r.Peers[0].Delay = 400 * ms
		}, never, never},
		"a distant rival beside a slow disk": {func(r *rig) {
			r.slowLinks(400 * ms)
			r.Peers[0].Delay = 400 * ms
			r.Peers[0].Sync = 400 * ms
		}, 400 * ms, 500 * ms},
		"a lag with no more work": {func(r *rig) {
			r.load(1000, 1000)
			r.slowLinks(30 * ms)
		}, 3 * time.Second, 4 * time.Second},
		"a lag in a burst": {func(r *rig) {
			r.Bursting = true
			r.slowLinks(30 * ms)
		}, never, never},
		"a lag from its own busy shard": {func(r *rig) {
			r.load(3000, 1000)
			r.slowLinks(30 * ms)
		}, never, never},
		"a lag from a busy shard beside it": {func(r *rig) {
			r.load(1000, 1000)
			r.neighbourWork = 3000
			r.slowLinks(30 * ms)
		}, 3 * time.Second, 4 * time.Second},
		"a lag from a load that all have": {func(r *rig) {
			r.load(1000, 1000)
			r.setBusy(1, 1)
			r.slowLinks(90 * ms)
		}, never, never},
		"a slow disk among full nodes": {func(r *rig) {
			r.load(1000, 1000)
			r.setBusy(1, 1)
			r.BestSync = 60 * ms
		}, 2 * time.Second, 4 * time.Second},
	} {
		r := newRig(1, 1)
		c.trouble(r)
		took := r.until(passes)
		require.True(t, c.least <= took && took <= c.most, "%s: %s", name, took)
	}
}

func TestPausesThatAreFarApartMoveNothing(t *testing.T) {
	r := newRig(1, 1)
	for tick := range 1000 {
		r.elapsed = Tick
		if tick%50 == 0 {
			r.elapsed = time.Minute
		}
		require.False(t, passes(r.tick()))
	}
}

func TestANodeGivesUpOneShardAtATimeForASmallDelay(t *testing.T) {
	r := newRig(1, 1)
	r.slowLinks(30 * ms)
	alone := r.until(passes)

	r = newRig(1, 1)
	r.slowLinks(30 * ms)
	for r.now < alone/2 {
		r.tick()
	}
	r.neighbour.beginRest(delay{}, false)
	require.Equal(t, alone, r.until(passes))
}

func TestOnlyALeaderOutOfTurnEvensOutALightLoad(t *testing.T) {
	passesAfter := func(self, neighbourWork uint64) time.Duration {
		r := newRig(self, self)
		r.load(1000, 1000)
		r.neighbourWork = neighbourWork
		return r.until(passes)
	}
	require.InDelta(t, trialTicks*Tick, passesAfter(3, 3000), float64(time.Second))
	require.Equal(t, never, passesAfter(3, 1000), "the other node would then have as much")
	require.Equal(t, never, passesAfter(2, 3000))
	require.Equal(t, never, passesAfter(1, 3000))

	far := newRig(3, 3)
	far.load(1000, 1000)
	far.neighbourWork = 3000
	far.slowLinks(time.Second)
	far.setPeers(func(p *Peer) { p.Delay = time.Second })
	require.Equal(t, never, far.until(passes))
}

func TestADipInTheWorkDoesNotPutOffEveningOut(t *testing.T) {
	r := newRig(3, 3)
	r.load(1000, 1000)
	ticks := 0
	took := r.until(func(d Decision) bool {
		ticks++
		r.neighbourWork = 3000
		if ticks%20 == 0 {
			r.neighbourWork = 1000
		}
		return passes(d)
	})
	require.InDelta(t, trialTicks*Tick, took, float64(time.Second))
}

// The node looks quick whenever it does not lead.
func TestEachRestIsLongerUntilTheLeaderHasProvedItself(t *testing.T) {
	r := newRig(1, 1)
	rest := func() time.Duration {
		r.slowLinks(90 * ms)
		r.until(passes)
		r.slowLinks(ms)
		r.follow(2)
		for range 30 {
			r.tick()
		}
		require.GreaterOrEqual(t, r.Elector.Condition(ms).Delay, 90*ms, "the next leader would pass the lead straight back")
		defer r.follow(1)
		return 30*Tick + r.until(passes)
	}
	for _, seconds := range []time.Duration{4, 16, 64, 256, 960, 960} {
		require.InDelta(t, seconds*time.Second, rest(), float64(trialTicks*Tick))
	}
	require.Equal(t, never, r.until(passes))
	require.Equal(t, shortestRest, rest())
	r.load(1000, 1000)
	require.GreaterOrEqual(t, rest(), loadedRest)
}

func TestOnlyAHealthyPreferredReplicaAsksForTheLead(t *testing.T) {
	require.Equal(t, (trialTicks-1)*Tick, newRig(1, 2).until(passes))
	require.Equal(t, never, newRig(3, 2).until(passes))
	for name, trouble := range map[string]func(*rig){
		"behind":     func(r *rig) { r.Ready = false },
		"impairment": func(r *rig) { r.Impairment = "it is stopping" },
		"slow disk":  func(r *rig) { r.BestSync = 30 * ms },
		"stuttering": func(r *rig) { r.elapsed = 200 * ms },
	} {
		r := newRig(1, 2)
		trouble(r)
		require.Equal(t, never, r.until(passes), name)
	}
}

func TestWhenAFollowerCampaigns(t *testing.T) {
	for name, c := range map[string]struct {
		self  uint64
		event func(*rig)
		ticks time.Duration
	}{
		"the first follower":            {2, func(*rig) {}, minElectionTimeout},
		"the second follower":           {3, func(*rig) {}, minElectionTimeout + 1},
		"a leader that lost its quorum": {2, func(r *rig) { r.OnDeposed(false) }, 1},
		"a leader that voted":           {2, func(r *rig) { r.OnDeposed(true) }, ballotTicks},
		"asked for its vote at the last moment": {2, func(r *rig) {
			r.silence = minElectionTimeout - 1
			r.OnBallot()
		}, ballotTicks},
		"has voted for one that is far away": {2, func(r *rig) {
			r.silence = minElectionTimeout - 1
			r.OnVoted(Voter{ID: 3, RoundTrip: 700 * ms})
		}, 7 + ballotTicks},
		"on a host that has just been busy": {2, func(r *rig) {
			r.machine.lateTick.note(300 * ms)
			r.OnLeaderHeard(1, 1, r.now)
		}, maxElectionTimeout},
	} {
		r := newRig(c.self, 1)
		r.silent = true
		r.OnLeaderHeard(1, 1, r.now)
		c.event(r)
		require.Equal(t, c.ticks*Tick, r.until(campaigns), name)
	}
}

func TestAnEarlierSlowVoteDelaysNoLaterCampaign(t *testing.T) {
	r := newRig(2, 1)
	r.silent = true
	r.Leader = 0
	r.OnSupported(Voter{ID: 3, RoundTrip: 4 * time.Second})
	require.Greater(t, r.until(campaigns), 4*time.Second)
	r.StoringVote = true // A rejection has told it of a later term.
	r.tick()
	r.StoringVote = false
	require.LessOrEqual(t, r.until(campaigns), ballotTicks*Tick)
}

func TestARefusedConnectionEndsTheElectionTimeoutButDisturbsNoBallot(t *testing.T) {
	r := newRig(2, 1)
	require.Zero(t, r.OnGone(3))
	require.Equal(t, Decision{Forget: true, Campaign: true}, r.OnGone(1))
	require.True(t, r.OnRivalRejected().Campaign)
	require.Zero(t, r.OnRivalRejected())

	r = newRig(2, 1)
	r.OnChosen(Voter{ID: 1}, 0)
	require.Zero(t, r.OnGone(1))
}

func TestATransfereeWaitsForItsLeadersSlowVoteOnlyIfNoOtherCanComeSooner(t *testing.T) {
	leader := Voter{ID: 1, Sync: 2 * time.Second}
	r := newRig(2, 1)
	r.silent = true
	r.OnChosen(leader, ms)
	require.Less(t, r.until(campaigns), time.Second)

	r = newRig(2, 1)
	r.silent = true
	r.OnChosen(leader, time.Minute)
	require.Equal(t, 3*leader.Sync+ballotTicks*Tick, r.until(campaigns))
}

func TestALeaderThatIsHeardIsLeftOnlyWhileBothFollowersSuspectIt(t *testing.T) {
	suspects := func(d Decision) bool { return d.Suspects }
	r := newRig(2, 1)
	r.slowLinks(2 * time.Second)
	require.Equal(t, never, r.until(suspects), "the other follower is as far away")
	require.Zero(t, r.OnBeacon(3, true))

	r.OnBeacon(3, false)
	r.Peers[1].Link = ms
	require.Equal(t, suspicionTicks*Tick, r.until(suspects))
	require.Equal(t, never, r.until(campaigns))
	require.False(t, r.Ignores(1))

	require.True(t, r.OnBeacon(3, true).Campaign)
	require.True(t, r.Ignores(1))
	require.False(t, r.Ignores(2))
	r.OnBeacon(3, false)
	require.False(t, r.Ignores(1))
}

// A slow replica's answers to pre-votes leave at the end of a sync, just when its own pre-vote counts.
func TestASlowDiskOnEitherSideMakesATieLastLonger(t *testing.T) {
	for name, c := range map[string]struct {
		self, rival        uint64
		ownSync, rivalSync time.Duration
		wins               bool
	}{
		"quick disks":                {2, 3, ms, ms, false},
		"its own is slow":            {2, 3, 2 * time.Second, ms, true},
		"the rival's is slow":        {2, 3, ms, 2 * time.Second, true},
		"the rival is first in line": {3, 2, 2 * time.Second, ms, false},
	} {
		r := newRig(c.self, 1)
		r.silent = true
		r.until(campaigns)
		r.silence += int(2 * time.Second / Tick)
		require.Equal(t, c.wins, r.WinsTie(Voter{ID: c.rival, Sync: c.rivalSync}, c.ownSync), name)
	}
}
