package connect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// redirection is in the refusal of a change that sends an input to another message or key.
const redirection = "a second instance could take it"

func when(condition string) ct.Fields { return scans("", ct.Fields{"activationCondition": condition}) }

// twoEvents returns a version of p that waits for the messages scan and other, with one webhook.
func twoEvents(first, second string) []byte {
	return ct.Process("p", ct.Start("", nil), ct.Hold("scan", when(first)).And("on-other", "other", when(second)))
}

func TestNoDeploymentLetsARepeatReachASecondInstance(t *testing.T) {
	for name, versions := range map[string][][]byte{
		"a renamed message":            {scanner("renamed", nil)},
		"another key":                  {scanner("scan", ct.Fields{"correlationKeyExpression": "=request.body.booking"})},
		"a second event":               {twoEvents("", "")},
		"a start":                      {ct.Process("p", ct.Start("", scans("> 0")), ct.Hold("none", nil))},
		"conditions that change sides": {twoEvents("", "=false"), twoEvents("=false", "")},
		"by way of disjoint conditions": {
			twoEvents("=request.body.n = 2", "=false"), twoEvents("=request.body.n = 2", "=request.body.n = 1"),
		},
		"by way of no connector": {ct.Process("p", ct.Start("", nil)), scanner("renamed", nil)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			const body = `{"parcel":"a","booking":"b","n":1}`
			r.scanning("scan", nil)
			first := r.start("p", parcelA)
			r.expect(200, "scan", body, "Idempotency-Key", "k")
			var err error
			for _, xml := range versions {
				require.NoError(t, err)
				_, err = r.tryToDeploy(xml, false)
			}
			second := r.start("p", parcelA)
			booked := r.start("p", map[string]string{"parcel": "b"})
			r.expect(200, "scan", body, "Idempotency-Key", "k")
			require.Equal(t, []string{`{"n":1}`, "", ""}, []string{r.received(first), r.received(second), r.received(booked)})
			require.Len(t, r.instances("p"), 3)
			require.ErrorContains(t, err, redirection)
			require.ErrorContains(t, err, "acceptRepeats")
			require.Equal(t, client.CodeInvalidState, client.CodeOf(err))
			must(r.tryToDeploy(versions[len(versions)-1], true))
		})
	}
}

func TestAnEventMayBeAddedIfItsConditionShowsThatItTakesOtherInputs(t *testing.T) {
	for _, c := range []struct {
		old, added string
		isFree     bool
	}{
		{`a.t = "x"`, `a.t = "y"`, true},
		{`a.t = "x"`, `"y" = a.t and b > 1`, true},
		{`a.t = "x" or a.t = "z"`, `a.t in ("y", "w")`, true},
		{`a.t in ["x", "z"]`, `a.t = "y"`, true},
		{`a.t = "x"`, `a.t != "x"`, true},
		{`a.t != true`, `a.t = true`, true},
		{`a.t = 1`, `a.t = "1"`, true},
		{`true`, `false`, true},
		{`a.t = 1`, `a.t = 1.0`, false},
		{`a.t in []`, `a.t in []`, false},
		{`a.t = "x"`, `b.t = "y"`, false},
		{`a.t = "x"`, `a.t = "y" or b`, false},
		{`a.t = "x"`, `a.t = "y" or a.t != "z"`, false},
		{`a.t = "x" or a.t = "z"`, `a.t != "x"`, false},
		{`a.t != "x"`, `a.t != "y"`, false},
		{`a.t = "x"`, `not(a.t = "y")`, false},
		{`a.t = "x"`, `a.t = b`, false},
		{`a.t = 2`, `a.t in (1, > 1)`, false},
		{`a.t = 2`, `a.t in [1..3]`, false},
	} {
		t.Run(c.old+" and "+c.added, func(t *testing.T) {
			r := newEngine(t)
			r.scanning("scan", when("="+c.old))
			_, err := r.tryToDeploy(twoEvents("="+c.old, "="+c.added), false)
			require.Equal(t, c.isFree, err == nil, "%v", err)
		})
	}
}

func TestAStartWithoutAMessageMayChangeItsUnusedKey(t *testing.T) {
	r := newEngine(t)
	for _, key := range []string{"=request.body.parcel", "=request.body.booking"} {
		_, err := r.tryToDeploy(ct.Process("p", ct.Start("", hook("scan", ct.Fields{"correlationKeyExpression": key}))), false)
		require.NoError(t, err)
	}
}

func TestEventsThatShareInputsMayChangeTogetherOrBeRemoved(t *testing.T) {
	r := newEngine(t)
	r.deploy(twoEvents("", ""))
	r.deploy(twoEvents("=n > 1", "=n > 1"))
	r.deploy(twoEvents("=n > 0", "=n > 0"))
	r.scanning("scan", when("=n > 5"))
	r.requireRefused(twoEvents("=n > 5", "=n > 5"))
}

func TestARenamedMessageIsFreeOnceItsOldVersionIsDeletedAndRepeatsAreAccepted(t *testing.T) {
	r := newEngine(t)
	first := r.scanning("scan", nil)
	second := r.deployAccepting(scanner("renamed", scans("> 2")))
	r.scanning("renamed", scans("> 2", ct.Fields{"messageTtl": "PT2H"}))
	require.NoError(t, r.delete(r.scanning("renamed", scans("> 2")), false))
	require.NoError(t, r.delete(second, false))
	require.NoError(t, r.delete(first, false))
	r.deployAccepting(scanner("renamed", scans("> 1"))) // Until its deletion, the first has taken what the others passed over.
	r.scanning("renamed", scans("> 0"))
}

func TestADeletionThatBringsBackAnotherMessageIsRefused(t *testing.T) {
	r := newEngine(t)
	r.scanning("scan", nil)
	second := r.deployAccepting(scanner("renamed", nil))
	require.ErrorContains(t, r.delete(second, false), redirection)
	require.NoError(t, r.delete(second, true))
}

func TestTooManyConditionsToCompareAreRefused(t *testing.T) {
	short.Skip(t)
	r := newEngine(t)
	version := func(from int) []byte {
		elements := []ct.Element{ct.Start("", nil)}
		for n := from; n < from+1000; n++ {
			elements = append(elements, ct.Catch(fmt.Sprint("m", n), when(fmt.Sprint("=n = ", n))))
		}
		return ct.Process("p", elements...)
	}
	r.deploy(version(0))
	r.deploy(version(100))
	_, err := r.tryToDeploy(version(2000), false)
	require.ErrorContains(t, err, "too many conditions")
}

func TestAWaitThatOpensLateTakesBufferedInputsHoweverItCameAbout(t *testing.T) {
	const lateFirst = `{"n":2}{"n":1}{"n":3}`
	const odd, two = "=request.body.n != 2", "=request.body.n = 2"
	t.Run("by a migration", func(t *testing.T) {
		r := newRig(t)
		r.scanning("scan", when(two))
		key := r.start("p", parcelA)
		both := r.deploy(twoEvents(two, odd))
		r.scan(1, 2, 3)
		require.NoError(t, r.migrate(key, both, map[string]string{"hold": "hold", "on-scan": "on-scan"}))
		require.Equal(t, lateFirst, r.received(key))
	})
	t.Run("as the next step", func(t *testing.T) {
		r := newRig(t)
		r.deploy(ct.Process("p", ct.Start("", nil), ct.Catch("scan", when(two)), ct.Hold("other", when(odd))))
		key := r.start("p", parcelA)
		r.scan(1, 2, 3)
		require.Equal(t, lateFirst, r.received(key))
	})
	t.Run("without connectors", func(t *testing.T) {
		r := newEngine(t)
		r.deploy(ct.Process("p", ct.Start("", nil), ct.Hold("scan", nil)))
		key := r.start("p", parcelA)
		for n, name := range []string{"other", "scan", "other"} {
			must(r.client.Publish(t.Context(), client.PublishRequest{Name: name, CorrelationKey: "a", TimeToLive: time.Hour, Variables: map[string]int{"n": n + 1}}))
		}
		both := r.deploy(ct.Process("p", ct.Start("", nil), ct.Hold("scan", nil).And("on-other", "other", nil)))
		require.NoError(t, r.migrate(key, both, map[string]string{"hold": "hold", "on-scan": "on-scan"}))
		require.Equal(t, lateFirst, r.received(key))
	})
}

// A second message would let two instances of the last version take the event.
func TestAMessageIDThatAnInstanceHasOvertakenIsLeftToTheNext(t *testing.T) {
	for _, id := range []string{"scan", "moved"} {
		t.Run(id, func(t *testing.T) {
			r := newRig(t)
			withID := ct.Fields{"messageIdExpression": "=request.body.n"}
			r.scanning("scan", scans("> 0", withID))
			r.scanning("scan", scans("> 1", withID))
			key := r.start("p", parcelA)
			r.scan(1, 2)
			require.NoError(t, r.migrate(key, r.scanning("scan", scans("> 0", withID, ct.Fields{"inbound.context": id, "messageTtl": "PT2H"})), map[string]string{"hold": "hold"}))
			r.expect(200, id, `{"parcel":"a","n":1}`)
			require.Equal(t, []string{`{"n":2}`, `{"n":1}`, ""}, []string{r.received(key), r.received(r.start("p", parcelA)), r.received(r.start("p", parcelA))})
		})
	}
}
