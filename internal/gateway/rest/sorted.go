package rest

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Shards return items in one order only, and instances also by their ends, because an index for each field would slow every write. For any other
// order, the node that was asked gathers all the matches and sorts them. That is bounded, so it serves the
// searches that are narrow enough, and refuses the others.
const (
	maxGatheredItems = 5000
	maxGatheredBytes = 8 << 20
	maxGatheredPages = 12
	maxSortFields    = 8
)

// An arrangement is an order or an offset that the shards cannot serve.
type arrangement struct {
	// fields is empty for the search's own order.
	fields []sortField
	skip   int
	// byValue says that one of the fields is the value of a variable, which must not be cut before it is sorted.
	byValue bool
	// mayGoByEnd says that the shards can serve the order if there are too many matches. That comes second, because
	// an instance that ends between two pages keeps its place among the live ones there.
	mayGoByEnd bool
	// passOver has the hashes of the items that pages had before the shards took over, and that those have yet to come to.
	passOver []uint64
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
	byEnd := op.Kind == api.Search_INSTANCES && len(sort) == 1 && sort[0].Field == api.FieldEndDate
	switch {
	case len(sort) > maxSortFields:
		c.invalid("the search is sorted by %d fields: give at most %d", len(sort), maxSortFields)
	case len(sort) == 1 && sort[0].Field == p.ownOrder:
		op.NewestFirst = c.isDescending(sort[0])
	case byEnd && (op.From.GetByEnd() || op.From == nil && search.AdmitsOnlyEnded(search.NewFilter(op.Conditions))):
		op.ByEnd = true
		op.NewestFirst = c.isDescending(sort[0])
		a.passOver = op.From.GetReturned()
	default:
		a.mayGoByEnd = byEnd
		for _, by := range sort {
			a.fields = append(a.fields, sortField{c.sortMember(p, by.Field), c.isDescending(by)})
			a.byValue = a.byValue || by.Field == api.FieldValue
		}
	}
	if op.From != nil && int(op.From.SortFields) != len(a.fields) {
		c.invalid("page.after is the cursor of a search in another order: send the same sort with each page")
	}
	if len(a.fields) > 0 || skip > 0 || len(a.passOver) > 0 {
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

// answerArranged answers a search that has an arrangement.
func (c *call) answerArranged(op *api.Search) *api.Response {
	limit := min(cmp.Or(int(op.Limit), gateway.DefaultItems), gateway.MaxItems)
	switch a := c.arrangement; {
	case a.mayGoByEnd:
		return c.answerSortedOrByEnd(op, limit)
	case len(a.fields) > 0:
		return c.answerSorted(op, limit)
	case a.skip > 0:
		return c.answerAtOffset(op, limit)
	case len(a.passOver) > 0:
		return c.answerPassingOver(op, limit)
	}
	return c.readOn(op)
}

func (c *call) answerAtOffset(op *api.Search, limit int) *api.Response {
	skip := c.arrangement.skip
	resp := c.gather(op, min(maxGatheredItems+1, skip+limit+1))
	if all := resp.GetFound(); all != nil {
		c.arrangement.sort(op, all.Items) // A shard that was missing at first has come late.
		all.Items = all.Items[min(skip, len(all.Items)):]
		if len(all.Items) > limit {
			all.Next = search.CursorAt(op, all.Items[limit].Place, all.Next)
			all.Items = all.Items[:limit]
		}
	}
	return resp
}

// answerSorted returns the first of the matches that no earlier page has had. The cursor lists those, because
// an item's values may change between two pages, and take it to the other side of any place in the order.
func (c *call) answerSorted(op *api.Search, limit int) *api.Response {
	a := c.arrangement
	earlier := op.From.GetReturned()
	truncate := op.Truncate && a.byValue
	op.Truncate = op.Truncate && !truncate
	resp := c.gather(op, maxGatheredItems+1)
	all := resp.GetFound()
	if all == nil {
		return resp
	}
	whole := len(all.Coverage.GetMissingShards()) == 0
	rest, returned := separate(all.Items, earlier)
	if !whole {
		returned = earlier // What is not among the matches may be on a missing shard.
	}
	a.sort(op, rest)
	end := min(a.skip+limit, len(rest))
	for _, item := range rest[:end] {
		returned = append(returned, hashOf(item.Place))
	}
	cursor := &api.Place{SortFields: uint32(len(a.fields)), Returned: returned}
	all.Items = rest[min(a.skip, end):end]
	for _, item := range all.Items {
		item.Place = cursor
		if truncate {
			search.Truncate(item.Variable)
		}
	}
	all.Next = nil
	if end < len(rest) || !whole {
		all.Next = cursor
	}
	return resp
}

// separate returns the items that are not among some hashes, and the hashes of the others.
func separate(items []*api.Item, hashes []uint64) (rest []*api.Item, among []uint64) {
	slices.Sort(hashes)
	for _, item := range items {
		hash := hashOf(item.Place)
		if _, found := slices.BinarySearch(hashes, hash); found {
			among = append(among, hash)
		} else {
			rest = append(rest, item)
		}
	}
	return rest, among
}

func hashOf(place *api.Place) uint64 {
	encoded, _ := place.MarshalVT()
	return xxhash.Sum64(encoded)
}

// A sortValue is what an item is sorted by in one field.
type sortValue struct {
	null   bool
	number int64
	text   string
}

// sort leaves items that tie in the search's own order.
func (a *arrangement) sort(op *api.Search, items []*api.Item) {
	values := make(map[*api.Item][]sortValue, len(items))
	for _, item := range items {
		shown := reflect.ValueOf(presentations[op.Kind].show(item))
		for _, field := range a.fields {
			values[item] = append(values[item], sortValueOf(shown.FieldByIndex(field.index)))
		}
	}
	slices.SortFunc(items, func(x, y *api.Item) int {
		return cmp.Or(a.compare(values[x], values[y]), search.Compare(op, x.Place, y.Place))
	})
}

// sortValueOf relies on times being text of one length and one zone.
func sortValueOf(member reflect.Value) sortValue {
	_, isNullable := nullableSchemas[member.Type()]
	switch {
	case isNullable && member.IsZero():
		return sortValue{null: true}
	case member.CanInt():
		return sortValue{number: member.Int()}
	case member.CanUint():
		return sortValue{number: int64(member.Uint())}
	case member.Kind() == reflect.Bool && member.Bool():
		return sortValue{number: 1}
	case member.Kind() == reflect.String:
		return sortValue{text: member.String()}
	}
	return sortValue{}
}

// compare puts null last in either direction, as Camunda does.
func (a *arrangement) compare(x, y []sortValue) int {
	for i, field := range a.fields {
		v := x[i]
		w := y[i]
		order := cmp.Or(cmp.Compare(v.number, w.number), strings.Compare(v.text, w.text))
		switch {
		case v.null && !w.null:
			return 1
		case w.null && !v.null:
			return -1
		case order != 0 && field.descending:
			return -order
		case order != 0:
			return order
		}
	}
	return 0
}
