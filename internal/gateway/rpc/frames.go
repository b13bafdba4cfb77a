package rpc

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http2"

	"github.com/millrace-io/millrace/internal/gateway/exchange"
)

// These are from HTTP/2, RFC 9113. The server keeps the default sizes of frames and of the table of headers.
const (
	frameHeaderBytes   = 9
	maxFrameBytes      = 16 << 10
	headerTableBytes   = 4096
	initialWindow      = 1<<16 - 1
	lastPossibleStream = 1<<31 - 1
)

const contentType = "application/grpc"

func appendFrame(frames []byte, kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, uint32(len(payload))<<8|uint32(kind))
	frames = binary.BigEndian.AppendUint32(append(frames, byte(flags)), stream)
	return append(frames, payload...)
}

// appendWords appends a frame whose payload is numbers.
func appendWords(frames []byte, kind http2.FrameType, stream uint32, words ...uint32) []byte {
	payload := make([]byte, 0, 8)
	for _, word := range words {
		payload = binary.BigEndian.AppendUint32(payload, word)
	}
	return appendFrame(frames, kind, 0, stream, payload)
}

// appendGreeting appends the server's settings. Its windows are fixed, because measuring the link would take pings.
func appendGreeting(frames []byte) []byte {
	var payload []byte
	for _, setting := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxCalls},
		{ID: http2.SettingInitialWindowSize, Val: exchange.Window},
		{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderBytes},
	} {
		payload = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(payload, uint16(setting.ID)), setting.Val)
	}
	return appendWords(appendFrame(frames, http2.FrameSettings, 0, 0, payload), http2.FrameWindowUpdate, 0, exchange.Window-initialWindow)
}

func (c *conn) sendControl(kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) {
	if c.phase != over {
		c.control = appendFrame(c.control, kind, flags, stream, payload)
		notify(c.wake)
	}
}

func (c *conn) ping(flags http2.Flags, data [8]byte) {
	c.sendControl(http2.FramePing, flags, 0, data[:])
}

// grant lets the client send more on a stream, or on the connection if that is zero.
func (c *conn) grant(stream uint32, bytes int) {
	c.sendControl(http2.FrameWindowUpdate, 0, stream, binary.BigEndian.AppendUint32(nil, uint32(bytes)))
}

func (c *conn) sendReset(stream uint32, reason http2.ErrCode) {
	c.sendControl(http2.FrameRSTStream, 0, stream, binary.BigEndian.AppendUint32(nil, uint32(reason)))
}

func (c *conn) goAway(lastStream uint32, reason http2.ErrCode) {
	payload := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, lastStream), uint32(reason))
	if c.tooManyPings {
		payload = append(payload, "too_many_pings"...) // On these words, clients ping less often.
	}
	c.sendControl(http2.FrameGoAway, 0, 0, payload)
}

// The server's headers use only HPACK's static table (RFC 7541), so the usual ones are constants.
const (
	// emptyTable sets the size of the dynamic table to zero.
	emptyTable = "\x20"
	// statusOK is entry 8 of the static table, and contentTypeField has the name of entry 31.
	statusOK, contentTypeField = "\x88", "\x0f\x10\x10" + contentType
	succeeded                  = "\x00\x0bgrpc-status\x010"
)

func (c *conn) beginBlock(block []byte, httpStatus int) []byte {
	if c.tableShrunk {
		block = append(block, emptyTable...)
	}
	switch httpStatus {
	case 0:
		return block
	case http.StatusOK:
		block = append(block, statusOK...)
	default:
		block = appendField(block, ":status", strconv.Itoa(httpStatus))
	}
	return append(block, contentTypeField...)
}

func (c *conn) appendHeaders(frames []byte, stream uint32) []byte {
	return appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders, stream, c.beginBlock(make([]byte, 0, 32), http.StatusOK))
}

// appendTrailers ends a call. httpStatus is zero if its headers have been sent.
func (c *conn) appendTrailers(frames []byte, stream uint32, httpStatus int, result error) []byte {
	block := c.beginBlock(make([]byte, 0, 64), httpStatus)
	if result == nil {
		block = append(block, succeeded...)
	} else {
		block = appendStatus(block, result)
	}
	kind := http2.FrameHeaders
	flags := http2.FlagHeadersEndStream
	for ; len(block) > maxFrameBytes; block = block[maxFrameBytes:] {
		frames = appendFrame(frames, kind, flags, stream, block[:maxFrameBytes])
		kind = http2.FrameContinuation
		flags = 0
	}
	return appendFrame(frames, kind, flags|http2.FlagHeadersEndHeaders, stream, block)
}

func appendStatus(block []byte, err error) []byte {
	code, message, encoded := describe(err)
	block = slices.Grow(block, 64+len(message)+base64.RawStdEncoding.EncodedLen(len(encoded)))
	block = appendField(block, "grpc-status", strconv.Itoa(int(code)))
	block = appendField(block, "grpc-message", escape(message))
	if encoded != nil {
		block = appendField(block, "grpc-status-details-bin", base64.RawStdEncoding.EncodeToString(encoded))
	}
	return block
}

// escape gives a status message gRPC's percent-encoding. A header's value must also not begin or end with a space.
func escape(message string) string {
	escaped := make([]byte, 0, len(message))
	for i, char := range []byte(message) {
		if char < ' ' || char > '~' || char == '%' || char == ' ' && (i == 0 || i == len(message)-1) {
			escaped = fmt.Appendf(escaped, "%%%02X", char)
		} else {
			escaped = append(escaped, char)
		}
	}
	return string(escaped)
}

// appendField appends a header that is neither compressed nor added to a table.
func appendField(block []byte, name, value string) []byte {
	block = append(block, 0)
	for _, text := range [...]string{name, value} {
		const longestInOneByte = 127
		block = append(block, byte(min(len(text), longestInOneByte)))
		if len(text) >= longestInOneByte {
			block = binary.AppendUvarint(block, uint64(len(text)-longestInOneByte))
		}
		block = append(block, text...)
	}
	return block
}
