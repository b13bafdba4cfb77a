package e2e

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// These test that `why` says only what it knows, and advises nothing that can act twice.

// findingAt returns an instance's one finding at an element.
func (d endpoint) findingAt(key rest.Key, elementID string) rest.Finding {
	var found []rest.Finding
	e := d.why(key)
	for _, f := range e.Findings {
		if f.ElementID == elementID {
			found = append(found, f)
		}
	}
	require.Len(d.t, found, 1, "%+v", e)
	return found[0]
}

func (d endpoint) publishFor(life time.Duration, name, key string) {
	d.must(post(object{"name": name, "correlationKey": key, "timeToLive": life.Milliseconds()}, "/v2/messages/publication"))
}

func TestWhyGivesTheErrorOfAJobThatFailsWithoutABackOff(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("pay", "charge: serviceTask; job charge\nstart -> charge -> end")
	key := d.startAs("pay", "", nil)
	d.must(post(object{"retries": 9, "errorMessage": "no route"}, "/v2/jobs/%d/failure", d.nextJob("charge").JobKey))
	d.nextJob("charge")
	f := d.findingAt(key, "charge")
	require.Equal(t, "JOB_FAILED", f.Cause)
	require.Contains(t, f.Text, `"no route"`)
}

func TestWhyKnowsThatAnAdHocSubprocessWaitsForAnActivation(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("case", "handle: adHocSubProcess\n  call: userTask; with userTask\nnap: intermediateCatchEvent; duration P1D\nstart -> handle -> end\nstart -> nap")
	key := d.startAs("case", "", nil)
	require.Equal(t, "ACTIVATION", d.findingAt(key, "handle").Cause)
}

func TestWhyDoesNotBlameAMessageThatWasMadeUpFor(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("instalments", `
invoice: serviceTask; job invoice
first: receiveTask; message paid =ref
second: receiveTask; message paid =ref
start -> invoice -> first -> second -> end`)
	send := func(key rest.Key, name string) {
		d.must(post(object{"name": name}, "/api/v1/instances/%d/messages", key))
	}
	mishaps := map[string]func(key rest.Key, ref string){
		"MESSAGE_EXPIRED":          func(_ rest.Key, ref string) { d.publishFor(time.Second, "paid", ref) },
		"MESSAGE_UNDER_OTHER_NAME": func(_ rest.Key, ref string) { d.publishFor(time.Hour, "Paid", ref) },
		"MESSAGE_MISDIRECTED":      func(key rest.Key, _ string) { send(key, "Paid") },
	}
	remedies := map[string]func(key rest.Key, ref string){
		"published": func(_ rest.Key, ref string) { d.publishFor(time.Hour, "paid", ref) },
		"sent":      func(key rest.Key, _ string) { send(key, "paid") },
	}
	for cause, mishap := range mishaps {
		for how, remedy := range remedies {
			ref := cause + " " + how
			key := d.startAs("instalments", "", object{"ref": ref})
			mishap(key, ref)
			advance(time.Minute)
			d.must(post(nil, "/v2/jobs/%d/completion", d.nextJob("invoice").JobKey))
			before := d.findingAt(key, "first")
			remedy(key, ref)
			after := d.findingAt(key, "second")
			require.False(t, after.Trouble, "%s: %s", ref, after.Text)
			require.NotContains(t, after.Text, "expired", ref)
			require.Equal(t, []any{cause, true}, []any{before.Cause, before.Trouble}, ref)
			require.NotRegexp(t, `(?i)(publish|send) it`, before.Advice+after.Advice, ref)
		}
	}
}

func TestWhyDoesNotBlameAMessageFromBeforeTheInstance(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("claim", "approve: userTask; with userTask\nwithdrawn: boundaryEvent; on approve; message withdraw =ref\nstart -> approve -> end\nwithdrawn -> gone-end")
	d.publishFor(time.Second, "withdraw", "C1")
	advance(time.Minute)
	key := d.startAs("claim", "", object{"ref": "C1"})
	require.Equal(t, "MESSAGE", d.findingAt(key, "withdrawn").Cause)
	require.False(t, d.why(key).Trouble)
}

func TestWhyDoesNotTakeTheNodesUptimeForAWorkersAbsence(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("pay", "charge: serviceTask; job charge\nstart -> charge -> end")
	// A test cannot move the clock of the uptime.
	time.Sleep(3 * time.Second)
	key := d.startAs("pay", "", nil)
	advance(time.Second)
	// The list of queues may still be one from before the clock moved.
	shorter := regexp.MustCompile(`for at least \d{1,3} ms`)
	var text string
	await(t, "an absence of a second", func() bool {
		text = d.awaitCause(key, "NO_WORKER").Findings[0].Text
		return !shorter.MatchString(text)
	})
	require.Regexp(t, `for at least 1\d{3} ms`, text)
}

func TestWhySeesANearMissBehindAnEventBasedGateway(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("race", `
either: eventBasedGateway
got: intermediateCatchEvent; message paid =ref
late: intermediateCatchEvent; duration P3D
start -> either -> got -> end
either -> late -> late-end`)
	key := d.startAs("race", "", object{"ref": "R1"})
	d.publishFor(time.Hour, "Paid", "R1")
	f := d.findingAt(key, "got")
	require.True(t, f.Trouble)
	require.Contains(t, f.Text, `"Paid"`)
}

func TestWhyNamesTheInstanceThatTookTheMessage(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("order", "paid: receiveTask; message paid =ref\nstart -> paid -> end")
	first := d.startAs("order", "", object{"ref": "O1"})
	second := d.startAs("order", "", object{"ref": "O1"})
	d.publishFor(time.Hour, "paid", "O1")
	require.Contains(t, d.findingAt(second, "paid").Text, fmt.Sprintf("the instance %d took it", first))
}

func TestWhyGivesEachErrorOfAnElement(t *testing.T) {
	t.Parallel()
	d, _ := pinnedDev(t)
	d.deploySketch("boxes", "weigh: serviceTask; job weigh; each n =[1, 2, 3, 4]\nstart -> weigh -> end")
	key := d.startAs("boxes", "", nil)
	for n, job := range d.activate("weigh", 1000) {
		d.must(post(object{"retries": 0, "errorMessage": []string{"wet", "torn", "lost", "lost"}[n]}, "/v2/jobs/%d/failure", job.JobKey))
	}
	require.Regexp(t, `(?s)"wet".*"torn".*"lost".*and 1 more like it`, d.run("why", fmt.Sprint(key)))
}

func TestWhyBlamesNothingButTheSuspensionForWhatThatWithholds(t *testing.T) {
	t.Parallel()
	d, advance := pinnedDev(t)
	d.deploySketch("parcel", `
pack: serviceTask; job pack
nap: intermediateCatchEvent; duration PT1M
sign: userTask; with userTask
paid: receiveTask; message paid =ref
tell: intermediateThrowEvent; signal shipped
start -> pack
start -> nap
start -> sign
start -> paid -> tell`)
	key := d.startAs("parcel", "", object{"ref": "P1"})
	require.Equal(t, []bool{true, false}, []bool{d.findingAt(key, "nap").Fine, d.findingAt(key, "sign").Fine})
	d.must(post(nil, "/v2/process-instances/%d/suspension", key))
	d.publishFor(time.Hour, "paid", "P1")
	advance(time.Hour)
	for _, elementID := range []string{"pack", "nap", "sign", "tell"} {
		f := d.findingAt(key, elementID)
		require.Contains(t, f.Text, "until the instance is resumed")
		require.False(t, f.Trouble || f.Fine, f.Text)
	}
}
