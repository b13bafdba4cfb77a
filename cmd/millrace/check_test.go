package main

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func check(t *testing.T, files map[string]string, args ...string) (string, error) {
	t.Chdir(t.TempDir())
	for name, content := range files {
		require.NoError(t, os.WriteFile(name, []byte(content), 0o644))
	}
	cmd := checkCommand()
	out := new(bytes.Buffer)
	cmd.SilenceUsage = true
	cmd.SilenceErrors = true
	cmd.SetOut(out)
	cmd.SetArgs(args)
	err := cmd.Execute()
	return out.String(), err
}

func TestCheckSaysWhatWouldDeploy(t *testing.T) {
	files := map[string]string{"a.bpmn": string(models.Shipment), "b.dmn": string(models.CustomsCheck), "c.form": `{"id": "claim", "components": []}`}
	out, err := check(t, files, "a.bpmn", "b.dmn", "c.form")
	require.NoError(t, err)
	for _, want := range []string{"process shipment", "decision customs-check", "form claim"} {
		require.Contains(t, out, "Would deploy "+want+"\n")
	}
}

func TestCheckNamesEveryProblemAndFails(t *testing.T) {
	model := strings.ReplaceAll(string(models.Shipment), "exclusiveGateway", "complexGateway")
	out, err := check(t, map[string]string{"a.bpmn": model, "b.dmn": "<"}, "--json", "a.bpmn", "b.dmn")
	require.Error(t, err)
	require.Contains(t, out, `"deployable": false`)
	require.Contains(t, out, `"a.bpmn:14: complexGateway \"routed\": `)
	require.Contains(t, out, `"b.dmn:1: `)
}

func TestCheckKnowsTheLimitsOfTheGateway(t *testing.T) {
	out, err := check(t, map[string]string{"a.bpmn": string(models.Shipment) + strings.Repeat(" ", api.MaxDeployment)}, "a.bpmn")
	require.Error(t, err)
	require.Contains(t, out, "deploy fewer files at a time")
}
