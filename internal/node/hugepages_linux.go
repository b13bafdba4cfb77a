package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the first bytes of the heap. A step
// touches a dozen rows scattered over hundreds of megabytes, and with small pages
// each also misses the TLB, which is dear under a hypervisor. Most distributions
// give huge pages only on request, and Go does not ask. The advice stays on the
// addresses after the array is collected, and nothing is resident until it is used.
func preferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // It is only advice.
	runtime.GC()
}
