package e2e

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// freePorts returns the first of some consecutive free ports. They lie between the blocks that other
// tests' clusters reserve and the well-known ports.
func freePorts(t *testing.T, count int) (first int) {
	await(t, "some ports are free", func() bool {
		first = 26_000 + rand.IntN(500-count)
		for i := range count {
			listener, err := net.Listen("tcp", loopback(first+i))
			if err != nil {
				return false
			}
			require.NoError(t, listener.Close())
		}
		return true
	})
	return first
}

func upCommand(t *testing.T, data string, http, grpc, peer int) *exec.Cmd {
	return exec.CommandContext(boundedContext(t), binary, "up", "--nodes", "2", "--data", data,
		"--http-port", fmt.Sprint(http), "--grpc-port", fmt.Sprint(grpc), "--peer-port", fmt.Sprint(peer))
}

// startUp returns once the command has said that its cluster is ready. Stop presses Ctrl-C.
func startUp(t *testing.T, up *exec.Cmd) (stop func()) {
	output, err := up.StdoutPipe()
	require.NoError(t, err)
	up.Stderr = up.Stdout
	require.NoError(t, up.Start())
	printed := ""
	for lines := bufio.NewScanner(output); !strings.Contains(printed, "Ready."); printed += lines.Text() + "\n" {
		require.True(t, lines.Scan(), printed)
	}
	return func() {
		require.NoError(t, up.Process.Signal(os.Interrupt))
		require.NoError(t, up.Wait())
	}
}

func TestUpListensOnTheGivenPorts(t *testing.T) {
	http := freePorts(t, 6)
	grpc := http + 2
	peer := http + 4
	defer startUp(t, upCommand(t, t.TempDir(), http, grpc, peer))()

	var listed [][]string
	for _, n := range (endpoint{t: t, address: loopback(http + 1)}).cluster().Nodes {
		listed = append(listed, []string{n.Address, n.GRPCAddress})
	}
	require.ElementsMatch(t, [][]string{{loopback(http), loopback(grpc)}, {loopback(http + 1), loopback(grpc + 1)}}, listed)
	for _, port := range []int{peer, peer + 1} {
		conn, err := net.Dial("tcp", loopback(port))
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}

func TestUpKeepsThePeerPortOfItsFolder(t *testing.T) {
	first := freePorts(t, 10)
	data := t.TempDir()
	stop := startUp(t, upCommand(t, data, first, first+2, first+4))
	endpoint{t: t, address: loopback(first)}.must(deployment(orderModel))
	stop()

	output, err := upCommand(t, data, first, first+2, first+6).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprintf("--peer-port %d, which cannot change", first+4))

	again := exec.CommandContext(boundedContext(t), binary, "up", "--data", data,
		"--http-port", fmt.Sprint(first+6), "--grpc-port", fmt.Sprint(first+8))
	defer startUp(t, again)()
	require.NotZero(t, endpoint{t: t, address: loopback(first + 6)}.start(order{ref: "o-1"}))
}

func TestUpExplainsPortsThatItCannotUse(t *testing.T) {
	first := freePorts(t, 8)
	taken, err := net.Listen("tcp", loopback(first+7))
	require.NoError(t, err)
	defer taken.Close()
	for http, want := range map[int]string{
		0:         "must be from 1 to 65534, not 0",
		65535:     "must be from 1 to 65534, not 65535",
		first + 3: "overlap: choose first ports that are at least 2 apart",
		first + 6: "stop what listens on " + loopback(first+7) + ".*--http-port",
	} {
		output, err := upCommand(t, t.TempDir(), http, first, first+2).CombinedOutput()
		require.Error(t, err)
		require.Regexp(t, want, string(output))
	}
}
