package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/bench"
)

func search[Page any](d endpoint, what string, filter object) Page {
	d.t.Helper()
	return answer[Page](d, post(object{"filter": filter}, "/v2/%s/search", what))
}

func keysOf(views []rest.View) (keys []rest.Key) {
	for _, v := range views {
		keys = append(keys, v.ProcessInstanceKey)
	}
	return keys
}

// useViewRoutes expects one order, which waits for its job.
func useViewRoutes(d endpoint, definition rest.Key) {
	t := d.t
	require.Equal(t, orderModel, d.must(get("/v2/process-definitions/%d/xml", definition)).body)
	require.Equal(t, 404, d.send(get("/v2/process-definitions/999")).status)
	require.Equal(t,
		[]rest.ProcessDefinition{read[rest.ProcessDefinition](d, "/v2/process-definitions/%d", definition)},
		search[rest.DefinitionPage](d, "process-definitions", object{"processDefinitionId": "order", "isLatestVersion": true}).Items)

	position := search[rest.DefinitionPage](d, "process-definitions", nil).Position
	require.Regexp(t, `^catalog:[1-9]\d*$`, position)
	d.must(post(object{"minPosition": position}, "/v2/process-definitions/search"))
	require.Equal(t, 400, d.send(post(object{"minPosition": position + "000"}, "/v2/process-definitions/search")).status)
	require.Equal(t, "COMPLETED", search[rest.ElementPage](d, "element-instances", object{"type": "START_EVENT"}).Items[0].State)

	instance := search[rest.InstancePage](d, "process-instances", object{"state": "ACTIVE"}).Items[0]
	require.Equal(t, d.instance(instance.ProcessInstanceKey).View, instance)
	element := search[rest.ElementPage](d, "element-instances", object{"type": "SERVICE_TASK"}).Items[0]
	require.Equal(t, instance.StartDate, element.StartDate)
	label := search[rest.VariablePage](d, "variables", object{"name": "label"}).Items[0]
	require.Equal(t, []any{`"O-1"`, element.ElementInstanceKey}, []any{label.Value, label.ScopeKey})
	require.Empty(t, search[rest.UserTaskPage](d, "user-tasks", nil).Items)
	require.Empty(t, search[rest.IncidentPage](d, "incidents", nil).Items)
	require.Empty(t, search[rest.IncidentPage](d, fmt.Sprintf("process-instances/%d/incidents", instance.ProcessInstanceKey), nil).Items)

	require.Equal(t, []rest.ElementStatistics{{ElementID: element.ElementID, Active: 1}, {ElementID: "placed", Completed: 1}},
		answer[rest.Statistics](d, post(nil, "/v2/process-definitions/%d/statistics/element-instances", definition)).Items)
	require.EqualValues(t, 1, read[rest.Counts](d, "/api/v1/counts").Definitions[0].Active)
	require.Empty(t, read[rest.Timers](d, "/api/v1/timers").Hours)
	earlier := object{"minPosition": read[rest.Counts](d, "/api/v1/counts").Position}
	require.EqualValues(t, 1, answer[rest.Counts](d, post(earlier, "/api/v1/counts")).Definitions[0].Active)
	require.Empty(t, answer[rest.Timers](d, post(earlier, "/api/v1/timers")).MissingShards)
	require.NotEmpty(t, read[rest.Feed](d, "/api/v1/feed").Rest)
	shard := d.cluster().Shards[0].ID
	for _, order := range []string{"pause", "resume", "rebuild"} {
		require.Equal(t, order == "pause", answer[rest.ViewStatus](d, post(nil, "/api/v1/shards/%d/view/%s", shard, order)).Paused)
	}
	await(t, "the view is rebuilt", func() bool { return !read[rest.ViewStatus](d, "/api/v1/shards/%d/view", shard).Rebuilding })
}

func (d endpoint) startNamed(businessID string) rest.Key {
	start := object{"processDefinitionId": "order", "businessId": businessID, "variables": order{ref: businessID}.variables()}
	return answer[rest.Started](d, post(start, "/v2/process-instances")).ProcessInstanceKey
}

func TestPagesGoOnAcrossAFailover(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	var started, seen []rest.Key
	for i := range 60 {
		started = append(started, c.endpoint(i).startNamed(fmt.Sprint("o-", i)))
	}
	ask := object{"filter": object{"state": "ACTIVE"}, "page": object{"limit": 7}}
	for turn, more := 0, true; more; turn++ {
		if turn == 3 {
			c.Nodes[2].Kill()
		}
		var page rest.InstancePage
		await(t, "every shard answers", func() bool {
			page = answer[rest.InstancePage](c.endpoint(turn%2), post(ask, "/v2/process-instances/search"))
			return len(page.MissingShards) == 0
		})
		require.Equal(t, []any{uint64(60), false}, []any{page.Page.TotalItems, page.Page.HasMoreTotalItems})
		seen = append(seen, keysOf(page.Items)...)
		more = page.Page.HasMore
		ask["page"] = object{"limit": 7, "after": page.Page.EndCursor}
		ask["minPosition"] = page.Position
	}
	require.ElementsMatch(t, started, seen)
}

func TestAStalledViewIsNamedAndHoldsNothingUp(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	key := c.endpoint(0).startNamed("first")
	var stalled rest.Shard
	for _, shard := range d.cluster().Shards {
		if shard.FirstKey <= key && key <= shard.LastKey {
			stalled = shard
		}
	}
	steer := func(order string) {
		for node := range c.Nodes {
			c.endpoint(node).must(post(nil, "/api/v1/shards/%d/view/%s", stalled.ID, order))
		}
	}
	steer("pause")
	d.finish(key, order{ref: "first"})

	require.Equal(t, 503, d.try(post(nil, "/v2/process-instances/search")).status, "an empty page would say that there is no instance")
	page := answer[rest.InstancePage](d, post(nil, "/v2/process-instances/search?allowPartial=true"))
	require.Equal(t, []uint64{stalled.ID}, page.MissingShards)
	require.True(t, page.Page.HasMoreTotalItems)
	require.Empty(t, page.Items)
	page = search[rest.InstancePage](d, "process-instances", object{"processDefinitionId": "order", "businessId": "first"})
	require.Equal(t, "COMPLETED", page.Items[0].State)
	require.NotContains(t, page.Position, ",", "a look-up asked more than one shard")

	steer("resume")
	require.EqualValues(t, 1, read[rest.Counts](d, "/api/v1/counts").Definitions[0].Completed)
}

func TestTheBenchmarkOfViewsGetsWholeAnswers(t *testing.T) {
	t.Parallel()
	output := found(t, 3).endpoint(0).run("bench", "views", "--rate", "20", "--duration", "1s", "--residents", "100")
	require.Regexp(t, `(?s)\ncounts +20 +0 +0 .*\nfirstPage +20 +0 +0 `, output)
}

func TestTheVariantsOfTheMainJobGetRightAnswers(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	for _, variant := range []string{"large", "tasks", "cold"} {
		require.Regexp(t, `\ncompleted +[1-9]`, d.run("bench", variant, "--rate", "20", "--duration", "1s", "--residents", "0"))
	}
}

func TestTheScenariosBeyondTheMainJobGetRightAnswers(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	for _, scenario := range []string{"early", "chain", "mixed"} {
		require.Regexp(t, `\ncompleted +[1-9]`, d.run("bench", scenario, "--rate", "60", "--duration", "1s", "--residents", "0"))
	}
}

func TestTheBenchmarksWorkersTakeTheirWorkTime(t *testing.T) {
	t.Parallel()
	output := found(t, 1).endpoint(0).run("bench", "chain", "--work-time", "50ms", "--rate", "60", "--duration", "1s", "--residents", "0", "--json")
	report := decode[bench.Report](t, output[strings.Index(output, "{"):])
	require.Zero(t, report.Wrong)
	require.GreaterOrEqual(t, report.HalfRateP50Ms, 490.0, "ten tasks")
}

func TestTheBenchmarkOfASeasonChecksJournalsAndSeesThemExpire(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(boundedContext(t), binary, "bench", "season", "--nodes", "3", "--unpinned",
		"--residents", "100", "--rate", "20", "--wait", "2s", "--duration", "10s", "--json").Output()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)"completed": [1-9].*"wrong": 0,.*"residentsChecked": [1-9].*"expiryLateMaxMs": [1-9]`, string(output))
}

func TestTheBenchmarksOfOrdersFindOneAndChangeAll(t *testing.T) {
	t.Parallel()
	for scenario, want := range map[string]string{
		"by-variable": `\nbyVariable +20 +0 +0 `, "batch-resolve": `operation +300 instances changed`, "batch-migrate": `operation +600 instances changed`,
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(boundedContext(t), binary, "bench", scenario, "--nodes", "3", "--unpinned",
				"--residents", "200", "--rate", "20", "--duration", "1s").CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Regexp(t, want, string(output))
		})
	}
}

func TestTheBenchmarkOfBurstsSeesEveryTimerAndDelivery(t *testing.T) {
	t.Parallel()
	output := found(t, 3).endpoint(0).run("bench", "bursts", "--timers", "300", "--subscribers", "200", "--rate", "20", "--duration", "1s", "--residents", "0", "--json")
	require.Regexp(t, `(?s)"wrong": 0,.*"stormTimers": 300,.*"subscribers": 200,`, output)
}

func TestAPageIsFullEvenIfOneShardHasAllOfIt(t *testing.T) {
	t.Parallel()
	d := found(t, 3).endpoint(0)
	variables := object{}
	for i := range 150 {
		variables[fmt.Sprint("v", i)] = i
	}
	d.must(write("PUT", object{"variables": variables}, "/v2/element-instances/%d/variables", d.startNamed("wide")))
	page := search[rest.VariablePage](d, "variables", object{"name": object{"$like": "v*"}})
	require.Len(t, page.Items, 100)
	require.True(t, page.Page.HasMore)
}

func TestPagesComeBackToAShardThatWasMissing(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	d := c.endpoint(0)
	steer := func(order string) {
		for node := range c.Nodes {
			c.endpoint(node).must(post(nil, "/api/v1/shards/%d/view/%s", d.cluster().Shards[0].ID, order))
		}
	}
	steer("pause")
	var started []rest.Key
	for i := range 60 {
		started = append(started, d.startNamed(fmt.Sprint("o-", i)))
	}
	turn := func(ask object) rest.InstancePage {
		page := answer[rest.InstancePage](d, post(ask, "/v2/process-instances/search?allowPartial=%t", ask["sort"] != nil))
		ask["page"] = object{"after": page.Page.EndCursor}
		return page
	}
	asks := []object{{}, {"sort": []object{{"field": "businessId"}}}}
	var firstPages []rest.InstancePage
	for _, ask := range asks {
		firstPages = append(firstPages, turn(ask))
	}
	steer("resume")
	for n, page := range firstPages {
		require.NotEmpty(t, page.MissingShards)
		seen := keysOf(page.Items)
		for page.Page.HasMore {
			page = turn(asks[n])
			seen = append(seen, keysOf(page.Items)...)
		}
		require.ElementsMatch(t, started, seen)
	}
}
