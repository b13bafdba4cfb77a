package e2e

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestAnErasureByFilterReachesTheFeedAndKeepsNothingOfWhatItErased(t *testing.T) {
	t.Parallel()
	const address = "ada@example.com"
	d, _, _ := launchDev(t)
	d.deploySketch("child", "start -> end")
	d.deploySketch("parent", "call: callActivity; call child\nstart -> call -> end")
	d.awaitState(d.startAs("parent", address, object{"email": address}), "COMPLETED")
	spared := d.startAs("parent", "", nil)
	d.awaitState(spared, "COMPLETED")

	byAddress := []object{{"businessId": address}, {"variables": []object{{"name": "email", "value": `"` + address + `"`}}}}
	erasure := post(object{"filter": object{"processDefinitionId": "parent", "$or": byAddress}}, "/v2/process-instances/deletion")
	erasure.id = "erasure"
	key := answer[rest.BatchCreated](d, erasure).BatchOperationKey
	await(t, "the end of the erasure", func() bool {
		require.NotContains(t, d.send(get("/v2/batch-operations/%d", key)).body, address)
		return read[rest.BatchOperation](d, "/v2/batch-operations/%d", key).State == "COMPLETED"
	})
	require.Equal(t, key, answer[rest.BatchCreated](d, erasure).BatchOperationKey)
	d.instance(spared)

	var erased []string
	for _, e := range read[rest.Feed](d, "/api/v1/feed").Events {
		require.NotContains(t, e.BusinessID+string(e.Variables), address)
		if e.Type == "INSTANCE_ERASED" {
			erased = append(erased, e.ProcessDefinitionID+" "+e.State)
		}
	}
	require.ElementsMatch(t, []string{"parent COMPLETED", "child COMPLETED"}, erased)
}

func TestTheFeedRefusesAPositionThatCoversOnlySomeShards(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	part := answer[rest.InstancePage](d, post(object{"filter": object{"processInstanceKey": d.start(order{ref: "o"})}}, "/v2/process-instances/search")).Position
	require.Equal(t, 400, d.send(get("/api/v1/feed?position=%s", url.QueryEscape(part))).status)
	d.must(get("/api/v1/feed?position=%s&allowPartial=true", url.QueryEscape(part)))
	for entry := range strings.SplitSeq(answer[rest.InstancePage](d, post(object{"minPosition": part}, "/v2/process-instances/search")).Position, ",") {
		d.must(get("/api/v1/feed?position=%s", url.QueryEscape(entry)))
	}
}

func TestADeletedVersionSaysSo(t *testing.T) {
	t.Parallel()
	d, _, _ := launchDev(t)
	d.deploySketch("box", "pack: serviceTask; job pack\nstart -> pack")
	definition := d.instance(d.startAs("box", "", nil)).ProcessDefinitionKey
	d.must(post(nil, "/v2/resources/%d/deletion", definition))
	require.Equal(t, "DELETED", read[rest.ProcessDefinition](d, "/v2/process-definitions/%d", definition).State)
}
