package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/millrace-io/millrace/internal/connect/broker"
)

var errNotAskedYet = errors.New("its Kafka cluster has not answered yet")

// A probe keeps asking which Kafka cluster some settings lead to. Their text cannot tell, since any of a cluster's brokers
// will do, under any of its names.
type probe struct {
	servers []string
	stop    context.CancelFunc
	answer  atomic.Pointer[clusterID]
}

// A clusterID is the last that was given, or else has why none was.
type clusterID struct {
	id  string
	err error
}

// identify fills in the clusters of the sources, and keeps probes for those that are live.
func (c *Consumers) identify(sources []*source) {
	probes := map[string]*probe{}
	for _, s := range sources {
		if !s.IsLive() || s.problem != nil {
			continue
		}
		connection := s.Connection()
		probes[connection] = cmp.Or(probes[connection], c.probes[connection])
		if probes[connection] == nil {
			probes[connection] = c.startProbe(s.Settings)
		}
		s.cluster = *probes[connection].answer.Load()
	}
	for connection, p := range c.probes {
		if probes[connection] == nil {
			p.stop()
		}
	}
	c.probes = probes
	for _, s := range sources {
		for _, p := range probes {
			if answer := p.answer.Load(); s.cluster.id == "" && slices.Equal(p.servers, s.Servers()) {
				s.cluster.id = answer.id
			}
		}
	}
}

func (c *Consumers) startProbe(settings broker.Settings) *probe {
	ctx, stop := context.WithCancel(context.Background())
	p := &probe{servers: settings.Servers(), stop: stop}
	p.answer.Store(&clusterID{err: errNotAskedYet})
	options, _ := settings.Options(c.Hosts.Check) // They have been checked.
	kafka, err := kgo.NewClient(append(options, kgo.WithContext(ctx))...)
	if err != nil {
		p.answer.Store(&clusterID{err: err})
		return p
	}
	c.running.Go(func() {
		defer kafka.Close()
		for again := true; again; again = pause(ctx, retryPause) {
			known := p.answer.Load()
			if answer := askForCluster(ctx, kafka); known.id == "" || answer.err == nil && answer.id != known.id {
				p.answer.Store(&answer)
				c.UpdateSoon()
			}
		}
	})
	return p
}

func askForCluster(ctx context.Context, kafka *kgo.Client) clusterID {
	ctx, cancel := context.WithTimeout(ctx, kafkaTimeout)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{}
	metadata, err := request.RequestWith(ctx, kafka)
	switch {
	case err != nil:
		return clusterID{err: fmt.Errorf("cannot reach Kafka: %w", err)}
	case metadata.ClusterID == nil || *metadata.ClusterID == "":
		return clusterID{id: "unnamed"}
	}
	return clusterID{id: *metadata.ClusterID}
}
