package node

import (
	"os"
	"reflect"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// knob reads a setting of an experiment.
func knob(name string) int {
	n, _ := strconv.Atoi(os.Getenv("MR_" + name))
	return n
}

func collapseText() {
	const huge = 2 << 20
	at := reflect.ValueOf(collapseText).Pointer()
	for p := uintptr(0x400000); p < at+4*huge; p += huge {
		_, _, e1 := unix.Syscall(unix.SYS_MADVISE, p, huge, unix.MADV_HUGEPAGE)
		_, _, e2 := unix.Syscall(unix.SYS_MADVISE, p, huge, unix.MADV_COLLAPSE)
		println("collapse", p, e1, e2)
	}
}

var knobLog = knob("LOG") > 0

func logTook(took time.Duration) {
	if took > 20*time.Millisecond {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
		println("SLOW", now.Nano(), took.Microseconds())
	}
}
