package flow

// A Shortage says how little room a disk has. Each level includes those before it.
type Shortage uint32

// The shortages.
const (
	NoShortage Shortage = iota
	DiskLow
	DiskNearlyFull
	DiskCritical
	DiskExhausted
)

// A largeWrite is refused before others are.
const largeWrite = 32 << 10

// Conditions are what a leader's replica reports as a caller's command arrives.
type Conditions struct {
	// TimeAhead says that the shard's time is ahead of the cluster's.
	TimeAhead bool
	// Disk is the shortage of the disks that a write needs.
	Disk Shortage
	// These say that the store's checkpoints, or its compactions, are not keeping up.
	CheckpointsBehind, CompactionsBehind bool
}

// Judge says why a caller's command is not to be queued, and otherwise completes its ticket. A new start is one that
// cannot have been stored already.
func (c Conditions) Judge(ticket *Ticket, isNewStart bool) Refusal {
	isLarge := ticket.Bytes > largeWrite
	switch {
	case c.TimeAhead:
		return TimeAhead
	case isLarge && c.CheckpointsBehind:
		return DiskBehind
	case isNewStart && c.Disk >= DiskNearlyFull, isLarge && c.Disk >= DiskCritical, ticket.NeedsRoom && c.Disk >= DiskExhausted:
		return DiskFull
	}
	ticket.InDoubt = !isNewStart
	ticket.Reserves = isNewStart && ticket.Flow.Class == Start
	ticket.DiskBehind = c.CheckpointsBehind || c.CompactionsBehind
	return Refusal{}
}
