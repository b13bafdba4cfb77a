package process

import (
	"math"
	"slices"
)

// Cluster version 1 kept no variables for compensation, and its journals depend on the order of the counted completions.
// So the fold keeps the variables of its scopes beside those.

// A formerScope is the variables around some completions, from the innermost scope outwards.
type formerScope struct {
	count     int
	variables [][]byte
}

// withoutScope returns how many of the completions have no formerScope.
func (u *undoable) withoutScope() int {
	count := u.count
	for _, scope := range u.formerScopes {
		count -= scope.count
	}
	return count
}

// keepFormerScope is keepVariables for a completion that does not ask for it.
func (t *token) keepFormerScope() {
	doc := t.variables.copyForFold()
	for i := range t.undo.counted {
		u := &t.undo.counted[i]
		if count := u.withoutScope(); count > 0 {
			u.formerScopes = append(u.formerScopes, formerScope{count: count})
		}
		for n := range u.formerScopes {
			u.formerScopes[n].variables = append(u.formerScopes[n].variables, doc)
		}
	}
}

func (t *token) seesFormerScopes() bool {
	hasAny := func(u undoable) bool { return len(u.formerScopes) > 0 }
	return t != nil && (slices.ContainsFunc(t.undo.counted, hasAny) || t.parent.seesFormerScopes())
}

// takeFormerScope gives a handler the variables of the completion that it is about to take.
func (inst *Instance) takeFormerScope(u *undoable, handler *token) {
	last := len(u.formerScopes) - 1
	if last < 0 {
		return
	}
	for _, doc := range slices.Backward(u.formerScopes[last].variables) {
		inst.put(handler, toLocals, doc)
	}
	u.formerScopes[last].count--
	if u.formerScopes[last].count == 0 {
		u.formerScopes = u.formerScopes[:last]
	}
}

func (u *undoable) addTo(log *undoLog) {
	for _, scope := range u.formerScopes {
		for _, doc := range slices.Backward(scope.variables) {
			log.add(undoRecord{variables: doc})
		}
		log.add(undoRecord{activity: u.activity.Index, count: scope.count})
		for range scope.variables {
			log.add(undoRecord{})
		}
	}
	if count := u.withoutScope(); count > 0 {
		log.add(undoRecord{activity: u.activity.Index, count: count})
	}
}

// appendFormerScopes must follow the token's counted completions in a snapshot.
func (t *token) appendFormerScopes(b []byte) []byte {
	for i, u := range t.undo.counted {
		for _, scope := range u.formerScopes {
			b = appendNumbers(b, formerScopeMark, t.id, uint64(i), uint64(scope.count), uint64(len(scope.variables)))
			for _, doc := range scope.variables {
				b = appendBytes(b, doc)
			}
		}
	}
	return b
}

func (r *restorer) formerScope() {
	counted := r.knownToken().undo.counted
	i := r.below(len(counted))
	scope := formerScope{count: r.below(math.MaxInt)}
	r.repeat(func() { scope.variables = append(scope.variables, r.bytes()) })
	if !r.failed {
		counted[i].formerScopes = append(counted[i].formerScopes, scope)
	}
}
