package view

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func (f *fixture) erase(key uint64) {
	cmd := f.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}})
	cmd.Actor = "ada"
	f.must(cmd)
}

// lines reads the feed to its end, and moves the request's cursor on.
func (f *fixture) lines(req *api.ReadFeed) (lines []string) {
	req.Limit = 1000
	for page := new(api.Feed); !page.CaughtUp; req.Cursor = page.Next {
		response := f.feed(req)
		require.Equal(f.t, api.Code_OK, response.Code, response.Detail)
		page = response.GetFeed()
		for _, step := range page.Steps {
			for _, e := range step.Events {
				lines = append(lines, fmt.Sprintf("%s %d %s%s%s%s%s", step.Definition.ProcessId, e.Version, e.Type, step.FinalState, e.Actor, step.BusinessId, e.Variables))
			}
		}
	}
	return lines
}

func TestAnErasureReachesEachReaderWithTheFinalState(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "ada@example.com", `{"email":"ada@example.com"}`)
	early := &api.ReadFeed{Cursor: beginning()}
	f.lines(early)
	f.cancel(key)
	prompt := &api.ReadFeed{Cursor: beginning()}
	last := len(f.lines(prompt))
	// The journal would have been kept for only a moment more.
	f.pass(retention - 2000)
	f.erase(key)

	ended := fmt.Sprintf("order %d INSTANCE_TERMINATED", last)
	erased := fmt.Sprintf("order %d INSTANCE_ERASEDTERMINATEDada", last+1)
	require.Equal(t, []string{"order 1 INSTANCE_STARTED", ended, erased}, f.lines(&api.ReadFeed{Cursor: beginning()}))
	require.Equal(t, []string{ended, erased}, f.lines(early))
	require.Empty(t, f.lines(&api.ReadFeed{Cursor: beginning(), Scope: api.ScopeOfTenants("acme")}))

	f.pass(retention / 2)
	f.keep(map[bool]keys.Range{true: lowHalf, false: highHalf}[lowHalf.Contains(keys.Slot(key))])
	prompt.Cursor.Progress.FirstSlot = f.slots.First
	behind := prompt.Cursor
	require.Equal(t, []string{erased}, f.lines(prompt))

	f.pass(retention)
	require.Nil(t, f.shard.Tombstone(key))
	require.Equal(t, api.Code_INVALID_STATE, f.feed(&api.ReadFeed{Cursor: behind, Limit: 1}).Code)
}

func TestAnErasureReachesTheReaderOfAProcessThatTheInstanceHasLeft(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "", "")
	left := &api.ReadFeed{Cursor: beginning(), Scope: &api.Scope{Processes: []string{"order"}}}
	had := len(f.lines(left))
	require.Equal(t, api.Code_OK, f.migrate(key, parcel, "pack").Code)
	f.cancel(key)
	last := f.instance(key).Summary.JournalVersion
	f.erase(key)
	f.settle()

	require.Equal(t, []string{fmt.Sprintf("order %d INSTANCE_ERASED", had+1)}, f.lines(left))
	require.Equal(t, []string{
		"parcel 1 INSTANCE_STARTED", fmt.Sprintf("parcel %d INSTANCE_TERMINATED", last), fmt.Sprintf("parcel %d INSTANCE_ERASEDTERMINATEDada", last+1),
	}, f.lines(&api.ReadFeed{Cursor: beginning(), ProcessIdPrefix: "par"}))
}

func TestAShorterRetentionKeepsEarlierErasuresInTheFeed(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "", "")
	f.cancel(key)
	reader := &api.ReadFeed{Cursor: beginning()}
	last := len(f.lines(reader))
	f.erase(key)
	f.pass(20_000)
	f.commit(&record.Command{Settings: &record.Settings{DedupWindow: 1000, Retention: 1000}})
	f.start(order, "", "")
	f.pass(retention / 2)
	require.Equal(t, fmt.Sprintf("order %d INSTANCE_ERASEDTERMINATEDada", last+1), f.lines(reader)[0])
	for range 8 {
		f.pass(retention / 2)
	}
	require.Nil(t, f.shard.Tombstone(key))
}

func TestALongerRetentionKeepsEarlierErasuresInTheFeed(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "", "")
	f.cancel(key)
	reader := &api.ReadFeed{Cursor: beginning()}
	last := len(f.lines(reader))
	f.erase(key)
	f.pass(20_000)
	f.start(order, "", "")
	f.commit(&record.Command{Settings: &record.Settings{DedupWindow: 1000, Retention: 10 * retention}})
	for range 9 {
		f.pass(retention)
	}
	require.Equal(t, fmt.Sprintf("order %d INSTANCE_ERASEDTERMINATEDada", last+1), f.lines(reader)[0])
}

func TestTheStartOfAnErasedInstanceLastsAsLongAsItsErasure(t *testing.T) {
	f := newFixture(t)
	key := f.start(order, "", "")
	f.pass(retention * 3 / 4)
	f.cancel(key)
	f.erase(key)
	f.pass(retention / 2)
	require.Len(t, f.lines(&api.ReadFeed{Cursor: beginning()}), 3)
}
