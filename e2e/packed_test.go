package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// orderLines is large enough for a node to pack it.
func orderLines(count int) (lines []any) {
	for n := range count {
		lines = append(lines, object{"sku": fmt.Sprint("SKU-", n), "note": "a \"quoted\" é\x01"})
	}
	return lines
}

func TestEveryReaderSeesPackedVariablesAsTheyWereSent(t *testing.T) {
	t.Parallel()
	backups := t.TempDir()
	o := order{ref: "bulky"}
	sent := o.variables()
	sent["lines"] = orderLines(150)
	doc, _ := json.Marshal(sent)
	lines, _ := json.Marshal(sent["lines"])
	start := post(object{"processDefinitionId": "order", "variables": sent}, "/v2/process-instances")
	var key rest.Key
	mustSee := func(d endpoint) {
		require.Equal(d.t, key, answer[rest.Started](d, start).ProcessInstanceKey, "a repeat")
		require.Equal(d.t, string(doc), string(d.instance(key).Variables))
		require.Equal(d.t, string(doc), string(d.journal(key)[0].Variables))
		require.Equal(d.t, sent["lines"], d.nextJob(o.ref).Variables["lines"])
		await(d.t, "a search finds the instance by the value", func() bool {
			filter := object{"variables": []object{{"name": "lines", "value": object{"$like": "*SKU-149*"}}}}
			return len(search[rest.InstancePage](d, "process-instances", filter).Items) == 1
		})
		found := answer[rest.VariablePage](d, post(object{"filter": object{"name": "lines"}}, "/v2/variables/search?truncateValues=false"))
		require.Equal(d.t, string(lines), found.Items[0].Value)
	}

	var folder string
	t.Run("back up", func(t *testing.T) {
		d := found(t, 3, "--backup-dir", backups).endpoint(0)
		d.must(deployment(orderModel))
		key = answer[rest.Started](d, start).ProcessInstanceKey
		mustSee(d)
		await(t, "the feed has the start", func() bool {
			return slices.ContainsFunc(feedFrom(d, ""), func(e rest.FeedEvent) bool { return string(e.Variables) == string(doc) })
		})
		folder = filepath.Join(backups, decode[rest.Backup](t, d.run("backup", "--json")).Name)
		require.Contains(t, d.run("backup", "verify", folder), "is whole")
	})

	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--restore", folder}})
	d := c.endpoint(1)
	await(t, "the shards have come to rest", func() bool { return d.cluster().Settled })
	mustSee(d)
	d.finish(key, o)
	c.digests()
}

// feedFrom returns the first page of each shard from a cursor on.
func feedFrom(d endpoint, cursor string) (events []rest.FeedEvent) {
	page := read[rest.Feed](d, "/api/v1/feed?cursor=%s", cursor)
	if page.Rest != "" {
		events = feedFrom(d, page.Rest)
	}
	return append(page.Events, events...)
}
