package engine

import (
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// endedRefusals says for each kind of search what is not served, and what to ask instead.
var endedRefusals = map[api.Search_Kind]string{
	api.Search_ELEMENTS:              "elements that have ended may match, and a search cannot return those: filter by the state ACTIVE",
	api.Search_INCIDENTS:             "incidents that are over may match, and a search cannot return those: filter by the state ACTIVE",
	api.Search_USER_TASKS:            "user tasks that have ended may match, and a search cannot return those: filter by the state CREATED",
	api.Search_VARIABLES:             "the scope is not active, and a search cannot return the variables that it had: name an active element or an instance",
	api.Search_INSTANCES:             "a search knows the elements and incidents of active instances only: filter by the state ACTIVE",
	api.Search_JOBS:                  "jobs that have ended or failed may match, and a search cannot return those: filter by the state CREATED",
	api.Search_MESSAGE_SUBSCRIPTIONS: "subscriptions that have ended may match, and a search cannot return those: filter by the messageSubscriptionState CREATED",
}

func refuseEnded(kind api.Search_Kind) *api.Response {
	return api.Failure(api.Code_INVALID_ARGUMENT, "%s, or read an instance's past at /api/v1/instances/{key}/journal", endedRefusals[kind])
}

// refuseIfOnlyEndedMatch wraps the callback for the first page of a search. It refuses the search if the
// page is empty only because ended items are not served; see package search.
func (f *frontend) refuseIfOnlyEndedMatch(op *api.Search, slots keys.Range, done func(*api.Response)) func(*api.Response) {
	return func(response *api.Response) {
		page := response.GetFound()
		if page == nil || len(page.Items) > 0 || page.Next != nil || len(page.Coverage.MissingShards) > 0 {
			done(response)
			return
		}
		if op.Kind == api.Search_JOBS || op.Kind == api.Search_MESSAGE_SUBSCRIPTIONS {
			done(refuseEnded(op.Kind)) // The shards cannot rule out a past match of these kinds.
			return
		}
		probe := proto.CloneOf(op)
		probe.Ended = true
		probe.Limit = 1
		f.searchShards(probe, slots, probe.Limit, func(answer *api.Response) {
			ended := answer.GetFound()
			switch {
			case ended == nil:
				done(answer)
			case len(ended.Items) > 0 || ended.Next != nil:
				done(refuseEnded(op.Kind))
			case len(ended.Coverage.MissingShards) > 0:
				done(answer) // It is as empty, and says which shards it does not speak for.
			default:
				done(response)
			}
		})
	}
}
