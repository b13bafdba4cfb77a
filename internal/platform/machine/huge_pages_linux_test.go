package machine

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// garbage makes an allocation escape to the heap.
var garbage []byte

func TestAskingForHugePagesDoesNotMakeTheHeapResident(t *testing.T) {
	// Other tests leave their marks on the heap, so this one runs in a process of its own.
	const alone = "MILLRACE_TEST_ALONE"
	if os.Getenv(alone) == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), alone+"=1")
		output, err := again.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	// This leaves pages that have been used at the top of the heap, where a large array would begin.
	// The first two arrays leave gaps below it, for what the runtime allocates meanwhile.
	for _, size := range []int{8 << 20, 16 << 20, 32 << 20} {
		garbage = make([]byte, size)
		garbage = nil
		runtime.GC()
	}

	const heap = 512 << 20
	before := residentBytes(t)
	PreferHugePages(heap)
	require.Less(t, residentBytes(t)-before, heap/4)
}

func residentBytes(t *testing.T) int {
	text, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	pages, err := strconv.Atoi(strings.Fields(string(text))[1])
	require.NoError(t, err)
	return pages * os.Getpagesize()
}
