package tcp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type ignored struct{}

func (ignored) onAcknowledged(uint64) {}
func (ignored) onIntroduced(name)     {}
func (ignored) onReceived(uint64)     {}

func TestMalformedFramesAreRefused(t *testing.T) {
	for data, problem := range map[string]string{
		"abc":                           "unexpected EOF",
		"\xff\xff\xff\xff............":  "a frame of 4294967294 bytes",
		"\x03\x00\x00\x00............a": "unexpected EOF",
		"\x02\x00\x00\x00............a": "wrong checksum",
	} {
		_, err := readFrame(strings.NewReader(data), ignored{}, 0)
		require.ErrorContains(t, err, problem)
	}
	_, err := readPreface(strings.NewReader("GET / HTTP/1.1\r\nHost: x\r\n"))
	require.ErrorIs(t, err, errNotANode)
}
