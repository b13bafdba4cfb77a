package rest

import (
	"cmp"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

type statisticsRequest struct {
	Filter instanceFilter `json:"filter,omitempty" doc:"As in a search of instances."`
}

// Statistics are the counts of one definition's elements, in Camunda's words.
type Statistics struct {
	Items []ElementStatistics `json:"items"`
	Coverage
}

// ElementStatistics counts the runs of an element in the instances that are kept.
type ElementStatistics struct {
	ElementID string `json:"elementId"`
	Active    uint64 `json:"active" doc:"Without an incident."`
	Incidents uint64 `json:"incidents"`
	Completed uint64 `json:"completed"`
	Canceled  uint64 `json:"canceled"`
}

// countElements has the shards replay journals, because counting what has ended would make every write dearer.
func countElements(c *call, b *statisticsRequest) *Statistics {
	key := c.path("key")
	if key == 0 {
		c.invalid("the process definition key is 0: it must be a positive 64-bit integer")
	}
	conditions := append(c.conditions(api.Search_INSTANCES, b.Filter), c.keyIs(api.FieldDefinitionKey))
	found := c.ask(&api.Request{Op: &api.Request_Search{Search: &api.Search{Conditions: conditions, Tally: true}}}).GetFound()
	if found.GetNext() != nil && !search.OnlyMissingRemain(new(api.Search), found) || len(found.GetPartialInstances()) > 0 {
		c.fail(api.Code_TOO_LARGE, "these instances have too much history to count what has ended: narrow the filter, such as by startDate, "+
			"or read /api/v1/counts?processDefinitionKey=%d, which counts what is active in any number of instances", key)
	}
	c.failIfEmptyByChance(len(found.GetTally()), found.GetCoverage().GetMissingShards())
	return &Statistics{list(found.GetTally(), func(e *api.ElementCount) ElementStatistics {
		return ElementStatistics{e.ElementId, e.Active - e.Incidents, e.Incidents, e.Completed, e.Terminated}
	}), coverageOf(found.GetCoverage())}
}

// InstanceStatistics are the counts of one instance's elements.
type InstanceStatistics struct {
	Items          []ElementStatistics `json:"items"`
	JournalVersion uint64              `json:"journalVersion" doc:"The last event of the instance that the counts reflect."`
}

// maxCountedEvents bounds the journal that one request reads.
const maxCountedEvents = 50_000

// countElementsOfInstance takes what is active from the instance, and what has ended from its journal up to
// the same version.
func countElementsOfInstance(c *call, _ *noBody) *InstanceStatistics {
	key := c.path("key")
	instance := c.ask(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}}).GetInstance()
	version := instance.GetSummary().GetJournalVersion()
	if version > maxCountedEvents {
		c.fail(api.Code_TOO_LARGE, "the instance has %d events, and statistics cover at most %d: read its journal", version, maxCountedEvents)
	}
	counts := map[string]ElementStatistics{}
	for _, e := range instance.GetElements() {
		counts[e.ElementId] = ElementStatistics{ElementID: e.ElementId, Active: e.Active - e.Incidents, Incidents: e.Incidents}
	}
	for from := uint64(1); from <= version; {
		op := &api.GetJournal{InstanceKey: key, From: from, Limit: uint32(version - from + 1)}
		page := c.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: op}})
		events := page.GetJournal().GetEvents()
		if len(events) == 0 {
			break
		}
		for _, e := range events {
			count := counts[e.ElementId]
			count.ElementID = e.ElementId
			switch e.Type {
			case "ELEMENT_COMPLETED":
				count.Completed++
			case "ELEMENT_TERMINATED":
				count.Canceled++
			default:
				continue
			}
			counts[e.ElementId] = count
		}
		from += uint64(len(events))
		c.forget(page)
	}
	return &InstanceStatistics{list(slices.Sorted(maps.Keys(counts)), func(id string) ElementStatistics { return counts[id] }), version}
}

type offsetPage struct {
	From  int32 `json:"from,omitempty"`
	Limit int32 `json:"limit,omitempty" doc:"100 by default."`

	After  unsupported `json:"after"`
	Before unsupported `json:"before"`
}

type processCountRequest struct {
	Page offsetPage  `json:"page,omitempty"`
	Sort unsupported `json:"sort"`
}

type versionCountRequest struct {
	Filter versionCountFilter `json:"filter"`
	Page   offsetPage         `json:"page,omitempty"`
	Sort   unsupported        `json:"sort"`
}

type versionCountFilter struct {
	ProcessDefinitionID string `json:"processDefinitionId"`
	TenantID            string `json:"tenantId,omitempty"`
}

// ActiveCounts divides some active instances by whether they have an incident.
type ActiveCounts struct {
	WithIncident    uint64 `json:"activeInstancesWithIncidentCount"`
	WithoutIncident uint64 `json:"activeInstancesWithoutIncidentCount"`
}

func (a *ActiveCounts) add(d *api.DefinitionCount) {
	a.WithIncident += d.WithIncident
	a.WithoutIncident += d.Active - d.WithIncident
}

// A ProcessCount counts the active instances of all versions of a process.
type ProcessCount struct {
	ProcessDefinitionID         string `json:"processDefinitionId"`
	TenantID                    string `json:"tenantId"`
	LatestProcessDefinitionName string `json:"latestProcessDefinitionName" doc:"The process's id, if it has no name."`
	HasMultipleVersions         bool   `json:"hasMultipleVersions" doc:"More than one version is deployed, or has active instances."`
	ActiveCounts
}

// A VersionCount counts the active instances of one version of a process.
type VersionCount struct {
	Definition
	ProcessDefinitionName string `json:"processDefinitionName" doc:"The process's id, if it has no name."`
	ActiveCounts
}

// The pages of counts.
type (
	ProcessCountPage Page[ProcessCount]
	VersionCountPage Page[VersionCount]
)

// activeDefinitions returns the counts of the definitions that have active instances, by process and version.
func (c *call) activeDefinitions(tenant string) ([]*api.DefinitionCount, Coverage) {
	counts := c.ask(&api.Request{Tenant: tenant, Op: &api.Request_Count{Count: new(api.Count)}}).GetCounts()
	active := slices.DeleteFunc(counts.GetDefinitions(), func(d *api.DefinitionCount) bool { return d.Active == 0 })
	slices.SortStableFunc(active, func(a, b *api.DefinitionCount) int {
		return cmp.Or(cmp.Compare(a.Definition.ProcessId, b.Definition.ProcessId), cmp.Compare(a.Definition.Tenant, b.Definition.Tenant))
	})
	return active, coverageOf(counts.GetCoverage())
}

type processName struct{ tenant, id string }

func processNameOf(d *api.Definition) processName {
	return processName{api.TenantID(d.Tenant), d.ProcessId}
}

func countByProcess(c *call, b *processCountRequest) *ProcessCountPage {
	definitions, coverage := c.activeDefinitions("")
	var all []ProcessCount
	activeVersions := map[processName]uint64{}
	for _, d := range definitions {
		name := processNameOf(d.Definition)
		if activeVersions[name] != 0 {
			all[len(all)-1].HasMultipleVersions = true
		} else {
			all = append(all, ProcessCount{ProcessDefinitionID: name.id, TenantID: name.tenant})
		}
		all[len(all)-1].LatestProcessDefinitionName = d.ProcessName
		activeVersions[name] = d.Definition.Key
		all[len(all)-1].add(d)
	}
	page := pageAt(c, b.Page, all, coverage)
	c.addDeployedVersions(page.Items, activeVersions)
	return new(ProcessCountPage(page))
}

// addDeployedVersions corrects some counts for the versions without active instances. It takes the key of one that has some, for each process.
func (c *call) addDeployedVersions(counts []ProcessCount, activeVersions map[processName]uint64) {
	byID := map[processName]*ProcessCount{}
	for i := range counts {
		byID[processName{counts[i].TenantID, counts[i].ProcessDefinitionID}] = &counts[i]
	}
	op := &api.Search{Kind: api.Search_DEFINITIONS, Limit: gateway.MaxItems}
	for more := len(counts) > 0; more; more = op.From != nil {
		resp := c.ask(&api.Request{Op: &api.Request_Search{Search: op}})
		for _, item := range resp.GetFound().GetItems() {
			d := item.Instance.Definition
			if count := byID[processNameOf(d)]; count != nil {
				count.LatestProcessDefinitionName = item.Instance.ProcessName
				count.HasMultipleVersions = count.HasMultipleVersions || d.Key != activeVersions[processNameOf(d)]
			}
		}
		op.From = resp.GetFound().GetNext()
		c.forget(resp)
	}
	c.w.Header().Del(positionHeader) // The counts have the position of the shards.
}

func countByVersion(c *call, b *versionCountRequest) *VersionCountPage {
	if b.Filter.ProcessDefinitionID == "" {
		c.invalid("filter.processDefinitionId is missing: name a process")
	}
	definitions, coverage := c.activeDefinitions(b.Filter.TenantID)
	var all []VersionCount
	for _, d := range definitions {
		if d.Definition.ProcessId == b.Filter.ProcessDefinitionID {
			count := VersionCount{Definition: definitionOf(d.Definition), ProcessDefinitionName: d.ProcessName}
			count.add(d)
			all = append(all, count)
		}
	}
	return new(VersionCountPage(pageAt(c, b.Page, all, coverage)))
}

func pageAt[Item any](c *call, page offsetPage, all []Item, coverage Coverage) Page[Item] {
	const defaultLimit = 100
	if page.From < 0 || page.Limit < 0 {
		c.invalid("page.from and page.limit must not be negative")
		return Page[Item]{}
	}
	from := min(int(page.From), len(all))
	to := min(from+cmp.Or(int(page.Limit), defaultLimit), len(all))
	c.failIfEmptyByChance(to-from, coverage.MissingShards)
	paging := Paging{TotalItems: uint64(len(all)), HasMoreTotalItems: len(coverage.MissingShards) > 0, HasMore: to < len(all)}
	return Page[Item]{Items: append([]Item{}, all[from:to]...), Page: paging, Coverage: coverage}
}
