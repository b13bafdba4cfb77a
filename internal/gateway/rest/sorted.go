package rest

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// These bound what a node gathers for page.from, and for the routes that need all their matches at once.
const (
	maxGatheredItems = 5000
	maxGatheredBytes = 8 << 20
	maxGatheredPages = 12
)

// An arrangement is an order or an offset that one read of the shards cannot serve.
type arrangement struct {
	// fields is empty for the search's own order.
	fields []*api.SortField
	skip   int
	// before says that the page is to end at the cursor.
	before bool
	// byValue says that one of the fields is the value of a variable, which must not be cut before it is sorted.
	byValue bool
	// mayGoByEnd says that the index of ends can serve the order if the matches are many. That comes second, because
	// an instance that ends between two pages keeps its place among the live ones there.
	mayGoByEnd bool
	// passOver has the hashes of the items that pages had before the shards took over, and that those have yet to come to.
	passOver []uint64
}

// ownOrderOf names the order in which the shards or the catalog have the items.
func ownOrderOf(kind api.Search_Kind) string {
	switch kind {
	case api.Search_INSTANCES:
		return api.FieldStartDate
	case api.Search_DEFINITIONS:
		return api.FieldDefinitionKey
	case api.Search_DECISIONS:
		return api.FieldDecisionKey
	case api.Search_REQUIREMENTS:
		return api.FieldRequirementsKey
	}
	return "processInstanceStartDate"
}

// arrange reads a search's order and offset. It leaves what the shards cannot serve in c.arrangement.
func (c *call) arrange(op *api.Search, sort []sorting, skip int, before bool) {
	c.isSorted = len(sort) > 0
	a := arrangement{skip: skip, before: before}
	byEnd := op.Kind == api.Search_INSTANCES && len(sort) == 1 && sort[0].Field == api.FieldEndDate
	switch {
	case len(sort) > gateway.MaxSortFields:
		c.invalid("the search is sorted by %d fields: give at most %d", len(sort), gateway.MaxSortFields)
	case byEnd && before && !(op.From.GetByEnd() && search.AdmitsOnlyEnded(search.NewFilter(op.Conditions))):
		c.invalid("a search in the order of endDate cannot page back unless its filter admits only ended instances: keep the cursors of the earlier pages")
	case len(sort) == 1 && sort[0].Field == ownOrderOf(op.Kind):
		op.NewestFirst = c.isDescending(sort[0])
	case byEnd && (op.From.GetByEnd() || op.From == nil && search.AdmitsOnlyEnded(search.NewFilter(op.Conditions))):
		op.ByEnd = true
		op.NewestFirst = c.isDescending(sort[0])
		a.passOver = op.From.GetReturned()
	default:
		a.mayGoByEnd = byEnd
		for _, by := range sort {
			if !search.CanSort(op.Kind, by.Field) {
				c.invalid("this search cannot be sorted by %.40q: name a member of its items that is no list or object, or only %s", by.Field, ownOrderOf(op.Kind))
			}
			a.fields = append(a.fields, &api.SortField{Field: by.Field, Descending: c.isDescending(by)})
			a.byValue = a.byValue || by.Field == api.FieldValue
		}
	}
	if from := op.From; from != nil && (int(from.SortFields) != len(a.fields) || before && !op.ByEnd && (from.ByEnd || from.EndedAt != 0)) {
		c.invalid("the cursor is that of a search in another order: send the same sort with each page")
	}
	if len(a.fields) > 0 || skip > 0 || before || len(a.passOver) > 0 {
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

// answerArranged answers a search that has an arrangement.
func (c *call) answerArranged(op *api.Search) *api.Response {
	limit := min(cmp.Or(int(op.Limit), gateway.DefaultItems), gateway.MaxItems)
	switch a := c.arrangement; {
	case a.before:
		return c.answerBefore(op, limit)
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
		// A shard that was missing at first has come late.
		slices.SortFunc(all.Items, func(x, y *api.Item) int { return search.Compare(op, x.Place, y.Place) })
		all.Items = slices.Delete(all.Items, 0, min(skip, len(all.Items)))
		if len(all.Items) > limit {
			all.Next = search.CursorAt(op, all.Items[limit].Place, all.Next)
			all.Items = slices.Delete(all.Items, limit, len(all.Items))
		}
	}
	return resp
}

// answerSorted returns the first of the matches that no earlier page has had. The cursor lists those, because
// an item's values may change between two pages, and take it to the other side of any place in the order.
func (c *call) answerSorted(op *api.Search, limit int) *api.Response {
	a := c.arrangement
	earlier := op.From.GetReturned()
	if len(earlier)+a.skip > gateway.MaxPassedOver {
		return api.Failure(api.Code_TOO_LARGE, "a sorted search can be paged through its first %d items: "+
			"go on with a filter on the values of the last one, or leave out sort", gateway.MaxPassedOver)
	}
	op = proto.CloneOf(op)
	op.Sort = a.fields
	truncate := op.Truncate && a.byValue
	op.Truncate = op.Truncate && !truncate
	resp, returned := c.sortedPage(op, earlier, limit)
	all := resp.GetFound()
	if all == nil {
		return resp
	}
	cursor := &api.Place{SortFields: uint32(len(a.fields)), Returned: returned}
	for _, item := range all.Items {
		item.Place = cursor
		if truncate {
			search.Truncate(item.Variable)
		}
	}
	if all.HasMore || len(all.Coverage.GetMissingShards()) > 0 {
		all.Next = cursor
	}
	return resp
}
