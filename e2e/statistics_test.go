package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// statistics waits for any shard that is counting its journals.
func (d endpoint) statistics(query object) (s rest.RunStatistics) {
	await(d.t, "every shard has its statistics", func() bool {
		s = answer[rest.RunStatistics](d, post(query, "/api/v1/statistics"))
		return len(s.MissingShards) == 0
	})
	return s
}

func TestDurationsByElementHourAndPort(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("review", "check: userTask; with userTask\nstart -> check -> end")
	for n, port := range []string{"Oslo", "Riga", "Oslo"} {
		key := d.startAs("review", fmt.Sprint(n), object{"port": port})
		advance(time.Duration(n+1) * time.Hour)
		d.must(post(nil, "/v2/user-tasks/%d/completion", d.waitOf(key, "USER_TASK").Key))
	}
	d.must(post(nil, "/v2/process-instances/%d/cancellation", d.startAs("review", "cancelled", nil)))

	check := d.statistics(object{"processDefinitionId": "review", "elementId": "check"}).Groups[0]
	require.Equal(t, []any{"check", uint64(3), uint64(1), uint64(2 * 3_600_000)}, []any{check.ElementID, check.Completed, check.Terminated, check.MeanMs})
	require.InEpsilon(t, 3*3_600_000, check.P95Ms, 0.016)
	require.Len(t, d.statistics(object{"processDefinitionId": "review", "groupBy": "hour"}).Groups, 3)
	require.Regexp(t, `\n\(whole instances\) +3 +1 +0 +2h0m .*\ncheck +3 +1 +0 +2h0m `, d.run("stats", "review"))
	require.Regexp(t, `\nversion 1 +3 `, d.run("stats", "review", "--by", "version"))
	require.Contains(t, d.run("stats", "review", "--process-version", "2"), "No such run")

	require.Contains(t, d.refuses("stats", "review", "--variable", "port"), "millrace index create")
	d.run("index", "create", "review", "port")
	byPort := object{"processDefinitionId": "review", "groupBy": "value", "variable": "port"}
	await(t, "the earlier runs are counted by port", func() bool {
		return d.send(post(byPort, "/api/v1/statistics")).status == 200 && d.statistics(byPort).Others.TotalMs == 0 && len(d.statistics(byPort).Groups) == 3
	})
	require.Regexp(t, `\n"Oslo" +2 +0 .*\n"Riga" +1 +0 .*\nnull +0 +1 `, d.run("stats", "review", "--variable", "port"))
	require.Regexp(t, `\ncheck +1 +0 +0 +2h0m `, d.run("stats", "review", "--variable", "port=Riga"))
	require.Regexp(t, `ENDED.*\n.* 0\n.* 1\n`, d.run("instances", "--by-end", "--oldest-first"))
}

func lastEndFirst(a, b rest.View) int { return strings.Compare(string(b.EndDate), string(a.EndDate)) }

// They are more than a node would gather to sort them.
func TestTheInstancesThatEndedLastAreFoundAmongThousands(t *testing.T) {
	t.Parallel()
	const boxes = 5100
	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--cores", "1"}})
	d := c.endpoint(0)
	d.deploySketch("box", "start -> end")
	d.deploySketch("pallet", fmt.Sprintf("boxes: callActivity; call box; each n =for i in 1..%d return i\nstart -> boxes -> end", boxes/3))
	d.deploySketch("ship", "open: intermediateCatchEvent; signal open\nsail: userTask; with userTask\nstart -> open -> sail -> end")
	for n := range 3 {
		d.awaitState(d.startAs("pallet", fmt.Sprint(n), nil), "COMPLETED")
	}
	ship := d.startAs("ship", "reached", nil)
	signal := answer[object](d, post(object{"signalName": "open"}, "/v2/signals/broadcast"))["signalKey"]
	late := d.startAs("ship", "late", nil)

	var all []rest.View
	for page := (rest.InstancePage{Page: rest.Paging{HasMore: true}}); page.Page.HasMore; all = append(all, page.Items...) {
		query := object{"sort": []object{{"field": "endDate", "order": "DESC"}}, "page": object{"limit": 1000, "after": page.Page.EndCursor}}
		page = answer[rest.InstancePage](d, post(query, "/v2/process-instances/search"))
		for len(page.MissingShards) > 0 {
			page = answer[rest.InstancePage](d, post(query, "/v2/process-instances/search"))
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(keysOf(all)))), boxes+5)
	require.True(t, slices.IsSortedFunc(all, lastEndFirst))
	require.ElementsMatch(t, []rest.Key{ship, late}, keysOf(all[boxes+3:]))

	d.run("batch", "create", "cancel", "--signal", signal.(string), "--yes")
	d.awaitState(ship, "TERMINATED")
	require.Equal(t, "ACTIVE", d.instance(late).State)

	engine, err := client.Dial(c.GRPCAddresses())
	require.NoError(t, err)
	defer engine.Close()
	await(t, "the client finds the instance that ended last", func() bool {
		for view := range engine.Instances(t.Context(), client.InstanceFilter{ByEnd: true, NewestFirst: true, ProcessID: "ship"}) {
			return view.InstanceKey == int64(ship)
		}
		return false
	})
	await(t, "the client counts every box", func() bool {
		stats, err := engine.Statistics(t.Context(), client.StatisticsQuery{ProcessID: "box", GroupBy: client.ByVersion})
		return err == nil && stats.Groups[0].Version == 1 && stats.Groups[0].Completed == boxes
	})
}

func (d endpoint) requireEndsCounted() {
	await(d.t, "the statistics count every instance that has ended", func() bool {
		counts := read[rest.Counts](d, "/api/v1/counts")
		return len(counts.MissingShards) == 0 && !slices.ContainsFunc(counts.Definitions, func(c rest.DefinitionCount) bool {
			groups := append(d.statistics(object{"processDefinitionKey": c.ProcessDefinitionKey, "groupBy": "version"}).Groups, rest.RunGroup{})
			return groups[0].Completed != c.Completed || groups[0].Terminated != c.Terminated
		})
	})
}
