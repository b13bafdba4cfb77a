package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// ticksBesideAChild opens a wait for a signal after each of two minutes. waitsFromTheStart adds a third.
const (
	ticksBesideAChild = hearsSignal + "leg: callActivity; call q\ntick: boundaryEvent; on leg; non-interrupting; cycle R2/PT1M\nstart -> leg\ntick -> take\n"
	waitsFromTheStart = "first: intermediateCatchEvent; signal closed\nstart -> first"
)

// startWithNaps starts a parent whose child has a job, and 300 timers that are due between the two occurrences.
func (c *cluster) startWithNaps(parent string) (key, child uint64) {
	c.deploy("q", "work: serviceTask; job work\nstart -> work\nstart -> all\nall: subProcess; each n =items\n"+
		"  nap: intermediateCatchEvent; duration PT90S\n  in: startEvent\n  in -> nap")
	c.deploy("p", parent)
	return c.tell("r", start("p", "", []byte(`{"items":[0`+strings.Repeat(",0", 299)+`]}`))), c.instanceWith("work")
}

func TestTimersThatCountFromAfterASignalHideNoneFromBefore(t *testing.T) {
	c := newDayLongCluster(t)
	key, child := c.startWithNaps(ticksBesideAChild)
	c.tell("suspend", suspension(child, false))
	c.sendAt(3 * minute)
	c.now += state.Second
	c.must("resume", "", suspension(child, true))
	c.takenAt(10 * minute)
	require.Equal(t, 2, c.countEvents(key, "SIGNAL_RECEIVED"))
	require.Equal(t, 300, c.countEvents(child, "TIMER_FIRED"))
}

func TestTheTimersOfAMemberThatIsSetAsideHideNoneFromASignal(t *testing.T) {
	c := newDayLongCluster(t)
	key, child := c.startWithNaps(ticksBesideAChild + waitsFromTheStart)
	c.commit(c.home(child), &record.Command{SetAside: &record.SetAside{Instance: child}})
	c.sendAt(3 * minute)
	c.carryWithoutTimers()
	c.takenAt(10 * minute)
	require.Equal(t, 3, c.countEvents(key, "SIGNAL_RECEIVED"))
}

// storeAsUnlisted leaves a call tree as format 3 has stored it, without the lists of its timers.
func (c *cluster) storeAsUnlisted(callTree uint64) {
	r := c.home(callTree)
	r.reopenInFormat(3, func() {
		for _, kind := range []byte{rows.AuxCallTreeTimer, rows.AuxCallTreeCausal} {
			listed := rows.Aux(callTree, kind)
			for _, row := range r.Rows.FirstKeys(listed, listed.End(), 1000) {
				r.Rows.Delete(row)
			}
		}
	})
}

func TestTheLateTimersOfAnOldCallTreeGoBeforeASignal(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	c.deploy("p", ticksBesideAChild+waitsFromTheStart)
	key := c.tell("r", start("p", "", nil))
	c.storeAsUnlisted(key)
	c.sendAt(3 * minute)
	c.carryWithoutTimers()
	c.takenAt(10 * minute)
	require.Equal(t, 3, c.countEvents(key, "SIGNAL_RECEIVED"))
}

func TestAnOldCallTreeWithoutItsFirstInstanceIsUpgradedOnce(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("q", "work: serviceTask; job work\nstart -> work")
	c.deploy("middle", ticksBesideAChild+waitsFromTheStart)
	c.deploy("p", "leg: callActivity; call middle\nstart -> leg")
	key := c.tell("r", start("p", "", nil))
	c.commit(c.home(key), &record.Command{SetAside: &record.SetAside{Instance: key}})
	middle := c.home(key).instances.Get(c.instanceWith("work")).Caller.Instance
	c.storeAsUnlisted(key)
	c.sendAt(3 * minute)
	c.carryWithoutTimers()
	c.now += minute
	c.carryAll()
	require.Equal(t, 3, c.countEvents(middle, "SIGNAL_RECEIVED"))
}

func TestADeadlineOfAnOldCallTreeComesAfterTheEarlierTimersOfAllItsMembers(t *testing.T) {
	const children = 100
	c := newDayLongCluster(t)
	c.deploy("q", "nap: intermediateCatchEvent; duration PT25S\nstart -> nap")
	legs := "box: subProcess\n  in: startEvent\n"
	for n := range children {
		legs += strings.ReplaceAll("  leg#: callActivity; call q\n  in -> leg#\n", "#", fmt.Sprint(n))
	}
	c.deploy("p", legs+"late: boundaryEvent; on box; duration PT28S\nstart -> box")
	key := c.tell("r", start("p", "", nil))
	c.storeAsUnlisted(key)
	c.now += minute
	for range 50 {
		c.commit(c.home(key), &record.Command{Work: &record.Work{Timers: 512, Process: c.definitions["p"]}})
	}
	c.settle()
	require.Equal(t, children, c.countEvents(key, "CHILD_COMPLETED"))
}
