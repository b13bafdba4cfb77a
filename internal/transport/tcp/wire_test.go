package tcp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedFramesAreRefused(t *testing.T) {
	for data, problem := range map[string]string{
		"abc":                   "unexpected EOF",
		"\xff\xff\xff\xff....":  "a frame of 4294967295 bytes",
		"\x02\x00\x00\x00....a": "unexpected EOF",
		"\x01\x00\x00\x00....a": "wrong checksum",
	} {
		_, err := readFrame(strings.NewReader(data))
		require.ErrorContains(t, err, problem)
	}
	require.ErrorIs(t, readPreface(strings.NewReader("GET / HTTP/1.1\r\nHost: x\r\n")), errNotANode)
}
