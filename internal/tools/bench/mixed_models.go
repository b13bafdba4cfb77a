package bench

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// The models and shares of the scenario mixed. They were fixed before anything was tuned for them, and must stay so.
const (
	mixedProcesses = 40
	mixedSkew      = 1.1
	// A multi-instance has at least k items one time in k, up to mostItems.
	mostItems = 250
	// A loop takes from one to mostUpdates messages.
	mostUpdates = 8
	// The instances that queue share busyKeys correlation keys.
	busyKeys = 3
)

// A pattern is one of the kinds of model. The processes take them in turn, from the most frequent on.
type pattern int

const (
	threeTasks pattern = iota
	deciding
	calling
	looping
	manyJobs
	pausing
	queueing
	manyCalls
	patterns
)

// In these, @ is the process's id, which is also its job type and its message's name. A call goes to ^, which is
// the nearest more frequent process of three tasks.
var patternSketches = [patterns]string{
	threeTasks: `
first: serviceTask; job @
second: serviceTask; job @
third: serviceTask; job @
start -> first -> second -> third -> end`,

	deciding: `
decide: businessRuleTask; with calledDecision decisionId customs-check resultVariable check; output lane =check.lane
choice: exclusiveGateway
first: serviceTask; job @
second: serviceTask; job @
start -> decide -> choice
choice -> first if =lane = "red"
choice -> second by default
first -> second -> end`,

	calling: `
prepare: serviceTask; job @
call: callActivity; call ^
start -> prepare -> call -> end`,

	looping: `
prepare: serviceTask; job @
again: exclusiveGateway
update: receiveTask; message @ =reference
choice: exclusiveGateway
start -> prepare -> again -> update -> choice
choice -> end if =isLast
choice -> again by default`,

	manyJobs: `
each: serviceTask; job @; each part =parts; collect results =each
start -> each -> end`,

	pausing: `
prepare: serviceTask; job @
rest: intermediateCatchEvent; duration PT2S
finish: serviceTask; job @
start -> prepare -> rest -> finish -> end`,

	queueing: `
prepare: serviceTask; job @
turn: receiveTask; message @ =depot
start -> prepare -> turn -> end`,

	manyCalls: `
call: callActivity; call ^ propagateAllChildVariables false; output result =third; each part =parts; collect results =result
start -> call -> end`,
}

// mixedIDs has the processes' ids by rank.
var mixedIDs = func() (ids []string) {
	for rank := range mixedProcesses {
		ids = append(ids, fmt.Sprintf("mixed-%02d", rank+1))
	}
	return ids
}()

func mixedSketches() map[string]string {
	sketches := map[string]string{}
	for rank, id := range mixedIDs {
		p := mixedPlan{rank: rank}
		sketches[id] = strings.NewReplacer("@", id, "^", p.callee()).Replace(patternSketches[p.pattern()])
	}
	return sketches
}

var (
	mixedWeights = zipfWeights(mixedProcesses, mixedSkew)
	countries    = []string{"NL", "DE", "US", "GB", "JP"}
)

// A mixedPlan is all that chance decides about one instance. Its pattern uses only a part of it.
type mixedPlan struct {
	rank, width, updates, depot int
	country                     string
	price, quantity             int
}

func (w *workload) mixedPlan(it item) mixedPlan {
	source := rand.New(it.random(w.contentSalt, stepPort))
	return mixedPlan{
		rank:    mixedWeights.draw(source),
		width:   int(min(1/(1-source.Float64()), mostItems)),
		updates: 1 + source.IntN(mostUpdates), depot: source.IntN(busyKeys),
		country: countries[source.IntN(len(countries))], price: 1 + source.IntN(100), quantity: 1 + source.IntN(5),
	}
}

func (p mixedPlan) process() string { return mixedIDs[p.rank] }

func (p mixedPlan) pattern() pattern { return pattern(p.rank) % patterns }

func (p mixedPlan) callee() string { return mixedIDs[p.rank-int(p.pattern())] }

// children is how many instances this one's calls start.
func (p mixedPlan) children() int {
	switch p.pattern() {
	case calling:
		return 1
	case manyCalls:
		return p.width
	}
	return 0
}

// lane is what the decision customs-check must answer.
func (p mixedPlan) lane() string {
	switch {
	case p.country == "NL" || p.country == "DE":
		return "green"
	case p.price*p.quantity <= 150:
		return "orange"
	}
	return "red"
}
