package rest

import (
	"reflect"

	"github.com/millrace-io/millrace/internal/api"
)

const searchPath = "/v2/process-instances/search"

// routes drives both the handler and the OpenAPI document, so that they cannot part.
var routes = []route{
	{"POST", "/v2/deployments", "Deploy resources",
		request{parse: deploy, body: reflect.TypeFor[deploymentForm]()}, replyOf(deploymentOf)},
	{"POST", "/v2/process-instances", "Start an instance", withBody(start), replyOf(startedOf)},
	{"GET", "/v2/process-instances/{key}", "Read the view of an instance", withQuery(getView, "minVersion"), replyOf(viewReply)},
	{"POST", "/v2/process-instances/{key}/cancellation", "Cancel an instance", withBody(cancel), noContent},
	{"POST", "/v2/messages/publication", "Publish a message", withBody(publish), replyOf(publishedOf)},
	{"POST", "/v2/signals/broadcast", "Broadcast a signal", withBody(broadcast), replyOf(broadcastOf)},
	{"POST", activationPath, "Activate jobs", withBody(activateJobs), replyOf(jobsOf)},
	{"POST", "/v2/jobs/{key}/completion", "Complete a job", withBody(completeJob), noContent},
	{"POST", "/v2/jobs/{key}/failure", "Fail a job", withBody(failJob), noContent},
	{"POST", "/v2/jobs/{key}/error", "Throw an error from a job", withBody(throwError), noContent},
	{"PATCH", "/v2/jobs/{key}", "Set the retries of a job", withBody(updateJob), noContent},
	{"POST", "/v2/incidents/{key}/resolution", "Resolve an incident", withBody(resolveIncident), noContent},
	{"PUT", "/v2/element-instances/{key}/variables", "Set variables", withBody(setVariables), noContent},
	{"GET", "/v2/topology", "Read the topology", withQuery(getCluster), replyOf(topologyOf)},

	{"GET", "/api/v1/instances/{key}", "Read an instance from its shard", withQuery(getInstance), replyOf(instanceOf)},
	{"GET", "/api/v1/instances/{key}/journal", "Read a journal", withQuery(getJournal, "from", "limit"), replyOf(journalOf)},
	{"POST", "/api/v1/instances/{key}/messages", "Send a message to an instance", withBody(sendMessage), noContent},
	{"GET", "/api/v1/messages/{key}", "Read the status of a message", withQuery(getMessage), replyOf(messageStatusOf)},
	{"GET", "/api/v1/signals/{key}", "Read the status of a signal", withQuery(getSignal), replyOf(signalStatusOf)},
	{"GET", "/api/v1/shards/{id}/instances", "List the instances of a shard", withQuery(listInstances, "after"), replyOf(keysOf)},
	{"GET", "/api/v1/cluster", "Read the nodes and shards", withQuery(getCluster), replyOf(clusterOf)},
}

// activationPath is the one POST that takes no request id.
const activationPath = "/v2/jobs/activation"

type route struct {
	method, path, summary string
	request               request
	reply                 reply
}

type request struct {
	parse func(*call) *api.Request
	body  reflect.Type
	query []string
}

type reply struct {
	render func(*api.Response) any
	body   reflect.Type
}

var noContent reply

func withBody[Body any](parse func(*call, *Body) *api.Request) request {
	return request{body: reflect.TypeFor[Body](), parse: func(c *call) *api.Request {
		body := new(Body)
		c.decode(body)
		return parse(c, body)
	}}
}

func withQuery(parse func(*call) *api.Request, names ...string) request {
	return request{parse: parse, query: names}
}

func replyOf[Body any](render func(*api.Response) Body) reply {
	return reply{body: reflect.TypeFor[Body](), render: func(resp *api.Response) any { return render(resp) }}
}
