package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Only `make soak` runs these files, so this test keeps them in step with the flags meanwhile.
func TestDeploymentFilesSetFlagsThatExist(t *testing.T) {
	node, _, err := root.Find([]string{"node"})
	require.NoError(t, err)
	settings := regexp.MustCompile(`(?m)--([a-z-]+)=|(?:^|[= ])MILLRACE_([A-Z_]+)=`)
	for _, path := range []string{"Dockerfile", "deploy/helm/millrace/templates/statefulset.yaml", "deploy/systemd/millrace.service", "deploy/systemd/millrace.env"} {
		text, err := os.ReadFile("../../" + path)
		require.NoError(t, err)
		// A Dockerfile's own flags come before the command.
		if _, command, found := strings.Cut(string(text), "\nCMD "); found {
			text = []byte(command)
		}
		found := settings.FindAllStringSubmatch(string(text), -1)
		require.NotEmpty(t, found, path)
		for _, setting := range found {
			name := setting[1] + strings.ToLower(strings.ReplaceAll(setting[2], "_", "-"))
			assert.NotNil(t, node.Flags().Lookup(name), "%s sets --%s", path, name)
		}
	}
}
