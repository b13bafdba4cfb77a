package process

import "iter"

// keysOf yields the keys that the events of one kind have in some steps, without folding those.
func keysOf(kind eventKind, instanceKey uint64, steps []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var s step
		for journal := (reader{data: steps}); s.read(&journal, instanceKey); {
			for s.events.more() {
				e := event{kind: eventKind(s.events.below(len(eventKinds)))}
				s.events.uint() // This is its element.
				e.readFields(&s.events, position{instanceKey: instanceKey})
				if s.events.failed || e.kind == kind && e.key != 0 && !yield(e.key) {
					return
				}
			}
		}
	}
}

// ReceivedMessages yields the keys of the published messages that some steps have received.
func ReceivedMessages(instanceKey uint64, steps []byte) iter.Seq[uint64] {
	return keysOf(messageReceived, instanceKey, steps)
}
