package loop

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestAYieldLetsTheReaderOfASocketRunOnOneThread(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a node has one thread only on Linux")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var received atomic.Int64
	go func() {
		for {
			if _, err := r.Read(make([]byte, 1)); err != nil {
				return
			}
			received.Add(1)
		}
	}()
	// Without a poll, each byte would wait for thousands of yields.
	const bytes, mostYieldsEach = 100, 20
	yields := 0
	for sent := range int64(bytes) {
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; received.Load() <= sent; yields++ {
			new(System).Yield()
		}
	}
	if yields > bytes*mostYieldsEach {
		t.Errorf("%d bytes took %d yields", bytes, yields)
	}
}

func TestPollingDuringSweepsEndsWithItsContext(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		new(System).PollDuringSweeps(ctx)
		ended <- ctx.Err()
	}()
	for range 3 {
		runtime.GC()
	}
	cancel()
	if <-ended == nil {
		t.Error("it ended before its context did")
	}
}
