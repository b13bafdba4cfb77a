package process

import "iter"

// A Tenure is the versions of a journal that were written under one definition, from the event of any migration to it on.
type Tenure struct{ Key, After, Through uint64 }

// Definitions yields the definitions that the instance has run, in order.
func (inst *Instance) Definitions() iter.Seq[Tenure] {
	return func(yield func(Tenure) bool) {
		after := uint64(0)
		for _, m := range inst.migrations {
			if !yield(Tenure{m.from, after, m.version - 1}) {
				return
			}
			after = m.version - 1
		}
		yield(Tenure{inst.DefinitionKey, after, inst.Version})
	}
}
