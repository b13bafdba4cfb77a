package bench

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// updateGap runs from the acknowledgement of one message of an instance, or of its job's result, to the next message.
const updateGap = 100 * time.Millisecond

// mixedTasks are the ids of all service tasks in the patterns.
var mixedTasks = []string{"first", "second", "third", "prepare", "finish", "each"}

func (r *run) mixed() *meter {
	r.deployMixed()
	return r.atRateOrScore(r.mixedTrial)
}

func (r *run) deployMixed() {
	r.deploySketches(mixedSketches(), client.Resource{Name: "customs-check.dmn", Content: models.CustomsCheck})
}

func (r *run) mixedTrial(rate float64, duration time.Duration) trial {
	return r.instanceTrial(mixed, mixedIDs, rate, duration, r.watchSome)
}

// sendUpdates sends an instance's messages one after another, from the one with that number on.
func (r *run) sendUpdates(m *meter, it item, from int) {
	c := mixedCourse{&r.workload}
	if from == c.messageCount(it) {
		return
	}
	r.later(updateGap, func(planned time.Time) {
		r.post(m, r.publishRequest(it, c.message(it, from), planned), onSuccess(func() { r.sendUpdates(m, it, from+1) }))
	})
}

// A mixedCourse is that of one of the forty processes, and of the instances that it calls.
type mixedCourse struct{ *workload }

// cargo returns the variables that every job of an instance and of its children must see.
func (c mixedCourse) cargo(it item) []byte {
	return c.fill(it, stepStart, `{"consignee":"#","manifest":"#","`+trackingVariable+`":"`+c.trackingNumber(it)+`"}`, 60, 260)
}

func (c mixedCourse) start(it item) client.StartRequest {
	p := c.mixedPlan(it)
	doc := c.cargo(it)
	add := func(name, format string, args ...any) {
		doc = variables.Append(doc, []byte(name), fmt.Appendf(nil, format, args...))
	}
	switch p.pattern() {
	case deciding:
		add("country", "%q", p.country)
		add("items", `[{"price":%d,"quantity":%d}]`, p.price, p.quantity)
	case looping:
		add("reference", "%q", c.id(it, stepReference))
	case queueing:
		add("depot", "%q", c.depot(p))
	case manyJobs, manyCalls:
		add("parts", "%s", listOf(p.width, strconv.Itoa))
	}
	return c.startOf(it, p.process(), doc)
}

func (c mixedCourse) depot(p mixedPlan) string { return fmt.Sprint(c.run, "-depot-", p.depot) }

// listOf returns a JSON list of the values for the parts from 1 to width.
func listOf(width int, value func(part int) string) string {
	values := make([]string, width)
	for i := range values {
		values[i] = value(i + 1)
	}
	return "[" + strings.Join(values, ",") + "]"
}

// partIn returns the number of the multi-instance's item that doc belongs to, or zero.
func partIn(doc []byte) int {
	part, _ := strconv.Atoi(string(variables.Get(doc, "part")))
	return part
}

// taskResult sets a variable of the task's name.
func (c mixedCourse) taskResult(it item, task string, part int) client.CompleteJobRequest {
	step := uint64(part)<<partShift | uint64(stepInspection+slices.Index(mixedTasks, task))
	return client.CompleteJobRequest{RequestID: c.id(it, step), Variables: c.fill(it, step, `{"`+task+`":"#"}`, 16)}
}

func (c mixedCourse) serve(it item, job client.Job) (client.CompleteJobRequest, error) {
	p := c.mixedPlan(it)
	part := partIn(job.Variables)
	result := c.taskResult(it, job.ElementID, part)
	if job.Type != p.process() && (job.Type != p.callee() || p.children() == 0) || !slices.Contains(mixedTasks, job.ElementID) || part > p.width {
		return result, fmt.Errorf("%s has no job of type %s at %s for part %d", p.process(), job.Type, job.ElementID, part)
	}
	return result, includes(job.Variables, c.cargo(it))
}

func (c mixedCourse) messageCount(it item) int {
	switch p := c.mixedPlan(it); p.pattern() {
	case looping:
		return p.updates
	case queueing:
		return 1
	}
	return 0
}

// message returns one that is sent for an instance. If that queues, any in the same queue may take it.
func (c mixedCourse) message(it item, n int) client.PublishRequest {
	p := c.mixedPlan(it)
	step := uint64(n)<<partShift | stepCustoms
	message := client.PublishRequest{Name: p.process(), TimeToLive: messageLife, RequestID: c.id(it, step)}
	if p.pattern() == queueing {
		message.CorrelationKey = c.depot(p)
		message.Variables = c.fill(it, step, `{"slot":"#","ticket":"`+c.trackingNumber(it)+`"}`, 48)
	} else {
		message.CorrelationKey = c.id(it, stepReference)
		message.Variables = c.fill(it, step, fmt.Sprintf(`{"isLast":%t,"update":"#"}`, n == p.updates-1), 72)
	}
	return message
}

func (c mixedCourse) story(it item, _ stage) story {
	p := c.mixedPlan(it)
	told := begun(c.start(it))
	end := milestone{event: instanceCompleted}
	do := func(tasks ...string) { told = c.withTasks(told, it, 0, tasks...) }
	switch p.pattern() {
	case threeTasks:
		do("first", "second", "third")
	case deciding:
		told = append(told, milestone{event: decisionEvaluated, element: "decide"})
		if p.lane() == "red" {
			do("first")
		}
		do("second")
		end.outcome = []byte(`{"lane":"` + p.lane() + `"}`)
	case calling:
		do("prepare")
		told = append(told, milestone{event: childStarted, element: "call"}, milestone{event: childCompleted, element: "call"})
		end.outcome = raw(c.taskResult(it, "third", 0).Variables)
	case looping:
		do("prepare")
		for n := range p.updates {
			told = told.withMessage(c.message(it, n))
		}
	case pausing:
		do("prepare")
		told = append(told, milestone{event: timerScheduled, element: "rest", after: shortTimer}, milestone{event: timerFired, element: "rest"})
		do("finish")
	case queueing:
		do("prepare")
		told = append(told, milestone{event: messageReceived, element: "turn"})
	case manyJobs:
		for part := 1; part <= p.width; part++ {
			told = c.withTasks(told, it, part, "each")
		}
		told[1:].inAnyOrder()
		end.outcome = c.results(it, "each")
	case manyCalls:
		for range p.width {
			told = append(told, milestone{event: childStarted, element: "call"}, milestone{event: childCompleted, element: "call"})
		}
		told[1:].inAnyOrder()
		end.outcome = c.results(it, "third")
	}
	return append(told, end)
}

func (c mixedCourse) withTasks(told story, it item, part int, tasks ...string) story {
	for _, task := range tasks {
		told = told.withJob(task, c.taskResult(it, task, part))
	}
	return told
}

// results returns what a multi-instance must have collected from a task.
func (c mixedCourse) results(it item, task string) []byte {
	return []byte(`{"results":` + listOf(c.mixedPlan(it).width, func(part int) string {
		return string(variables.Get(raw(c.taskResult(it, task, part).Variables), task))
	}) + `}`)
}

// checkChild compares the journal of an instance that it has called, and has seen end, with what was sent.
func (c mixedCourse) checkChild(it item, events []client.Event) (part int, err error) {
	if len(events) == 0 {
		return 0, fmt.Errorf("it never reached %s", instanceStarted)
	}
	part = partIn(events[0].Variables)
	told := c.withTasks(story{{event: instanceStarted}}, it, part, "first", "second", "third")
	got, err := append(told, milestone{event: instanceCompleted, outcome: c.cargo(it)}).read(events)
	if err == nil && got.awaited != "" {
		err = fmt.Errorf("its parent has its result, but it never reached %s", got.awaited)
	}
	return part, err
}

// checkTurn returns the instance for which the message was sent that a queueing instance has taken.
func (c mixedCourse) checkTurn(it item, taken client.Event) (item, error) {
	var content struct{ Ticket string }
	_ = json.Unmarshal(taken.Variables, &content) // Without a ticket, it is nobody's.
	sender, ours := c.recognise(content.Ticket)
	if !ours || sender.role != mixed {
		return sender, fmt.Errorf("it took a message that was never sent: %s", taken.Variables)
	}
	own := c.message(it, 0)
	sent := c.message(sender, 0)
	if sent.Name != own.Name || sent.CorrelationKey != own.CorrelationKey {
		return sender, fmt.Errorf("it waits for %s at %s, but took %s for %s", own.Name, own.CorrelationKey, sent.Name, sent.CorrelationKey)
	}
	return sender, story{}.withMessage(sent)[0].compare(taken)
}

// checkMixed checks what the story of an instance cannot tell: its children, and the message of a busy key.
func (r *run) checkMixed(it item, events []client.Event, journalOf func(key int64) ([]client.Event, error)) error {
	c := mixedCourse{&r.workload}
	parts := map[int]bool{}
	for _, e := range events {
		switch {
		case e.Type == childStarted:
			journal, err := journalOf(e.Key)
			part := 0
			if err == nil {
				part, err = c.checkChild(it, journal)
			}
			if err != nil {
				return fmt.Errorf("its child %d: %w", e.Key, err)
			}
			if parts[part] {
				return fmt.Errorf("it has two children for part %d", part)
			}
			parts[part] = true
		case e.Type == messageReceived && e.ElementID == "turn":
			sender, err := c.checkTurn(it, e)
			if err != nil {
				return err
			}
			if other, taken := r.turns.LoadOrStore(sender, it); taken && other != it {
				return fmt.Errorf("it took message %s, and so did %s", e.RequestID, r.trackingNumber(other.(item)))
			}
		}
	}
	return nil
}
