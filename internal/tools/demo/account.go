package demo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/platform/nap"
)

const (
	readersAtOnce = 64
	readInterval  = 200 * time.Millisecond
	// settleLimit is how long the last shipments get to end. They need a sixth of it.
	settleLimit = 30 * time.Second
)

// The steps that a shipment takes, as its journal shows them.
const (
	untilCustoms = "INSTANCE_STARTED JOB_COMPLETED "
	detour       = "SIGNAL_RECEIVED JOB_COMPLETED "
	fromCustoms  = "MESSAGE_RECEIVED TIMER_FIRED TIMER_FIRED INSTANCE_COMPLETED"
)

var stepTypes = strings.Fields(untilCustoms + detour + fromCustoms)

// An Account is what the journals say became of the shipments.
type Account struct {
	Acknowledged   int      `json:"acknowledged"`
	Listed         int      `json:"listed"`
	Completed      int      `json:"completed"`
	Rerouted       int      `json:"rerouted"`
	TimersFired    int      `json:"timersFired"`
	TimerLateMaxMs int64    `json:"timerLateMaxMs"`
	Problems       []string `json:"problems,omitempty"`

	// example has the steps of one shipment that was rerouted.
	example     []client.Event
	exampleName string
}

func settle(ctx context.Context, c *client.Client, shipments []shipment) (Account, error) {
	journals := make([][]client.Event, len(shipments))
	deadline := time.Now().Add(settleLimit)
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(readersAtOnce)
	for i, s := range shipments {
		readers.Go(func() (err error) {
			journals[i], err = finalJournal(readCtx, c, s, deadline)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return Account{}, err
	}
	listed, err := countInstances(ctx, c)
	return newAccount(shipments, journals, listed), err
}

// finalJournal returns a journal when it has ended, or as it is at the deadline.
func finalJournal(ctx context.Context, c *client.Client, s shipment, deadline time.Time) ([]client.Event, error) {
	for {
		journal, err := c.Journal(ctx, s.key, 1, 0)
		if err != nil {
			return nil, fmt.Errorf("read the journal of %s: %w", s.trackingNumber, err)
		}
		ended := slices.ContainsFunc(journal.Events, func(e client.Event) bool { return e.Type == "INSTANCE_COMPLETED" })
		if ended || time.Now().After(deadline) {
			return journal.Events, nil
		}
		if !nap.For(ctx, readInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

func countInstances(ctx context.Context, c *client.Client) (count int, err error) {
	cluster, err := c.Cluster(ctx)
	for _, shard := range cluster.Shards {
		for after := int64(0); ; {
			keys, err := c.ShardInstances(ctx, shard.ID, after)
			if err != nil {
				return 0, err
			}
			if len(keys) == 0 {
				break
			}
			count = count + len(keys)
			after = keys[len(keys)-1]
		}
	}
	return count, err
}

func newAccount(shipments []shipment, journals [][]client.Event, listed int) Account {
	a := Account{Acknowledged: len(shipments), Listed: listed}
	for i, s := range shipments {
		if err := a.enter(s, journals[i]); err != nil {
			a.Problems = append(a.Problems, fmt.Sprintf("%s (instance %d): %v", s.trackingNumber, s.key, err))
		}
	}
	if a.Listed != a.Acknowledged {
		a.Problems = append(a.Problems, fmt.Sprintf("%d starts made %d instances", a.Acknowledged, a.Listed))
	}
	if a.Rerouted == 0 {
		a.Problems = append(a.Problems, "the closure of "+closedPort+" rerouted nothing")
	}
	return a
}

func (a *Account) enter(s shipment, journal []client.Event) error {
	var (
		steps []client.Event
		types []string
		due   time.Time
	)
	for i, e := range journal {
		switch {
		case e.Version != int64(i+1):
			return fmt.Errorf("version %d stands where %d should", e.Version, i+1)
		case e.Type == "TIMER_SCHEDULED":
			due = e.DueAt
		case e.Type == "TIMER_FIRED" && e.Time.Before(due):
			return fmt.Errorf("a timer fired %s early", due.Sub(e.Time))
		case e.Type == "TIMER_FIRED":
			a.TimersFired++
			a.TimerLateMaxMs = max(a.TimerLateMaxMs, e.Time.Sub(due).Milliseconds())
		}
		if slices.Contains(stepTypes, e.Type) {
			steps = append(steps, e)
			types = append(types, e.Type)
		}
	}
	switch path := strings.Join(types, " "); path {
	case untilCustoms + detour + fromCustoms:
		a.Rerouted++
		a.example = steps
		a.exampleName = s.trackingNumber
	case untilCustoms + fromCustoms:
	default:
		return fmt.Errorf("its journal reads %s", path)
	}
	a.Completed++
	return nil
}
