package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

func TestSignOutsAreListedOnceAndUntilTheyExpire(t *testing.T) {
	const hour = 3_600_000
	c := newCatalog(t)
	listed := func(after uint64) (names string, last uint64) {
		c.machine.Query(&wire.Call{Body: SignOutsQuery(after)}, func(r *wire.Reply) {
			for _, entry := range r.Ack.SignOuts {
				names += string(entry.Claims)
				last = entry.Sequence
			}
		})
		return names, last
	}
	for _, name := range []string{"a", "b", "a"} {
		c.apply(&record.CatalogCommand{SignOut: &record.SignOut{Claims: []byte(name), Until: hour}})
	}
	names, last := listed(0)
	require.Equal(t, "ab", names)

	c.machine.recordSignOut(&record.SignOut{Claims: []byte("c"), Until: 3 * hour}, hour)
	names, _ = listed(last)
	require.Equal(t, "c", names)
	c.machine.recordSignOut(&record.SignOut{Claims: []byte("d"), Until: 3 * hour}, 2*hour)
	names, _ = listed(0)
	require.Equal(t, "cd", names)
	require.EqualValues(t, 1, c.Version(), "they leave nothing that is kept for good")
}
