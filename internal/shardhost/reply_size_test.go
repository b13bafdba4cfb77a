package shardhost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/tcp"
)

func TestAnAnswerThatFitsNoFrameIsRefused(t *testing.T) {
	for size, want := range map[int]api.Code{tcp.MaxFrameBytes * 3 / 4: api.Code_OK, tcp.MaxFrameBytes: api.Code_TOO_LARGE} {
		var sent *wire.Reply
		sendAnswer(func(reply *wire.Reply) { sent = reply }, &api.Response{Result: &api.Response_Instance{Instance: &api.Instance{Variables: make([]byte, size)}}})
		require.Equal(t, want, sent.Response.Code)
		require.Less(t, sent.SizeVT(), tcp.MaxFrameBytes)
	}
}
