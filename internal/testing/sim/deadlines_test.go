package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// separations keep some shards from reaching others for longer than the waits and messages of these tests live.
var separations = map[string]func(w *world){
	// Each side has the quorum of some shards.
	"partition": func(w *world) { w.block(record.Partition, w.nodes[:2], w.nodes[2:], 25*time.Second) },
	"pause": func(w *world) {
		all(w, w.nodes[:2], func(n *node) { w.pause(n, 25*time.Second) })
	},
}

func (w *world) countEvents(key record.Key, eventType string) int {
	_, events := w.journal(key)
	return len(slices.DeleteFunc(events, func(e record.Event) bool { return e.Type != eventType }))
}

func (w *world) startReaders(process string, delay time.Duration) (starts []*record.Call) {
	for range 8 * len(w.layout().Shards) {
		starts = append(starts, w.insist(w.identify(record.Request{Op: record.Start, Process: process, Box: w.fresh("box"), Delay: delay})))
	}
	w.sleep(time.Second)
	return starts
}

// separateWhile publishes through any nodes while shards cannot reach each other.
func (w *world) separateWhile(separate func(*world), starts []*record.Call, publish func(start *record.Call)) {
	faults := taskGroup{scheduler: &w.scheduler}
	faults.spawn(func() { separate(w) })
	w.sleep(10 * time.Millisecond)
	all(w, starts, publish)
	w.must(w.eventually(time.Minute, faults.idle), "the fault never ended")
	w.sleep(15 * time.Second)
}

// judgeDeadlines has the rule. These waits have all had their answer, so none may use its exception.
func TestAnAcknowledgedMessageBeatsItsDeadlineAcrossShards(t *testing.T) {
	t.Parallel()
	for name, separate := range separations {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 5), func(w *world) {
				starts := w.startReaders(mailroom, 20*time.Second)
				w.separateWhile(separate, starts, func(start *record.Call) {
					w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: start.Box, TTL: time.Minute, Last: true}))
				})
				for _, start := range starts {
					w.must(w.countEvents(start.Key, mayBeMissed) == 0, "instance %d had its answer, yet says that it may have missed a message", start.Key)
				}
			})
		})
	}
}

func TestAnInstanceThatLoopsTakesEveryAcknowledgedMessageAcrossShards(t *testing.T) {
	t.Parallel()
	const messages = 5
	for name, separate := range separations {
		eachSeed(t, name, func(t *testing.T, seed uint64) {
			mustHold(t, plainPlan(seed, 5), func(w *world) {
				starts := w.startReaders(lateReader, 0)
				w.separateWhile(separate, starts, func(start *record.Call) {
					for range messages {
						w.insist(w.identify(record.Request{Op: record.Publish, Name: mail, Box: start.Box, TTL: time.Second}))
					}
				})
				for _, start := range starts {
					taken := w.countEvents(start.Key, record.MessageReceived)
					w.must(taken == messages, "instance %d took %d of %d acknowledged messages", start.Key, taken, messages)
				}
			})
		})
	}
}

const keylessModel = `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" id="d" targetNamespace="urn:millrace:sim">
  <process id="keyless" isExecutable="true">
    <startEvent id="start"/>
    <receiveTask id="read" messageRef="summons"/>
    <sequenceFlow id="start-read" sourceRef="start" targetRef="read"/>
  </process>
  <message id="summons" name="summons"><extensionElements><zeebe:subscription correlationKey="=&#34;&#34;"/></extensionElements></message>
</definitions>`

// The name already starts a process when the one that waits for it is deployed.
func TestAMessageWithoutAKeyBothStartsAndMeetsWaits(t *testing.T) {
	t.Parallel()
	startAndMeetWaits(t, keylessModel)
}

func TestAMessageWithoutAKeyMeetsAWaitWhoseNameIsAnExpression(t *testing.T) {
	t.Parallel()
	startAndMeetWaits(t, strings.Replace(keylessModel, `name="summons"`, `name="=&#34;sum&#34; + &#34;mons&#34;"`, 1))
}

func startAndMeetWaits(t *testing.T, model string) {
	eachSeed(t, "keyless", func(t *testing.T, seed uint64) {
		w := simulate(t, plainPlan(seed, 5), logs(), func(w *world) {
			w.open()
			w.awaitReady()
			e, _ := w.ask(&api.Request{Op: deployment([]byte(model))})
			w.must(e.OK(), "the deployment got %s", e)
			for range 8 {
				w.ask(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "keyless"}}})
				_, published := w.ask(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: record.StartMessage}}})
				w.sleep(time.Second)
				_, status := w.ask(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: published.GetKey()}}})
				w.must(len(status.GetMessage().GetDeliveries()) == 2, "a message has the status %v", status)
			}
		})
		require.Empty(t, w.failures)
	})
}
