package rpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const (
	// A client that has had no call admitted gets the smaller buffer.
	readBufferBytes, unauthenticatedBufferBytes = 32 << 10, 1 << 10
	// maxSettings is three times as many as exist.
	maxSettings = 32
	// A client that has been sent nothing may ping once in pingInterval, and is dismissed if it is early more than maxEarlyPings times.
	pingInterval, maxEarlyPings = 10 * time.Second, 2
	// windowStep is the least by which a window is widened, so that few packets are spent on that.
	windowStep = exchange.Window / 4
)

var errNotHTTP2 = errors.New("the client does not speak HTTP/2")

// A reader is the state of the goroutine that reads a connection.
type reader struct {
	*conn
	// base is the context that those of the calls are made from.
	base    context.Context
	in      *bufio.Reader
	frames  *http2.Framer
	decoder *hpack.Decoder
	// header is that of the call whose headers are being read, and highestStream is the latest that the client has opened.
	header        header
	highestStream uint32
	// inHeaders says that some have begun and not ended, and headersDue bounds the wait for their rest.
	inHeaders  bool
	headersDue *time.Timer
	// known says that the client has had a call admitted.
	known bool
	// paysForHeaders is the account that pays for headers that span several frames, and holdsHeaders says that it does so now.
	// The decoder never gives its buffer back, so that lasts as long as the connection.
	paysForHeaders *memory.Account
	holdsHeaders   bool
	// unacknowledged is what has arrived since the connection's window was last widened.
	unacknowledged int
	lastPing       time.Time
	earlyPings     int
}

func newReader(c *conn, link net.Conn) *reader {
	r := &reader{conn: c, in: bufio.NewReaderSize(link, unauthenticatedBufferBytes), paysForHeaders: c.asUnauthenticated}
	base := api.WithPresenceCheck(context.WithValue(context.Background(), connKey{}, c), c.checkPresence)
	r.base = memory.WithAccount(context.WithValue(base, waitBudgetKey{}, new(waitBudget)), c.account)
	r.frames = http2.NewFramer(nil, r)
	r.frames.SetMaxReadFrameSize(maxFrameBytes)
	r.frames.SetReuseFrames()
	r.decoder = hpack.NewDecoder(headerTableBytes, r.header.add)
	r.decoder.SetMaxStringLength(MaxHeaderBytes)
	return r
}

// Read lets the buffer be replaced underneath the framer. It starts the clock for headers that have not come in one piece.
func (r *reader) Read(p []byte) (int, error) {
	if r.inHeaders && r.headersDue == nil && r.in.Buffered() == 0 {
		r.headersDue = time.AfterFunc(r.config.Greeting, func() { r.dismiss(http2.ErrCodeEnhanceYourCalm) })
	}
	return r.in.Read(p)
}

func (r *reader) readFrame() (http2.Frame, error) {
	head, err := r.frames.ReadFrameHeader()
	if err != nil {
		return nil, err
	}
	r.inHeaders = head.Type == http2.FrameHeaders || head.Type == http2.FrameContinuation
	if r.inHeaders && head.Flags.Has(http2.FlagHeadersEndHeaders) {
		defer r.leaveHeaders()
	}
	return r.frames.ReadFrameForHeader(head)
}

func (r *reader) leaveHeaders() {
	r.inHeaders = false
	if r.headersDue != nil {
		r.headersDue.Stop()
		r.headersDue = nil
	}
}

// run returns an http2.ConnectionError if the client is to be told why the connection ends.
func (r *reader) run() error {
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(r, preface[:]); err != nil || string(preface[:]) != http2.ClientPreface {
		return errNotHTTP2
	}
	defer r.leaveHeaders()
	for first := true; ; first = false {
		frame, err := r.readFrame()
		if _, isSettings := frame.(*http2.SettingsFrame); first && !isSettings {
			return errNotHTTP2
		}
		if err == nil {
			err = r.handle(frame)
		} else if _, ofStream := errors.AsType[http2.StreamError](err); ofStream || errors.Is(err, http2.ErrFrameTooLarge) {
			// The frame may have had headers, without which later ones cannot be decoded.
			err = http2.ConnectionError(http2.ErrCodeProtocol)
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) handle(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		r.header = header{stream: f.StreamID, endsStream: f.StreamEnded()}
		r.decoder.SetEmitEnabled(true)
		return r.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return r.readHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		r.readData(f)
		return nil
	}
	r.lock()
	defer r.mu.Unlock()
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		return r.applySettings(f)
	case *http2.PingFrame:
		return r.answerPing(f)
	case *http2.WindowUpdateFrame:
		r.widen(f.StreamID, int(f.Increment))
	case *http2.RSTStreamFrame:
		if call := r.calls[f.StreamID]; call != nil {
			call.close()
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

// lock takes the connection's mutex for a frame. Most frames can cause one in return, so it waits while the client leaves many of those unread.
func (r *reader) lock() {
	r.mu.Lock()
	r.silentChecks = 0
	for len(r.control) > maxControlBytes && r.phase != over {
		r.hasRoom.Wait()
	}
}

func (r *reader) applySettings(f *http2.SettingsFrame) error {
	if f.NumSettings() > maxSettings {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	} else if f.IsAck() {
		return nil
	}
	r.greeted()
	defer r.sendControl(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	defer r.resumeIfWidened(r.streamWindow)
	return f.ForeachSetting(func(setting http2.Setting) error {
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			r.streamWindow = int(setting.Val)
		case http2.SettingHeaderTableSize:
			r.tableShrunk = r.tableShrunk || setting.Val < headerTableBytes
		}
		return nil
	})
}

func (r *reader) resumeIfWidened(earlierWindow int) {
	if r.streamWindow > earlierWindow {
		for _, call := range r.calls {
			call.schedule()
		}
	}
}

func (r *reader) answerPing(f *http2.PingFrame) error {
	if f.IsAck() {
		if f.Data == drainPing && r.phase == draining {
			r.takeNoMoreCalls(http2.ErrCodeNo)
		} else if f.Data == presencePing {
			r.confirmPresence()
		}
		return nil
	}
	now := time.Now()
	if r.sentSincePing {
		r.earlyPings = 0
	} else if now.Sub(r.lastPing) < pingInterval {
		r.earlyPings++
	}
	r.lastPing = now
	r.sentSincePing = false
	r.ping(http2.FlagPingAck, f.Data)
	if r.earlyPings > maxEarlyPings {
		r.tooManyPings = true
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

// readData passes a frame's data to its call. That of a call which was refused or has ended is thrown away.
func (r *reader) readData(f *http2.DataFrame) {
	r.account.WaitForRoom()
	r.lock()
	r.unacknowledged += int(f.Length)
	if r.unacknowledged >= windowStep {
		r.grant(0, r.unacknowledged)
		r.unacknowledged = 0
	}
	var request []byte
	call := r.calls[f.StreamID]
	if call != nil && !r.evicted {
		request = call.receive(f.Data(), int(f.Length), f.StreamEnded())
	}
	r.mu.Unlock()
	if len(request) > maxFrameBytes {
		go call.translate(request) // It is not in the framer's buffer, and would hold up the other calls.
	} else if request != nil {
		call.translate(request)
	}
}

// recognize stops treating the client as unauthenticated, once it has shown a valid token. Other clients could
// otherwise fill their pool, and have it evicted for its next long headers. It reports false if the
// connection has been closed to make room.
func (r *reader) recognize() bool {
	if r.known {
		return true
	} else if r.config.KeepSlot != nil && !r.config.KeepSlot(r.socket, r.conn) {
		return false
	}
	r.known = true
	r.asUnauthenticated.Close()
	r.paysForHeaders = r.account
	if r.holdsHeaders {
		r.paysForHeaders.Hold(openHeadersBytes)
	}
	r.in = bufio.NewReaderSize(r.in, readBufferBytes)
	return true
}
