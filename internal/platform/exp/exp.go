// Package exp has the switches and the event log of an experiment.
package exp

import (
	"bufio"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

// F returns a switch.
func F(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("MR_"+name), 64); err == nil {
		return v
	}
	return otherwise
}

var (
	mu   sync.Mutex
	out  *bufio.Writer
	last time.Time
	dir  = os.Getenv("MR_EV")
)

// Event notes something that has just ended.
func Event(what string, took time.Duration) {
	if dir == "" {
		return
	}
	mu.Lock()
	defer mu.Unlock()
	if out == nil {
		f, _ := os.Create(fmt.Sprint(dir, "/ev", os.Getpid()))
		out = bufio.NewWriterSize(f, 1<<20)
	}
	now := time.Now()
	fmt.Fprintln(out, what, now.UnixMicro(), took.Microseconds())
	if now.Sub(last) > time.Second {
		last = now
		_ = out.Flush()
	}
}
