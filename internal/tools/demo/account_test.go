package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
)

const (
	booked   = "INSTANCE_STARTED JOB_CREATED JOB_COMPLETED "
	diverted = "SIGNAL_RECEIVED JOB_CREATED JOB_COMPLETED "
	cleared  = "MESSAGE_RECEIVED TIMER_SCHEDULED TIMER_FIRED TIMER_SCHEDULED TIMER_FIRED INSTANCE_COMPLETED"
)

// journalOf has an event a second, and timers that fire 10 ms late.
func journalOf(types string) (events []client.Event) {
	for i, eventType := range strings.Fields(types) {
		at := time.Unix(int64(i), 0)
		events = append(events, client.Event{Version: int64(i + 1), Type: eventType, Time: at, DueAt: at.Add(990 * time.Millisecond)})
	}
	return events
}

func accountWith(journal []client.Event, listed int) Account {
	return newAccount([]shipment{{"KP-1", 1}, {"KP-2", 2}}, [][]client.Event{journalOf(booked + diverted + cleared), journal}, listed)
}

func TestAccountOfARightRun(t *testing.T) {
	a := accountWith(journalOf(booked+cleared), 2)
	require.Empty(t, a.Problems)
	require.Equal(t, []int{2, 1, 4, 10}, []int{a.Completed, a.Rerouted, a.TimersFired, int(a.TimerLateMaxMs)})
}

func TestAccountNamesEachProblem(t *testing.T) {
	gap := journalOf(booked + cleared)
	early := journalOf(booked + cleared)
	gap[2].Version++
	early[4].DueAt = early[5].Time.Add(time.Millisecond)
	for name, a := range map[string]Account{
		"never cleared":  accountWith(journalOf(booked), 2),
		"cleared twice":  accountWith(journalOf(booked+"MESSAGE_RECEIVED "+cleared), 2),
		"rerouted twice": accountWith(journalOf(booked+diverted+diverted+cleared), 2),
		"started twice":  accountWith(journalOf(booked+cleared), 3),
		"gap":            accountWith(gap, 2),
		"early timer":    accountWith(early, 2),
		"none rerouted":  newAccount([]shipment{{"KP-1", 1}}, [][]client.Event{journalOf(booked + cleared)}, 1),
	} {
		require.Len(t, a.Problems, 1, name)
	}
}
