package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func TestAMovedTimerFiresOnceAtItsNewTime(t *testing.T) {
	t.Parallel()
	runScript(t, reliablePlan(1, 3), func(w *world) {
		w.deploy(sketched("held", `hold: intermediateCatchEvent; duration PT20S
work: serviceTask; job engrave
nudge: boundaryEvent; on work; cycle R3/PT1H; non-interrupting
late: boundaryEvent; on work; duration P1D
start -> hold -> work -> end
nudge -> nudged-end
late -> late-end`))
		key := w.startMany("held", 1)[0]
		move := func(id, element string, dueAt int64) api.Code {
			op := &api.Request_MoveTimer{MoveTimer: &api.MoveTimer{InstanceKey: key, ElementId: element, DueAt: dueAt}}
			_, response := w.ask(&api.Request{RequestId: id, Op: op})
			return response.Code
		}
		mustHaveFired := func(after time.Duration, want int) {
			w.sleep(after)
			got := w.eventsOfType(key, "TIMER_FIRED")
			w.must(got == want, "%d timers have fired instead of %d", got, want)
		}

		later := w.trueTime().Add(time.Minute).UnixMilli()
		w.must(move("later", "hold", later) == api.Code_OK, "a timer cannot be put off")
		w.stopAll(record.Reboot, w.nodes...)()
		mustHaveFired(40*time.Second, 0)
		mustHaveFired(25*time.Second, 1)
		w.must(move("later", "hold", later) == api.Code_OK, "a repeat does not get the first answer")
		w.must(move("again", "hold", 0) == api.Code_INVALID_STATE, "a timer that has fired can be moved")

		w.must(move("nudge", "nudge", 1) == api.Code_OK, "a cycle cannot be fired")
		mustHaveFired(5*time.Second, 2)
		w.must(move("nudge again", "nudge", 0) == api.Code_OK, "the cycle has not gone on")
		mustHaveFired(5*time.Second, 3)
		w.must(move("late", "late", 0) == api.Code_OK, "a deadline cannot be fired")
		mustHaveFired(5*time.Second, 4)
		w.must(w.eventsOfType(key, "INSTANCE_COMPLETED") == 1, "the deadline has not interrupted the task")
	})
}
