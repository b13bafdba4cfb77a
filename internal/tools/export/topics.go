package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	brokersDefault = -1
	// watchEvery is how often a running export checks that its topic still keeps what it writes.
	watchEvery = 5 * time.Second
)

// A topicAdmin makes an export's two topics, and refuses those that would lose records.
type topicAdmin struct {
	*kadm.Client
	topic Topic
}

func newTopicAdmin(topic Topic) (topicAdmin, error) {
	c, err := kgo.NewClient(slices.Concat(topic.Options, []kgo.Opt{kgo.MetadataMinAge(restFor / 2)})...) // The answers are cached for that long.
	return topicAdmin{kadm.NewClient(c), topic}, err
}

// A description is what the brokers say of a topic.
type description struct {
	kadm.TopicDetail
	settings map[string]string
}

// describe returns nil if there is no such topic.
func (a topicAdmin) describe(ctx context.Context, name string) (*description, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionFor)
	defer cancel()
	listed, err := a.ListTopics(ctx, name)
	if err != nil || !listed.Has(name) {
		return nil, err
	}
	d := &description{listed[name], map[string]string{}}
	described, err := a.DescribeTopicConfigs(ctx, name)
	for _, topic := range described {
		err = cmp.Or(err, topic.Err)
		for _, setting := range topic.Configs {
			d.settings[setting.Key] = setting.MaybeValue()
		}
	}
	if err := cmp.Or(err, d.Err); err != nil {
		return nil, fmt.Errorf("cannot describe %s, which needs the rights Describe and DescribeConfigs on it: %w", name, err)
	}
	return d, nil
}

// ensure describes a topic, which it makes if there is none.
func (a topicAdmin) ensure(ctx context.Context, name string, partitions int32, settings map[string]*string) (*description, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionFor)
	defer cancel()
	d, err := a.describe(ctx, name)
	if d == nil && err == nil {
		_, err = a.CreateTopic(ctx, partitions, brokersDefault, settings, name)
	}
	if errors.Is(err, kerr.TopicAlreadyExists) {
		err = nil
	}
	for d == nil && err == nil { // The brokers hear of a new topic a moment later.
		sleep(ctx, restFor)
		d, err = a.describe(ctx, name)
	}
	return d, err
}

// prepare makes the topic of cursors, and returns the size of the largest batch that the events' topic takes, or will take.
func (a topicAdmin) prepare(ctx context.Context) (int32, error) {
	cursors, err := a.ensure(ctx, a.topic.cursors(), 1, map[string]*string{"cleanup.policy": new("compact"), "segment.bytes": new("16777216")})
	if err != nil {
		return 0, err
	}
	if cursors.settings["cleanup.policy"] != "compact" || len(cursors.Partitions) > 1 {
		return 0, finalError{fmt.Errorf("%s must have one partition and cleanup.policy=compact, or it would lose cursors", a.topic.cursors())}
	}
	events, err := a.describe(ctx, a.topic.Name)
	if events == nil {
		return largestRecord, err
	}
	limit, err := strconv.Atoi(events.settings["max.message.bytes"])
	return int32(min(limit, largestRecord)), err
}

// checkEvents returns the id of the events' topic. It makes that topic unless the export has begun. id is the one that it had then, if that is known.
func (a topicAdmin) checkEvents(ctx context.Context, hasBegun bool, id string) (_ string, err error) {
	var d *description
	if hasBegun {
		d, err = a.describe(ctx, a.topic.Name)
	} else {
		d, err = a.ensure(ctx, a.topic.Name, brokersDefault, map[string]*string{"cleanup.policy": new("delete"), "max.message.bytes": new(strconv.Itoa(largestRecord))})
	}
	if d == nil && err == nil {
		d, err = a.awaitOrMiss(ctx)
	}
	switch {
	case err != nil:
		return "", err
	case d == nil || id != "" && id != d.ID.String():
		return "", finalError{fmt.Errorf("the topic %s was deleted, with the events that had been exported: "+
			"to begin again with what the cluster has, use another --topic, or delete %s too", a.topic.Name, a.topic.cursors())}
	case strings.Contains(d.settings["cleanup.policy"], "compact"):
		return "", finalError{fmt.Errorf("the topic %s is compacted, so it would keep only the last event of each instance: "+
			"set its cleanup.policy to delete, or use another --topic", a.topic.Name)}
	}
	return d.ID.String(), nil
}

// awaitOrMiss asks once more for a topic that a broker does not know, since that broker may only be behind.
func (a topicAdmin) awaitOrMiss(ctx context.Context) (*description, error) {
	sleep(ctx, retryAfter)
	return a.describe(ctx, a.topic.Name)
}

// watchEvents runs until the events' topic is deleted or becomes compacted, or ctx ends. Outages are for the producer to notice.
func (a topicAdmin) watchEvents(ctx context.Context, id string) error {
	for sleep(ctx, watchEvery); ctx.Err() == nil; sleep(ctx, watchEvery) {
		if _, err := a.checkEvents(ctx, true, id); isPermanent(err) {
			return err
		}
	}
	return nil
}
