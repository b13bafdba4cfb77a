package process

import "github.com/millrace-io/millrace/internal/model/bpmn"

// A Quarantine names the instances whose steps have made the engine panic; see shard/quarantine.go.
//
// Such an instance takes its inputs as usual, but enters and leaves no element. Each token gets an incident instead, in the two
// places where any element can fail. So no expression or mapping runs, and resolving the incident does what was left undone.
type Quarantine interface {
	Holds(*Instance) bool
	// Retry is told that such an incident is being resolved.
	Retry(*Instance)
}

var stoppedForPanic = failure{enginePanic, "running this instance, or others of its version, has made the engine panic, which is a bug in Millrace: " +
	"report the stack trace in the nodes' logs, and resolve this under a build that mends it"}

// Planted is nil except in tests, which panic in it. It is called as an element is entered or left.
var Planted func(inst *Instance, e *bpmn.Element, leaving bool)

func (r *Runner) isQuarantined() bool { return r.Quarantine != nil && r.Quarantine.Holds(r.inst) }

// mayPass returns why a token cannot enter or leave its element, or nil.
func (r *Runner) mayPass(t *token, leaving bool) *failure {
	if r.isQuarantined() {
		return &stoppedForPanic
	}
	if Planted != nil {
		Planted(r.inst, t.element, leaving)
	}
	return nil
}
