package e2e

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// inStep runs a benchmark as two generators that meet, and returns the first one's output.
func (c *cluster) inStep(args ...string) string {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	require.NoError(c.t, free.Close())
	var generators sync.WaitGroup
	outputs := make([]string, 2)
	for i, generator := range []string{"1/2", "2/2"} {
		generators.Go(func() {
			output, err := c.endpoint(i).command(append([]string{"bench"}, append(args[:len(args):len(args)], "--meet", free.Addr().String(), "--generator", generator)...))
			assert.NoError(c.t, err, output)
			outputs[i] = output
		})
	}
	generators.Wait()
	return outputs[0]
}

func TestResidentsThatOneGeneratorLoadedServeTwoOthers(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	require.Contains(t, c.endpoint(0).run("bench", "residents", "--population", "p", "--residents", "100"), "300 residents")
	require.Contains(t, c.endpoint(0).refuses("bench", "shipments", "--population", "q", "--residents", "100", "--rate", "20"), "load it first")
	output := c.inStep("shipments", "--population", "p", "--residents", "100", "--rate", "20", "--duration", "1s", "--json")
	require.Regexp(t, `(?s)"wrong": 0,.*"residentsChecked": 300,.*"totalsChecked": true`, output)
}
