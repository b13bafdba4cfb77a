package shard

import "github.com/millrace-io/millrace/internal/flow"

// usageOf returns the record of what a process has done in this commit.
func (s *state) usageOf(process uint64) *flow.Usage {
	all := s.effects.Usage
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].Process == process {
			return &all[i]
		}
	}
	s.effects.Usage = append(all, flow.Usage{Process: process})
	return &s.effects.Usage[len(all)]
}

// chargeProcess puts the cost of the command that has just run down to the process whose instance it moved last.
func (s *state) chargeProcess(cost Cost, firedTimers bool) {
	if s.movedProcess == 0 {
		return
	}
	usage := s.usageOf(s.movedProcess)
	usage.Work += flow.Work(cost.Work)
	if firedTimers {
		usage.TimerWork += flow.Work(cost.Work)
	}
	s.movedProcess = 0
}
