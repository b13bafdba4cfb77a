// Package consumer feeds the records of Kafka topics to the cluster: each once, and those of one key in order.
//
// A record's request id comes from its place in the topic, and a record is sent only once the one before it with
// the same key is acknowledged. So any number of consumers may send the same records, as after a crash or during a
// rebalance, and the cluster takes each once and in order. That rests on two things: the cluster must still remember
// the ids, and the record must be sent to the same process or message. A note beside the committed offset lets the
// next owner of a partition check the first, and see to the second. See note.
//
// A commit holds for the whole group. So a subscription runs only while it has every element that may want its records.
package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/broker"
	"github.com/millrace-io/millrace/internal/connect/guard"
	"github.com/millrace-io/millrace/internal/connect/health"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/connector"
)

// Config describes the consumers of one process.
type Config struct {
	Client  *client.Client
	Board   *health.Board
	Secrets guard.Secrets
	Hosts   guard.Hosts
	// DeadLetterTopic, if not empty, takes the bad records. Otherwise one stops its partition.
	DeadLetterTopic string
	// DedupWindows returns the cluster's, as of the last Refresh.
	DedupWindows func() client.DedupWindows
	// DedupWindow, unless zero, is the longest that is relied on.
	DedupWindow time.Duration
	// AcceptRepeats goes on with records that may take effect a second time. It gains a partition that needs no operator,
	// and is off because it breaks exactly once. Turn it on for one run, after a partition has stopped and said so.
	// See journal/2027-01-08-connectors.md.
	AcceptRepeats bool
	// NoteMiss is told of each input that an older version does not get although others do.
	NoteMiss func(r inbound.Route, input string, why error)
	// Refresh returns once Update has been told of all deployments that were acknowledged before.
	Refresh func(context.Context) error
	// Census returns once Update has been told of all versions that had instances before.
	Census func(context.Context) error
	// UpdateSoon asks for a call of Update, and does not wait for it.
	UpdateSoon func()
}

// Consumers has a subscription for each topic and group that the deployed models name.
type Consumers struct {
	Config
	subscriptions map[identity]*subscription
	// probes are by their connection.
	probes  map[string]*probe
	running sync.WaitGroup
}

// New returns consumers of nothing.
func New(config Config) *Consumers { return &Consumers{Config: config} }

// settings are those of the Kafka consumer's template.
type settings struct {
	broker.Settings
	GroupID, AutoOffsetReset guard.Word
}

// A subscription is one member of a consumer group. All the elements that name its topic and its group share it,
// since as separate members each would see only some of the records.
type subscription struct {
	*Config
	settings
	topic, group string
	// formerGroup, if not empty, is the name that an earlier release gave the group.
	formerGroup string
	secrets     *guard.Use
	// routes is nil once the subscription is to stop.
	routes atomic.Pointer[inbound.Routes]
	stop   context.CancelFunc
	// missedTopic says that the topic has been seen not to exist, so all its records are newer than the subscription.
	missedTopic      atomic.Bool
	taken, unmatched prometheus.Counter
}

func (s *subscription) name() string {
	return s.secrets.MaskText(fmt.Sprintf("the topic %s in the group %s", s.topic, s.group))
}

// An identity is a subscription as Kafka knows it.
type identity struct{ cluster, topic, group string }

// A source is a route and where its records come from, as far as that is known.
type source struct {
	inbound.Route
	*subscription
	cluster clusterID
	problem error
}

// trouble returns why the source cannot be consumed.
func (s *source) trouble() error { return cmp.Or(s.problem, s.cluster.err) }

// Update runs the subscriptions of the routes, which come by rank, and returns the routes' problems. Calls must not overlap.
func (c *Consumers) Update(routes []inbound.Route) (problems map[string]error) {
	var sources []*source
	for _, route := range routes {
		sources = append(sources, c.sourceOf(route))
	}
	c.identify(sources)
	problems = map[string]error{}
	wanted := map[identity]*subscription{}
	for _, s := range sources {
		switch id := (identity{s.cluster.id, s.topic, s.group}); {
		case !s.IsLive() || s.trouble() == errNotAskedYet:
		case s.trouble() != nil:
			problems[s.Route.String()] = s.secrets.MaskError(s.trouble())
		default:
			wanted[id] = cmp.Or(wanted[id], s.subscription)
		}
	}
	for id, s := range wanted {
		routes, missing := id.routesAmong(sources)
		s.routes.Store(routes)
		if missing != nil {
			delete(wanted, id)
		}
		if missing != nil && missing.trouble() != errNotAskedYet {
			problems["consuming "+s.name()] = fmt.Errorf("it waits until %s works, which may want the same records", missing.Route)
		}
	}
	c.replace(wanted)
	return problems
}

// routesAmong returns the routes of a subscription, or else a source without which it must not run.
func (id identity) routesAmong(sources []*source) (_ *inbound.Routes, missing *source) {
	var routes []inbound.Route
	for _, s := range sources {
		knowsTopic := s.topic != "" && guard.IsKnown(s.topic)
		route := s.Route
		route.Bystander = s.group != id.group && guard.IsKnown(s.group)
		isPlaced := knowsTopic && guard.IsKnown(s.group) && s.trouble() != errNotAskedYet
		switch {
		case knowsTopic && s.topic != id.topic, s.cluster.id != "" && s.cluster.id != id.cluster:
		case s.Problem != nil && s.Standing != inbound.Latest: // Nothing can mend it.
		// An older version needs no connection of its own. Its brokers or its password may be gone for good.
		case !route.Bystander && s.IsLive() && (!isPlaced || s.Standing == inbound.Latest && s.trouble() != nil):
			return nil, s
		case knowsTopic && s.Problem == nil:
			routes = append(routes, route)
		}
	}
	return inbound.Gather(routes), nil
}

// replace keeps the subscriptions that need only other routes, and stops or starts the rest.
func (c *Consumers) replace(wanted map[identity]*subscription) {
	for id, running := range c.subscriptions {
		if s := wanted[id]; s != nil && s.Connection() == running.Connection() && s.AutoOffsetReset == running.AutoOffsetReset {
			running.routes.Store(s.routes.Load())
			wanted[id] = running
		} else {
			running.routes.Store(nil)
			running.stop()
		}
	}
	for _, s := range wanted {
		if s.stop == nil {
			s.taken = c.Board.Counter(connector.KafkaInbound, "taken")
			s.unmatched = c.Board.Counter(connector.KafkaInbound, "unmatched")
			var ctx context.Context
			ctx, s.stop = context.WithCancel(context.Background())
			c.running.Go(func() { s.run(ctx) })
		}
	}
	c.subscriptions = wanted
}

func (c *Consumers) sourceOf(route inbound.Route) *source {
	s := &source{Route: route, subscription: &subscription{Config: &c.Config, secrets: c.Secrets.Use()}}
	s.problem = cmp.Or(route.Problem, s.secrets.Constants(route.Source, &s.settings))
	if s.problem == nil && route.IsLive() {
		_, s.problem = s.Options(c.Hosts.Check)
	}
	s.topic = string(s.Topic.TopicName)
	if s.problem == nil && s.topic == "" {
		s.problem = errors.New("the topic's name is empty: give one")
	}
	s.group = s.Property("group.id", s.GroupID)
	if shared := "kafka-inbound-connector-" + route.Definition.ProcessID; s.group == "" {
		s.group = c.ofTenant(shared)
		if s.group != shared {
			s.formerGroup = shared
		}
	}
	if s.topic == c.DeadLetterTopic {
		s.Config = new(c.Config)
		s.DeadLetterTopic = "" // Its bad records would go round for ever.
	}
	return s
}

// Close returns once all subscriptions have committed what they can and left their groups.
func (c *Consumers) Close() {
	c.Update(nil)
	c.running.Wait()
}

// pause reports whether it was not cut short.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
