package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func activation(instance uint64, element, doc string) *api.Request {
	activate := &api.Activation{ElementId: element}
	if doc != "" {
		activate.Variables = []*api.ScopedVariables{{Variables: []byte(doc)}}
	}
	return &api.Request{Op: &api.Request_Modify{Modify: &api.Modify{InstanceKey: instance, Activate: []*api.Activation{activate}}}}
}

func (c *cluster) variable(instance uint64, name string) string {
	return string(variables.Get(c.describe(instance).Variables, name))
}

func (c *cluster) isWaitingAt(instance uint64, element string) bool {
	return slices.ContainsFunc(c.describe(instance).Waits, func(w *api.Wait) bool { return w.ElementId == element })
}

func (c *cluster) mustBeHeldAtItsEnd(instance uint64) {
	waits := c.describe(instance).Waits
	require.Len(c.t, waits, 1)
	require.Equal(c.t, []string{"RESUMPTION", ""}, []string{waits[0].Kind, waits[0].ElementId})
}

// Each story is told with and without a suspension around it.
func TestAVariableEndsWithTheWriteThatWasAcknowledgedLast(t *testing.T) {
	short.Skip(t)
	const model = `
a: serviceTask; job a
b: serviceTask; job b
rest: serviceTask; job rest
take: receiveTask; message m k2
fee: scriptTask; script n =assert(n, n != null) + 5
toll: scriptTask; script n =n + 1
start -> a -> rest
start -> b
start -> fee -> toll
rest -> take`
	for story, want := range map[string]string{
		"esm": "300", "esr": "106", "am": "300", "at": "200", "ta": "1", "sb": "2", "asb": "2", "asbm": "300", "esrb": "2", "wps": "100", "wsp": "3", "esbs": "100",
	} {
		for _, suspends := range []bool{false, true} {
			t.Run(fmt.Sprint(story, " ", suspends), func(t *testing.T) {
				withEitherClock(t, func(t *testing.T, c *cluster) {
					c.deploy("p", model)
					key := c.tell("start", start("p", "", nil))
					jobs := c.openJobs()
					task := c.home(key).instances.Get(key).Job(jobs["b"], nil).ElementInstanceKey
					if suspends {
						c.tell("suspend", suspension(key, false))
					}
					for n, step := range story {
						c.tell(fmt.Sprint(n), map[rune]*api.Request{
							'e': complete(jobs["a"], nil), 'a': complete(jobs["a"], numbered(1)), 'b': complete(jobs["b"], numbered(2)),
							'p': publish("m", "k2", hour, numbered(3)), 's': set(key, numbered(100)), 't': set(task, numbered(200)),
							'm': activation(key, "rest", `{"n":300}`), 'w': activation(key, "take", ""),
							'r': resolve(append(c.incidentsOfType(key, "EXTRACT_VALUE_ERROR"), 0)[0]),
						}[step])
					}
					if suspends {
						c.tell("resume", suspension(key, true))
					}
					require.Equal(t, want, c.variable(key, "n"))
					c.mustLeaveNothing()
				})
			})
		}
	}
}

func TestAResumptionWritesNoVariable(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.fallBehind("rest: serviceTask; job rest\nwork -> rest")
	c.tell("first", set(key, numbered(1)))
	c.tell("second", set(key, numbered(2)))
	before := c.version(key)
	c.tell("resume", suspension(key, true))
	for _, e := range c.journal(key, before+1) {
		require.Empty(t, e.Variables, e.Type)
	}
}

func TestASuspendedInstanceRefusesAResultThatDoesNotFitAndKeepsItsJob(t *testing.T) {
	const size = 900_000
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nb: serviceTask; job b\nstart -> a\nstart -> b")
	key := c.tell("r", start("p", "", nil))
	jobs := c.openJobs()
	for n := range 3 {
		c.tell(fmt.Sprint(n), set(key, padded(fmt.Sprint("page", n), size)))
	}
	c.tell("suspend", suspension(key, false))
	c.tell("a", complete(jobs["a"], padded("a", size)))
	require.Equal(t, api.Code_TOO_LARGE, c.refusal("b", complete(jobs["b"], padded("b", size))))
	c.tell("room", set(key, []byte(`{"page0":null}`)))
	c.tell("b", complete(jobs["b"], padded("b", size)))
	c.tell("resume", suspension(key, true))
	require.Greater(t, len(c.variable(key, "b")), size/2)
	require.Equal(t, 2, c.countEvents(key, "JOB_COMPLETED"))
	c.mustLeaveNothing()
}

func TestASuspendedInstanceTakesTheResultOfAJobInBackOff(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nb: serviceTask; job b\nstart -> a\nstart -> b")
	key := c.tell("r", start("p", "", nil))
	jobs := c.openJobs()
	c.tell("fail", failJob(jobs["b"], 1, 3500))
	c.tell("suspend", suspension(key, false))
	c.tell("a", complete(jobs["a"], nil))
	c.tell("b", complete(jobs["b"], nil))
	require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("another", "", complete(jobs["b"], nil))).Code)
	c.tell("resume", suspension(key, true))
	require.Equal(t, api.State_COMPLETED, c.describe(key).Summary.State)
}

func TestAChildThatAnEarlierResultEndsReturnsWhatWasSetSince(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "look: serviceTask; job look\nstart -> look")
	c.deploy("p", "leg: callActivity; call q\nrest: serviceTask; job rest\nstart -> leg -> rest")
	key := c.tell("r", start("p", "", nil))
	job := c.openJobs()["look"]
	child := c.instanceWith("look")
	c.tell("suspend", suspension(child, false))
	c.tell("j", complete(job, numbered(1)))
	c.tell("set", set(child, numbered(2)))
	c.tell("resume", suspension(child, true))
	require.Equal(t, "2", c.variable(key, "n"))
}

func TestAConditionIsCheckedForEachWriteOfASuspension(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "rest: serviceTask; job rest\nwarm: boundaryEvent; on rest; when =n > 8; non-interrupting\nstart -> rest")
	key := c.tell("r", start("p", "", numbered(0)))
	c.tell("suspend", suspension(key, false))
	for _, n := range []int{9, 10, 4} {
		c.tell(fmt.Sprint(n), set(key, numbered(n)))
	}
	c.tell("resume", suspension(key, true))
	require.Equal(t, 2, c.countEvents(key, "CONDITION_MET"))
}

func TestEveryResultOfAWideInstanceOutlastsItsCancellationInASuspension(t *testing.T) {
	short.Skip(t)
	const width = 4200
	c := newDayLongCluster(t)
	c.deploy("p", fmt.Sprintf("scan: serviceTask; job scan; each n =for i in 1..%d return i\nstart -> scan", width))
	key := c.tell("r", start("p", "", nil))
	jobs := c.jobsOf(key)
	c.tell("suspend", suspension(key, false))
	for _, job := range jobs {
		c.must("j", "", complete(job, nil))
	}
	c.tell("cancel", cancel(key))
	require.Equal(t, width, c.countEvents(key, "JOB_COMPLETED"))
	require.Equal(t, api.State_TERMINATED, c.describe(key).Summary.State)
}

func TestAMovedTokenDoesNotUndoTheMessageThatItTakes(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\non: exclusiveGateway\ninit: scriptTask; script n =0\ntake: receiveTask; message m k2\nrest: serviceTask; job rest\nstart -> a -> on -> init -> take -> rest")
	key := c.tell("r", start("p", "", nil))
	c.tell("suspend", suspension(key, false))
	c.tell("m", &api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: "m", Variables: numbered(1)}}})
	c.tell("move", activation(key, "on", ""))
	c.tell("resume", suspension(key, true))
	require.Equal(t, "1", c.variable(key, "n"))
}

func TestAResolvedScriptDoesNotUndoAnEarlierResult(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\ncard: scriptTask; script n =n + 70\nvoucher: scriptTask; script n =n + assert(credit, credit != null)\nrest: serviceTask; job rest\nstart -> a -> card -> rest\nstart -> voucher")
	key := c.tell("r", start("p", "", numbered(0)))
	job := c.openJobs()["a"]
	c.tell("suspend", suspension(key, false))
	c.tell("a", complete(job, nil))
	c.tell("set", set(key, []byte(`{"credit":30}`)))
	c.tell("resolve", resolve(c.incidentsOfType(key, "EXTRACT_VALUE_ERROR")[0]))
	c.tell("resume", suspension(key, true))
	require.Equal(t, "100", c.variable(key, "n"))
}

func TestAChildThatItsResumptionEndsReturnsWhatItHasComputed(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "leg: callActivity; call q\nrest: serviceTask; job rest\nstart -> leg -> rest")
	c.deploy("q", "look: serviceTask; job look\ncheck: scriptTask; script ok =assert(n, n != null)\ntax: scriptTask; script n =n + 20\nstart -> look -> check -> tax")
	key := c.tell("r", start("p", "", nil))
	child := c.instanceWith("look")
	c.tell("j", complete(c.openJobs()["look"], nil))
	c.tell("suspend", suspension(child, false))
	c.tell("set", set(child, numbered(100)))
	c.tell("resolve", resolve(c.incidentsOfType(child, "EXTRACT_VALUE_ERROR")[0]))
	c.tell("resume", suspension(child, true))
	require.Equal(t, "120", c.variable(key, "n"))
}

// Each story is told with and without a suspension around it. A digit sets n, and the rest are in the table of requests.
func TestAWatchedVariableIsWrittenAtOnce(t *testing.T) {
	short.Skip(t)
	const model = `
a: serviceTask; job a
b: serviceTask; job b
rest: serviceTask; job rest
warm: boundaryEvent; on rest; when =n > 7 and muted = null; non-interrupting
hot: boundaryEvent; on b; when =n = 9
net: scriptTask; script total =assert(n, n > 0)
start -> a
start -> b
start -> rest
start -> net -> end`
	for story, want := range map[string]string{
		"25r": "5 5 0 0", "e25r": "5 5 0 1", "28r4": "4 8 1 0", "e28r4": "4 8 1 1", "8284": "4  2 0", "a8": "8  1 1", "a84": "4  1 1",
		"m8": "8  0 1", "m84": "4  0 1", "b9": "9  1 1", "e94": "4  2 1", "94r": "4 4 2 0", "8x": "4  1 0",
	} {
		for _, suspends := range []bool{false, true} {
			t.Run(fmt.Sprint(story, " ", suspends), func(t *testing.T) {
				withEitherClock(t, func(t *testing.T, c *cluster) {
					c.deploy("p", model)
					key := c.tell("start", start("p", "", numbered(0)))
					jobs := c.openJobs()
					if suspends {
						c.tell("suspend", suspension(key, false))
					}
					for n, step := range story {
						req := map[rune]*api.Request{
							'e': complete(jobs["a"], nil), 'a': complete(jobs["a"], numbered(1)), 'm': complete(jobs["a"], []byte(`{"muted":true}`)),
							'b': complete(jobs["b"], nil), 'x': activation(key, "a", `{"n":4}`), 'r': resolve(append(c.incidentsOfType(key, "EXTRACT_VALUE_ERROR"), 0)[0]),
						}[step]
						c.tell(fmt.Sprint(n), cmp.Or(req, set(key, numbered(int(step-'0')))))
						if req == nil {
							require.Equal(t, string(step), c.variable(key, "n"))
						}
					}
					got := func() string {
						return fmt.Sprint(c.variable(key, "n"), " ", c.variable(key, "total"), " ", c.countEvents(key, "CONDITION_MET"), c.countEvents(key, "JOB_COMPLETED"))
					}
					require.Equal(t, want, got())
					if suspends {
						c.tell("resume", suspension(key, true))
						require.Equal(t, want, got())
					}
					c.mustLeaveNothing()
				})
			})
		}
	}
}

func TestWhatAMovedTokenComputesBehindAnEarlierMessageIsKept(t *testing.T) {
	for _, tail := range []string{"", "\nrest: serviceTask; job rest\ntax -> rest"} {
		withEitherClock(t, func(t *testing.T, c *cluster) {
			c.deploy("p", "check: scriptTask; script ok =assert(n, n != null)\ntake: receiveTask; message m k2\ntax: scriptTask; script n =n + 20\nstart -> check -> take -> tax"+tail)
			key := c.tell("r", start("p", "", nil))
			c.tell("suspend", suspension(key, false))
			c.tell("unrelated", send(key, "other", nil))
			c.tell("m", publish("m", "k2", hour, nil))
			c.tell("set", set(key, numbered(100)))
			c.tell("resolve", resolve(c.incidentsOfType(key, "EXTRACT_VALUE_ERROR")[0]))
			c.tell("resume", suspension(key, true))
			require.Equal(t, "120", c.variable(key, "n"))
		})
	}
}

func TestAFailureInASuspensionUndoesNothingThatCameAfterIt(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nstart -> a")
	key := c.tell("r", start("p", "", nil))
	job := c.openJobs()["a"]
	c.tell("suspend", suspension(key, false))
	c.tell("fail", failJob(job, 0, 0))
	require.Equal(t, api.Code_INVALID_STATE, c.submit(c.command("late", "", complete(job, nil))).Code)
	c.tell("retries", updateJob(job, 5))
	c.tell("resume", suspension(key, true))
	c.tell("resolve", resolve(c.incidentsOfType(key, "JOB_NO_RETRIES")[0]))
	require.EqualValues(t, 5, c.home(key).instances.Get(key).Job(c.openJobs()["a"], nil).Retries)
	c.mustLeaveNothing()
}

func TestTheResultOfASuspendedCallTreesChildDoesNotUndoALaterWrite(t *testing.T) {
	withEitherClock(t, func(t *testing.T, c *cluster) {
		c.deploy("q", "look: serviceTask; job look\nstart -> look")
		c.deploy("p", "leg: callActivity; call q\nrest: serviceTask; job rest\nstart -> leg -> rest")
		key := c.tell("r", start("p", "", nil))
		job := c.openJobs()["look"]
		child := c.instanceWith("look")
		for n, req := range []*api.Request{
			suspension(key, false), suspension(child, false), complete(job, numbered(1)), set(key, numbered(2)), suspension(key, true),
		} {
			c.tell(fmt.Sprint(n), req)
		}
		require.Equal(t, "2", c.variable(key, "n"))
	})
}

func TestALocalVariableOfARepairedElementStaysLocal(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nround: scriptTask; script rounded =n; input n =assert(fee, fee != null)\nrest: serviceTask; job rest\nstart -> a\nstart -> round -> rest")
	key := c.tell("r", start("p", "", nil))
	job := c.openJobs()["a"]
	c.tell("suspend", suspension(key, false))
	c.tell("a", complete(job, nil))
	c.tell("set", set(key, []byte(`{"fee":2,"n":100}`)))
	c.tell("resolve", resolve(c.incidentsOfType(key, "IO_MAPPING_ERROR")[0]))
	c.tell("resume", suspension(key, true))
	require.Equal(t, "100", c.variable(key, "n"))
}

// Each story must end alike with and without a suspension around it. Its steps are a job and its result, a write, or a resolution.
func TestASuspensionChangesNoConditionalEvent(t *testing.T) {
	short.Skip(t)
	const jobs = "a: serviceTask; job a\nb: serviceTask; job b\npack: serviceTask; job pack\nstart -> a\nstart -> b\n"
	const onPack, onCheck = "start -> pack\non: boundaryEvent; on pack; when ", "start -> check -> pack\non: boundaryEvent; on check; when =x > 1"
	const check = "check: subProcess\n  net: scriptTask; script z =assert(x, x > 0)\n  check-start -> net\n"
	for name, story := range map[string]struct{ model, steps string }{
		"an earlier result is not interrupted": {jobs + onPack + "=x > y", `a{"y":2} pack {"x":5}`},
		"one write causes one event":           {jobs + onPack + "=x > y; non-interrupting", `a{"y":2} {"x":5} {"x":6} {"x":0}`},
		"two values never held together":       {jobs + onPack + "=x > 1 and y > 1", `a{"y":5} b{"y":0} {"x":5}`},
		"a result and a write hold together":   {jobs + onPack + "=x > 1 and y > 1; non-interrupting", `a{"y":5} {"x":1} {"x":5} {"x":0}`},
		"a write repeats a result":             {jobs + onPack + "=x > 1", `a{"x":5} pack {"x":5}`},
		"that causes no second event":          {jobs + onPack + "=x > 1; non-interrupting", `a{"x":5} {"x":5} {"x":0}`},
		"a write goes back":                    {jobs + onPack + "=x < y; non-interrupting", `a{"x":2,"y":1} {"x":0} {"x":2}`},
		"a write changes another variable":     {jobs + "a -> pack\non: boundaryEvent; on pack; when =x > 1; non-interrupting", `a{"x":5} {"x":5,"y":1} {"x":6}`},
		"an earlier result keeps it false":     {jobs + check + onCheck + " and y = 0", `a{"y":9} {"x":5} resolve`},
		"every write counts before the end":    {jobs + check + onCheck + "; non-interrupting", `a {"x":5} {"x":6} {"x":7} {"x":8} resolve`},
		"a result opens the wait":              {jobs + "a -> pack\non: boundaryEvent; on pack; when =x > 1; non-interrupting", `a {"x":5} {"x":6} {"x":0}`},
		"an earlier write ends the scope":      {"sub: subProcess\n  go: intermediateCatchEvent; when =x > 0\n  sub-start -> go\non: boundaryEvent; on sub; when =y > 0\npack: serviceTask; job pack\nstart -> sub -> pack", `{"x":1} {"y":1}`},
		"a later repair ends the scope":        {jobs + check + onCheck, `a {"x":5} resolve`},
		"it does so with nothing queued":       {jobs + check + onCheck + "; non-interrupting", `{"x":5} resolve`},
		"a later repair ends the instance":     {"net: scriptTask; script z =assert(x, x > 0)\nstart -> net\nalarm: eventSubProcess\n  on: startEvent; when =x > 1; non-interrupting", `{"x":5} {"x":6} resolve`},
	} {
		t.Run(name, func(t *testing.T) {
			var endings []string
			for _, suspends := range []bool{false, true} {
				withEitherClock(t, func(t *testing.T, c *cluster) {
					c.deploy("p", story.model)
					key := c.tell("r", start("p", "", []byte(`{"x":0,"y":0}`)))
					open := c.openJobs()
					if suspends {
						c.tell("suspend", suspension(key, false))
					}
					for n, step := range strings.Fields(story.steps) {
						job, _, _ := strings.Cut(step, "{")
						req := complete(open[job], []byte(step[len(job):]))
						if job == "" {
							req = set(key, []byte(step))
						} else if job == "resolve" {
							incidents := c.incidentsOfType(key, "EXTRACT_VALUE_ERROR")
							if len(incidents) == 0 {
								continue // The event has ended its element.
							}
							req = resolve(incidents[0])
						}
						if req.GetCompleteJob() == nil || c.isWaitingAt(key, job) {
							c.tell(fmt.Sprint(n), req)
						}
					}
					if suspends {
						c.tell("resume", suspension(key, true))
					}
					endings = append(endings, fmt.Sprint(c.countEvents(key, "CONDITION_MET"), c.countEvents(key, "JOB_COMPLETED"), len(c.jobsOf(key)), c.describe(key).Summary.State))
					c.mustLeaveNothing()
				})
			}
			require.Len(t, slices.Compact(endings), 1)
		})
	}
}

func TestTheWritesToASuspendedCallerDoNotAddUp(t *testing.T) {
	c := newDayLongCluster(t)
	key := c.suspendedWithChild()[0]
	for n := range 6 {
		c.tell(fmt.Sprint(n), set(key, padded("page", 900_000+n)))
	}
}

func TestAResumptionCostsNothingForTheWritesOfItsSuspension(t *testing.T) {
	cost := func(writes int) int {
		c := newDayLongCluster(t)
		key := c.fallBehind("rest: serviceTask; job rest\nwork -> rest")
		for n := range writes {
			c.tell(fmt.Sprint(n), set(key, numbered(n)))
		}
		before := c.home(key).Meter.Reading().Work
		c.tell("resume", suspension(key, true))
		return c.home(key).Meter.Reading().Work - before
	}
	require.Less(t, cost(800), 2*cost(100))
}

func TestTheVariablesOfAFailureDoNotHideALaterWrite(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nstart -> a")
	key := c.tell("r", start("p", "", nil))
	job := c.home(key).instances.Get(key).Job(c.openJobs()["a"], nil)
	failure := failJob(c.openJobs()["a"], 2, 0)
	failure.GetFailJob().Variables = numbered(1)
	for n, req := range []*api.Request{suspension(key, false), failure, set(job.ElementInstanceKey, numbered(2)), set(job.ElementInstanceKey, numbered(3)), suspension(key, true)} {
		c.tell(fmt.Sprint(n), req)
	}
	require.Equal(t, numbered(3), c.home(key).instances.Get(key).Job(c.openJobs()["a"], nil).Variables)
}

func TestAResumptionLeavesTheInputThatAResolutionHasMapped(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "a: serviceTask; job a\nb: serviceTask; job b; input n =assert(n, n != null) * 100\nstart -> a\nstart -> b")
	key := c.tell("r", start("p", "", nil))
	var task uint64
	for _, w := range c.describe(key).Waits {
		if w.ElementId == "b" {
			task = w.ElementInstanceKey
		}
	}
	for n, req := range []*api.Request{
		suspension(key, false), complete(c.openJobs()["a"], nil), set(task, numbered(5)), resolve(c.incidentsOfType(key, "IO_MAPPING_ERROR")[0]), suspension(key, true),
	} {
		c.tell(fmt.Sprint(n), req)
	}
	require.Equal(t, numbered(500), c.home(key).instances.Get(key).Job(c.openJobs()["b"], nil).Variables)
}
