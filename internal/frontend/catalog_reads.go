package frontend

import (
	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/view/search"
)

// readCatalog answers a read of what is deployed. It first refreshes the node's cache, which may have
// missed a change that another node has already shown. Reads that arrive together share one call to the
// catalog.
func (f *Frontend) readCatalog(flow, bytes int, answer func(*catalog.Map) *api.Response, done func(*api.Response)) {
	finish := f.admitLocalRead(bytes, done)
	if finish == nil {
		return
	}
	f.Loop.Post(func() {
		f.Gossip.Refresh(func(fresh bool) {
			if !fresh {
				finish(api.Failure(api.Code_UNAVAILABLE, "this node cannot reach the catalog, so it may not know all that is deployed; try again, or ask another node"))
				return
			}
			m := f.Catalog.Map()
			f.localReads.run(flow, bytes, func() *api.Response { return withCatalogVersion(answer(m), m) }, finish)
		})
	})
}

// readCacheable is readCatalog, but may take a success from the node's cache, because that stays true.
func (f *Frontend) readCacheable(cached bool, answer func(*catalog.Map) *api.Response, done func(*api.Response)) {
	if response := answer(f.Catalog.Map()); cached && response.Code == api.Code_OK {
		done(response)
	} else {
		f.readCatalog(resourceFlow, 0, answer, done)
	}
}

func withCatalogVersion(response *api.Response, m *catalog.Map) *api.Response {
	response.CatalogVersion = m.Version()
	return response
}

// readInventory serves the inbound connectors, which go on while the catalog is down, as starts do. It then answers from the
// node's cache, and says so. That lacks only a deployment whose reply has named the node as unreached.
func (f *Frontend) readInventory(op *api.Search, done func(*api.Response)) {
	f.Loop.Post(func() {
		if !f.Gossip.CatalogIsDown() {
			f.readCatalog(definitionSearchFlow, op.SizeVT(), func(m *catalog.Map) *api.Response { return f.matchingDefinitions(m, op) }, done)
		} else if finish := f.admitLocalRead(op.SizeVT(), done); finish != nil {
			m := f.Catalog.Map()
			f.localReads.run(definitionSearchFlow, op.SizeVT(), func() *api.Response {
				response := withCatalogVersion(f.matchingDefinitions(m, op), m)
				if page := response.GetFound(); page != nil {
					page.Coverage = &api.Coverage{MissingShards: []uint64{m.Catalog.Id}}
				}
				return response
			}, finish)
		}
	})
}

func (f *Frontend) searchDefinitions(op *api.Search, done func(*api.Response)) {
	if op.Inventory && op.Kind == api.Search_DEFINITIONS && op.MinCatalogVersion == 0 {
		f.readInventory(op, done)
		return
	}
	f.readCatalog(definitionSearchFlow, op.SizeVT(), func(m *catalog.Map) *api.Response {
		if m.Version() < op.MinCatalogVersion {
			return api.Failure(api.Code_INVALID_ARGUMENT, "minPosition names version %d of the catalog, which is at %d: send a position that this cluster gave",
				op.MinCatalogVersion, m.Version())
		}
		if op.Kind != api.Search_DEFINITIONS {
			return matchingDecisions(m, op)
		}
		return f.matchingDefinitions(m, op)
	}, done)
}

func (f *Frontend) matchingDefinitions(m *catalog.Map, op *api.Search) *api.Response {
	meter := &search.Meter{Limit: maxDefinitionSearchCost}
	filter := search.NewMeteredFilter(op.Conditions, meter)
	matches := &api.Found{Exact: true}
	var inventory fields
	for _, deployed := range m.Definitions() {
		d := deployed.Definition
		key := d.Key
		if m.Deleted(key) && !op.Inventory {
			continue
		}
		described, err := f.describeDefinition(deployed)
		if err != nil {
			return unreadableFile(err)
		}
		latest := m.Process(d.ProcessId, 0).Definition == d && !m.Deleted(key)
		if filter.Judge(search.OfDefinition(d), ofListing(described, latest)) == search.Fails {
			continue
		}
		item := &api.Item{Instance: described}
		if op.Inventory {
			item.Latest = latest
			item.Deleted = m.Deleted(key)
			item.FileDigest = deployed.File.Digest
			inventory = inventory.number(key).encoding(&api.Item{Deleted: item.Deleted, FileDigest: item.FileDigest})
		}
		matches.Total++
		// A definition's key is a counter, so it sorts like a block of keys in slot zero.
		if place := (&api.Place{Key: keys.New(0, key)}); !search.Skips(op, place) {
			item.Place = place
			item.Status = m.Status(key)
			matches.Items = append(matches.Items, item)
		}
	}
	if meter.Exceeded() {
		return search.TooCostly()
	}
	page := &api.Found{Exact: true}
	search.MergeFound(op, page, matches)
	if op.Inventory {
		page.DedupWindows = m.DedupWindows()
		page.Digest = xxhash.Sum64(inventory.encoding(page.DedupWindows)) | 1
	}
	return found(page)
}

func ofListing(described *api.View, latest bool) search.Facts {
	d := described.Definition
	return func(c search.Condition) search.Verdict {
		switch c.Field {
		case api.FieldName:
			return c.Texts(described.ProcessName)
		case api.FieldVersionTag:
			return c.Texts(described.VersionTag)
		case api.FieldVersion:
			return c.Number(int64(d.Version))
		case api.FieldResourceName:
			return c.Texts(d.ResourceName)
		case api.FieldHasStartForm:
			return c.Truth(d.StartForm != nil)
		}
		return c.Truth(latest)
	}
}

// getDefinition returns a definition even if it is deleted, since instances may still run it. Only
// its status ever changes, so a node that has it need not ask the catalog for the rest.
func (f *Frontend) getDefinition(op *api.GetDefinition, done func(*api.Response)) {
	key := op.DefinitionKey
	answer := func(m *catalog.Map) *api.Response {
		d := m.Definition(key)
		if d == nil {
			return noSuchDefinition(key)
		}
		content, err := f.Catalog.Content(d.File)
		if err != nil {
			return unreadableFile(err)
		}
		described, err := f.describeDefinition(d)
		if err != nil {
			return unreadableFile(err)
		}
		item := &api.Item{Instance: described, Xml: content}
		if op.WithStatus {
			item.Status = m.Status(key)
		}
		return found(&api.Found{Items: []*api.Item{item}})
	}
	if m := f.Catalog.Map(); m.Definition(key) != nil && !op.WithStatus {
		f.localReads.run(resourceFlow, 0, func() *api.Response { return answer(m) }, done)
		return
	}
	f.readCatalog(resourceFlow, 0, answer, done)
}

func noSuchDefinition(key uint64) *api.Response {
	return api.Failure(api.Code_NOT_FOUND, "there is no process definition %d: a search of definitions lists them", key)
}

func (f *Frontend) getAuditLog(op *api.GetAuditLog, done func(*api.Response)) {
	f.readCatalog(definitionSearchFlow, 0, func(m *catalog.Map) *api.Response {
		return &api.Response{Result: &api.Response_AuditLog{AuditLog: m.AuditLog(op.BeforeVersion, op.Scope)}}
	}, done)
}
