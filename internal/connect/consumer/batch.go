package consumer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/connect/broker"
	"github.com/millrace-io/millrace/internal/connect/inbound"
	"github.com/millrace-io/millrace/internal/model/connector"
)

const (
	// A batch ends at so many records, or so many bytes of variables.
	batchRecords, batchBytes = 2048, 1 << 20
	// attemptFor is how long a write is repeated before its partition reports a problem.
	attemptFor = 10 * time.Second
)

// pass sends a batch from the head of the queue, as far as that goes, and removes what is done.
func (p *partition) pass(head []*entry) error {
	routes := *p.routes.Load()
	p.next = head[0].Offset
	p.closeNote(head)
	batch, err := p.plan(head, routes)
	if len(batch) == 0 {
		return cmp.Or(p.commit(p.waiting), err)
	}
	if p.note.SendingUpTo == 0 {
		for _, e := range batch { // Offsets go back where Kafka has lost records.
			p.note.SendingUpTo = max(p.note.SendingUpTo, e.Offset+1)
		}
		p.note.Since = time.Now().UTC().Truncate(time.Millisecond)
		p.note.Starts = startsOf(routes)
	}
	err = p.commit(p.waiting)
	for _, wave := range waves(batch) {
		if err == nil && p.stopping.Err() == nil {
			err = p.sendAll(wave, routes)
		}
	}
	p.settle(head)
	if err != nil {
		_ = p.commit(p.waiting) // If this fails, so does the next pass.
	}
	return err
}

// plan returns the batch: the entries that one note is to cover, up to one that stops the partition.
func (p *partition) plan(head []*entry, routes []inbound.Route) (batch []*entry, stoppedBy error) {
	var bytes int
	starts := startsOf(routes)
	startsHaveChanged := p.note.Starts != "" && starts != "" && p.note.Starts != starts
	for i, e := range head {
		if bytes > batchBytes || p.note.SendingUpTo != 0 && e.Offset >= p.note.SendingUpTo {
			return head[:i], nil
		}
		// What may have been stored is repeated as it was, whatever has been deployed since.
		if !e.done && (e.sentSince.IsZero() || e.writes == nil) {
			if !e.sentSince.IsZero() && startsHaveChanged && !p.AcceptRepeats {
				return head[:i], p.mayRepeat(e, "and a deployment has since changed what it starts")
			}
			e.writes, e.bad = inbound.Plan(routes, &recordInput{Record: e.Record}, requestID(p.topicID, e.Record))
		}
		if !e.done && e.bad != nil && p.DeadLetterTopic == "" {
			return head[:i], stoppedAt(e, e.bad)
		}
		for _, w := range e.writes {
			bytes += len(w.Variables)
		}
	}
	return head, nil
}

func stoppedAt(e *entry, why error) error {
	return fmt.Errorf("it is stopped at offset %d, until a deployment suits that record or there is a --dead-letter-topic: %w", e.Offset, why)
}

func (p *partition) mayRepeat(e *entry, why string) error {
	return fmt.Errorf("it is stopped at offset %d, which may have taken effect at %s, %s. To go on, run once with --accept-repeats, "+
		"and look for doubles among the offsets before %d", e.Offset, e.sentSince.Format(time.RFC3339), why, p.note.SendingUpTo)
}

// waves divides what is not done, so that an entry comes in a later wave than the one before it with the same key.
// That goes for its key in Kafka and for its correlation keys.
func waves(batch []*entry) (waves [][]*entry) {
	// These have the first wave in which a key is free.
	byKey := make(map[string]int, len(batch))
	byCorrelation := map[string]int{}
	for _, e := range batch {
		if e.done {
			continue
		}
		wave := byKey[string(e.Key)]
		for _, w := range e.writes {
			wave = max(wave, byCorrelation[w.CorrelationKey])
		}
		if len(e.Key) > 0 {
			byKey[string(e.Key)] = wave + 1
		}
		for _, w := range e.writes {
			if w.CorrelationKey != "" {
				byCorrelation[w.CorrelationKey] = wave + 1
			}
		}
		if wave == len(waves) {
			waves = append(waves, nil)
		}
		waves[wave] = append(waves[wave], e)
	}
	return waves
}

// sendAll sends a wave at once, and returns the failure of its first entry that is not done.
func (p *partition) sendAll(wave []*entry, routes []inbound.Route) error {
	ctx, cancel := context.WithTimeout(p.waiting, attemptFor)
	defer cancel()
	// A refusal may be due to a version that was deployed a moment ago, and then the record is not to blame.
	routesAreLatest := sync.OnceValue(func() bool { return p.Refresh(ctx) == nil && slices.Equal(routes, *p.routes.Load()) })
	failures := make([]error, len(wave))
	var sending sync.WaitGroup
	for i, e := range wave {
		p.writing <- struct{}{}
		sending.Go(func() {
			defer func() { <-p.writing }()
			failures[i] = p.send(ctx, e, routesAreLatest)
			e.done = failures[i] == nil
		})
	}
	sending.Wait()
	return cmp.Or(failures...)
}

func (p *partition) send(ctx context.Context, e *entry, routesAreLatest func() bool) error {
	if e.bad != nil {
		return p.bury(ctx, e, e.bad)
	}
	attempt := ctx
	if !e.sentSince.IsZero() {
		if time.Since(e.sentSince) > p.trustedWindow() && !p.AcceptRepeats {
			return p.mayRepeat(e, "and the cluster may have forgotten its request id")
		}
		attempt = client.InDoubt(ctx)
	}
	began := time.Now()
	for i, w := range e.writes {
		_, err := w.Send(attempt, p.Client)
		if err == nil {
			continue
		}
		if e.sentSince.IsZero() && (i > 0 || client.OutcomeOf(err) == client.Unknown) {
			e.sentSince = began
		}
		if refusal, ok := errors.AsType[*client.Error](err); ok && inbound.IsBad(err) {
			e.writes = nil
			why := fmt.Errorf("%s: %s", refusal.Code, refusal.Detail)
			if p.DeadLetterTopic != "" && routesAreLatest() {
				return p.bury(ctx, e, why)
			}
			return stoppedAt(e, why)
		}
		return fmt.Errorf("the cluster has not taken offset %d yet: %w", e.Offset, err)
	}
	if len(e.writes) == 0 {
		p.unmatched.Inc()
	} else {
		p.taken.Inc()
	}
	return nil
}

// trustedWindow leaves room for an attempt, and for the clocks of two connectors and a shard to differ.
func (p *partition) trustedWindow() time.Duration {
	return p.DedupWindow - min(p.DedupWindow/2, 10*time.Minute)
}

func (p *partition) bury(ctx context.Context, e *entry, why error) error {
	reason := p.secrets.MaskText(why.Error())
	if err := broker.Produce(ctx, p.side, deadLetter(e.Record, p.DeadLetterTopic, reason)); err != nil {
		return fmt.Errorf("offset %d is bad, and cannot be written to the dead-letter topic: %w", e.Offset, err)
	}
	p.Board.Warn("a bad record went to the dead-letter topic", "of", p.name(), "offset", e.Offset, "why", reason)
	p.Board.Counter(connector.KafkaInbound, "dead letter").Inc()
	return nil
}

// settle moves the offset past the entries at the head that are done.
func (p *partition) settle(head []*entry) {
	count := 0
	for ; count < len(head) && head[count].done; count++ {
		p.next = head[count].Offset + 1
		p.epoch = head[count].LeaderEpoch
	}
	p.closeNote(head[count:])
	p.dequeue(count)
}

// closeNote ends the note once nothing that it covers can have taken effect and come again. So a partition that is
// stopped or refused for days, with nothing sent beyond that place, needs no operator afterwards.
func (p *partition) closeNote(rest []*entry) {
	isTouched := func(e *entry) bool { return e.done || !e.sentSince.IsZero() }
	if p.next >= p.note.SendingUpTo || p.next >= p.inherited.SendingUpTo && !slices.ContainsFunc(rest, isTouched) {
		p.note = note{Topic: p.note.Topic, Partitions: p.note.Partitions}
	}
}
