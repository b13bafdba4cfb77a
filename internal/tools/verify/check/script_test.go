package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A script builds a record by hand. Its times are milliseconds into the run.
type script struct{ *record.Record }

const auditAt = 200_000

func at(ms int) record.Time {
	return record.At(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)).Add(time.Duration(ms) * time.Millisecond)
}

func exchange(sent, status int) record.Exchange {
	return record.Exchange{Node: "a", Sent: at(sent), Done: at(sent + 10), Status: status}
}

// newScript has five nodes and two shards, of the keys 1 to 1000 and 1001 to 2000.
func newScript() script {
	layout := &record.Layout{At: at(0), Shards: []record.Shard{
		{ID: 1, Leader: 1, Replicas: []int{1, 2, 3}, FirstKey: 1, LastKey: 1000},
		{ID: 2, Leader: 4, Replicas: []int{3, 4, 5}, FirstKey: 1001, LastKey: 2000},
	}}
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		layout.Nodes = append(layout.Nodes, record.Node{ID: i + 1, Address: name, Machine: name, Zone: name})
	}
	return script{&record.Record{
		Run: record.Run{Began: at(0)}, Layouts: []*record.Layout{layout},
		Audit: record.Audit{Began: at(auditAt), Ended: at(auditAt + 1000)},
	}}
}

// send records a call that takes 10 ms. The request's id is its token, unless it has another.
func (s script) send(sent int, token string, r record.Request, status int, key record.Key) *record.Call {
	r.Token = token
	if r.ID == "" {
		r.ID = token
	}
	c := &record.Call{Request: r, Exchange: exchange(sent, status), Key: key}
	s.Calls = append(s.Calls, c)
	return c
}

func (s script) repeat(sent int, token string, status int, key record.Key) *record.Call {
	return s.send(sent, token, s.call(token).Request, status, key)
}

// start records an acknowledged start, whose token is "start" and the key, and its first event.
func (s script) start(sent int, key record.Key, process string, r record.Request) *record.Call {
	r.Op = record.Start
	r.Process = process
	token := fmt.Sprint("start", key)
	s.create(sent+5, key, process, token)
	return s.send(sent, token, r, 200, key)
}

func (s script) create(stamp int, key record.Key, process, token string) {
	s.Instances = append(s.Instances, &record.Instance{Exchange: exchange(auditAt, 200), Key: key, Process: process, Shards: []int{int(key-1)/1000 + 1}})
	s.log(stamp, key, record.InstanceStarted, "start", token)
	s.read(auditAt, key, record.FromView, 0).Status = 504 // Replaced by finish.
}

// log appends an event, caused by the request with the given token, if any.
func (s script) log(stamp int, key record.Key, eventType, element, token string) *record.Event {
	in := s.instance(key)
	e := record.Event{Version: len(in.Events) + 1, Type: eventType, Time: at(stamp), Element: element, RequestID: token}
	e.Digest = uint64(e.Version)
	if token != "" {
		e.Variables = json.RawMessage(fmt.Sprintf(`{"token":%q}`, token))
	}
	in.Events = append(in.Events, e)
	return &in.Events[e.Version-1]
}

func (s script) read(sent int, key record.Key, source record.Source, version int) *record.Read {
	read := &record.Read{Exchange: exchange(sent, 200), Source: source, Key: key, Version: version, State: "ACTIVE"}
	s.Reads = append(s.Reads, read)
	return read
}

func (s script) lease(sent int, key, job record.Key) *record.Lease {
	lease := &record.Lease{Exchange: exchange(sent, 200), Job: job, Instance: key, Timeout: 3 * time.Second}
	s.Leases = append(s.Leases, lease)
	return lease
}

func (s script) fault(from, until int, kind record.Kind, nodes ...string) *record.Fault {
	f := &record.Fault{From: at(from).UTC(), Until: at(until).UTC(), Kind: kind, Nodes: nodes}
	s.Faults = append(s.Faults, f)
	return f
}

// finish gives each instance the view that an audit would have read.
func (s script) finish() script {
	for _, in := range s.Instances {
		view := s.readAt(auditAt, in.Key)
		view.Status = 200
		view.Version = len(in.Events)
		view.MinVersion = len(in.Events)
		view.State = newInstance(in).stateAt(view.Version)
	}
	return s
}

func find[T any](all []*T, match func(*T) bool) *T { return all[slices.IndexFunc(all, match)] }

func (s script) call(token string) *record.Call {
	return find(s.Calls, func(c *record.Call) bool { return c.Token == token })
}

func (s script) instance(key record.Key) *record.Instance {
	return find(s.Instances, func(in *record.Instance) bool { return in.Key == key })
}

func (s script) event(key record.Key, version int) *record.Event {
	return &s.instance(key).Events[version-1]
}

func (s script) readAt(sent int, key record.Key) *record.Read {
	return find(s.Reads, func(read *record.Read) bool { return read.Key == key && read.Sent == at(sent) })
}

func (s script) status(key record.Key) *record.Status {
	return find(s.Statuses, func(status *record.Status) bool { return status.Key == key })
}

// truncate drops an instance's events from a version on.
func (s script) truncate(key record.Key, from int) {
	s.instance(key).Events = s.instance(key).Events[:from-1]
}

// recause makes an event that of another request.
func (s script) recause(key record.Key, version int, token string) {
	e := s.event(key, version)
	e.RequestID = token
	e.Variables = json.RawMessage(fmt.Sprintf(`{"token":%q}`, token))
}

// clean is a run of a correct engine in which every rule has a case.
func clean() script {
	s := newScript()
	s.errand()
	s.businessIDs()
	s.batch()
	s.letters()
	s.directMessages()
	s.summons()
	s.signals()
	s.relays()
	s.flood()
	s.deployments()
	s.backOff()
	s.calls()
	s.cycles()
	s.signalStarts()
	s.surveys()
	s.fault(100_000, 101_000, record.Wipe, "a")
	s.read(102_000, 10, record.FromJournal, 6)
	s.Recoveries = []*record.Recovery{{Exchange: exchange(110_000, 200), Since: at(109_000)}}
	s.aimed()
	s.chain()
	s.repairs()
	s.feed()
	return s.finish()
}

// errand is instance 10: a job, leased twice and completed twice, then a timer of 2 s.
func (s script) errand() {
	s.start(1000, 10, "errand", record.Request{BusinessID: "parcel", Delay: 2 * time.Second})
	s.repeat(1100, "start10", 200, 10)
	s.send(1200, "impostor", s.call("start10").Request, 422, 0)
	s.log(1005, 10, record.JobCreated, "work", "").Key = 11
	s.lease(1300, 10, 11).Token = "first"
	s.lease(4400, 10, 11).PerSecond = 1
	s.send(4600, "fenced", record.Request{Op: record.Complete, Target: 11, LeaseToken: "first"}, 409, 0)
	page := s.read(1400, 10, record.FromJournal, 2)
	page.From = 1
	page.Count = 2
	page.Digest = 3
	s.read(1500, 10, record.FromView, 2)
	s.read(1600, 10, record.FromSearch, 2)
	s.send(5000, "result", record.Request{Op: record.Complete, Target: 11}, 204, 0)
	s.send(5002, "rival", record.Request{Op: record.Complete, Target: 11}, 404, 0)
	s.log(5005, 10, record.JobCompleted, "work", "result").Key = 11
	s.log(5005, 10, record.TimerScheduled, "delay", "").DueAt = at(7005)
	state := s.read(6000, 10, record.FromInstance, 4)
	state.Waits = []string{"delay"}
	state.Digest = record.DigestVariables(map[string]json.RawMessage{"token": []byte(`"result"`)})
	s.log(7010, 10, record.TimerFired, "delay", "")
	s.log(7010, 10, record.InstanceCompleted, "", "")
}

// backOff has the job of instance 12 fail, and be handed out again a second later.
func (s script) backOff() {
	s.start(120_000, 12, "errand", record.Request{})
	s.log(120_005, 12, record.JobCreated, "work", "").Key = 13
	s.send(120_100, "failed", record.Request{Op: record.Fail, Target: 13}, 204, 0)
	s.log(120_105, 12, record.JobFailed, "work", "failed").Key = 13
	pause := s.log(120_105, 12, record.JobBackOffStarted, "work", "")
	pause.Key = 13
	pause.DueAt = at(121_105)
	s.read(120_200, 12, record.FromJournal, 4)
	s.lease(121_200, 12, 13)
	s.send(121_300, "retried", record.Request{Op: record.Complete, Target: 13}, 204, 0)
	s.log(121_305, 12, record.JobCompleted, "work", "retried").Key = 13
}

// businessIDs has instance 20 hold an id until it is cancelled, and 21 after that.
func (s script) businessIDs() {
	r := s.start(10_000, 20, "sentry", record.Request{BusinessID: "contended"}).Request
	r.ID = ""
	s.send(10_100, "conflict", r, 409, 20)
	s.send(10_200, "cancel", record.Request{Op: record.Cancel, Target: 20}, 204, 0)
	s.log(10_205, 20, record.InstanceTerminated, "", "cancel")
	s.start(10_300, 21, "sentry", r)
}

func (s script) publish(sent int, token, name, box string, ttl time.Duration, key record.Key, state string, receivers ...record.Key) {
	s.send(sent, token, record.Request{Op: record.Publish, Name: name, Box: box, TTL: ttl}, 200, key)
	s.Statuses = append(s.Statuses, &record.Status{Exchange: exchange(auditAt, 200), Op: record.Publish, Key: key, State: state, Takers: receivers})
}

// letters has instance 30 come too late for one message and take two, while 31 waits in vain.
func (s script) letters() {
	s.publish(19_000, "stale", "mail", "box", 0, 39, "EXPIRED")
	for _, key := range []record.Key{30, 31} {
		s.start(20_000, key, "inbox", record.Request{Box: "box"})
		s.log(20_005, key, record.MessageWaitOpened, "receive", "")
		s.read(20_050, key, record.FromJournal, 2)
	}
	for i, token := range []string{"first", "second"} {
		s.publish(20_100+100*i, token, "mail", "box", time.Hour, record.Key(37+i), "DELIVERED", 30)
		s.log(20_105+100*i, 30, record.MessageReceived, "receive", token)
		s.log(20_105+100*i, 30, record.MessageWaitOpened, "receive", "")
	}
}

// directMessages has instance 40 take one, and refuse another once it has ended.
// Instance 41 keeps one until it reaches its catch.
func (s script) directMessages() {
	s.start(30_000, 40, "inbox", record.Request{})
	s.log(30_005, 40, record.MessageWaitOpened, "receive", "")
	s.send(30_100, "direct", record.Request{Op: record.Send, Target: 40}, 204, 0)
	s.log(30_105, 40, record.MessageReceived, "receive", "direct")
	s.log(30_105, 40, record.InstanceCompleted, "", "")
	s.read(30_150, 40, record.FromJournal, 4)
	s.start(31_000, 41, "late-inbox", record.Request{Delay: 995 * time.Millisecond})
	s.log(31_005, 41, record.TimerScheduled, "delay", "").DueAt = at(32_000)
	s.send(31_100, "early", record.Request{Op: record.Send, Target: 41}, 204, 0)
	s.log(31_105, 41, record.MessageReceived, "", "early")
	s.log(32_000, 41, record.TimerFired, "delay", "")
	s.log(32_000, 41, record.MessageWaitOpened, "receive", "")
	s.log(32_000, 41, record.MessageConsumed, "receive", "")
	s.send(30_200, "too late", record.Request{Op: record.Send, Target: 40}, 404, 0)
}

// summons has two messages of one key start instances 50 and 51, one after the other.
func (s script) summons() {
	for i, token := range []string{"summons1", "summons2"} {
		key := record.Key(50 + i)
		sent := 40_000 + 1000*i
		s.publish(sent, token, record.StartMessage, "key", time.Hour, key+5, "DELIVERED", key)
		s.create(sent+5, key, "summoned", "")
		s.log(sent+5, key, record.MessageReceived, "start", token)
		s.read(sent+100, key, record.FromJournal, 2)
		s.log(sent+500, key, record.InstanceCompleted, "", "")
		s.read(sent+600, key, record.FromJournal, 3)
	}
}

func (s script) signal(sent int, token string, status int, key record.Key, delivered int) {
	s.send(sent, token, record.Request{Op: record.Signal, Name: "storm"}, status, key)
	s.Statuses = append(s.Statuses, &record.Status{Exchange: exchange(auditAt, 200), Op: record.Signal, Key: key, Complete: true, Delivered: delivered})
}

// signals has instance 1060 hear a signal before it is cancelled, and 1061 come
// too late for it. Another is sent while their shard is down, and reaches 62 and 63
// but not 1062.
func (s script) signals() {
	s.start(50_000, 1060, "bystander", record.Request{Name: "storm"})
	s.log(50_005, 1060, record.SignalWaitOpened, record.Aside, "")
	s.signal(50_100, "signal", 200, 69, 1)
	s.log(50_120, 1060, record.SignalReceived, record.Aside, "signal")
	s.send(50_200, "dismiss", record.Request{Op: record.Cancel, Target: 1060}, 204, 0)
	s.log(50_205, 1060, record.InstanceTerminated, "", "dismiss")
	s.start(50_300, 1061, "echo", record.Request{Name: "storm"})
	s.log(50_305, 1061, record.SignalWaitOpened, "listen", "")
	s.fault(60_000, 70_000, record.Pause, "d", "e")
	s.start(52_000, 1062, "echo", record.Request{Name: "storm"})
	s.log(52_005, 1062, record.SignalWaitOpened, "listen", "")
	s.signal(62_000, "in the dark", 504, 68, 2)
	for _, key := range []record.Key{62, 63} {
		s.start(51_000, key, "echo", record.Request{Name: "storm"})
		s.log(51_005, key, record.SignalWaitOpened, "listen", "")
		s.log(62_020, key, record.SignalReceived, "listen", "in the dark")
	}
}

// relays has a published message lead instance 64 to a signal wait, and the signal
// lead it to another, each sent as soon as the last was acknowledged.
func (s script) relays() {
	s.start(55_000, 64, "relay", record.Request{Name: "dawn", Box: "relay"})
	s.log(55_005, 64, record.MessageWaitOpened, "receive", "")
	s.read(55_050, 64, record.FromJournal, 2)
	s.publish(55_100, "wake", "mail", "relay", time.Hour, 65, "DELIVERED", 64)
	s.log(55_105, 64, record.MessageReceived, "receive", "wake")
	for i, element := range []string{"listen", record.Encore} {
		sent := 55_120 + 20*i
		s.log(sent-15, 64, record.SignalWaitOpened, element, "")
		s.signal(sent, element, 200, record.Key(164+i), 1)
		s.call(element).Name = []string{"dawn", "dawn" + record.Encore}[i]
		s.log(sent+5, 64, record.SignalReceived, element, element)
	}
}

// flood accepts instance 70, sheds another start and lets a message through.
func (s script) flood() {
	s.fault(80_000, 81_000, record.Flood)
	s.start(80_100, 70, "blip", record.Request{})
	shed := s.send(80_200, "shed", record.Request{Op: record.Start, Process: "blip"}, 503, 0)
	shed.Title = exhausted
	shed.RetryAfter = true
	s.publish(80_300, "through", "mail", "nobody", time.Hour, 79, "BUFFERED")
}

// deployments starts instance 80 on the second version of its process.
func (s script) deployments() {
	for version := 1; version <= 2; version++ {
		s.send(90_000+100*version, fmt.Sprint("deploy", version), record.Request{Op: record.Deploy, Process: "revised", Revision: version}, 200, 0).Version = version
	}
	s.start(91_000, 80, "revised", record.Request{}).Version = 2
	s.log(91_005, 80, "ELEMENT_COMPLETED", record.RevisionElement+"2", "")
}
