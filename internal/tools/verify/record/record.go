// Package record defines what a verification run writes down: everything that
// its clients sent and received, the faults, and what the cluster held at the
// end. A record is all that the checks may know.
package record

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Time is microseconds since the Unix epoch.
type Time int64

// Never is later than everything, and safe to add a duration to.
const Never Time = math.MaxInt64 / 2

var processStart = time.Now()

// Now follows the monotonic clock, so that a step of this machine's own clock
// cannot reorder a record.
func Now() Time { return At(processStart).Add(time.Since(processStart)) }

// ClockShift returns how far this machine's clock, by which local nodes go, has moved away from Now.
func ClockShift() time.Duration {
	now := time.Now()
	return At(now).Sub(At(processStart)) - now.Sub(processStart)
}

// At converts t.
func At(t time.Time) Time { return Time(t.UnixMicro()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

// UTC converts t.
func (t Time) UTC() time.Time { return time.UnixMicro(int64(t)).UTC() }

func (t Time) String() string {
	if t >= Never {
		return "never"
	}
	return t.UTC().Format("15:04:05.000000")
}

// Key is a key of the engine's. As in the API, its JSON is a string.
type Key uint64

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(k), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*k = Key(n)
	return err
}

// Run heads a record.
type Run struct {
	Seed  uint64
	Began Time
	// Skew is how far a right clock of a node may be from the recorder's.
	Skew time.Duration
}

// An Exchange is one HTTP request and its answer, as seen by the client.
type Exchange struct {
	// Node is the address under which the cluster lists the node that was asked.
	Node       string
	Sent, Done Time
	// Status is the HTTP status, NoAnswer or NotSent.
	Status int
	// Detail explains a status that is not a success.
	Detail string `json:",omitempty"`
}

// The statuses of exchanges that had no HTTP answer.
const (
	NoAnswer = 0
	NotSent  = -1
)

// OK reports whether the answer was a success.
func (e Exchange) OK() bool { return e.Status/100 == 2 }

// Refused reports whether the contract says that nothing was or will be stored.
func (e Exchange) Refused() bool { return e.Status == NotSent || e.Status == 503 || e.Status/100 == 4 }

// Conclusive reports whether the answer is about the request, not about the
// state of the cluster, so that sending it again is of no use.
func (e Exchange) Conclusive() bool { return e.OK() || e.Status/100 == 4 }

func (e Exchange) String() string {
	return fmt.Sprintf("[%s to %s via %s: %d %s]", e.Sent, e.Done, e.Node, e.Status, e.Detail)
}

// Op is a kind of write.
type Op string

// The kinds of write. Send is a message to an instance key, and Retry gives a
// failed job new retries.
const (
	Start    Op = "start"
	Publish  Op = "publish"
	Send     Op = "send"
	Signal   Op = "signal"
	Complete Op = "complete"
	Fail     Op = "fail"
	Retry    Op = "retry"
	Resolve  Op = "resolve"
	Cancel   Op = "cancel"
	Deploy   Op = "deploy"
	// Batch creates a batch operation, which modifies the instances of Process that have Box.
	Batch Op = "batch"
	// Modify restarts the wait of an instance, and Migrate moves the instance to Process.
	Modify  Op = "modify"
	Migrate Op = "migrate"
)

// A Request is one write, however often it is sent.
type Request struct {
	Op Op
	// Token is unique to the request and travels in its variables, so that its
	// effects can be traced without trusting the engine's handling of ids.
	Token string
	// ID is the request id, if there is one. It is sent as a header or a message
	// id, unless IDInVariables is set.
	ID            string `json:",omitempty"`
	IDInVariables bool   `json:",omitempty"`

	Process    string `json:",omitempty"`
	BusinessID string `json:",omitempty"`
	// Name is the name of a message or signal, or the signal or job type that a
	// started instance will use, or the signal that starts a deployed process.
	Name string `json:",omitempty"`
	// Message is the name of the message that starts a deployed process.
	Message string `json:",omitempty"`
	// Box is the correlation key of a message, or of a started instance's catches.
	Box string `json:",omitempty"`
	// Target is the instance, job or incident addressed.
	Target Key           `json:",omitempty"`
	TTL    time.Duration `json:",omitempty"`
	// Last marks a message that ends its taker's loop.
	Last bool `json:",omitempty"`
	// Delay and Due are the duration and the date for a started instance's timer.
	Delay time.Duration `json:",omitempty"`
	Due   Time          `json:",omitempty"`
	// Turns is how often a deployed process starts, every Delay from Due on.
	Turns int `json:",omitempty"`
	// Callee is the process of a started instance's innermost call.
	Callee string `json:",omitempty"`
	// LeaseToken is that of the lease for which a result is sent, if that was fenced.
	LeaseToken string `json:",omitempty"`
	// Retries is what a failed job has left.
	Retries int `json:",omitempty"`
	// Revision tells the deployments of one process apart.
	Revision int `json:",omitempty"`
}

// A Call is one sending of a request.
type Call struct {
	Request
	Exchange
	// Title and RetryAfter come with a refusal.
	Title      string `json:",omitempty"`
	RetryAfter bool   `json:",omitempty"`
	// Key is the instance, message or signal named by the answer.
	Key Key `json:",omitempty"`
	// Version is that of the process started or deployed.
	Version int `json:",omitempty"`
	// Definition is the key of the process deployed.
	Definition Key `json:",omitempty"`
	// Unreached lists the ids of the nodes that a deployment did not reach.
	Unreached []int `json:",omitempty"`
	// Lost means that the client hung up, or acted as if no answer had come.
	Lost bool `json:",omitempty"`
}

// Source is where a read was answered from.
type Source string

// The first two sources are linearizable, and the others are views.
const (
	FromJournal  Source = "journal"
	FromInstance Source = "instance"
	FromView     Source = "view"
	FromSearch   Source = "search"
)

// Linearizable reports whether answers from s must be up to date.
func (s Source) Linearizable() bool { return s == FromJournal || s == FromInstance }

// A Read is one look at one instance.
type Read struct {
	Exchange
	Source Source
	Key    Key
	// Version is the journal version answered; zero if the instance was not found.
	Version    int
	MinVersion int    `json:",omitempty"`
	State      string `json:",omitempty"`
	// From and Count delimit a page of a journal.
	From  int `json:",omitempty"`
	Count int `json:",omitempty"`
	// Digest sums up the page's events, or an instance's variables.
	Digest uint64 `json:",omitempty"`
	// Waits lists the elements at which an instance waits for a job, a timer, a
	// message, a signal or a person, sorted.
	Waits []string `json:",omitempty"`
}

// Answered reports whether the read says anything about the instance.
func (r *Read) Answered() bool { return r.OK() || r.Status == 404 }

// DigestVariables does not depend on the order of the variables.
func DigestVariables(variables map[string]json.RawMessage) (digest uint64) {
	for name, value := range variables {
		digest += xxhash.Sum64String(name + "=" + string(value))
	}
	return digest
}

// A Lease is one job handed to a worker.
type Lease struct {
	Exchange
	Job, Instance Key
	Timeout       time.Duration
	// Token is set if it is fenced. PerSecond is the limit that its type had throughout the poll, if any. Only one type has one.
	Token     string `json:",omitempty"`
	PerSecond int    `json:",omitempty"`
}

// A Layout is the cluster as one of its nodes described it.
type Layout struct {
	At             Time
	Nodes          []Node
	Shards         []Shard
	Catalog        []int  `json:"catalogReplicas"`
	CatalogGroup   int    `json:",omitempty"`
	CatalogArbiter int    `json:",omitempty"`
	Moves          []Move `json:",omitempty"`
	// Settled says that no shard moves, or is about to.
	Settled bool `json:",omitempty"`
}

// A Move is to replace a shard, or the catalog's group, by others.
type Move struct {
	From    Shard
	To      []Shard
	Catalog bool `json:",omitempty"`
}

// Groups returns all that a layout names of shards and of the catalog's groups. The latter have no keys.
func (l *Layout) Groups() []Shard {
	all := slices.Clone(l.Shards)
	if len(l.Catalog) > 0 {
		all = append(all, Shard{ID: l.CatalogGroup, Replicas: l.Catalog, Arbiter: l.CatalogArbiter, FirstKey: 1})
	}
	for _, move := range l.Moves {
		for _, s := range append(slices.Clip(move.To), move.From) {
			if move.Catalog {
				s.FirstKey = 1
				s.LastKey = 0
			}
			all = append(all, s)
		}
	}
	return all
}

// IsArbitrated reports whether every group has an arbiter.
func (l *Layout) IsArbitrated() bool {
	return len(l.Shards) > 0 && !slices.ContainsFunc(l.Groups(), func(s Shard) bool { return s.Arbiter == 0 })
}

// ID returns the id of the node at an address, or zero.
func (l *Layout) ID(address string) int {
	for _, n := range l.Nodes {
		if n.Address == address {
			return n.ID
		}
	}
	return 0
}

// Node is a member of a Layout.
type Node struct {
	ID                     int
	Address, Machine, Zone string
	// Gone says that the cluster has given the node up.
	Gone bool `json:",omitempty"`
}

// Shard is a shard of a Layout.
type Shard struct {
	ID, Leader        int
	Replicas          []int
	Arbiter           int `json:",omitempty"`
	FirstKey, LastKey Key
}

// Address returns the address of the node with the given id, if it is listed.
func (l *Layout) Address(id int) string {
	for _, n := range l.Nodes {
		if n.ID == id {
			return n.Address
		}
	}
	return ""
}

// A Recovery is a wait for one node's /readyz, with no fault in force.
type Recovery struct {
	Exchange
	Since Time
}

// An Event is an entry of a journal.
type Event struct {
	Version   int
	Type      string
	Time      Time
	Element   string          `json:",omitempty"`
	RequestID string          `json:",omitempty"`
	Variables json.RawMessage `json:",omitempty"`
	Local     bool            `json:",omitempty"`
	DueAt     Time            `json:",omitempty"`
	Key       Key             `json:",omitempty"`
	// Digest covers every byte of the event as it was received.
	Digest uint64
}

// An Instance is what the audit at the end of a run found under one key.
type Instance struct {
	Exchange
	Key     Key
	Process string
	// Shards lists the shards whose listings had the key.
	Shards []int
	Events []Event
}

// A Status is what was read of one published message, signal or batch operation. The last for each is final.
type Status struct {
	Exchange
	Op  Op
	Key Key
	// State, Final and Takers describe a message.
	State  string `json:",omitempty"`
	Final  bool   `json:",omitempty"`
	Takers []Key  `json:",omitempty"`
	// Complete and Delivered describe a signal, or a batch operation and the instances that it has changed.
	Complete  bool `json:",omitempty"`
	Delivered int  `json:",omitempty"`
	// Total is the least number of instances that a batch operation says it has to change.
	Total int `json:",omitempty"`
}

// An Audit ends a record. Without it the record is incomplete.
type Audit struct {
	Began, Ended Time
	// ClockShift is what the function of that name returned at the end.
	ClockShift time.Duration `json:",omitempty"`
	// FeedRead says that the change feed was followed to its end, after the journals were read.
	FeedRead bool `json:",omitempty"`
	// Abandoned says why the cluster could not be read back. The record then has no final journals.
	Abandoned string `json:",omitempty"`
}
