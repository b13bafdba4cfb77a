package main

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/gatewaytest"
	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A scriptedStandby gives its answers in turn.
type scriptedStandby struct {
	rest.Self
	answers []rest.Promotion
	orders  int
}

func (s *scriptedStandby) Promote(_ context.Context, order bool) (rest.Promotion, error) {
	if order {
		s.orders++
	}
	answer := s.answers[0]
	s.answers = s.answers[1:]
	return answer, nil
}

func TestPromoteOrdersOnlyWithTheLossAcceptedAndUntilItEnds(t *testing.T) {
	promote := func(line string, answers ...rest.Promotion) (out string, orders int, err error) {
		standby := &scriptedStandby{answers: answers}
		mux := rest.New(new(gatewaytest.Script))
		rest.HandleSelf(mux, standby)
		server := httptest.NewServer(mux)
		out, err = runRemote(t, server.URL, line)
		server.Close()
		return out, standby.orders, err
	}
	point := rest.StandbyPointOf(7, 60_000, 64_000)

	out, orders, err := promote("promote", rest.Promotion{Point: point, Trouble: "a node is down"})
	require.NoError(t, err)
	require.Zero(t, orders)
	require.Regexp(t, `(?s)up to 1970-01-01T00:01:00.*4s ago.*Nothing was changed.*stops that cluster for good.*Warning: a node is down`, out)

	out, orders, err = promote("promote --accept-data-loss",
		rest.Promotion{Point: point}, rest.Promotion{Point: point, Cluster: "9"}, rest.Promotion{Point: point, Cluster: "9", Serves: true})
	require.NoError(t, err)
	require.Equal(t, 3, orders)
	require.Regexp(t, `is now cluster 9.*after 1970-01-01T00:01:00\S+ may be lost`, out)

	for _, line := range []string{"promote", "promote --accept-data-loss"} {
		_, _, err = promote(line, rest.Promotion{Refusal: "another was first"})
		require.ErrorContains(t, err, "another was first")
	}
}
