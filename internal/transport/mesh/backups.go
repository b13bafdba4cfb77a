package mesh

import "sync/atomic"

// The numbers of backups.
//
// The problem: each shard takes its part of a backup at a barrier in its own log. The parts fit together only if nothing
// before one shard's barrier was caused by something after another's.
//
// The invariant: a node hears of a backup no later than it receives anything that was sent after one of its barriers.
//
// The steps:
//
//  1. A node has one set of numbers for all its lanes, so whatever one lane posts to another brings them along.
//  2. Each frame carries them. Its sender reads them after the last message or label has gone in.
//  3. A reader raises them before it posts or passes on anything of the frame. So they also travel with a label from relay to relay.
//  4. A leader reads them after its commands are queued, and logs a barrier ahead of those if it must.
type backups struct{ backup, point, pointWholeAt atomic.Uint64 }

// HearOfBackup makes every later frame carry the id of a backup.
func (b *backups) HearOfBackup(id uint64) { raise(&b.backup, id) }

// LatestBackup returns the highest backup id that this node, or the sender of any frame that it has received, has heard of.
func (b *backups) LatestBackup() uint64 { return b.backup.Load() }

// Points is what a node has heard of the continuous backup. It travels as the id of a backup does.
type Points struct {
	// Latest is the number of the latest point that was begun, and WholeAt the time of the latest whole one, in Unix milliseconds.
	Latest, WholeAt uint64
}

// HearOfPoints makes every later frame carry the news.
func (b *backups) HearOfPoints(news Points) {
	raise(&b.point, news.Latest)
	raise(&b.pointWholeAt, news.WholeAt)
}

// Points returns the latest news.
func (b *backups) Points() Points { return Points{b.point.Load(), b.pointWholeAt.Load()} }

func raise(number *atomic.Uint64, to uint64) {
	for old := number.Load(); old < to && !number.CompareAndSwap(old, to); {
		old = number.Load()
	}
}
