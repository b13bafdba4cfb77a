package machine

import (
	"context"
	"io/fs"
	"os"
	"time"
)

// A trial takes trialTime of a core. One follows another after trialEvery, or after confirmAfter if it has found much less than the last.
const trialTime, trialEvery, confirmAfter = 15 * time.Millisecond, 5 * time.Second, time.Second

// WatchCoreShare reports, until the context ends, what part of a core a thread of the process gets if it is always busy.
//
// A quiet process cannot tell that from its own work, because the kernel lets a thread that has slept go first. So while other
// programs compete for its cores, it tries now and then.
func WatchCoreShare(ctx context.Context, cores int, isContested func() bool, report func(share float64)) {
	meter := shareMeter{quota: quotaShare(os.DirFS("/"), 1), last: 1}
	for {
		found := 1.0
		if isContested() {
			found = tryCore(cores)
		}
		share, rest := meter.note(found)
		report(share)
		if !isContested() {
			rest = confirmAfter
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
	}
}

// A shareMeter goes by the better of two trials, so that one hiccup means nothing.
type shareMeter struct{ quota, last float64 }

func (m *shareMeter) note(found float64) (share float64, rest time.Duration) {
	share = min(m.quota, max(m.last, found))
	rest = trialEvery
	if found < m.last/2 {
		rest = confirmAfter
	}
	m.last = found
	return share, rest
}

// quotaShare returns the part of so many cores that the process's control groups allow it.
func quotaShare(root fs.FS, cores int) float64 {
	system := files{root}
	share := 1.0
	for _, group := range system.controlGroups() {
		if quota := system.exactQuota(group); quota > 0 {
			share = min(share, quota/float64(cores))
		}
	}
	return share
}
