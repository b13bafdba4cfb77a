package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestFilesThatAreBoundTogetherForTheFirstTimeGetNewVersions(t *testing.T) {
	for binds, want := range map[bool]string{true: "a v3 #2; ", false: "a v2 #1; "} {
		c := newCatalog(t)
		parent := func() *record.Source {
			s := source("p1", "parent")
			s.Processes[0].BindsDeployment = binds
			return s
		}
		c.deployResources("r1", parent(), formSource("f1", "a"))
		c.deployResources("r2", formSource("f2", "a"))
		require.Equal(t, want, c.deployResources("r3", parent(), formSource("f2", "a")))
		require.Equal(t, want, c.deployResources("r4", parent(), formSource("f2", "a")))
	}
}
