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

func TestRelaysFollowFromWhatIsDeployed(t *testing.T) {
	for name, test := range map[string]struct {
		processes []*record.Deployed
		want      uint32
	}{
		"a listener that nobody calls":           {[]*record.Deployed{{ListensAtStart: true}, {Calls: []string{"other"}}}, 0},
		"one that is called":                     {[]*record.Deployed{{ListensAtStart: true}, {Calls: []string{"p0"}}}, record.ByCall},
		"a wait after a call":                    {[]*record.Deployed{{Calls: []string{"other"}, ListensAfterCall: true}}, record.ByCall},
		"a message start beside a call":          {[]*record.Deployed{{MessageStarts: []string{"m"}}, {Calls: []string{"other"}}}, 0},
		"a child that ends a message's instance": {[]*record.Deployed{{Calls: []string{"other"}, MessageStarts: []string{"m"}}}, record.ByCall},
	} {
		c := newCatalog(t)
		for n, p := range test.processes {
			p.Definition = &api.Definition{ProcessId: fmt.Sprint("p", n)}
		}
		c.deployResources("r", &record.Source{Xml: []byte(name), Processes: test.processes})
		require.Equal(t, test.want, c.BarrierPaths(), name)
	}
}

func TestADeploymentThatAddsABarrierPathWaitsForAllShards(t *testing.T) {
	c := newCatalog(t)
	deploy := func(id string, p *record.Deployed) *record.Rollout {
		p.Definition = &api.Definition{ProcessId: id}
		c.deployResources(id, &record.Source{Xml: []byte(id), Processes: []*record.Deployed{p}})
		return c.rolloutFor([]string{id})
	}
	require.Nil(t, deploy("caller", &record.Deployed{Calls: []string{"listener"}}))
	rollout := deploy("listener", &record.Deployed{ListensAtStart: true})
	require.True(t, rollout.GetAllSlots())
	require.Equal(t, c.Version(), rollout.CatalogVersion)
	require.Nil(t, deploy("another caller", &record.Deployed{Calls: []string{"listener"}}), "the path is there already")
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
