package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// Counting subscribers.
//
// The problem: the shard of a name must judge its first signal before any shard has delivered one, so it
// needs the number of subscribers. An exact counter would be one more write for every wait.
//
// The steps:
//
//  1. A sample of the subscriptions, chosen by a hash, move Interest.drift when they open and close.
//  2. Once the drift is a good part of the last count, the shard counts its subscriptions again. Beyond
//     maxRecounted it trusts the drift instead.
//  3. It registers in the directory again, with the new number.
//
// The number is only ever used to predict a cost.
const (
	// One subscription in 1<<sampleBits is in the sample.
	sampleBits = 5
	// The drift must reach recountAfter, and one part in recountShare of the last count.
	recountAfter, recountShare = 128, 4
	maxRecounted               = 16 << 10
)

// isSampled picks one in 1<<bits of all numbers, evenly even among consecutive ones. It is Fibonacci hashing.
func isSampled(number uint64, bits int) bool { return number*0x9e3779b97f4a7c15>>(64-bits) == 0 }

// noteSubscription is told of a subscription that has opened, with a change of 1, or closed, with -1.
func (sw *signalWaits) noteSubscription(instance uint64, w *process.Wait, change int64) {
	if !isSampled(keys.Block(instance)+w.ID<<32, sampleBits) {
		return
	}
	interest := sw.interest(w.Name)
	interest.Drift += change << sampleBits
	sw.recountIfDrifted(w.Name, interest)
	sw.saveInterest(w.Name, interest)
}

// recountIfDrifted leaves it to the caller to save the interest.
func (sw *signalWaits) recountIfDrifted(name string, interest *record.Interest) {
	// The new envelope would replace the registration that the pending waits are waiting for.
	if !interest.Listening || interest.WantedFrom != 0 || max(interest.Drift, -interest.Drift) < max(recountAfter, interest.Subscriptions/recountShare) {
		return
	}
	if expected := interest.Subscriptions + interest.Drift; interest.Subscriptions >= maxRecounted && expected >= maxRecounted {
		interest.Subscribers = interest.Subscribers * expected / interest.Subscriptions
		interest.Subscriptions = expected
		interest.Drift = 0
	} else {
		sw.recount(name, interest)
	}
	sw.register(name, interest, nil)
}

// recount counts up to maxRecounted subscriptions. The rest of what was expected is left as drift.
func (sw *signalWaits) recount(name string, interest *record.Interest) {
	expected := interest.Subscriptions + interest.Drift
	interest.Subscriptions = 0
	interest.Subscribers = 0
	interest.Drift = 0
	var previous uint64
	subscriptions := rows.In(tableSignalSubscription).Text(name)
	sw.rows.Scan(subscriptions, subscriptions.End(), func(key, _ []byte) bool {
		interest.Subscriptions++
		if instance, _ := instanceAndWait(key); instance != previous {
			interest.Subscribers++
			previous = instance
		}
		return interest.Subscriptions < maxRecounted
	})
	if interest.Subscriptions == maxRecounted {
		interest.Drift = max(0, expected-maxRecounted)
	}
}
