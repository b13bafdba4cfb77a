//go:build unix

package serve

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// If the newest always came first, the client would wait for a hundred graces.
func TestAClientIsNotOvertakenBySilentStrangers(t *testing.T) {
	t.Parallel()
	listener := serveHTTP(t, patient(), Places{All: 1000, Strangers: 1, Grace: grace, Wait: time.Hour})
	answerOn(t, say(t, listener, "GET / HTTP/1.1\nHost: a\n\n"))
	client := say(t, listener, knownRequest)
	for range 100 {
		say(t, listener, "")
	}
	require.Equal(t, http.StatusOK, answerOn(t, client).StatusCode)
}

// statusBeforeACrowd has a client wait for the only place, followed by more strangers than may wait. Each of those sends the greeting.
func statusBeforeACrowd(t *testing.T, greeting string) int {
	listener := serveHTTP(t, patient(), Places{All: 1, Strangers: 1, Wait: time.Hour, Grace: time.Hour, Refusal: noPlace})
	holder := say(t, listener, knownRequest)
	answerOn(t, holder)
	client := say(t, listener, knownRequest)
	first := say(t, listener, greeting)
	for range spareSockets {
		say(t, listener, greeting)
	}
	requireTurnedAway(t, first)
	require.NoError(t, holder.Close())
	return answerOn(t, client).StatusCode
}

func TestSilentStrangersDoNotCrowdOutAClient(t *testing.T) {
	require.Equal(t, http.StatusOK, statusBeforeACrowd(t, ""))
}

func TestStrangersWhoSendAByteDoNotCrowdOutAClient(t *testing.T) {
	status := statusBeforeACrowd(t, "G")
	knownissue.Expect(t, "strangers-crowd-out-callers", func(t testing.TB) { require.Equal(t, http.StatusOK, status) })
}
