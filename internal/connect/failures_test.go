package connect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	ct "github.com/millrace-io/millrace/internal/model/connector/connectortest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

var bulkyCall = fmt.Sprintf(`{"parcel":"a","booking":"b","n":1,"note":"%3000s"}`, "")

// incidents returns an instance's.
func (r *rig) incidents(key int64) (all []client.Wait) {
	for _, wait := range must(r.client.Instance(r.t.Context(), key)).Waits {
		if wait.Kind == "INCIDENT" {
			all = append(all, wait)
		}
	}
	return all
}

func TestACallThatAnOlderVersionCannotMapIsAnIncidentOfItsInstance(t *testing.T) {
	large := ct.Fields{"resultExpression": "={copies: for i in 1..400 return request.body}"}
	noContext := ct.Fields{"resultExpression": "=request.body.n"}
	byBooking := ct.Fields{"correlationKeyExpression": "=request.body.booking"}
	for name, c := range map[string]struct{ old, latest ct.Fields }{
		"too large":               {large, nil},
		"too large under its key": {large, byBooking},
		"no context":              {noContext, nil},
		"no context for its key":  {noContext, byBooking},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigForMegabytes(t)
			r.scanning("scan", c.old)
			key := r.start("p", parcelA)
			r.redirectingTo("scan", c.latest)
			for range 2 {
				r.expect(200, "scan?page=2", bulkyCall, "Idempotency-Key", "k", "Authorization", "Bearer of-a-proxy", "Cookie", "session=1")
			}
			require.Equal(t, `{"millraceInput":{"body":`+bulkyCall+`,"params":{"page":"2"}}}`, r.received(key))
			require.JSONEq(t, `{"parcel":"a"}`, string(must(r.client.Instance(t.Context(), key)).Variables))
			incidents := r.incidents(key)
			require.Len(t, incidents, 1)
			require.Contains(t, incidents[0].ErrorMessage, "could not map an input")
			require.NoError(t, r.client.ResolveIncident(t.Context(), client.ResolveIncidentRequest{IncidentKey: incidents[0].Key}))
			require.Empty(t, r.incidents(key))
		})
	}
}

func TestAFailedCallReachesNoOtherProcessAndKeepsNoKey(t *testing.T) {
	r := newRig(t)
	r.scanning("old", ct.Fields{"resultExpression": "=request.body.n"})
	r.deploy(ct.Process("plain", ct.Start("", nil), ct.Hold("old", nil)))
	key := r.start("p", parcelA)
	plain := r.start("plain", parcelA)
	r.redirectingTo("new", keyed("a-long-key"))
	r.expect(200, "scan?key=a-long-key", `{"parcel":"a","n":1}`)
	require.Equal(t, `{"millraceInput":{"body":{"parcel":"a","n":1},"params":{"key":"***"}}}`, r.received(key))
	require.Empty(t, r.received(plain))
}

func TestAnInputThatIsTooLargeForTheJournalIsAnIncidentAllTheSame(t *testing.T) {
	r := newRig(t)
	r.scanning("old", ct.Fields{"resultExpression": "=request.body.n"})
	key := r.start("p", parcelA)
	r.redirectingTo("new", nil)
	r.refuse(func(req *api.Request) bool { return len(req.GetPublish().GetVariables()) > 1000 }, api.Code_TOO_LARGE)
	r.expect(200, "scan", bulkyCall)
	require.Equal(t, `{"millraceInput":null}`, r.received(key))
	require.Contains(t, r.incidents(key)[0].ErrorMessage, "even for the journal")
}

func TestACallWithoutAnOlderVersionsKeyIsReported(t *testing.T) {
	r := newRig(t)
	r.scanning("scan", ct.Fields{"correlationKeyExpression": "=request.body.former"})
	r.start("p", parcelA)
	r.redirectingTo("scan", nil)
	r.scan(1)
	r.await("the miss is a problem", func() bool {
		return strings.Contains(r.problems(), `"the waits of on-scan in version 1 of p":"they have missed 1 inputs`)
	})
}
