package shardhost

import (
	"github.com/millrace-io/millrace/internal/schema/record"
)

// pollLosses logs what the node's catalog knows of accepted losses, if the shard knows less.
func (l *leaderState) pollLosses() {
	if losses := l.Node.Losses(); !l.proposingLosses && l.Shard.LacksLosses(losses) {
		l.proposingLosses = true
		l.Propose(&record.Command{Losses: losses}, func(bool) { l.proposingLosses = false })
	}
}
