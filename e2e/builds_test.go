package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// lastRelease is the commit that users upgrade from.
const lastRelease = "7db3989f"

var errNoHistory = errors.New("the earlier builds need git's history")

func buildFromHistory(commitAndName ...string) error {
	build := exec.Command("../scripts/build-earlier.sh", append([]string{filepath.Dir(binary)}, commitAndName...)...)
	build.Env = append(os.Environ(), "GOFLAGS=-pgo=off") // Then the two builds share their dependencies in Go's cache.
	output, err := build.CombinedOutput()
	switch {
	case err == nil:
		return nil
	case build.ProcessState.ExitCode() == 3:
		return errNoHistory
	default:
		return fmt.Errorf("%w: %s", err, output)
	}
}

var buildEarlier = sync.OnceValue(func() error {
	return errors.Join(buildFromHistory(), buildFromHistory(lastRelease, "released"))
})

// earlierBuilds puts the binary that hands over beside this build's, as `make build` does, and returns the last release's.
func earlierBuilds(t *testing.T) (released string) {
	err := buildEarlier()
	if errors.Is(err, errNoHistory) {
		t.Skip(errNoHistory)
	}
	require.NoError(t, err)
	return filepath.Join(filepath.Dir(binary), "released")
}

func TestTheEarlierBuildsAreOfThePreviousClusterVersion(t *testing.T) {
	for _, build := range []string{earlierBuilds(t), fmt.Sprint(binary, "-v", record.ClusterVersion-1)} {
		output, err := exec.Command(build, "--version").Output()
		require.NoError(t, err)
		require.Contains(t, string(output), fmt.Sprintf("cluster version %d,", record.ClusterVersion-1))
	}
}

// buildNextRelease builds these sources with one more cluster version, and puts this build beside it.
func buildNextRelease(t *testing.T) string {
	next := buildRaising(t, "ClusterVersion", record.ClusterVersion)
	require.NoError(t, os.Link(binary, fmt.Sprint(next, "-v", record.ClusterVersion)))
	return next
}

// buildRaising builds these sources with one added to a constant that names the rules.
func buildRaising(t *testing.T, constant string, value int) string {
	const file = "../internal/schema/record/cluster_version.go"
	dir := t.TempDir()
	source, err := os.ReadFile(file)
	require.NoError(t, err)
	raised := strings.Replace(string(source), fmt.Sprint(constant, " = ", value), fmt.Sprint(constant, " = ", value+1), 1)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "raised.go"), []byte(raised), 0o600))
	overlay, _ := json.Marshal(object{"Replace": object{file: filepath.Join(dir, "raised.go")}})
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay"), overlay, 0o600))
	built := filepath.Join(dir, "millrace")
	output, err := exec.Command("go", "build", "-pgo=off", "-overlay", filepath.Join(dir, "overlay"), "-o", built, "../cmd/millrace").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return built
}

// `make test` also runs this in its first stage, so that the tests which use these builds find them in Go's cache.
func TestTheRaisedBuildsRun(t *testing.T) {
	t.Parallel()
	for version, build := range map[int]string{
		record.ClusterVersion + 1: buildNextRelease(t),
		record.ClusterVersion:     buildRaising(t, "RulesRevision", record.RulesRevision),
	} {
		output, err := exec.Command(build, "--version").Output()
		require.NoError(t, err)
		require.Contains(t, string(output), fmt.Sprintf("cluster version %d,", version))
	}
}

func TestDataOfAnotherRevisionOfTheRulesIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	unreleased := buildRaising(t, "RulesRevision", record.RulesRevision)
	c := foundWith(t, unreleased, 1)
	n := c.Nodes[0]
	o := order{ref: "kept"}
	key := c.endpoint(0).start(o)
	n.Kill()
	before := contentsOf(t, n.DataDir)

	n.Binary = binary
	require.Contains(t, c.refusesToRun(n), "one of the two builds is not a release; nothing was changed")
	require.Equal(t, before, contentsOf(t, n.DataDir))

	n.Binary = unreleased
	c.revive(n)
	c.endpoint(0).finish(key, o)
}
