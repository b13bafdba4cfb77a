package rest

import (
	"cmp"
	"encoding/base64"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type searchRequest[Filter ~filter] struct {
	Filter      Filter      `json:"filter,omitempty"`
	Sort        []sorting   `json:"sort,omitempty" doc:"At most one."`
	Page        pageRequest `json:"page,omitempty"`
	MinPosition string      `json:"minPosition,omitempty" doc:"The position of an earlier answer, which this one must reach."`
}

type sorting struct {
	Field string `json:"field" doc:"startDate for instances, their own key for what is deployed, and processInstanceStartDate for the rest."`
	Order string `json:"order,omitempty" doc:"ASC, which is the default, or DESC."`
}

type pageRequest struct {
	Limit  int32       `json:"limit,omitempty" doc:"100 by default, and no more than 1,000."`
	After  string      `json:"after,omitempty" doc:"The endCursor of the page before."`
	From   int32       `json:"from,omitempty" doc:"Only 0: page with after."`
	Before unsupported `json:"before"`
}

type (
	instanceSearch   searchRequest[instanceFilter]
	definitionSearch searchRequest[definitionFilter]
	incidentSearch   searchRequest[incidentFilter]
	elementSearch    searchRequest[elementFilter]
	variableSearch   searchRequest[variableFilter]
	userTaskSearch   searchRequest[userTaskFilter]
)

func searchInstances(c *call, b *instanceSearch) *api.Request {
	return (*searchRequest[instanceFilter])(b).parse(c, api.Search_INSTANCES)
}

func searchDefinitions(c *call, b *definitionSearch) *api.Request {
	return (*searchRequest[definitionFilter])(b).parse(c, api.Search_DEFINITIONS)
}

func searchIncidents(c *call, b *incidentSearch) *api.Request {
	return (*searchRequest[incidentFilter])(b).parse(c, api.Search_INCIDENTS)
}

func searchIncidentsOfInstance(c *call, b *incidentSearch) *api.Request {
	req := searchIncidents(c, b)
	req.GetSearch().Conditions = append(req.GetSearch().Conditions, c.keyIs(api.FieldInstanceKey))
	return req
}

func searchElements(c *call, b *elementSearch) *api.Request {
	return (*searchRequest[elementFilter])(b).parse(c, api.Search_ELEMENTS)
}

func searchVariables(c *call, b *variableSearch) *api.Request {
	req := (*searchRequest[variableFilter])(b).parse(c, api.Search_VARIABLES)
	req.GetSearch().Truncate = c.flag("truncateValues", true)
	return req
}

func searchUserTasks(c *call, b *userTaskSearch) *api.Request {
	return (*searchRequest[userTaskFilter])(b).parse(c, api.Search_USER_TASKS)
}

func (b *searchRequest[Filter]) parse(c *call, kind api.Search_Kind) *api.Request {
	if b.Page.From != 0 || b.Page.Limit < 0 {
		c.invalid("page.from must be 0 and page.limit not negative: to turn a page, send its endCursor as page.after")
	}
	return &api.Request{Op: &api.Request_Search{Search: &api.Search{
		Kind: kind, Conditions: c.conditions(kind, b.Filter), NewestFirst: c.newestFirst(kind, b.Sort),
		Limit: uint32(b.Page.Limit), From: c.place(b.Page.After), MinPosition: c.position(b.MinPosition),
		MinCatalogVersion: c.catalogVersion(b.MinPosition),
	}}}
}

var sortFields = map[api.Search_Kind]string{
	api.Search_INSTANCES: api.FieldStartDate, api.Search_DEFINITIONS: api.FieldDefinitionKey,
	api.Search_DECISIONS: api.FieldDecisionKey, api.Search_REQUIREMENTS: api.FieldRequirementsKey,
}

func (c *call) newestFirst(kind api.Search_Kind, sort []sorting) bool {
	if len(sort) == 0 {
		return false
	}
	field := cmp.Or(sortFields[kind], "processInstanceStartDate")
	order := strings.ToUpper(cmp.Or(sort[0].Order, "ASC"))
	if len(sort) > 1 || sort[0].Field != field || order != "ASC" && order != "DESC" {
		c.invalid("this search can be sorted only by %s, ASC or DESC: ask for that, or leave sort out", field)
	}
	return order == "DESC"
}

func (c *call) place(cursor string) *api.Place {
	if cursor == "" {
		return nil
	}
	place := new(api.Place)
	if encoded, err := base64.StdEncoding.DecodeString(cursor); err != nil || place.UnmarshalVT(encoded) != nil {
		c.invalid("page.after is not a cursor: send the endCursor of the page before")
	}
	return place
}

// A Page is some of what a search has found.
type Page[Item any] struct {
	Items     []Item `json:"items"`
	Page      Paging `json:"page"`
	OnlyState string `json:"onlyState,omitempty" doc:"The items, and totalItems, cover only this state: those that have ended are left out."`
	Coverage
}

// Paging says how a search goes on.
type Paging struct {
	TotalItems        uint64       `json:"totalItems"`
	HasMoreTotalItems bool         `json:"hasMoreTotalItems" doc:"totalItems is only a lower bound."`
	EndCursor         NullableText `json:"endCursor" doc:"Send it as page.after for the next page. An empty last page has none."`
	HasMore           bool         `json:"hasMore" doc:"There may be further items, even if this page is short."`
	StartCursor       Null         `json:"startCursor" doc:"Always null: a search cannot page backwards."`
}

func pageOf[Item any](kind api.Search_Kind, resp *api.Response, convert func(*api.Item) Item) Page[Item] {
	found := resp.GetFound()
	paging := Paging{TotalItems: found.GetTotal(), HasMoreTotalItems: !found.GetExact(), HasMore: found.GetNext() != nil}
	end := found.GetNext()
	if items := found.GetItems(); end == nil && len(items) > 0 {
		// Stock clients page on until they get an empty page.
		last := items[len(items)-1].Place
		end = &api.Place{StartedAt: last.StartedAt, Key: last.Key, Rank: last.Rank, Name: last.Name + "\x00"}
	}
	if end != nil {
		encoded, _ := end.MarshalVT()
		paging.EndCursor = NullableText(base64.StdEncoding.EncodeToString(encoded))
	}
	page := Page[Item]{Items: list(found.GetItems(), convert), Page: paging, OnlyState: api.OnlyState[kind], Coverage: coverageOf(found.GetCoverage())}
	if kind.InCatalog() {
		page.Position = catalogPosition(resp.CatalogVersion)
	}
	return page
}
