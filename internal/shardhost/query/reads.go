// Package query answers a leader's reads: of single objects, of the view's index and statistics, and of the change feed.
//
// Reads share the apply loop with writes, so reads.go gives them a bounded part of its time. The other files keep the
// reads that wait for a later commit.
package query

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/platform/fair"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shardhost/leasing"
	"github.com/millrace-io/millrace/internal/shardhost/quota"
	"github.com/millrace-io/millrace/internal/shardhost/scheduler"
	"github.com/millrace-io/millrace/internal/shardhost/sender"
	"github.com/millrace-io/millrace/internal/shardhost/term"
	"github.com/millrace-io/millrace/internal/view"
	"github.com/millrace-io/millrace/internal/view/search"
)

const (
	// readTimeout is how long a read may run or wait. It is shorter than the time after which the router takes
	// a call for lost.
	readTimeout = 1500 * time.Millisecond
	// sliceTime ends a slice that waits for the disk, and so takes longer than its counted cost.
	sliceTime = 2 * time.Millisecond
	// costOfWaiting is charged for finding the index behind. It spaces the attempts.
	costOfWaiting = 500 * time.Microsecond
	// costOfReplyByte is what the nodes will spend to send a byte of a reply and to encode it for the client.
	costOfReplyByte = 5 * time.Nanosecond
	// costOfReplyEvent is what they will spend on each event of a journal beyond the first fewEvents, however small it is.
	costOfReplyEvent, fewEvents = 5 * time.Microsecond, 100
	maxFetchingReads            = 256
	// maxReplyBytes lets an answer fit a gRPC message of 16 MiB with what is packed beside it.
	maxReplyBytes = 14 << 20
)

// The flows of large reads. Searches are spread over several by their filter, and reads of one instance by its key.
const (
	flowsPerKind = 8

	firstSearchFlow   = 0
	firstInstanceFlow = flowsPerKind
	countFlow         = 2 * flowsPerKind
	feedFlow          = countFlow + 1
	statisticsFlow    = countFlow + 2
	listingFlow       = countFlow + 3
)

var (
	smallReadLimits = fair.Limits{Flows: flowsPerKind, Tasks: 4096, Bytes: 2 << 20, Timeout: readTimeout}
	largeReadLimits = fair.Limits{Flows: listingFlow + 1, Tasks: 256, Bytes: 2 << 20, Timeout: readTimeout, UsesIdleTime: true}
)

// A Reader keeps a leader's reads from delaying its writes.
//
// Only the apply loop may use the shard's store, so every read needs some of that loop's time. It gets it
// through one of two fair queues, each of which takes at most a quarter of a busy loop. One has the reads of one
// small object, and the other all the rest. So searches and reads of huge instances never delay a small read.
//
// Leadership was confirmed when a read arrived, and the shard only moves forward. So the read is linearizable
// however long it waits.
type Reader struct {
	*term.Term
	sender    *sender.Sender
	scheduler *scheduler.Scheduler
	jobs      *leasing.Leaser
	quotas    *quota.Enforcer

	versionWaiters versionWaiters
	endWaiters     endWaiters
	statusWaiters  statusWaiters

	small, large *fair.Queue
	// fetching counts the reads that wait for the disk on other loops.
	fetching int
	// minGeneration is the oldest of the statistics that this leader may show, or zero before its first read of them.
	minGeneration uint64
}

// NewReader returns the Reader of a term.
func NewReader(t *term.Term, sender *sender.Sender, scheduler *scheduler.Scheduler, jobs *leasing.Leaser, quotas *quota.Enforcer) *Reader {
	r := &Reader{Term: t, sender: sender, scheduler: scheduler, jobs: jobs, quotas: quotas}
	r.small = fair.NewQueue(t.Runtime, t.Loop, smallReadLimits)
	r.large = fair.NewQueue(t.Runtime, t.Loop, largeReadLimits)
	r.versionWaiters = versionWaiters{Reader: r}
	r.endWaiters = endWaiters{Reader: r, waiting: map[uint64][]endWaiter{}}
	r.statusWaiters = statusWaiters{Reader: r, inherited: t.Shard.Meta.Block}
	return r
}

// VersionsAdvanced schedules the reads that have waited for the journal versions of the last commit.
func (r *Reader) VersionsAdvanced() { r.versionWaiters.committed() }

// Committed schedules the other reads that have waited for the last commit, once its envelopes are sent.
func (r *Reader) Committed() {
	r.endWaiters.committed()
	r.statusWaiters.review()
}

// Tick answers the reads that have waited for long enough.
func (r *Reader) Tick(now time.Duration) {
	r.versionWaiters.expire(now)
	r.endWaiters.expire(now)
	r.statusWaiters.review()
}

// GiveWay tells the large reads that the loop has been busy with writes since some time.
func (r *Reader) GiveWay(since time.Duration) { r.large.GiveWay(since) }

// Close tells all that wait to try the next leader.
func (r *Reader) Close() {
	r.versionWaiters.end()
	r.small.Close()
	r.large.Close()
	r.scheduler.DropModelWaiters()
	r.endWaiters.end()
	r.statusWaiters.end()
}

// Query schedules the read in the body of a call.
func (r *Reader) Query(body []byte, reply replica.Reply) {
	req, err := api.DecodeRequest(body)
	if err != nil {
		sendAnswer(reply, api.Failure(api.Code_INVALID_ARGUMENT, "unreadable query"))
	} else if !r.Env.HasTime() && usesTime(req) {
		reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	} else if !r.fetchesFirst(req, reply, nil) {
		r.askAtOnce(req, reply)
	}
}

// usesTime reports whether the answer to a read depends on the present time. The others are right without it, as after a blackout.
func usesTime(req *api.Request) bool {
	switch op := req.Op.(type) {
	case *api.Request_GetMessage, *api.Request_ListMessages, *api.Request_GetDocument:
		return true
	case *api.Request_GetInstance:
		return op.GetInstance.Brief
	case *api.Request_Count:
		return op.Count.TimerHours > 0 || op.Count.Statistics != nil
	default:
		return false
	}
}

// fetchesFirst reports whether a read has to wait while another loop gets its instance from the disk. fetched has the
// rows that it has waited for already, since the way to a segment leads over a locator.
func (r *Reader) fetchesFirst(req *api.Request, reply replica.Reply, fetched [][]byte) bool {
	rows := r.Env.Store()
	if !rows.WaitsForDisk() || !rows.CanKeep() || r.fetching == maxFetchingReads {
		return false
	}
	row := r.Shard.ExpectRowOf(req)
	if row == nil || slices.ContainsFunc(fetched, func(key []byte) bool { return bytes.Equal(key, row) }) {
		return false
	}
	keys := append(fetched, row)
	isFetching := r.Env.ReadAheadHere([][]byte{row}, func() {
		r.fetching--
		switch {
		case r.Ended():
			reply(replyToDropped(fair.Closed))
		case r.fetchesFirst(req, reply, keys):
			return
		default:
			r.askAtOnce(req, reply)
		}
		r.Loop.Post(func() { rows.Release(keys) })
	})
	if isFetching {
		r.fetching++
	}
	return isFetching
}

// askAtOnce usually answers the commonest read, that of a small instance's view, without queueing it.
func (r *Reader) askAtOnce(req *api.Request, reply replica.Reply) {
	viewAtOnce := func() (time.Duration, bool) {
		if !r.Shard.IsSmallRead(req) {
			return 0, false
		}
		if hidden := r.Shard.Hides(req, r.Shard.Now()); hidden != nil {
			return sendAnswer(reply, hidden), true
		}
		response := r.versionWaiters.read(req, reply)
		if response != nil {
			req.Recycle()
		}
		return sendAnswer(reply, response), true
	}
	if req.GetGetView() == nil || !r.small.TryNow(viewAtOnce) {
		r.ask(req, reply)
	}
}

// ask schedules any read.
func (r *Reader) ask(req *api.Request, reply replica.Reply) {
	switch op := req.Op.(type) {
	case *api.Request_Search, *api.Request_Count:
		r.askIndex(req, reply)
	case *api.Request_ReadFeed:
		r.readFeed(op.ReadFeed, reply)
	case *api.Request_GetView:
		r.readObject(req, reply, func() *api.Response { return r.versionWaiters.read(req, reply) })
	case *api.Request_GetMessage, *api.Request_GetSignal:
		r.readObject(req, reply, func() *api.Response { return r.statusWaiters.read(req, reply) })
	default:
		if req.GetGetInstance().GetAwait() != nil {
			r.readObject(req, reply, func() *api.Response { return r.endWaiters.await(req, reply) })
		} else if req.GetGetJournal().GetAwait() != nil {
			r.readObject(req, reply, func() *api.Response { return r.endWaiters.watch(req, reply) })
		} else {
			r.readNow(req, reply)
		}
	}
}

// askIndex schedules a search or a count, unless its tenant has used up its time for those.
func (r *Reader) askIndex(req *api.Request, reply replica.Reply) {
	switch meter, refusal := r.quotas.AdmitSearch(req); {
	case refusal != nil:
		sendAnswer(reply, refusal)
	case req.GetSearch() != nil:
		r.Search(req.GetSearch(), 0, meter, reply)
	case req.GetCount().Statistics != nil:
		r.readStatistics(req.GetCount(), meter, reply)
	default:
		r.count(req.GetCount(), meter, reply)
	}
}

// readNow schedules a read that does not wait for its object to change.
func (r *Reader) readNow(req *api.Request, reply replica.Reply) {
	r.readObject(req, reply, func() *api.Response {
		response := r.Shard.Read(req, r.Env.Now())
		if req.GetGetInstance().GetVersion() == 0 {
			r.jobs.ShowHolders(response.GetInstance().GetWaits()...)
		}
		if instance := response.GetInstance(); instance != nil && req.GetGetInstance().Brief {
			instance.Variables = nil
			instance.ReadAt = r.Env.Now()
		}
		return response
	})
}

// readObject schedules a read that takes one slice. answer returns nil if it has taken over the reply.
func (r *Reader) readObject(req *api.Request, reply replica.Reply, answer func() *api.Response) {
	drop := func(why fair.Reason) { reply(replyToDropped(why)) }
	slice := func() (time.Duration, bool) {
		if hidden := r.Shard.Hides(req, r.Env.Now()); hidden != nil {
			return sendAnswer(reply, hidden), true
		}
		return sendAnswer(reply, answer()), true
	}
	if req.GetListInstances() != nil || req.GetListMessages() != nil || req.GetGetBatches() != nil || req.GetListDiscards() != nil {
		r.large.Add(listingFlow, &fair.Task{Bytes: req.SizeVT(), Slice: slice, Drop: drop})
		return
	}
	key, _ := req.Target()
	flow := int((key * 0x9e3779b97f4a7c15 >> 32) % flowsPerKind) // Fibonacci hashing: keys differ in few bits.
	// Finding out the size is a small read itself.
	smallSlice := func() (time.Duration, bool) {
		if r.Shard.IsSmallRead(req) {
			return slice()
		}
		task := &fair.Task{Bytes: req.SizeVT(), Slice: slice, Drop: drop}
		r.Loop.Post(func() { r.addOnceParsed(r.Shard.UnparsedModelOf(req), firstInstanceFlow+flow, task) })
		return 0, true
	}
	r.small.Add(flow, &fair.Task{Bytes: req.SizeVT(), Slice: smallSlice, Drop: drop})
}

// addOnceParsed schedules a large read that needs a model, or none.
func (r *Reader) addOnceParsed(model uint64, flow int, task *fair.Task) {
	if model == 0 {
		r.large.Add(flow, task)
		return
	}
	r.scheduler.AwaitModel(model, scheduler.ModelWaiter{
		Bytes: task.Bytes,
		Drop:  task.Drop,
		GoOn: func(release func()) {
			slice := task.Slice
			task.Slice = func() (time.Duration, bool) {
				defer release()
				return slice()
			}
			r.large.Add(flow, task)
		},
	})
}

// sendAnswer replies, unless the response is nil, and returns the cost of the reply.
func sendAnswer(reply replica.Reply, response *api.Response) time.Duration {
	if response == nil {
		return 0
	}
	size := response.SizeVT()
	if size > maxReplyBytes {
		response = api.Failure(api.Code_TOO_LARGE, "the answer is %d bytes and the limit is %d: search for the instance's jobs, elements and variables, which come in pages", size, maxReplyBytes)
	}
	reply(wire.Done(response, nil))
	events := max(0, len(response.GetJournal().GetEvents())-fewEvents)
	return costOfReplyByte*time.Duration(size) + costOfReplyEvent*time.Duration(events)
}

func replyToDropped(why fair.Reason) *wire.Reply {
	if why == fair.Closed {
		return &wire.Reply{Status: wire.Reply_NOT_LEADER}
	}
	return wire.Overloaded(api.Refusal{Reason: api.Reason_QUEUE_FULL, Words: "too many reads like this one are under way"})
}

// overdue returns a function that reports whether a slice that begins now has taken long enough.
func (r *Reader) overdue() func() bool {
	end := r.Runtime.Now() + sliceTime
	return func() bool { return r.Runtime.Now() > end }
}

func (r *Reader) readFeed(req *api.ReadFeed, reply replica.Reply) {
	read := r.View.ReadFeed(req)
	r.large.Add(feedFlow, &fair.Task{
		Bytes: req.SizeVT(),
		Slice: func() (time.Duration, bool) {
			if r.Shard.LacksRollback(r.Node.Losses()) { // Until then, it cannot be told what a cursor's number means.
				return costOfWaiting, false
			}
			read.Overdue = r.overdue()
			response := read.Step()
			return read.Cost() + sendAnswer(reply, response), response != nil
		},
		Drop: func(why fair.Reason) {
			if why == fair.TimedOut && read.Begun() {
				sendAnswer(reply, read.Answer())
			} else {
				reply(replyToDropped(why))
			}
		},
	})
}

// An indexRead is a search or a count. It waits until the index reflects all that was committed when it
// arrived, so no answer is older than an earlier one, whichever replica gave that.
type indexRead struct {
	*Reader
	reply replica.Reply
	// change is the commit that the answer must reflect, and behind says that the last slice had to wait for it.
	change uint64
	behind bool
}

// refusesPosition answers a read that must reflect commits which the shard has lost, and reports whether it has.
func (r *Reader) refusesPosition(minPosition []*api.Progress, reply replica.Reply) bool {
	for _, p := range minPosition {
		if _, tookBack := r.Shard.TookBack(p.Cursor()); tookBack && r.concerns(p) {
			reply(wire.Done(api.Failure(api.Code_INVALID_STATE, "minPosition reflects writes that a restore or an accepted loss has taken back: ask again without it"), nil))
			return true
		}
	}
	return false
}

func (r *Reader) concerns(p *api.Progress) bool {
	return p.FirstSlot <= r.Shard.Slots.Last && r.Shard.Slots.First <= p.LastSlot
}

func (r *Reader) newIndexRead(minPosition []*api.Progress, reply replica.Reply) indexRead {
	read := indexRead{Reader: r, reply: reply, change: r.Shard.LastChange()}
	for _, p := range minPosition {
		if r.concerns(p) {
			read.change = max(read.change, p.Change)
		}
	}
	return read
}

// indexIsReady first lets the view catch up.
func (r *indexRead) indexIsReady() bool {
	if !r.View.Reflects(r.change) {
		r.UpdateView((*view.View).Follow)
	}
	return r.View.Reflects(r.change)
}

// statisticsAreReady first lets them catch up.
func (r *indexRead) statisticsAreReady() bool {
	if !r.View.StatisticsReflect(r.change) {
		r.UpdateView((*view.View).FollowStatistics)
	}
	return r.View.StatisticsReflect(r.change)
}

// metered returns a slice that charges its cost to a meter, unless it has only waited.
func (r *indexRead) metered(meter quota.Meter, slice func() (time.Duration, bool)) func() (time.Duration, bool) {
	return func() (time.Duration, bool) {
		cost, done := slice()
		if !r.behind {
			meter.Charge(cost, r.Runtime.Now())
		}
		return cost, done
	}
}

func (r *indexRead) drop(why fair.Reason) {
	if why == fair.TimedOut && r.behind {
		r.reply(&wire.Reply{Status: wire.Reply_NOT_YET})
	} else {
		r.reply(replyToDropped(why))
	}
}

func (r *Reader) count(req *api.Count, meter quota.Meter, reply replica.Reply) {
	if r.refusesPosition(req.MinPosition, reply) {
		return
	}
	read := r.newIndexRead(req.MinPosition, reply)
	slice := func() (time.Duration, bool) {
		read.behind = !read.indexIsReady() || !r.View.Countable()
		if read.behind {
			return costOfWaiting, false
		}
		counts := r.View.Count(req, r.Env.Now())
		read.behind = counts == nil
		if read.behind {
			return costOfWaiting, false
		}
		return sendAnswer(reply, &api.Response{Result: &api.Response_Counts{Counts: counts}}), true
	}
	r.large.Add(countFlow, &fair.Task{Bytes: req.SizeVT(), Slice: read.metered(meter, slice), Drop: read.drop})
}

func (r *Reader) owesRecount() bool {
	if r.minGeneration == 0 {
		r.minGeneration = r.View.HurryRecount()
	}
	return r.View.StatisticsGeneration() < r.minGeneration
}

func (r *Reader) readStatistics(req *api.Count, meter quota.Meter, reply replica.Reply) {
	if r.refusesPosition(req.MinPosition, reply) {
		return
	}
	read := r.newIndexRead(req.MinPosition, reply)
	statistics := r.View.ReadStatistics(req, r.Env.Now())
	slice := func() (time.Duration, bool) {
		read.behind = !read.statisticsAreReady() || r.owesRecount() || statistics.AwaitsIndex()
		if read.behind {
			return costOfWaiting, false
		}
		statistics.Overdue = r.overdue()
		response := statistics.Step()
		return statistics.Cost() + sendAnswer(reply, response), response != nil
	}
	r.large.Add(statisticsFlow, &fair.Task{Bytes: req.SizeVT(), Slice: read.metered(meter, slice), Drop: read.drop})
}

type searchRead struct {
	indexRead
	req        *api.Search
	blockLimit uint64
	// search is nil until the first slice, because preparing it is work too.
	search *view.Search
}

// Search schedules a search. For blockLimit, see view.Search.BlockLimit.
func (r *Reader) Search(req *api.Search, blockLimit uint64, meter quota.Meter, reply replica.Reply) {
	if r.refusesPosition(req.MinPosition, reply) {
		return
	}
	read := &searchRead{indexRead: r.newIndexRead(req.MinPosition, reply), req: req, blockLimit: blockLimit}
	r.large.Add(firstSearchFlow+flowOfSearch(req), &fair.Task{Bytes: req.SizeVT(), Slice: read.metered(meter, read.slice), Drop: read.drop})
}

// flowOfSearch gives the same flow to searches of the same form, whatever values they look for. They tend to cost
// the same, and to come from the same program.
func flowOfSearch(req *api.Search) int {
	form := []byte{byte(req.Kind)}
	for _, c := range req.Conditions {
		form = append(append(form, c.Field...), byte(c.Operator))
	}
	return int(xxhash.Sum64(form) % flowsPerKind)
}

func (r *searchRead) slice() (cost time.Duration, done bool) {
	if r.search == nil {
		r.search = r.View.Search(r.req)
		r.search.BlockLimit = r.blockLimit
		r.search.Complete = r.showHolder
	}
	if r.search.NeedsIndex() {
		r.behind = !r.indexIsReady()
	} else {
		r.behind = r.Shard.LastChange() < r.change
	}
	r.behind = r.behind || r.search.NeedsStatistics() && !r.statisticsAreReady()
	if r.behind {
		return costOfWaiting, false
	}
	r.search.Overdue = r.overdue()
	if !r.search.Step() {
		return r.search.Cost(), false
	}
	return r.search.Cost() + sendAnswer(r.reply, r.answer()), true
}

func (r *searchRead) answer() *api.Response {
	if r.search.TooCostly() {
		return search.TooCostly()
	}
	return &api.Response{Result: &api.Response_Found{Found: r.search.Found()}}
}

func (r *searchRead) showHolder(item *api.Item) {
	if item.Job != nil && item.State == "CREATED" {
		item.Wait.Kind = "JOB"
		r.jobs.ShowHolders(item.Wait)
	}
}

// drop answers a search that has run out of time with what it has found, and where to go on.
func (r *searchRead) drop(why fair.Reason) {
	if why == fair.TimedOut && r.search != nil && r.search.Begun() && (!r.search.NeedsIndex() || r.View.Reflects(r.change)) {
		sendAnswer(r.reply, r.answer())
	} else {
		r.indexRead.drop(why)
	}
}
