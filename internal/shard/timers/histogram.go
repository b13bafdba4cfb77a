package timers

import (
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/model/cycle"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// The timer histogram is the part of Queues that says how much work is due when. It owns rows.TableTimerSample.
//
// The problem: the leader is to refuse starts whose timers would not fire in time, so it must know what is due at any
// moment, days ahead and for all processes together. A counter for each second would be one more write for
// every timer, and a split would leave it wrong.
//
// The invariant: one in 1<<sampleBits of the open timers, chosen by a hash, has a sample that stands for so many
// timers. It is a row that comes and goes with the timer's own, and belongs to the same instance.
//
// No command reads the samples. Only the leader does, before it logs a start; see shardhost/admission/hot_spots.go.
const (
	sampleBits = 5
	// PerSample is how many timers a sample stands for.
	PerSample = 1 << sampleBits
	// firingWork is the fixed cost of a timer, with what the meter does not see of it, such as the followers' part.
	firingWork = 850
	// Loading an instance takes one more unit for each weightPerWork of its weight.
	weightPerWork = 16
	// A cycle is counted for its occurrences within cycleSpan milliseconds, but for no more than maxSampledOccurrences.
	cycleSpan, maxSampledOccurrences = 6 * state.Second, 64
	// SoonWithin is in milliseconds; see state.TimerSample.
	SoonWithin = 30 * state.Second
)

func isSampled(inst *process.Instance, w *process.Wait) bool {
	return !w.Resumes() && state.IsSampled(keys.Block(inst.Key)+w.ID<<32, sampleBits)
}

func sampleKey(inst *process.Instance, w *process.Wait) rows.Key {
	return rows.In(rows.TableTimerSample).Time(queuedFor(inst, w)).Key(inst.Key).Number(w.ID)
}

func (tq *Queues) addSample(inst *process.Instance, w *process.Wait) {
	if !isSampled(inst, w) {
		return
	}
	// The timers of a wide instance load only their own pages.
	work := firingWork + inst.Weight()/weightPerWork/max(1, inst.Count(process.TimerWait))
	b := state.TimerSample{TimerSite: state.TimerSite{Definition: inst.FirstDefinition()}, Due: queuedFor(inst, w), Work: int64(work*tq.occurrences(w)) * PerSample}
	value := binary.BigEndian.AppendUint64(rows.NumberValue(b.Definition), uint64(b.Work))
	if prospect, element := inst.OutlookOf(w); prospect == process.AtDate || prospect == process.AfterDuration {
		b.Element = element
	}
	value = binary.AppendUvarint(value, uint64(b.Element))
	b.Soon = b.Due-tq.Meta.Now <= SoonWithin
	if b.Soon {
		value = append(value, 1)
	}
	tq.Rows.Insert(sampleKey(inst, w), value)
	tq.Effects.Sampled = append(tq.Effects.Sampled, b)
}

func (tq *Queues) removeSample(inst *process.Instance, w *process.Wait) {
	if isSampled(inst, w) {
		tq.Rows.Delete(sampleKey(inst, w))
	}
}

// occurrences returns how many firings a timer is counted for.
func (tq *Queues) occurrences(w *process.Wait) int {
	if !w.Repeats() || !w.StaysOpen() {
		return 1
	}
	c, _ := cycle.Parse(w.Name) // Cycle.String wrote this text, so it parses.
	count := 1
	for due := w.DueAt; count < maxSampledOccurrences; count++ {
		rest, next, ok := c.Next(due)
		tq.Meter.ChargeWork(c.SearchWork(due, next, ok))
		if !ok || next-w.DueAt > cycleSpan {
			break
		}
		c = rest
		due = next
	}
	return count
}

// VisitTimerSamples visits the timer samples from one time until before another, in order. It is for use between
// commits.
func (tq *Queues) VisitTimerSamples(from, before int64, visit func(state.TimerSample)) {
	if from >= before {
		return
	}
	tq.Rows.Unmetered.Scan(rows.In(rows.TableTimerSample).Time(from), rows.In(rows.TableTimerSample).Time(before), func(key, value []byte) bool {
		element, size := binary.Uvarint(value[16:])
		site := state.TimerSite{Definition: rows.Number(value), Element: int(element)}
		visit(state.TimerSample{TimerSite: site, Due: int64(rows.Number(key[1:])), Work: int64(rows.Number(value[8:])), Soon: len(value) > 16+size})
		return true
	})
}
