package process

import "iter"

// A DefinitionRange is the versions of a journal that were written under one definition, from the event of any migration to it on.
type DefinitionRange struct{ Key, After, Through uint64 }

// Definitions yields the definitions that the instance has run, in order.
func (inst *Instance) Definitions() iter.Seq[DefinitionRange] {
	return func(yield func(DefinitionRange) bool) {
		after := uint64(0)
		for _, m := range inst.migrations {
			if !yield(DefinitionRange{m.from, after, m.version - 1}) {
				return
			}
			after = m.version - 1
		}
		yield(DefinitionRange{inst.DefinitionKey, after, inst.Version})
	}
}
