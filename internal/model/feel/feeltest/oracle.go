// Package feeltest asks Camunda's FEEL library for its answers. That needs Java and Maven.
package feeltest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// AskOracle runs the Oracle.java in a folder, and returns the lines that it prints.
func AskOracle(t *testing.T, folder string, questions []string, args ...string) []string {
	file := filepath.Join(t.TempDir(), "classpath")
	output, err := exec.Command("mvn", "-q", "-B", "-f", filepath.Join(folder, "pom.xml"), "dependency:build-classpath", "-Dmdep.outputFile="+file).CombinedOutput()
	require.NoError(t, err, "%s", output)
	classpath, err := os.ReadFile(file)
	require.NoError(t, err)

	var problems strings.Builder
	java := exec.Command("java", append([]string{"-Duser.timezone=UTC", "-cp", string(classpath), filepath.Join(folder, "Oracle.java")}, args...)...)
	java.Stdin = strings.NewReader(strings.Join(questions, "\n"))
	java.Stderr = &problems
	output, err = java.Output()
	require.NoError(t, err, "%s", &problems)
	return strings.Split(strings.TrimSuffix(string(output), "\n"), "\n")
}
