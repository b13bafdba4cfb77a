package rest

import (
	"cmp"
	"encoding/base64"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/schema/api"
)

type searchRequest[Filter ~filter] struct {
	Filter      Filter      `json:"filter,omitempty"`
	Sort        []sorting   `json:"sort,omitempty"`
	Page        pageRequest `json:"page,omitempty"`
	MinPosition string      `json:"minPosition,omitempty" doc:"The position of an earlier answer, which this one must reach."`
}

type sorting struct {
	Field string `json:"field" doc:"A member of the items. Unless it is the search's own order, or the endDate of instances, the first 50,000 items can be paged through."`
	Order string `json:"order,omitempty" doc:"ASC, which is the default, or DESC."`
}

type pageRequest struct {
	Limit  int32  `json:"limit,omitempty" doc:"100 by default, and no more than 1,000."`
	After  string `json:"after,omitempty" doc:"The endCursor of the page before."`
	From   int32  `json:"from,omitempty" doc:"How many items to skip, within the first 5,000 in the search's own order, and 50,000 in another."`
	Before string `json:"before,omitempty" doc:"The startCursor of the page that follows."`
}

type (
	instanceSearch   searchRequest[instanceFilter]
	definitionSearch searchRequest[definitionFilter]
	incidentSearch   searchRequest[incidentFilter]
	elementSearch    searchRequest[elementFilter]
	variableSearch   searchRequest[variableFilter]
	userTaskSearch   struct {
		searchRequest[userTaskFilter]
		IncludeVariables unsupported `json:"includeVariables"`
	}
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
	req.GetSearch().Conditions = append(req.GetSearch().Conditions, c.withDescendants())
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
	return b.parse(c, api.Search_USER_TASKS)
}

func (b *searchRequest[Filter]) parse(c *call, kind api.Search_Kind) *api.Request {
	if b.Page.From < 0 || b.Page.Limit < 0 || b.Page.From > 0 && b.Page.After != "" {
		c.invalid("page.from and page.limit must not be negative, and page.from cannot go with page.after")
	}
	if b.Page.Before != "" && (b.Page.From > 0 || b.Page.After != "") {
		c.invalid("page.before cannot go with page.from or page.after")
	}
	op := &api.Search{
		Kind: kind, Conditions: c.conditions(kind, b.Filter),
		Limit: uint32(b.Page.Limit), From: c.place(cmp.Or(b.Page.After, b.Page.Before)), MinPosition: c.position(b.MinPosition),
		MinCatalogVersion: c.catalogVersion(b.MinPosition),
	}
	c.arrange(op, b.Sort, int(b.Page.From), b.Page.Before != "")
	return &api.Request{Op: &api.Request_Search{Search: op}}
}

func (c *call) place(cursor string) *api.Place {
	if cursor == "" {
		return nil
	}
	place := new(api.Place)
	encoded, err := base64.StdEncoding.DecodeString(cursor)
	if err == nil {
		_, err = exchange.Footprint(encoded, place.ProtoReflect().Descriptor())
	}
	if err != nil || place.UnmarshalVT(encoded) != nil {
		c.invalid("that is not a cursor: send a page's endCursor as page.after, or its startCursor as page.before")
	}
	return place
}

// A Page is some of what a search has found.
type Page[Item any] struct {
	Items            []Item `json:"items"`
	Page             Paging `json:"page"`
	PartialInstances []Key  `json:"partialInstances,omitempty" doc:"Up to 10 instances whose journals are too long to search, so that their ended items are left out."`
	Coverage
}

// Paging says how a search goes on.
type Paging struct {
	TotalItems        uint64       `json:"totalItems"`
	HasMoreTotalItems bool         `json:"hasMoreTotalItems" doc:"totalItems is only a lower bound."`
	EndCursor         NullableText `json:"endCursor" doc:"Send it as page.after for the next page. An empty last page has none."`
	HasMore           bool         `json:"hasMore" doc:"There may be further items, even if this page is short."`
	StartCursor       NullableText `json:"startCursor" doc:"Send it as page.before for the page before. An empty page has none."`
}

func cursorOf(place *api.Place) NullableText {
	encoded, _ := place.MarshalVT()
	return NullableText(base64.StdEncoding.EncodeToString(encoded))
}

func pageOf[Item any](kind api.Search_Kind, resp *api.Response, convert func(*api.Item) Item) Page[Item] {
	found := resp.GetFound()
	paging := Paging{TotalItems: found.GetTotal(), HasMoreTotalItems: !found.GetExact(), HasMore: found.GetNext() != nil}
	end := found.GetNext()
	if items := found.GetItems(); end == nil && len(items) > 0 {
		// Stock clients page on until they get an empty page.
		end = proto.CloneOf(items[len(items)-1].Place)
		end.Name += "\x00"
	}
	paging.EndCursor = cursorOf(end)
	paging.StartCursor = cursorOf(startOf(found.GetItems()))
	page := Page[Item]{Items: list(found.GetItems(), convert), Page: paging, Coverage: coverageOf(found.GetCoverage())}
	for _, key := range found.GetPartialInstances() {
		page.PartialInstances = append(page.PartialInstances, Key(key))
	}
	if kind.InCatalog() {
		page.Position = catalogPosition(resp.CatalogVersion)
	}
	return page
}
