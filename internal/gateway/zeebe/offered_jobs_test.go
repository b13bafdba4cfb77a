package zeebe

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/gateway/camunda"
	"github.com/millrace-io/millrace/internal/gateway/zeebepb"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestOfferedJobsDecodeAsTheProtocolsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var offered offeredJobs
		want := new(zeebepb.Jobs)
		for range random.IntN(5) {
			job := &api.Job{Key: random.Uint64(), Type: "work", Tags: []string{"rush"}}
			if size := random.IntN(1 << random.IntN(16)); size > 0 {
				job.Variables = fmt.Appendf(nil, `{"a":%q,"b":1}`, strings.Repeat("x", size))
			}
			translated := jobOf(job)
			translated.Variables = camunda.Object(job.Variables)
			want.Jobs = append(want.Jobs, translated)
			if packed, ok := variables.Pack(nil, job.Variables); ok {
				job.SetDocument(packed)
			}
			offered = append(offered, offeredJobOf(job))
		}
		encoded := make([]byte, offered.SizeVT())
		written, err := offered.MarshalToSizedBufferVT(encoded)
		require.NoError(t, err)
		require.Equal(t, want.SizeVT(), written)
		got := new(zeebepb.Jobs)
		require.NoError(t, proto.Unmarshal(encoded, got))
		require.True(t, proto.Equal(want, got))
	}
}
