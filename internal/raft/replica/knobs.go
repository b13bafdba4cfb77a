package replica

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

var lazyReceipts = os.Getenv("MR_LAZY") != ""

// defersReceipts lets the receipts of three rounds share their writes.
func (w *logWriter) defersReceipts() bool {
	h := w.host
	wait := w.unreceipted[0] + h.Mesh.BatchInterval()*5/2 - h.Runtime.Now()
	if !lazyReceipts || wait <= time.Duration(0) || len(w.unreceipted) >= maxUnreceipted {
		return false
	}
	h.wakeAlarm.Within(wait)
	return true
}

var knobLog = os.Getenv("MR_LOG") != ""

func logSync(took time.Duration) {
	if knobLog && took > 6*time.Millisecond {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
		println("SYNC", now.Nano(), took.Microseconds())
	}
}
