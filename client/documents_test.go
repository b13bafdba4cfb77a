package client_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
)

// A handlerTransport serves requests in memory. The host "frozen" takes them, and never answers.
type handlerTransport struct{ serve http.HandlerFunc }

func (h handlerTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Host == "frozen" {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	reply := httptest.NewRecorder()
	h.serve(reply, req)
	if err := req.Context().Err(); err != nil {
		return nil, err
	}
	return reply.Result(), nil
}

func upload(id string) client.UploadRequest {
	return client.UploadRequest{RequestID: id, Content: io.NewSectionReader(strings.NewReader("label"), 0, 5)}
}

func TestAnUploadLeavesAFrozenNodeButOutwaitsASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := handlerTransport{func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(30 * time.Second)
			_, _ = io.WriteString(w, `{"documentId":"d"}`)
		}}
		d := &client.Documents{URLs: []string{"http://slow", "http://frozen"}, HTTP: &http.Client{Transport: slow}}
		stored, err := d.Upload(within(t, time.Hour), upload("r"))
		require.NoError(t, err)
		require.Equal(t, "d", stored.ID)
	})
}

func TestUploadsSideBySideMeetAFrozenNodeOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound := handlerTransport{func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"documentId":"d"}`) }}
		d := &client.Documents{URLs: []string{"http://sound", "http://frozen"}, HTTP: &http.Client{Transport: sound}}
		ctx := within(t, 15*time.Second) // That is enough for one silence, and the time is virtual.
		failures := make(chan error)
		for range 8 {
			go func() {
				_, err := d.Upload(ctx, upload(""))
				failures <- err
			}()
		}
		var all error
		for range 8 {
			all = errors.Join(all, <-failures)
		}
		require.NoError(t, all)
	})
}

func TestAnUploadInDoubtIsNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		title := "UNKNOWN"
		d := &client.Documents{URLs: []string{"http://node"}, HTTP: &http.Client{Transport: handlerTransport{func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(w, `{"title":"`+title+`"}`)
		}}}}
		_, err := d.Upload(within(t, time.Second), upload("own"))
		require.Equal(t, client.Unknown, client.OutcomeOf(err))

		title = "UNAVAILABLE"
		for id, want := range map[string]client.Outcome{"own": client.Unknown, "new": client.Refused} {
			_, err = d.Upload(within(t, time.Second), upload(id))
			require.Equal(t, want, client.OutcomeOf(err), id)
		}
		_, err = d.Upload(client.InDoubt(within(t, time.Second)), upload("another's"))
		require.Equal(t, client.Unknown, client.OutcomeOf(err))
	})
}
