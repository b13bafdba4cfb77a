package frontend

import "github.com/millrace-io/millrace/internal/schema/keys"

var allSlots = keys.Range{Last: keys.Slots - 1}

// askOwners calls ask for each part of some slots that one shard owns, as far as this node knows, and calls done
// once all parts are answered. A shard may have split meanwhile, and then speaks only for the first slots of its
// part. So ask tells answered the first slot that is left, and the rest is asked for anew. It runs on the control loop.
func (c *core) askOwners(slots keys.Range, ask func(part keys.Range, answered func(rest uint32)), done func()) {
	// open counts the calls of divide that have yet to return: the first, and one for each part.
	open := 1
	var divide func(slots keys.Range)
	divide = func(slots keys.Range) {
		for slots.First <= slots.Last {
			part := keys.Range{First: slots.First, Last: min(slots.Last, c.Catalog.Map().Owner(slots.First).LastSlot)}
			slots.First = part.Last + 1
			open++
			ask(part, func(rest uint32) { divide(keys.Range{First: rest, Last: part.Last}) })
		}
		open--
		if open == 0 {
			done()
		}
	}
	divide(slots)
}
