package folder

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The account of a disk's free space.
//
// The problem: compactions, copies and uploads each write much at once. On a disk that they have filled, not even
// a deletion can be logged.
//
// The invariant: each of those claims its bytes before it writes them, and leaves a part of the disk's reserve free.
// The rest of the reserve is for the log and for checkpoints, which never ask.

// The reserve is reserveBytes, or one reserveShare-th of a small disk.
const reserveBytes, reserveShare = 1 << 30, 10

// ErrNoRoom refuses a claim or a write. It counts as a full disk.
var ErrNoRoom = fmt.Errorf("the rest of the disk is reserved: %w", syscall.ENOSPC)

// A Floor is what some work must leave free, in quarters of the reserve.
type Floor int64

const (
	// Spare is for work that must not get any request refused.
	Spare Floor = 6
	// BeyondReserve is for a further replica.
	BeyondReserve Floor = 4
	// Vital is for the copy of a replica that its group lacks.
	Vital Floor = 1
)

// Usage is one measurement of a disk, in bytes.
type Usage struct{ Free, Total int64 }

// unbounded stands for a disk that cannot be measured.
var unbounded = Usage{Free: math.MaxInt64 / 2}

// Reserve returns the size of the disk's reserve.
func (u Usage) Reserve() int64 { return min(reserveBytes, u.Total/reserveShare) }

func (u Usage) bytesOf(floor Floor) int64 { return u.Reserve() * int64(floor) / 4 }

// An Account is safe on any goroutine.
type Account struct {
	fs      vfs.FS
	dir     string
	latest  atomic.Pointer[Usage]
	claimed atomic.Int64
}

// NewAccount returns the account of the disk that holds a folder.
func NewAccount(fs vfs.FS, dir string) *Account {
	a := &Account{fs: fs, dir: dir}
	a.latest.Store(&unbounded)
	return a
}

// Measure may wait for the disk.
func (a *Account) Measure() Usage {
	usage := unbounded
	if disk, err := a.fs.GetDiskUsage(a.dir); err == nil {
		usage = Usage{Free: int64(disk.AvailBytes), Total: int64(disk.TotalBytes)}
	}
	a.latest.Store(&usage)
	return usage
}

// Latest returns the latest measurement.
func (a *Account) Latest() Usage { return *a.latest.Load() }

// Room returns how much could be claimed, by the latest measurement. It may be negative.
func (a *Account) Room(floor Floor) int64 {
	usage := a.Latest()
	return usage.Free - usage.bytesOf(floor) - a.claimed.Load()
}

// Claim sets bytes aside, or returns ErrNoRoom.
func (a *Account) Claim(bytes int64, floor Floor) (*Claim, error) {
	usage := a.Measure()
	c := &Claim{account: a, floor: usage.bytesOf(floor)}
	for {
		claimed := a.claimed.Load()
		if room := usage.Free - c.floor - claimed; bytes > room {
			return nil, fmt.Errorf("%d MiB are needed, and %d MiB can be had: %w", bytes>>20, max(0, room)>>20, ErrNoRoom)
		}
		if a.claimed.CompareAndSwap(claimed, claimed+bytes) {
			c.left.Store(bytes)
			return c, nil
		}
	}
}

// Borrow is for work that gives back what it takes, and that cannot be made smaller. It sets nothing aside, and
// lets that work take most of what is left.
func (a *Account) Borrow() *Claim {
	usage := a.Measure()
	return &Claim{account: a, floor: min(usage.bytesOf(Vital), usage.Free/4)}
}

// A Claim is the room for one piece of work, which may write more than it has claimed while its floor allows. It must be released.
type Claim struct {
	account *Account
	floor   int64
	left    atomic.Int64
}

// Release gives back what has not been written.
func (c *Claim) Release() { c.account.claimed.Add(-c.left.Swap(0)) }

// Meter returns a file whose writes come out of the claim, and fail with ErrNoRoom at its floor. Each measures the disk, so they should be large.
func (c *Claim) Meter(file vfs.File) vfs.File { return meteredFile{file, c} }

type meteredFile struct {
	vfs.File
	claim *Claim
}

func (f meteredFile) Write(p []byte) (int, error) {
	c := f.claim
	if c.account.Measure().Free-int64(len(p)) < c.floor {
		return 0, ErrNoRoom
	}
	left := c.left.Load()
	if used := min(left, int64(len(p))); c.left.CompareAndSwap(left, left-used) {
		c.account.claimed.Add(-used)
	}
	return f.File.Write(p)
}
