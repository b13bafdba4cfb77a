package catalog

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// The tokens that have been signed out are rows and not changes, because they expire and changes are kept for good.
// So they are in no cache and no backup, and the nodes that need them ask.

func signOutKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableSignOut}, sequence)
}

// SignOutsQuery returns the body of a query for the sign-outs after a sequence number. The answer is in the reply's Ack.
func SignOutsQuery(sequence uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, 0), sequence)
}

func (m *StateMachine) signOutsAfter(sequence uint64) (all []*record.SignOut) {
	m.rows.Scan(signOutKey(sequence+1), []byte{tableSignOut, 0xFF}, func(_, value []byte) bool {
		entry := new(record.SignOut)
		decode(value, entry)
		all = append(all, entry)
		return true
	})
	return all
}

// recordSignOut ignores a repeat, and deletes the entries that have expired by a time.
func (m *StateMachine) recordSignOut(entry *record.SignOut, passed int64) *api.Response {
	// By the clock, the numbers go on rising even if the catalog has lost its latest rows.
	entry.Sequence = uint64(max(1, m.now*1000))
	kept := 0
	for _, other := range m.signOutsAfter(0) {
		entry.Sequence = max(entry.Sequence, other.Sequence+1)
		switch {
		case bytes.Equal(other.Claims, entry.Claims):
			return &api.Response{Key: m.current.Version()}
		case other.Until < passed-clockSlack:
			m.rows.Delete(signOutKey(other.Sequence))
		default:
			kept++
		}
	}
	if kept >= record.MaxSignOuts {
		return api.Failure(api.Code_TOO_LARGE, "%d tokens that have not expired are signed out already: have the provider give shorter-lived ones", kept)
	}
	value, _ := entry.MarshalVT()
	m.rows.Insert(signOutKey(entry.Sequence), value)
	return &api.Response{Key: m.current.Version()}
}

// clockSlack is in milliseconds. A node judges a token's expiry by its own clock, which may be behind.
const clockSlack = 5 * 60 * 1000
