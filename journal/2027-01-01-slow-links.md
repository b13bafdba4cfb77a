# Giving up the lead behind very slow links

Date: 2027-01-01
Status: replaced by [one measure of a leader](2027-01-08-leadership.md)

## The problem

One node of three got 700 ms of delay each way. An independent check then saw 45 writes through the other two end in 504, although every shard had a quick majority.
The leader's heartbeats arrived late but without a gap, so nobody campaigned. A write took a round trip to reach the leader, one to wait out the uncertainty of its clock, and one to commit.
That is longer than the router waits for an attempt.

[Lending the lead](2027-01-01-slow-machines.md) was made for a few milliseconds of lag. It moves one group every 2 s, and only from its preferred leader. The last shard moved after 12 s.
The simulation's test had one shard on the slow node, and did not judge the starts.

`TestANodeBehindSlowLinksCostsTheOthersNoAnswer` gives each node three shards, and demands that every start through the other nodes succeeds within 5 s. It failed in 12 of its 18 runs.
In two of those a start got 504, in four one took over 5 s, and in six the lead did not move, or did not return, in time.

## The design

Each Raft message carries its sender's *reach*: its shortest round trip to another replica of the group. A replica whose reach has been over three times its rival's, and 250 ms more, for a second is unfit to lead.
This is the rule for [slow disks](2027-01-01-slower-leaders.md), so all groups act at once, the replica does not campaign, and the lead returns 4 s after the links have recovered.

Raft tells a follower to campaign only once it has confirmed the whole log, and abandons a transfer after 0.8 s. This leader stops proposing and sends that order at once, behind the entries that are on their way.
That is safe, since any replica may campaign at any time. It replaces the repeated transfers of `36df325`.

## Options

All but the last were weighed on paper only.

| option | verdict |
|---|---|
| Lend all groups at once | A loan waits for 2 s and then for a round trip and a half, which leaves nothing of the 5 s. It also lasts for minutes after the links have recovered. |
| Followers ignore a slow leader, and elect another | A follower cannot tell the leader's links from its own. One that is wrong loses its leader, and is not ready. |
| Compare the nodes' lags | A lag is to the quickest peer of all, so it misses a zone of several nodes behind one slow link. |
| Compare the reach within the group | Chosen. It costs one byte in each Raft message. |

At first a leader compared itself only with followers that were not suspect. All are suspect for a round trip after the links slow down, so at 900 ms two of six runs still had a start of 5.3 s.

## The result

The test passes with 20 seeds at each of 200, 700 and 900 ms. `TestSeedsWithSlowLinks` mixes such delays with the other faults.
The independent check's program was run once more, on three real nodes with 40 starts a second. No write through the other two nodes got 504. Of all 5,762 starts, through any node, 37 were refused.

| delay each way, ms | 200 | 300 | 400 | 500 | 700 | 1,000 | 1,300 |
|---|---|---|---|---|---|---|---|
| slowest answer through those nodes, s | 0.8 | 1.2 | 2.2 | 2.0 | 3.7 | 4.5 | 1.3 |

## A route that never left the former leader

The rules then held no shard to a deadline while one of its replicas had slow links, so the random runs said little about time there.
`TestSeveralSlowRelaysBreakNoBoundOnTime` slows two to four of twelve relaying nodes by 100 to 1,300 ms each way, and holds all the others to every deadline. It failed in 12 of 400 runs, each with a 504.

The relays were not the cause. A node learned of a new leader only from the old one's refusal. With over 1,250 ms each way, that came after the router had given the attempt up, and was ignored.
The slow node was not suspect either, since its acknowledgements came without a gap. So each new attempt went to it again, even from the node that now led.

| option | verdict |
|---|---|
| Read the refusals of attempts that were given up | The route would move only after a slow round trip, however long that is. |
| Forget the route when an attempt times out | It costs 2.5 s, and holds up all calls to a leader that is only busy. |
| Ping all replicas once a call has waited for a second, and keep the route meanwhile | Chosen. It costs a node at most one round of pings for each route in 2.5 s. |

All 400 runs pass with it. The first two options were weighed on paper only.

## What is left

Requests through the slow node itself are still slow, and can be left unknown.
