package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func dmnSource(xml, id, tag string, decisions ...string) *record.Source {
	s := &record.Source{Xml: []byte(xml), Requirements: &api.Requirements{Id: id}}
	for _, d := range decisions {
		s.Decisions = append(s.Decisions, &api.Decision{Id: d, VersionTag: tag})
	}
	return s
}

func formSource(json, id string) *record.Source {
	return &record.Source{Xml: []byte(json), Form: &api.Form{Id: id}}
}

// deployResources shows keys by their distance from the first.
func (c *catalog) deployResources(id string, sources ...*record.Source) (got string) {
	deployment := c.apply(&record.CatalogCommand{RequestId: id, Fingerprint: 1, Deploy: sources}).GetDeployment()
	for _, r := range deployment.Requirements {
		got += fmt.Sprintf("%s v%d #%d; ", r.Id, r.Version, r.Key-firstResourceKey)
	}
	for _, d := range deployment.Decisions {
		got += fmt.Sprintf("%s v%d #%d in #%d; ", d.Id, d.Version, d.Key-firstResourceKey, d.RequirementsKey-firstResourceKey)
	}
	for _, f := range deployment.Forms {
		got += fmt.Sprintf("%s v%d #%d; ", f.Id, f.Version, f.Key-firstResourceKey)
	}
	return got
}

func TestDecisionsAndFormsHaveVersions(t *testing.T) {
	c := newCatalog(t)
	const first = "g v1 #0; a v1 #1 in #0; b v1 #2 in #0; a v1 #3; "
	require.Equal(t, first, c.deployResources("r1", dmnSource("g1", "g", "", "a", "b"), formSource("f1", "a")))
	before := c.Map
	require.Equal(t, first, c.deployResources("r2", dmnSource("g1", "g", "", "a", "b"), formSource("f1", "a")))
	require.Same(t, before, c.Map)

	require.Equal(t, "h v1 #4; b v2 #5 in #4; ", c.deployResources("r3", dmnSource("h1", "h", "", "b")), "a decision moves to another file")
	require.Equal(t, "g v2 #6; a v2 #7 in #6; b v3 #8 in #6; ", c.deployResources("r4", dmnSource("g1", "g", "", "a", "b")), "and back")
	require.Equal(t, "a v2 #9; ", c.deployResources("r5", formSource("f1", "a"), source("p1", "p")), "it came with something new")

	c.reopen()
	require.Equal(t, "h1", c.content(c.Resource(firstResourceKey+5).File))
	require.Nil(t, before.Resource(firstResourceKey+5), "an earlier map has changed")
}

func TestADeploymentThatStartsNothingOutdatesBindingsAndWaitsForNoShard(t *testing.T) {
	c := newCatalog(t)
	catcher := source("p", "catcher")
	catcher.Processes[0].MessageCatches = []string{"m", ""}
	for n, s := range []*record.Source{catcher, dmnSource("g1", "g", "", "d"), formSource("f1", "a")} {
		c.deployResources(fmt.Sprint(n), s)
		require.Nil(t, c.rolloutOf(&record.CatalogCommand{Deploy: []*record.Source{s}}))
		require.Equal(t, c.Stamp(), c.BindingsVersion())
	}
	require.Equal(t, api.Code_OK, c.delete("d", firstResourceKey))
	require.Equal(t, c.Stamp(), c.BindingsVersion())
	require.Equal(t, c.BindingsVersion(), c.With(&record.Change{Backup: true}).BindingsVersion())
	require.Less(t, c.BindingsVersion(), c.With(&record.Change{Era: 1}).BindingsVersion())
}

func TestABindingPicksADecisionsFile(t *testing.T) {
	c := newCatalog(t)
	c.deployResources("r1", source("p", "caller"), dmnSource("g1", "g", "stable", "d"))
	c.deployResources("r2", dmnSource("g2", "g", "stable", "d"))
	c.deployResources("r3", dmnSource("g3", "g", "", "d"))
	bound := func() (files string) {
		for _, by := range []record.Binding_Type{record.Binding_DEPLOYMENT, record.Binding_VERSION_TAG, record.Binding_LATEST} {
			if key := c.Bound(&record.Binding{Kind: record.Binding_DECISION, Id: "d", Type: by, Tag: "stable", From: 1}); key != 0 {
				files += c.modelContent(key)
			}
			files += ","
		}
		return files
	}
	require.Equal(t, "g1,g2,g3,", bound())
	require.Equal(t, api.Code_NOT_FOUND, c.delete("d1", firstResourceKey+3), "a decision goes only with its file")
	require.Equal(t, api.Code_OK, c.delete("d1", firstResourceKey+2))
	require.Equal(t, api.Code_NOT_FOUND, c.delete("d2", firstResourceKey+2))
	require.Nil(t, c.Resource(firstResourceKey+3))
	require.Equal(t, "g1,g1,g3,", bound())
	require.Equal(t, api.Code_OK, c.delete("d2", firstResourceKey))
	require.Equal(t, ",,g3,", bound())
	require.Equal(t, "g1", c.modelContent(firstResourceKey), "a shard may be waiting for it")
}
