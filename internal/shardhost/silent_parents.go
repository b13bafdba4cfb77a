package shardhost

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// A reply waits until the parent of a spread child shows that child's incident. But its request neither addresses nor moves
// the parent, and so must not fail with the parent's shard. Once that shard is silent, the report goes on without the reply.

// reportPatience outlasts a change of leader, and ends before a request is given up.
const reportPatience = 4 * time.Second

// watchIfReport is called for each envelope that is to be sent.
func (s *outboxSender) watchIfReport(dest *destination, envelope *shard.Outgoing) {
	if len(envelope.Holds) == 0 || envelope.Other.GetChild().GetReport() == 0 {
		return
	}
	c := &record.Confirmation{OutboxKey: envelope.Key, Serial: envelope.Serial, Receipt: &record.Receipt{Silent: true}}
	patience := reportPatience
	if dest.isSilent {
		patience = 0
	}
	s.after(patience, func() {
		if s.shard.Unconfirmed(c.OutboxKey, c.Serial) != nil {
			dest.isSilent = dest.isSilent || patience > 0
			s.propose(&record.Command{Confirmations: []*record.Confirmation{c}}, func(bool) {})
		}
	})
}
