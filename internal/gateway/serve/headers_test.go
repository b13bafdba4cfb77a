package serve

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// patient returns rules that time nobody out, and that know the one token "good".
func patient() Rules {
	return Rules{Timeout: time.Hour, Logger: shortTimeout.Logger, Identify: func(_ context.Context, authorization string) api.Caller {
		if authorization != "good" {
			return api.Caller{AuthFailure: api.Failure(api.Code_UNAUTHENTICATED, "unknown")}
		}
		return api.Caller{Role: api.RoleAdmin}
	}}
}

func headerLines(n int) string {
	var lines strings.Builder
	for i := range n {
		fmt.Fprintf(&lines, "x%d:\n", i)
	}
	return lines.String()
}

// statuses returns those of the next n answers.
func statuses(t *testing.T, conn net.Conn, n int) (all []int) {
	for answers := bufio.NewReader(conn); len(all) < n; {
		resp, err := http.ReadResponse(answers, nil)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, resp.Body)
		all = append(all, resp.StatusCode)
	}
	return all
}

func TestARequestWithTooManyHeaderLinesIsRefused(t *testing.T) {
	listener := listen(t, 10)
	go patient().HTTP(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body) })).Serve(listener)
	const bodyLines = 20_000
	ordinary := fmt.Sprintf("POST / HTTP/1.1\nHost: a\nContent-Length: %d\n%s\n%s", bodyLines, headerLines(100), strings.Repeat("\n", bodyLines))
	many := "GET / HTTP/1.1\nHost: a\n" + headerLines(3000) + "\n"

	require.Equal(t, []int{431}, statuses(t, say(t, listener, many), 1))
	pipelined := "GET / HTTP/1.1\nHost: a\n\nGET / HTTP/1.1\nHost: a\n" + headerLines(600) + "\n"
	require.Equal(t, []int{200, 431}, statuses(t, say(t, listener, pipelined), 2))
	require.Equal(t, []int{200, 200, 200, 431}, statuses(t, say(t, listener, strings.Repeat(ordinary, 3)+"\n\n"+many), 4))
}

func TestUnauthenticatedHeadersAreBoundedTogether(t *testing.T) {
	const budget, each, unauthenticated = 256 << 10, 50 << 10, 20
	long := "POST / HTTP/1.1\nHost: a\nContent-Length: 1\nLong: " + strings.Repeat("x", each)
	for name, request := range map[string]string{"unfinished": long, "waiting for a body": long + "\n\n"} {
		t.Run(name, func(t *testing.T) {
			rules := patient()
			rules.Unauthenticated = memory.NewPool(budget, 0)
			listener := listen(t, 100)
			arrived := make(chan struct{})
			go rules.HTTP(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if api.Forbids(r.Context(), api.RoleRead) == nil {
					close(arrived)
					_, _ = io.ReadAll(r.Body)
				}
			})).Serve(listener)
			known := say(t, listener, long+strings.Repeat("x", 10<<10)+"\nAuthorization: good\n\n")
			<-arrived

			for range unauthenticated {
				say(t, listener, request)
			}
			require.Eventually(t, func() bool {
				_, evictions := rules.Unauthenticated.Stats()
				return evictions >= unauthenticated-budget/each
			}, waitCtx, time.Millisecond)
			_, err := io.WriteString(known, "1")
			require.NoError(t, err)
			require.Equal(t, []int{200}, statuses(t, known, 1))
		})
	}
}
