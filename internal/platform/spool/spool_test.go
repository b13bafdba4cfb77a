package spool

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A stalledFile takes nothing until resumed is closed.
type stalledFile struct {
	resumed chan struct{}
	text    strings.Builder
}

func (f *stalledFile) Write(p []byte) (int, error) {
	<-f.resumed
	return f.text.Write(p)
}

func TestLinesWaitInOrderAndTheExcessIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &stalledFile{resumed: make(chan struct{})}
		var s *Spool
		s = New(file, 6, func(writes int) { fmt.Fprintln(s, "dropped", writes) })
		for line := range 7 {
			fmt.Fprintln(s, line)
			synctest.Wait()
		}
		s.Flush(time.Second)
		require.Empty(t, file.text.String())

		close(file.resumed)
		s.Flush(time.Second)
		require.Equal(t, "0\n1\n2\n3\ndropped 3\n", file.text.String())

		fmt.Fprintln(s, "later")
		s.Flush(time.Second)
		require.Contains(t, file.text.String(), "dropped 3\nlater\n")
	})
}
