package shardhost

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// closingsFollowFor is how long after its own part of a wide signal a shard expects the waits that the other parts close.
	closingsFollowFor = 5 * time.Second
	// mailboxesPerRead is small, because the apply loop is about to need them.
	mailboxesPerRead = 4
)

// readMailboxes has the mailboxes read in parallel whose waits an entry closes. A wide signal ends the waits of cold
// instances, whose mailboxes are as cold. The readers begin at the entry's end, and the apply loop at its start.
func (r *readAhead) readMailboxes(commands [][]byte) {
	if r.leader.Runtime.Now() >= r.closingsUntil {
		return
	}
	var mailboxes [][]byte
	for _, command := range commands {
		var cmd record.Command
		if cmd.UnmarshalVT(command) != nil {
			continue
		}
		for _, m := range append(cmd.Bundle, cmd.Envelope) {
			if m.GetWait().GetClosed() {
				mailboxes = append(mailboxes, shard.MailboxOf(m))
			}
		}
	}
	slices.Reverse(mailboxes)
	for keys := range slices.Chunk(mailboxes, mailboxesPerRead) {
		r.leader.env.ReadAheadHere(keys, func() {})
	}
}
