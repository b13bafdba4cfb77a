package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func bulky(name string, lines int) []byte {
	return fmt.Appendf(nil, `{"size":%d,%q:[%s0]}`, lines, name, strings.Repeat(`{"sku":"a\"b"},`, lines))
}

// submitPacked sends a request as the node that has received it does.
func (c *cluster) submitPacked(id string, req *api.Request) Result {
	return c.submit(rows.Parse[record.Command](c.command(id, "k1", req).EncodePacked()))
}

const packedSketch = "a: serviceTask; job work\nb: serviceTask; job work; input count =count(lines)\n" +
	"c: serviceTask; job work; output copy =lines\nloop: exclusiveGateway\nstart -> loop -> a -> b -> c -> loop"

func TestPackingChangesNothingThatAClientSees(t *testing.T) {
	for seed := range short.Seeds(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		plain := newCluster(t)
		packing := newCluster(t)
		cached := newCluster(t)
		cached.deploy("p", packedSketch)
		plain.deploy("p", packedSketch)
		packing.deploy("p", packedSketch)
		both := func(id string, req *api.Request) uint64 {
			want := plain.submit(plain.command(id, "k1", req))
			got := packing.submitPacked(id, req)
			require.Equal(t, []any{api.Code_OK, want.Key}, []any{got.Code, got.Key})
			require.Equal(t, got.Cost, cached.submitPacked(id, req).Cost)
			require.GreaterOrEqual(t, got.Cost.Loaded, len(req.GetStart().GetVariables()), "the meter counts the unpacked length")
			return want.Key
		}
		key := both("start", start("p", "", bulky("lines", 300+random.IntN(4500))))
		for n := range 12 {
			if random.IntN(3) == 0 {
				packing.home(key).restart()
			}
			jobs := plain.jobsOf(key)
			job := jobs[len(jobs)-1]
			got := packing.home(key).Job(key, job, nil)
			require.NoError(t, got.Unpack())
			require.True(t, proto.Equal(plain.home(key).Job(key, job, nil), got))
			both(fmt.Sprint(n), complete(job, bulky([]string{"lines", "more"}[random.IntN(2)], random.IntN(1<<random.IntN(11)))))
			require.True(t, proto.Equal(plain.describe(key), packing.describe(key)))
			require.Equal(t, cached.home(key).instances.Get(key).Head, packing.home(key).instances.Get(key).Head)
		}
		require.True(t, proto.Equal(&api.Journal{Events: plain.journal(key, 1)}, &api.Journal{Events: packing.journal(key, 1)}))
		packing.home(key).mustFold(key)
	}
}

func TestAJobStaysPackedAfterALoad(t *testing.T) {
	c := newCluster(t)
	c.deploy("p", packedSketch)
	doc := bulky("lines", 3000)
	key := c.submitPacked("start", start("p", "", doc)).Key
	c.home(key).restart()
	job := c.home(key).Job(key, c.jobsOf(key)[0], nil)
	require.Less(t, job.SizeVT(), len(doc)/10)
	require.Greater(t, job.UnpackedSize(), len(doc))
	require.Greater(t, c.submitPacked("done", complete(job.Key, nil)).Cost.Loaded, len(doc), "a load is charged for the unpacked length")
}

func TestAnInstancesLimitCountsUnpackedVariables(t *testing.T) {
	c := newCluster(t)
	c.deploy("p", "a: serviceTask; job work\nloop: exclusiveGateway\nstart -> loop -> a -> loop")
	key := c.submitPacked("start", start("p", "", bulky("first", 65_000))).Key
	for n, want := range []api.Code{api.Code_OK, api.Code_OK, api.Code_OK, api.Code_TOO_LARGE} {
		require.Equal(t, want, c.submitPacked(fmt.Sprint(n), complete(c.jobsOf(key)[n], bulky(fmt.Sprint("v", n), 65_000))).Code)
	}
}
