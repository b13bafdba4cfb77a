// Package consumer feeds the records of Kafka topics to the cluster: each once, and those of one key in order.
//
// A record's request id comes from its place in the topic, and a record is sent only once the one before it with
// the same key is acknowledged. So any number of consumers may send the same records, as after a crash or during a
// rebalance, and the cluster takes each once and in order. That rests on two things: the cluster must still remember
// the ids, and the record must be sent to the same process or message. A note beside the committed offset lets the
// next owner of a partition check both. See note.
package consumer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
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
	// DedupWindow is how long the cluster remembers request ids.
	DedupWindow time.Duration
	// AcceptRepeats goes on with records that may take effect a second time. It gains a partition that needs no operator,
	// and is off because it breaks exactly once. Turn it on for one run, after a partition has stopped and said so.
	// See journal/2027-01-08-connectors.md.
	AcceptRepeats bool
	// Refresh returns once Update has been told of all deployments that were acknowledged before.
	Refresh func(context.Context) error
}

// Consumers has a subscription for each topic and group that the deployed models name.
type Consumers struct {
	Config
	subscriptions map[string]*subscription
	running       sync.WaitGroup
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
	secrets      *guard.Use
	routes       atomic.Pointer[[]inbound.Route]
	stop         context.CancelFunc
	// missedTopic says that the topic has been seen not to exist, so all its records are newer than the subscription.
	missedTopic      atomic.Bool
	taken, unmatched prometheus.Counter
}

func (s *subscription) name() string {
	return s.secrets.MaskText(fmt.Sprintf("the topic %s in the group %s", s.topic, s.group))
}

// Update runs the subscriptions of the routes, which come newest first, and returns the routes' problems. Calls must not overlap.
func (c *Consumers) Update(routes []inbound.Route) (problems map[string]error) {
	problems = map[string]error{}
	wanted := map[string]*subscription{}
	routesOf := map[string][]inbound.Route{}
	var broken []inbound.Route
	for _, route := range routes {
		s, err := c.subscriptionOf(route)
		if err != nil {
			problems[route.String()] = err
			broken = append(broken, route)
			continue
		}
		identity := fmt.Sprintf("%q %q %q", s.Servers(), s.topic, s.group)
		wanted[identity] = cmp.Or(wanted[identity], s)
		routesOf[identity] = inbound.Join(routesOf[identity], route)
	}
	// The records for a broken element would be passed over by the others of its topic.
	maps.DeleteFunc(wanted, func(identity string, _ *subscription) bool { return sharesTopic(routesOf[identity], broken) })

	for identity, running := range c.subscriptions {
		if s := wanted[identity]; s != nil && s.Connection() == running.Connection() && s.AutoOffsetReset == running.AutoOffsetReset {
			wanted[identity] = running
		} else {
			running.stop()
		}
	}
	for identity, s := range wanted {
		s.routes.Store(new(routesOf[identity]))
		if s.stop == nil {
			var ctx context.Context
			ctx, s.stop = context.WithCancel(context.Background())
			c.running.Go(func() { s.run(ctx) })
		}
	}
	c.subscriptions = wanted
	return problems
}

func sharesTopic(routes, broken []inbound.Route) bool {
	return slices.ContainsFunc(broken, func(b inbound.Route) bool {
		return !b.Superseded && slices.ContainsFunc(routes, func(r inbound.Route) bool {
			return r.Definition.ProcessID == b.Definition.ProcessID && r.Source["topic.topicName"].Source == b.Source["topic.topicName"].Source
		})
	})
}

func (c *Consumers) subscriptionOf(route inbound.Route) (*subscription, error) {
	s := &subscription{Config: &c.Config, secrets: c.Secrets.Use()}
	s.taken = c.Board.Counter(connector.KafkaInbound, "taken")
	s.unmatched = c.Board.Counter(connector.KafkaInbound, "unmatched")
	err := cmp.Or(route.Problem, s.secrets.Constants(route.Source, &s.settings))
	if err == nil {
		_, err = s.Options(c.Hosts.Check)
	}
	s.topic = string(s.Topic.TopicName)
	s.group = s.Property("group.id", cmp.Or(s.GroupID, guard.Word("kafka-inbound-connector-"+route.Definition.ProcessID)))
	if err == nil && s.topic == c.DeadLetterTopic {
		s.Config = new(c.Config)
		s.DeadLetterTopic = "" // Its bad records would go round for ever.
	}
	return s, s.secrets.MaskError(err)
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
