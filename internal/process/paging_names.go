package process

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// hashOfName is a hash that no client can make collide, because a look-up reads all the waits that share it.
func hashOfName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// oldestMessageWait returns the oldest wait for a message's name, or nil. It reads only that wait's page.
func (inst *Instance) oldestMessageWait(name string) (oldest *Wait) {
	isFor := func(w *Wait) bool { return w.Kind == MessageWait && w.Name == name }
	unsaved := inst.waits
	if inst.PagedTokens() > 0 {
		oldest = inst.oldestIndexedWait(name, isFor)
		for _, t := range appendPageTokens(nil, &inst.root) {
			for w := t.waits; w != nil; w = w.next {
				if isFor(w) && (oldest == nil || w.ID < oldest.ID) {
					oldest = w
				}
			}
		}
		first, _ := inst.waitIndex(inst.paging.savedAt + 1)
		unsaved = inst.waits[first:]
	}
	if i := slices.IndexFunc(unsaved, isFor); i >= 0 && (oldest == nil || unsaved[i].ID < oldest.ID) {
		return unsaved[i]
	}
	return oldest
}

// oldestIndexedWait returns the oldest open wait that the index has for a name, or nil. The index is as old
// as the last Save, so it still has those that have closed since.
func (inst *Instance) oldestIndexedWait(name string, isFor func(*Wait) bool) *Wait {
	p := inst.paging
	group := hashOfName(name)
	collided := false
	for from := p.openFrom[group]; ; from++ {
		found := false
		p.rows.Scan(PageKey{nameIndexRow, group, from}, func(id uint64, _ []byte) bool {
			from = id
			found = true
			return false
		})
		if !found {
			return nil
		}
		inst.loadIndexed(idIndexRow, from)
		i, isOpen := inst.waitIndex(from)
		if isOpen && isFor(inst.waits[i]) {
			return inst.waits[i]
		}
		collided = collided || isOpen
		if !collided {
			p.openFrom[group] = from + 1
		}
	}
}
