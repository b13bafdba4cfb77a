package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestOnlyALongAttemptIsRecordedAsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		in := &Injector{log: record.NewWriter(&written)}
		ctx, stop := context.WithCancel(t.Context())
		attempts := []time.Duration{time.Millisecond, leastStall - time.Millisecond, 3 * time.Second, time.Millisecond}
		require.NoError(t, in.watch(ctx, record.DiskStall, probeEvery, func() error {
			time.Sleep(attempts[0])
			attempts = attempts[1:]
			if len(attempts) == 0 {
				stop()
			}
			return nil
		}))
		require.NoError(t, in.log.Flush())

		var only record.Entry
		require.NoError(t, json.Unmarshal(written.Bytes(), &only))
		require.Equal(t, record.DiskStall, only.Fault.Kind)
		require.Equal(t, 3*time.Second, only.Fault.Until.Sub(only.Fault.From))
	})
}

func TestSlowSyncsAreRecordedAlthoughNoneIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		in := &Injector{log: record.NewWriter(&written)}
		took := time.Duration(0)
		sync := in.timingSyncs(func() error {
			took += 95 * time.Millisecond
			time.Sleep(took)
			return nil
		})
		for range 10 {
			require.NoError(t, sync())
		}
		require.NoError(t, in.log.Flush())

		var only record.Entry
		require.NoError(t, json.Unmarshal(written.Bytes(), &only))
		require.Equal(t, 522500*time.Microsecond, only.Syncs.Mean())
		require.Equal(t, 950*time.Millisecond, only.Syncs.Longest)
	})
}
