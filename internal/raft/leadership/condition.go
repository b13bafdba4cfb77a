package leadership

import (
	"encoding/binary"
	"time"
)

// A Condition is what a replica says about itself and its node with each Raft message.
type Condition struct {
	// Sync is how long a write to its log usually takes, and Delay the worst that its delay has lately been.
	Sync, Delay time.Duration
	// Work is that of the shards which its node leads, in each tick and for each of its cores.
	Work uint64
	Standing
	// Lead is what the group takes of its leader's node.
	Lead Lead
}

// perMille is the unit in which shares are sent.
const perMille = 1000

// Append adds the condition to a message.
func (c Condition) Append(message []byte) []byte {
	for _, field := range [...]uint64{
		uint64(c.Sync / time.Millisecond), uint64(c.Delay / time.Microsecond), c.Work, c.Weight, c.Power,
		uint64(c.Busy * perMille), uint64(c.HeldUp * perMille), c.Lead.Work, uint64(c.Lead.Busy * perMille),
	} {
		message = binary.AppendUvarint(message, field)
	}
	return message
}

// Decode reads what Append has written, and returns the rest of the message, or nil if it is cut short.
func (c *Condition) Decode(message []byte) (rest []byte) {
	var sync, delay, busy, heldUp, leadBusy uint64
	for _, field := range [...]*uint64{&sync, &delay, &c.Work, &c.Weight, &c.Power, &busy, &heldUp, &c.Lead.Work, &leadBusy} {
		value, n := binary.Uvarint(message)
		if n <= 0 {
			return nil
		}
		*field = value
		message = message[n:]
	}
	c.Sync = time.Duration(sync) * time.Millisecond
	c.Delay = time.Duration(delay) * time.Microsecond
	c.Busy = float64(busy) / perMille
	c.HeldUp = float64(heldUp) / perMille
	c.Lead.Busy = float64(leadBusy) / perMille
	return message
}
