package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAcceptedLossesAreInTheAuditLog(t *testing.T) {
	c := newCatalog(t)
	c.recoverAt(5)
	c.machine.recordLoss(&record.Loss{Id: 1, LastSlot: 9, Actor: "ada"})
	c.reopen()
	require.EqualExportedValues(t, []*api.AuditEntry{
		{Version: 3, Time: 5000, Actor: "ada", Action: "ACCEPT_LOSS", Subjects: []string{"the shard of slots 0 to 9"}, Tenant: api.AllTenants},
		{Version: 2, Time: 5000, Action: "ACCEPT_LOSS", Subjects: []string{"the catalog"}, Tenant: api.AllTenants},
	}, c.AuditLog(0, nil).Entries)
}

func TestTheAuditLogOutlastsRestores(t *testing.T) {
	c := newCatalog(t)
	c.recoverAt(5)
	c.machine.commit(&record.Change{Backup: true, Actor: "ada", LoggedAt: 6000})
	c.machine.commit(&record.Change{LostArbiters: []uint64{4}, Actor: "bob", LoggedAt: 7000})
	m := c.machine.current
	want := m.AuditLog(0, nil)
	require.Len(t, want.Entries, 3)
	for range 2 {
		m = new(Map).With(m.Changes[0]).With(m.ResourceChanges()...)
		require.EqualExportedValues(t, want, m.AuditLog(0, nil))
	}
}
