package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestAVersionWithoutIdentitiesIsComparedByThoseThatTheSenderBrings(t *testing.T) {
	c := newCatalog(t)
	withID := func(definition, digest uint64) *record.Identities {
		return &record.Identities{Definition: definition, List: []*record.Identity{{Subject: "the id", Digest: digest}}}
	}
	deploy := func(xml string, identities *record.Identities, earlier ...*record.Identities) api.Code {
		s := source(xml, "p")
		s.Processes[0].Identities = identities
		return c.apply(&record.CatalogCommand{RequestId: xml, Deploy: []*record.Source{s}, EarlierIdentities: earlier}).Code
	}
	require.Equal(t, api.Code_OK, deploy("old", nil))
	require.Equal(t, api.Code_UNAVAILABLE, deploy("new", withID(0, 1)))
	require.Equal(t, api.Code_INVALID_STATE, deploy("new", withID(0, 2), withID(1, 1)))
	require.Equal(t, api.Code_OK, deploy("new", withID(0, 1), withID(1, 1)))
	c.reopen()
	require.Equal(t, api.Code_INVALID_STATE, deploy("newer", withID(0, 2), withID(1, 2)), "the stored identity counts after a restart")
}
