package rest

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Shards return items in one order only, because an index for each field would slow every write. For any other
// order, the node that was asked gathers all the matches and sorts them. That is bounded, so it serves the
// searches that are narrow enough, and refuses the others.
const (
	maxGatheredItems = 5000
	maxGatheredBytes = 8 << 20
	maxGatheredPages = 12
	maxSortFields    = 8
	// maxSortedText is how much of a text is compared. The cursor has to hold it.
	maxSortedText = 256
)

// An arrangement is an order or an offset that the shards cannot serve.
type arrangement struct {
	// fields is empty for the search's own order.
	fields []sortField
	skip   int
}

type sortField struct {
	// index leads to the member in the item's struct.
	index      []int
	descending bool
}

// A presentation says how one kind of item appears in a reply.
type presentation struct {
	members reflect.Type
	show    func(*api.Item) any
	// ownOrder names the order in which the shards or the catalog return the items.
	ownOrder string
}

func presented[Item any](show func(*api.Item) Item, ownOrder string) presentation {
	return presentation{reflect.TypeFor[Item](), func(item *api.Item) any { return show(item) }, ownOrder}
}

const instanceStart = "processInstanceStartDate"

var presentations = map[api.Search_Kind]presentation{
	api.Search_INSTANCES:                presented(foundInstanceOf, api.FieldStartDate),
	api.Search_DEFINITIONS:              presented(processDefinitionOf, api.FieldDefinitionKey),
	api.Search_DECISIONS:                presented(decisionDefinitionOf, api.FieldDecisionKey),
	api.Search_REQUIREMENTS:             presented(requirementsOf, api.FieldRequirementsKey),
	api.Search_INCIDENTS:                presented(incidentOf, instanceStart),
	api.Search_ELEMENTS:                 presented(elementOf, instanceStart),
	api.Search_VARIABLES:                presented(variableOf, instanceStart),
	api.Search_TASK_VARIABLES:           presented(variableOf, instanceStart),
	api.Search_EFFECTIVE_TASK_VARIABLES: presented(variableOf, instanceStart),
	api.Search_USER_TASKS:               presented(foundTaskOf, instanceStart),
	api.Search_JOBS:                     presented(foundJobOf, instanceStart),
	api.Search_MESSAGE_SUBSCRIPTIONS:    presented(subscriptionOf, instanceStart),
	api.Search_CORRELATIONS:             presented(correlationOf, instanceStart),
	api.Search_DECISION_INSTANCES:       presented(decisionInstanceOf, instanceStart),
}

// arrange reads a search's order and offset. It leaves what the shards cannot serve in c.arrangement.
func (c *call) arrange(op *api.Search, sort []sorting, skip int) {
	p := presentations[op.Kind]
	a := arrangement{skip: skip}
	switch {
	case len(sort) > maxSortFields:
		c.invalid("the search is sorted by %d fields: give at most %d", len(sort), maxSortFields)
	case len(sort) == 1 && sort[0].Field == p.ownOrder:
		op.NewestFirst = c.isDescending(sort[0])
	default:
		for _, by := range sort {
			a.fields = append(a.fields, sortField{c.sortMember(p, by.Field), c.isDescending(by)})
		}
	}
	if op.From != nil && len(op.From.SortValues) != len(a.fields) {
		c.invalid("page.after is the cursor of a search in another order: send the same sort with each page")
	}
	if len(a.fields) > 0 || skip > 0 {
		c.arrangement = &a
	}
}

func (c *call) isDescending(by sorting) bool {
	order := strings.ToUpper(cmp.Or(by.Order, "ASC"))
	if order != "ASC" && order != "DESC" {
		c.invalid("the order of %.40q is %.40q: give ASC or DESC", by.Field, by.Order)
	}
	return order == "DESC"
}

func (c *call) sortMember(p presentation, name string) []int {
	for _, member := range reflect.VisibleFields(p.members) {
		tag, _, _ := strings.Cut(member.Tag.Get("json"), ",")
		if !member.Anonymous && tag == name && member.Type.Kind() != reflect.Slice {
			return member.Index
		}
	}
	c.invalid("this search cannot be sorted by %.40q: name a member of its items that is no list or object, or only %s", name, p.ownOrder)
	return nil
}

// answer is submit for a request that may be a search with an arrangement.
func (c *call) answer(req *api.Request) *api.Response {
	op := req.GetSearch()
	if op == nil || c.arrangement == nil {
		return c.submit(req)
	}
	a := c.arrangement
	limit := min(cmp.Or(int(op.Limit), gateway.DefaultItems), gateway.MaxItems)
	after := op.From
	enough := maxGatheredItems + 1
	if len(a.fields) == 0 {
		enough = min(enough, a.skip+limit+1)
	}
	resp := c.gather(op, enough)
	all := resp.GetFound()
	if all == nil {
		return resp
	}
	if len(a.fields) > 0 {
		a.sort(op, all.Items)
	}
	if all.Next == nil {
		all.Total = uint64(len(all.Items))
		all.Exact = len(all.Coverage.GetMissingShards())+len(all.PartialInstances) == 0
	}

	first := min(a.skip, len(all.Items))
	if after != nil {
		first, _ = slices.BinarySearchFunc(all.Items, after, func(item *api.Item, place *api.Place) int { return a.compare(op, item.Place, place) })
	}
	all.Items = all.Items[first:]
	if len(all.Items) > limit {
		all.Next = all.Items[limit].Place
		all.Items = all.Items[:limit]
	}
	return resp
}

// gather reads a search from its beginning, until it has enough items or all. The answer has the position of its
// first page, which the later ones reach too.
func (c *call) gather(op *api.Search, enough int) (first *api.Response) {
	op.From = nil
	op.Limit = uint32(min(enough, gateway.MaxItems))
	size := 0
	for range maxGatheredPages {
		resp := c.submit(&api.Request{Op: &api.Request_Search{Search: op}})
		page := resp.GetFound()
		if page == nil {
			return resp
		}
		size += page.SizeVT()
		if first == nil {
			first = resp
		} else {
			appendPage(first.GetFound(), page)
		}
		gathered := len(first.GetFound().Items)
		needsAll := enough > maxGatheredItems
		if needsAll && max(uint64(gathered), page.Total) > maxGatheredItems || size > maxGatheredBytes {
			break
		}
		if page.Next == nil || gathered >= enough {
			return first
		}
		op.From = page.Next
	}
	return api.Failure(api.Code_TOO_LARGE, "this request needs all its matches at once, and they are too many (over %d, or %d MiB) or take too long to find: "+
		"narrow the filter, or leave out sort and page.from", maxGatheredItems, maxGatheredBytes>>20)
}

func appendPage(all, page *api.Found) {
	all.Items = append(all.Items, page.Items...)
	all.Next = page.Next
	all.Total = max(all.Total, uint64(len(all.Items)))
	all.PartialInstances = search.AddPartial(all.PartialInstances, page.PartialInstances...)
	if missing := page.Coverage.GetMissingShards(); len(missing) > 0 {
		all.Coverage.MissingShards = slices.Compact(slices.Sorted(slices.Values(append(missing, all.Coverage.MissingShards...))))
	}
}

// sort also adds each item's values to its place, from which a cursor is made.
func (a *arrangement) sort(op *api.Search, items []*api.Item) {
	for _, item := range items {
		shown := reflect.ValueOf(presentations[op.Kind].show(item))
		for _, field := range a.fields {
			item.Place.SortValues = append(item.Place.SortValues, sortValueOf(shown.FieldByIndex(field.index)))
		}
	}
	slices.SortFunc(items, func(x, y *api.Item) int { return a.compare(op, x.Place, y.Place) })
}

// sortValueOf relies on times being text of one length and one zone.
func sortValueOf(member reflect.Value) *api.SortValue {
	_, isNullable := nullableSchemas[member.Type()]
	switch {
	case isNullable && member.IsZero():
		return &api.SortValue{Null: true}
	case member.CanInt():
		return &api.SortValue{Number: member.Int()}
	case member.CanUint():
		return &api.SortValue{Number: int64(member.Uint())}
	case member.Kind() == reflect.Bool && member.Bool():
		return &api.SortValue{Number: 1}
	case member.Kind() == reflect.String:
		text := member.String()
		return &api.SortValue{Text: []byte(text[:min(len(text), maxSortedText)])}
	}
	return new(api.SortValue)
}

// compare puts null last in either direction, as Camunda does. Items that tie stay in the search's own order.
func (a *arrangement) compare(op *api.Search, x, y *api.Place) int {
	for i, field := range a.fields {
		v := x.SortValues[i]
		w := y.SortValues[i]
		order := cmp.Or(cmp.Compare(v.Number, w.Number), bytes.Compare(v.Text, w.Text))
		switch {
		case v.Null && !w.Null:
			return 1
		case w.Null && !v.Null:
			return -1
		case order != 0 && field.descending:
			return -order
		case order != 0:
			return order
		}
	}
	return search.Compare(op, x, y)
}
