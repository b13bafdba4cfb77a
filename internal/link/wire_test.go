package link

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

func TestMalformedPiecesAreRefused(t *testing.T) {
	for problem, data := range map[string]string{
		"a piece of 3 bytes":          "abc",
		"a frame of 4294967295 bytes": "\xff\xff\xff\xff....",
		"overruns":                    "\x01\x00\x00\x00....ab",
		"wrong checksum":              "\x01\x00\x00\x00....a",
	} {
		require.ErrorContains(t, new(assembly).decode(mem.BufferSlice{mem.SliceBuffer(data)}), problem)
	}
}
