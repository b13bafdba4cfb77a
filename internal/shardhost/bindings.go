package shardhost

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// Preface implements replica.Prefacer. It outdates the shard's bindings as soon as the node has learned of a deployment.
func (h *Host) Preface() []byte {
	version := h.Node.BindingsVersion()
	command, _ := (&record.Command{BindingsVersion: &version}).MarshalVT()
	return command
}

// A bindingResolver logs the answers to the bindings that the shard's runs wait for; see shard/calltrees/binding.go.
type bindingResolver struct {
	leader *leaderState
	// busy has the bindings that are being looked up or logged.
	busy map[string]bool
}

// maxResolving bounds those, and so the models that are on their way into the log.
const maxResolving = 64

// poll costs one comparison unless a run is waiting. The leader's next tick repeats whatever fails.
func (r *bindingResolver) poll() {
	for id, binding := range r.leader.Shard.WantedBindings {
		if len(r.busy) == maxResolving {
			return
		}
		if !r.busy[id] {
			r.busy[id] = true
			r.leader.Node.Resolve(binding, func(resolution *record.Resolution) {
				r.leader.After(0, func() { r.log(id, resolution) })
			})
		}
	}
}

// log proposes a resolution, which may be nil, with the model that it names if the shard lacks that.
func (r *bindingResolver) log(id string, resolution *record.Resolution) {
	if r.leader.Shard.LacksModelOf(resolution) {
		resolution.Model = r.leader.Node.Model(resolution.Key)
	}
	if resolution == nil || r.leader.Shard.LacksModelOf(resolution) {
		r.leader.After(term.Tick/4, func() { r.finish(id) })
		return
	}
	r.leader.Propose(&record.Command{Resolution: resolution}, func(applied bool) {
		if applied {
			r.finish(id)
		} else {
			delete(r.busy, id)
		}
	})
}

func (r *bindingResolver) finish(id string) {
	delete(r.busy, id)
	r.poll()
}
