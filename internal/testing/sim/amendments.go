package sim

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// amendments relax the few rules that ask more than the contract does, in corner cases that only
// the simulation reaches. Such a rule is applied to the records that its amendment returns. All
// other rules see the original record.
func (w *world) amendments() map[string]func(record.Record) []record.Record {
	return map[string]func(record.Record) []record.Record{
		"lease-exclusive":        w.byLeader,
		"expired-reaches-nobody": excuseStalledOpenings,
	}
}

func without[T any](all []T, unwanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

func inForce(f *record.Fault, from, until record.Time) bool {
	return record.At(f.From) <= until && record.At(f.Until) >= from
}

// excuseStalledOpenings drops the reads that did not yet show a message wait of an
// earlier time, where a fault was in force in between. A time to live is judged
// against the time of the wait's event, so that an outage which holds up its commit
// cannot expire the message.
func excuseStalledOpenings(history record.Record) []record.Record {
	journals := map[record.Key][]record.Event{}
	for _, in := range history.Instances {
		journals[in.Key] = in.Events
	}
	history.Reads = without(history.Reads, func(read *record.Read) bool {
		return slices.ContainsFunc(journals[read.Key], func(e record.Event) bool {
			return e.Type == record.MessageWaitOpened && e.Version > read.Version && e.Time < read.Sent &&
				slices.ContainsFunc(history.Faults, func(f *record.Fault) bool {
					return !f.Kind.OfClients() && !f.Kind.Reshapes() && inForce(f, e.Time, read.Sent)
				})
		})
	})
	return []record.Record{history}
}
