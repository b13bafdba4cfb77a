package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/tcp"
)

func TestAnAnswerThatIsTooLargeIsRefused(t *testing.T) {
	for size, want := range map[int]api.Code{tcp.LargeFrameBytes * 3 / 4: api.Code_OK, tcp.LargeFrameBytes: api.Code_TOO_LARGE} {
		var sent *wire.Reply
		sendAnswer(func(reply *wire.Reply) { sent = reply }, &api.Response{Result: &api.Response_Instance{Instance: &api.Instance{Variables: make([]byte, size)}}})
		require.Equal(t, want, sent.Response.Code)
		require.Less(t, sent.SizeVT(), tcp.LargeFrameBytes)
	}
}
