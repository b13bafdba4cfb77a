package bench

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
)

type events = []client.Event

func testWorkload() *workload {
	w := newWorkload(Config{Seed: 1, Generators: 1, Subscribers: 3})
	w.midnight = time.UnixMilli(9000)
	return &w
}

// shipmentJournal is written out by hand, not from the story that it is to test.
func shipmentJournal(w *workload, it item) events {
	start := w.start(it)
	booking := w.result(it, bookCarrier)
	message := w.clearance(it)
	at := time.UnixMilli
	return renumber(events{
		{Type: "INSTANCE_STARTED", Time: at(1000), RequestID: start.RequestID, Variables: raw(start.Variables)},
		{Type: "ELEMENT_COMPLETED", Time: at(1000), ElementID: "created"},
		{Type: "JOB_CREATED", Time: at(1000), ElementID: "book-carrier"},
		{Type: "JOB_COMPLETED", Time: at(1040), ElementID: "book-carrier", RequestID: booking.RequestID, Variables: raw(booking.Variables)},
		{Type: "SIGNAL_WAIT_OPENED", Time: at(1040), ElementID: "port-closed"},
		{Type: "MESSAGE_RECEIVED", Time: at(2100), ElementID: "await-customs", RequestID: message.RequestID, Variables: raw(message.Variables)},
		{Type: "TIMER_SCHEDULED", Time: at(2100), ElementID: "hold", DueAt: at(4100)},
		{Type: "TIMER_FIRED", Time: at(4107), ElementID: "hold"},
		{Type: "TIMER_SCHEDULED", Time: at(4107), ElementID: "return-window", DueAt: at(6107)},
		{Type: "TIMER_FIRED", Time: at(6137), ElementID: "return-window"},
		{Type: "INSTANCE_COMPLETED", Time: at(6137)},
	})
}

func renumber(journal events) events {
	for i := range journal {
		journal[i].Version = int64(i + 1)
	}
	return journal
}

func TestRightJournalIsRead(t *testing.T) {
	w := testWorkload()
	it := item{travelling, 7}
	journal := shipmentJournal(w, it)
	var members map[string]string
	require.NoError(t, json.Unmarshal(journal[0].Variables, &members))
	journal[0].Variables, _ = json.MarshalIndent(members, "", " ")

	got, err := w.story(it, finished).read(journal)
	require.NoError(t, err)
	require.Equal(t, reading{
		version: 11, started: time.UnixMilli(1000), ended: time.UnixMilli(6137), cleared: time.UnixMilli(2100),
		lateness: []time.Duration{7 * time.Millisecond, 30 * time.Millisecond}, jobWaits: []time.Duration{40 * time.Millisecond},
	}, got)
}

func TestUnfinishedJournalNamesWhatItAwaits(t *testing.T) {
	w := testWorkload()
	it := item{travelling, 7}
	got, err := w.story(it, finished).read(shipmentJournal(w, it)[:7])
	require.NoError(t, err)
	require.Equal(t, "TIMER_FIRED at hold", got.awaited)
}

func TestPlantedWrongAnswersAreFound(t *testing.T) {
	w := testWorkload()
	it := item{travelling, 7}
	other := shipmentJournal(w, item{travelling, 8})
	change := func(edit func(events)) func(events) events {
		return func(j events) events { edit(j); return j }
	}
	insert := func(at int, e client.Event) func(events) events {
		return func(j events) events { return renumber(slices.Insert(j, at, e)) }
	}
	for _, c := range []struct {
		name  string
		plant func(events) events
		want  string
	}{
		{"gap", func(j events) events { return slices.Delete(j, 1, 2) }, "version 3 stands where 2 should"},
		{"repeated version", change(func(j events) { j[1].Version = 1 }), "version 1 stands where 2 should"},
		{"another shipment", func(events) events { return other }, "INSTANCE_STARTED has request id"},
		{"changed variables", change(func(j events) { j[0].Variables = other[0].Variables }), "INSTANCE_STARTED has variables"},
		{"lost job result", change(func(j events) { j[3].Variables = nil }), "JOB_COMPLETED at book-carrier has variables"},
		{"another's message", change(func(j events) { j[5].RequestID = other[5].RequestID }), "MESSAGE_RECEIVED has request id"},
		{"doubled message", func(j events) events { return insert(6, j[5])(j) }, "found MESSAGE_RECEIVED"},
		{"doubled timer", func(j events) events { return insert(8, j[7])(j) }, "found TIMER_FIRED at hold"},
		{"skipped timer", func(j events) events { return renumber(slices.Delete(j, 8, 10)) }, "found INSTANCE_COMPLETED"},
		{"wrong timer", change(func(j events) { j[7].ElementID = "return-window" }), "instead of TIMER_FIRED at hold"},
		{"due too soon", change(func(j events) { j[6].DueAt = time.UnixMilli(4099) }), "due after 1.999s"},
		{"lateness hidden in the due time", change(func(j events) { j[6].DueAt = time.UnixMilli(9100) }), "due after 7s"},
		{"stray signal", insert(5, client.Event{Type: "SIGNAL_RECEIVED"}), "found SIGNAL_RECEIVED"},
		{"incident", insert(4, client.Event{Type: "INCIDENT_RAISED"}), "found INCIDENT_RAISED"},
		{"terminated", change(func(j events) { j[10].Type = "INSTANCE_TERMINATED" }), "found INSTANCE_TERMINATED"},
		{"life after the end", insert(11, client.Event{Type: "ELEMENT_COMPLETED"}), "after the instance has ended"},
	} {
		_, err := w.story(it, finished).read(c.plant(shipmentJournal(w, it)))
		require.ErrorContains(t, err, c.want, c.name)
	}
}

func TestResidentMustStayWhereItWasLeft(t *testing.T) {
	w := testWorkload()
	it := item{waiting, 7}
	journal := shipmentJournal(w, it)
	got, err := w.story(it, loaded).read(journal[:5])
	require.NoError(t, err)
	require.Empty(t, got.awaited)
	_, err = w.story(it, loaded).read(journal[:6])
	require.ErrorContains(t, err, "nothing more should happen")
}

func TestSubscriberMustGetItsOwnSignalOnce(t *testing.T) {
	w := testWorkload()
	it := item{listening, 7}
	signalled := func(number int) events {
		signal := w.broadcast(item{narrow, number})
		result := w.result(it, reroute)
		return renumber(append(shipmentJournal(w, it)[:5], events{
			{Type: "SIGNAL_RECEIVED", ElementID: "port-closed", RequestID: signal.RequestID, Variables: raw(signal.Variables)},
			{Type: "JOB_CREATED", ElementID: "reroute"},
			{Type: "JOB_COMPLETED", ElementID: "reroute", RequestID: result.RequestID, Variables: raw(result.Variables)},
			{Type: "SIGNAL_WAIT_OPENED", ElementID: "port-closed"},
		}...))
	}
	told := w.story(it, finished)
	right := signalled(2)
	got, err := told.read(right)
	require.NoError(t, err)
	require.Empty(t, got.awaited)
	_, err = told.read(signalled(3))
	require.ErrorContains(t, err, "SIGNAL_RECEIVED at port-closed has request id")
	_, err = told.read(renumber(append(right, right[5])))
	require.ErrorContains(t, err, "nothing more should happen")
}

func TestStormTimerMustBeDueAtMidnight(t *testing.T) {
	w := testWorkload()
	it := item{stored, 7}
	start := w.start(it)
	_, err := w.story(it, loaded).read(renumber(events{
		{Type: "INSTANCE_STARTED", RequestID: start.RequestID, Variables: raw(start.Variables)},
		{Type: "TIMER_SCHEDULED", ElementID: "midnight", DueAt: w.midnight.Add(time.Millisecond)},
	}))
	require.ErrorContains(t, err, "is due at")
}
