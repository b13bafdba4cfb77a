package serve

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// An eventLoopRig echoes bodies, and says in a header whether it did so in an event loop. Requests for /wait put what answers them into waiting.
type eventLoopRig struct {
	t       *testing.T
	server  *HTTP
	plain   func(string) *client
	trust   *tls.Config
	waiting chan func()
}

func newEventLoopRig(t *testing.T, rules Rules, secure bool) *eventLoopRig {
	r := &eventLoopRig{t: t, waiting: make(chan func(), 1)}
	if secure {
		donor := httptest.NewTLSServer(nil)
		donor.Close()
		rules.TLS = donor.TLS
		r.trust = &tls.Config{RootCAs: donor.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "example.com"}
	}
	rules.Memory = memory.NewPool(1<<30, 1)
	r.server, r.plain = serveWith(t, rules, r.handle)
	return r
}

const plentyBytes = 16 << 20

func (r *eventLoopRig) handle(w http.ResponseWriter, req *http.Request) {
	server := w.(*response)
	w.Header().Set("In-Hall", fmt.Sprint(server.conn.inEventLoop()))
	memory.AccountOf(req.Context()).Hold(100)
	body, err := io.ReadAll(req.Body)
	write := func() { _, _ = w.Write(body) }
	switch path := req.URL.Path; {
	case err != nil:
		w.WriteHeader(http.StatusBadRequest)
	case path == "/wait":
		r.waiting <- server.Later(write)
	case path == "/aside":
		server.Aside(write)
	case path == "/now":
		write()
	case path == "/plenty":
		_, _ = w.Write(counting(plentyBytes))
	case path == "/panic":
		server.Later(write)()
		panic(http.ErrAbortHandler)
	case path == "/panic-later":
		server.Later(func() { panic(http.ErrAbortHandler) })()
	default:
		go server.Later(write)()
	}
}

func posting(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

// join returns a connection whose last request was served in an event loop.
func (r *eventLoopRig) join() *client {
	c := r.plain("")
	if r.trust != nil {
		c.Conn = tls.Client(c.Conn, r.trust)
		c.in = bufio.NewReader(c.Conn)
	}
	for {
		fmt.Fprint(c, next)
		if resp, _ := c.answer("POST"); resp.Header.Get("In-Hall") == "true" {
			return c
		}
	}
}

func (r *eventLoopRig) requireNothingLeft() {
	require.Eventually(r.t, func() bool {
		r.server.mu.Lock()
		defer r.server.mu.Unlock()
		used, _ := r.server.rules.Memory.Stats()
		return len(r.server.conns) == 0 && used == 0
	}, waitCtx, time.Millisecond)
}

func TestRequestsInAnyPiecesAreAnsweredInOrderInAndOutOfAnEventLoop(t *testing.T) {
	for _, secure := range []bool{false, true} {
		r := newEventLoopRig(t, Rules{Timeout: time.Hour}, secure)
		random := rand.New(rand.NewPCG(1, 2))
		clients := []*client{r.join(), r.join(), r.join()}
		for range 100 {
			var sending sync.WaitGroup
			bodies := make([][]string, len(clients))
			for i, c := range clients {
				text := ""
				for range 1 + random.IntN(2)*random.IntN(3) {
					body := fmt.Sprint(random.Int(), string(counting(random.IntN(3)*random.IntN(3000))))
					bodies[i] = append(bodies[i], body)
					text += []string{
						posting("/", body), posting("/", body), posting("/", body), posting("/aside", body), posting("/now", body), "\r\n\r\n" + posting("/", body),
						fmt.Sprintf("%s%x\r\n%s\r\n0\r\n\r\n", chunked, len(body), body),
					}[random.IntN(7)]
				}
				cut := random.IntN(2) * random.IntN(len(text))
				sending.Go(func() {
					fmt.Fprint(c, text[:cut])
					time.Sleep(time.Millisecond)
					fmt.Fprint(c, text[cut:])
				})
			}
			for i, c := range clients {
				for _, want := range bodies[i] {
					_, got := c.answer("POST")
					require.Equal(t, want, got)
				}
			}
			sending.Wait()
		}
		for _, c := range clients {
			require.NoError(t, c.Close())
		}
		r.requireNothingLeft()
	}
}

func TestAnAmbiguousRequestEndsAConnectionInAnEventLoop(t *testing.T) {
	r := newEventLoopRig(t, Rules{Timeout: time.Hour}, false)
	for request, status := range ambiguousRequests {
		c := r.join()
		fmt.Fprint(c, request+next)
		resp, _ := c.answer("POST")
		require.Equal(t, status, resp.StatusCode, "%.200q", request)
		c.requireEnd()
		require.NoError(t, c.Close())
	}
	r.requireNothingLeft()
}

func TestNoMemberHoldsUpAnEventLoop(t *testing.T) {
	asked := make(chan struct{})
	provider := make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	rules := Rules{Timeout: time.Hour}
	rules.Identify = func(ctx context.Context, authorization string) api.Caller {
		if authorization == "new" && ctx.Err() != nil {
			return api.Caller{AuthFailure: api.Failure(api.Code_UNAVAILABLE, "no time")}
		} else if authorization == "new" {
			noteAsked()
			<-provider
		}
		return api.Caller{Role: api.RoleAdmin}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // The server then has one event loop.
	r := newEventLoopRig(t, rules, false)
	unread := r.join()
	unknown := r.join()
	gone := r.join()
	fmt.Fprint(unread, posting("/plenty", ""))
	_, err := unread.in.Peek(1)
	require.NoError(t, err)
	fmt.Fprint(unknown, post+"Authorization: new\r\nContent-Length: 2\r\n\r\nok")
	<-asked
	fmt.Fprint(gone, posting("/wait", ""))
	answer := <-r.waiting
	require.NoError(t, gone.Close())
	for _, path := range []string{"/panic", "/panic-later"} {
		c := r.join()
		fmt.Fprint(c, posting(path, ""))
		c.requireEnd()
	}
	require.NoError(t, r.join().Close())

	answer()
	close(provider)
	_, body := unknown.answer("POST")
	require.Equal(t, "ok", body)
	_, body = unread.answer("POST")
	require.True(t, body == string(counting(plentyBytes)))
	require.NoError(t, unread.Close())
	require.NoError(t, unknown.Close())
	r.requireNothingLeft()
}

func TestAShutdownAnswersWhatAnEventLoopHasTaken(t *testing.T) {
	r := newEventLoopRig(t, Rules{Timeout: time.Hour}, false)
	idle := r.join()
	busy := r.join()
	fmt.Fprint(busy, posting("/wait", "late"))
	answer := <-r.waiting
	go r.server.Shutdown(t.Context())
	idle.requireEnd()
	answer()
	resp, body := busy.answer("POST")
	require.True(t, resp.Close && body == "late")
	r.requireNothingLeft()
}

func TestASilentMemberOfAnEventLoopIsClosed(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newEventLoopRig(t, Rules{Timeout: time.Second}, false)
	c := r.plain(next)
	require.NoError(t, c.SetDeadline(time.Now().Add(5*waitCtx)))
	c.answer("POST")
	c.requireEnd()
	r.requireNothingLeft()
}
