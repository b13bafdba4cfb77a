package rest

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/search"
)

// Camunda's clients take an empty page to mean that nothing matches, or nothing more. A shard gives one whenever its time is over,
// and one that does not answer gives none at all. So under /v2 the node reads on until it has an item or the end, and
// otherwise refuses. They also take a sorted page to have the first items, so it refuses one that lacks a shard.
// A client that looks at hasMore and missingShards can ask for each page as it comes.

const allowPartial = "allowPartial"

// readOnFor leaves time for one more read before the client gives up, so that it sees the refusal. Camunda's Java client
// waits 10 s by default, and most others and proxies at least 30 s.
func (c *call) readOnFor() time.Duration {
	if c.isFromJavaClient() {
		return 7 * time.Second
	}
	return 25 * time.Second
}

// listsMatches reports whether a path is that of a search or of statistics in Camunda's API.
func listsMatches(path string) bool {
	return strings.HasPrefix(path, "/v2/") && (strings.HasSuffix(path, "/search") || strings.Contains(path, "/statistics/"))
}

// allowingPartialPages declares the parameter for each such route.
func allowingPartialPages(all []route) []route {
	for i, r := range all {
		if r.method == http.MethodPost && listsMatches(r.path) {
			all[i].request.query = append(r.request.query, allowPartial)
		}
	}
	return all
}

func (c *call) takesEmptyForNone() bool {
	return listsMatches(c.r.URL.Path) && !c.flag(allowPartial, false)
}

// answer is submit for a request that may be a search.
func (c *call) answer(req *api.Request) *api.Response {
	op := req.GetSearch()
	if op == nil || op.Tally {
		resp := c.submit(req)
		if all := resp.GetBatches(); req.GetGetBatches() != nil && all != nil {
			c.failIfEmptyByChance(len(all.Batches), all.Coverage.GetMissingShards())
		}
		return resp
	}
	var resp *api.Response
	if c.arrangement != nil {
		resp = c.answerArranged(op)
	} else {
		resp = c.readOn(op)
	}
	c.endPaging(resp)
	if missing := resp.GetFound().GetCoverage().GetMissingShards(); len(missing) > 0 && c.isSorted && c.takesEmptyForNone() {
		return api.Failure(api.Code_UNAVAILABLE, "the shards %v did not answer, or are rebuilding their views, and may have items that come first in this order: "+
			"try again, or send allowPartial=true", missing)
	}
	if page := resp.GetFound(); page != nil && len(page.Items) == 0 && c.takesEmptyForNone() {
		c.failIfEmptyByChance(0, page.Coverage.GetMissingShards())
		if page.Next != nil {
			c.fail(api.Code_TOO_LARGE, "the search has found nothing so far, and has more to read than one request may: %s, "+
				"or send allowPartial=true and go on while page.hasMore is true", remedyFor(op))
		} else if len(page.PartialInstances) > 0 {
			return search.TooLongToSearch(page.PartialInstances[0])
		}
	}
	return resp
}

// failIfEmptyByChance refuses a page without items, if the shards that did not answer may have some.
func (c *call) failIfEmptyByChance(items int, missingShards []uint64) {
	if items == 0 && len(missingShards) > 0 && c.takesEmptyForNone() {
		c.fail(api.Code_UNAVAILABLE, "the shards %v did not answer, or are rebuilding their views, and the others have nothing for this page: "+
			"try again, or send allowPartial=true", missingShards)
	}
}

// readOn returns the first page that has an item or is the last, or else what it has when its time is over. Like gather, it
// reads each shard as of the position of its first answer.
func (c *call) readOn(first *api.Search) *api.Response {
	began := time.Now()
	op := first
	var resp *api.Response
	for {
		next := c.readPage(op, resp.SizeVT())
		page := next.GetFound()
		if page == nil {
			return next
		}
		if op == first {
			resp = next
		} else {
			appendPage(resp.GetFound(), page)
		}
		all := resp.GetFound()
		if op != first && first.From == nil && page.Next == nil && len(all.Coverage.GetMissingShards())+len(all.PartialInstances) == 0 {
			all.Total = uint64(len(all.Items))
			all.Exact = true
		}
		if len(page.Items) > 0 || page.Next == nil || search.OnlyMissingRemain(op, page) || !c.takesEmptyForNone() || time.Since(began) >= c.readOnFor() {
			return resp
		}
		if op != first && proto.Equal(page.Next, op.From) {
			op = first // A shard can no longer show an instance as it was.
			continue
		}
		op = proto.CloneOf(first)
		op.From = page.Next
		op.AsOf = all.Coverage.GetPosition()
	}
}

// remedyFor names the index that a slow search lacks.
func remedyFor(op *api.Search) string {
	process := "PROCESS"
	variable := ""
	for _, c := range op.Conditions {
		isOneValue := c.Operator == api.Condition_IN && len(c.Operands) == 1
		switch {
		case c.Field == api.FieldProcessID && isOneValue:
			process = c.Operands[0].Text
		case c.Field == api.FieldVariables && c.Operator == api.Condition_IN:
			variable = c.Variable
		}
	}
	if variable == "" {
		return "narrow the filter"
	}
	return fmt.Sprintf("name the process and index the variable with `millrace index create %.256s %.256s`", process, variable)
}
