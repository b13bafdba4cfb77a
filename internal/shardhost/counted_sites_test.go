package shardhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// At pricedAssured, this script takes a tenth of a second.
const dearAlarmClock = "price: scriptTask; script n =count(for i in 1..4000 return i)\nring: intermediateCatchEvent; date =due\nstart -> ring -> price"

func TestAFewTimersWithVeryCostlyStepsFillTheirDueTime(t *testing.T) {
	r, tomorrow := newPricedRig(t)
	definition := r.deploy("p", dearAlarmClock)
	r.offer(definition, 1, at(tomorrow))
	admitted := r.offer(definition, 100, at(tomorrow))
	require.InDelta(t, 30, len(admitted), 10, "of starts that were all on their way together")
	require.Empty(t, r.offer(definition, 100, at(tomorrow)))
	require.Len(t, r.offer(definition, 200, func(n int) int64 { return tomorrow + 5000 + int64(n)*200 }), 200)
	require.Len(t, r.offer(r.deploy("light", alarmClock), 1000, at(tomorrow)), 1000)

	for _, key := range admitted[:10] {
		r.log(&record.Command{Request: &api.Request{RequestId: "c", Op: &api.Request_Cancel{Cancel: &api.Cancel{InstanceKey: key}}}, Fingerprint: 1})
	}
	r.clock.Advance(time.Second)
	require.Len(t, r.offer(definition, 100, at(tomorrow)), 10)
}

func TestProcessesWithVeryCostlyStepsShareADueTime(t *testing.T) {
	r, tomorrow := newPricedRig(t)
	admitted := 0
	for n := range 5 {
		definition := r.deploy(fmt.Sprint("p", n), dearAlarmClock)
		require.Len(t, r.offer(definition, 1, at(tomorrow)), 1)
		admitted += 1 + len(r.offer(definition, 100, at(tomorrow)))
		r.clock.Advance(2 * time.Second)
	}
	require.InDelta(t, 35, admitted, 10)
}

func TestOneCostlyInstanceDoesNotCloseADueTimeForLong(t *testing.T) {
	r, tomorrow := newPricedRig(t)
	odd := time.UnixMilli(tomorrow + 1).UTC().Format(time.RFC3339Nano)
	definition := r.deploy("p", fmt.Sprintf("price: scriptTask; script n =if due = %q then count(for i in 1..4000 return i) else 0\n"+
		"ring: intermediateCatchEvent; date =due\nstart -> ring -> price", odd))
	r.offer(definition, 1, at(tomorrow+1))
	require.Less(t, len(r.offer(definition, 100, at(tomorrow))), 100)
	r.clock.Advance(term.Tick)
	require.Len(t, r.offer(definition, 1000, at(tomorrow)), 1000)
	require.Zero(t, peek(&r.host.gate, "sites").Len())
}
