package machine

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks for huge pages under the first bytes of the heap. A step
// touches a dozen rows scattered over hundreds of megabytes, and with small pages
// each also misses the TLB, which is costly under a hypervisor. Most distributions
// give huge pages only on request, and Go does not ask. The advice stays on the
// addresses after the arrays are collected, and nothing is resident until it is used.
//
// Go clears the whole of a new array if any of its pages has been used before, which makes it resident.
// So the arrays are small, and all stay alive until the last is made, so that none takes another's place.
func PreferHugePages(bytes int) {
	const pieceBytes = 8 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It is only advice.
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
