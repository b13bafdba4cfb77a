package catalog

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// firstResourceKey is far above any definition's key, so that a key alone says what it names.
const firstResourceKey = 1 << 32

// A Resource is one version of a DMN file, of a decision in one, or of a form.
type Resource struct {
	*record.Source
	// Decision is set if the resource is one of the source's decisions, not the whole file.
	Decision *api.Decision
	File     File

	tag        string
	deployment *record.Change
}

// FileKey returns the key of the resource's file, which is what gets deleted.
func (r *Resource) FileKey() uint64 { return r.Requirements.GetKey() | r.Form.GetKey() }

// A lineage identifies all the versions of one DMN file, decision or form.
type lineage struct {
	kind record.Binding_Kind
	id   string
}

type resources struct {
	byKey    map[uint64]*Resource
	lineages map[lineage][]*Resource
	lastKey  uint64
}

// with returns r with the DMN files and forms of a change added.
func (r resources) with(c *record.Change, version uint64) resources {
	if len(c.Sources) == 0 {
		return r
	}
	next := resources{map[uint64]*Resource{}, map[lineage][]*Resource{}, r.lastKey}
	maps.Copy(next.byKey, r.byKey)
	maps.Copy(next.lineages, r.lineages)
	for i, source := range c.Sources {
		for _, p := range partsOf(source) {
			added := &Resource{source, p.decision, fileOf(version, i, source), p.tag, c}
			next.byKey[*p.key] = added
			next.lastKey = max(next.lastKey, *p.key)
			next.lineages[p.lineage] = append(slices.Clip(next.lineages[p.lineage]), added)
		}
	}
	return next
}

// A part is something in a DMN file or a form that has a key and a version of its own.
type part struct {
	lineage
	key      *uint64
	version  *int32
	tag      string
	decision *api.Decision
}

func partsOf(source *record.Source) (parts []part) {
	if r := source.Requirements; r != nil {
		parts = append(parts, part{lineage{record.Binding_REQUIREMENTS, r.Id}, &r.Key, &r.Version, "", nil})
	}
	for _, d := range source.Decisions {
		parts = append(parts, part{lineage{record.Binding_DECISION, d.Id}, &d.Key, &d.Version, d.VersionTag, d})
	}
	if f := source.Form; f != nil {
		parts = append(parts, part{lineage{record.Binding_FORM, f.Id}, &f.Key, &f.Version, f.VersionTag, nil})
	}
	return parts
}

// Resource returns the resource with a key, or nil if there is none or it is deleted.
func (m *Map) Resource(key uint64) *Resource {
	if r := m.resources.byKey[key]; r != nil && !m.deleted[r.FileKey()] {
		return r
	}
	return nil
}

// Resources yields all resources that are not deleted, with their keys, in the order of those.
func (m *Map) Resources() iter.Seq2[uint64, *Resource] {
	return func(yield func(uint64, *Resource) bool) {
		for _, key := range slices.Sorted(maps.Keys(m.resources.byKey)) {
			if r := m.Resource(key); r != nil && !yield(key, r) {
				return
			}
		}
	}
}

// BoundResource returns the decision or form that a binding names, or nil.
func (m *Map) BoundResource(b *record.Binding) *Resource {
	for _, r := range slices.Backward(m.resources.lineages[lineage{b.Kind, b.Id}]) {
		if !m.deleted[r.FileKey()] && m.binds(b, r.deployment, r.tag) {
			return r
		}
	}
	return nil
}

// model describes a definition or a DMN file, deleted or not, and says where its content is. It
// returns nil for an unknown key.
func (m *Map) model(key uint64) (*record.Model, File) {
	if r := m.resources.byKey[key]; r != nil {
		return &record.Model{Requirements: r.Requirements, Decisions: r.Decisions, ParseWork: r.ParseWork}, r.File
	}
	if d := m.Definition(key); d != nil {
		return &record.Model{Definition: d.Definition, ParseWork: d.ParseWork}, d.File
	}
	return nil, File{}
}

// unchanged returns the deployed source that equals a DMN file or form, provided that it still has
// the latest version of all its parts. Otherwise it returns nil.
func (m *Map) unchanged(source *record.Source) (same *record.Source) {
	digest := digestOf(source)
	for _, p := range partsOf(source) {
		latest := m.BoundResource(&record.Binding{Kind: p.kind, Id: p.id})
		if latest == nil || !bytes.Equal(digestOf(latest.Source), digest) {
			return nil
		}
		same = latest.Source
	}
	return same
}

// addResources lists the DMN files and forms among sources in a deployment's answer,
// with new keys and versions if the deployment changed anything.
func (m *Map) addResources(deployment *api.Deployment, sources []*record.Source, changed bool) {
	key := max(m.resources.lastKey+1, firstResourceKey+m.skippedKeys())
	for _, source := range sources {
		if changed {
			for _, p := range partsOf(source) {
				*p.key = key
				*p.version = int32(len(m.resources.lineages[p.lineage]) + 1)
				key++
			}
			for _, d := range source.Decisions {
				d.RequirementsKey = source.Requirements.GetKey()
			}
		} else {
			source = m.unchanged(source)
		}
		if r := source.GetRequirements(); r != nil {
			deployment.Requirements = append(deployment.Requirements, r)
			deployment.Decisions = append(deployment.Decisions, source.Decisions...)
		} else if f := source.GetForm(); f != nil {
			deployment.Forms = append(deployment.Forms, f)
		}
	}
}
