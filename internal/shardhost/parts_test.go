package shardhost

import (
	"reflect"
	"time"
)

// The tests here drive a whole host, and expect these limits of its parts. Each has the same name there.
const (
	// Those of package admission.
	coldSlowdown, recheckEvery = 8, time.Second
	keptDryRuns, dryRunBurst   = 7, 3 * time.Second

	// Those of package sender.
	window, maxBundle, askAgainAfter = 2048, 32, 500 * time.Millisecond

	// Those of package scheduler.
	catchUpTime, firstTrials                    = time.Second, 8
	readAheadBy, readStep                       = 10 * time.Second, 50 * time.Millisecond
	earlyRowsPerStep, crowdedRowsPerStep        = 192, 96
	rowsPerRead, maxPendingReads, fewColdTimers = 32, 64, 8192
	sweepGroupsAhead, maxScheduleBytes          = 192, 1 << 20
	maxWaitingBytes, waiterOverhead             = 2 << 20, 1 << 10

	// Those of package leasing.
	limitFor, crowdedRate, leastOffered, maxUnwanted = 30 * time.Second, 1000, 128, 1024

	// Those of package query.
	costOfReplyByte, costOfReplyEvent = 5 * time.Nanosecond, 5 * time.Microsecond
)

// peek reads a private field of one of the host's parts, so that no package has to export its state for a test.
func peek(part any, path ...string) reflect.Value {
	field := reflect.ValueOf(part)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return field
}
