package rpc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestAClientThatStallsIsWaitedForOnlySoLong(t *testing.T) {
	message, _ := encode(wrapperspb.Bytes([]byte("question")))
	call := func(data []byte, headers ...string) []byte {
		frames := appendFrame(nil, http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, headersOf(1, headers...).BlockFragment)
		if len(data) < len(message) {
			return appendFrame(frames, http2.FrameData, 0, 1, data)
		}
		return appendFrame(frames, http2.FrameData, http2.FlagDataEndStream, 1, data)
	}
	for name, c := range map[string]struct {
		sent    []byte
		want    string
		seconds float64
	}{
		"within a frame of headers":  {call(message)[:20], "ENHANCE_YOUR_CALM", 10},
		"between frames of headers":  {appendFrame(nil, http2.FrameHeaders, 0, 1, headersOf(1).BlockFragment), "ENHANCE_YOUR_CALM", 10},
		"within a message":           {call(message[:7]), "200 status 4", 35},
		"past its deadline":          {call(nil, "grpc-timeout", "2S"), "200 status 4", 5},
		"before an answer":           {call(message), "status 10", 35},
		"before a stream's messages": {call(message, ":path", echoMethod), "status 10", 35},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, repeat)
				frames, conn := r.greet(t, http2.Setting{ID: http2.SettingInitialWindowSize})
				began := time.Now()
				_, err := conn.Write(c.sent)
				require.NoError(t, err)
				require.Equal(t, c.want, outcome(frames))
				require.Equal(t, c.seconds, time.Since(began).Seconds())
				r.requireNothingHeld(t)
			})
		})
	}
}

func TestASlowReaderGetsAllOfAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frames, _ := newRig(t, repeat).greet(t, http2.Setting{ID: http2.SettingInitialWindowSize})
		ended := make(chan string, 1)
		go func() { ended <- outcome(frames) }()
		require.NoError(t, frames.WriteWindowUpdate(0, 1<<20))
		require.NoError(t, frames.WriteHeaders(headersOf(1, ":path", echoMethod)))
		message, _ := encode(wrapperspb.Bytes(make([]byte, 2*maxQueuedBytes)))
		for piece := range slices.Chunk(slices.Repeat(message, 2), maxFrameBytes) {
			require.NoError(t, frames.WriteData(1, false, piece))
		}
		require.NoError(t, frames.WriteData(1, true, nil))
		for range 10 {
			time.Sleep(25 * time.Second)
			require.NoError(t, frames.WriteWindowUpdate(1, maxQueuedBytes/2))
		}
		require.Equal(t, "status 0", <-ended)
	})
}

func TestAClientMayPingAfterEachRefusal(t *testing.T) {
	frames, _ := newRig(t, repeat).greet(t)
	for i := range uint32(3 * maxEarlyPings) {
		require.NoError(t, frames.WritePing(false, [8]byte{}))
		headers := headersOf(2*i+1, ":path", "/Test/Other")
		headers.EndStream = true
		require.NoError(t, frames.WriteHeaders(headers))
		require.Equal(t, "200 status 12", outcome(frames))
	}
}
