package main

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func init() { root.AddCommand(checkCommand()) }

// A verdict says what files would deploy, or why they would not.
type verdict struct {
	Deployable bool     `json:"deployable"`
	Problems   []string `json:"problems"`
	Warnings   []string `json:"warnings"`
	Processes  []string `json:"processes"`
	Decisions  []string `json:"decisions"`
	Forms      []string `json:"forms"`
	// Connected has the processes that need `millrace connect`.
	Connected []string `json:"connected"`
}

func checkCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Say whether models, decisions and forms will deploy, without a cluster",
		Long: "Checks the files as a node checks one deployment, and lists each problem with its file, line and remedy.\n" +
			"The exit status is 1 if they would be refused.",
		Example: "  millrace check examples/models/*.bpmn examples/models/*.dmn",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			v, err := judge(files)
			if err == nil {
				err = (&remote{out: cmd.OutOrStdout(), asJSON: asJSON}).report(v, v.describe)
			}
			if err == nil && !v.Deployable {
				err = errors.New("these files would not deploy")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func readResources(files []string) (resources []*api.Resource, err error) {
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		resources = append(resources, &api.Resource{Name: file, Content: content})
	}
	return resources, nil
}

func judge(files []string) (*verdict, error) {
	resources, err := readResources(files)
	if err != nil {
		return nil, err
	}
	v := &verdict{Problems: []string{}, Warnings: append([]string{}, deployment.Warnings(resources)...), Processes: []string{}, Decisions: []string{}, Forms: []string{}, Connected: []string{}}
	deploy := &api.Request{Op: &api.Request_Deploy{Deploy: &api.Deploy{Resources: resources}}}
	gateway.Checked(v).Submit(context.Background(), deploy, func(resp *api.Response) {
		v.Deployable = resp.Code == api.Code_OK
		if !v.Deployable {
			v.Problems = strings.Split(resp.Detail, "\n")
		}
	})
	return v, nil
}

// Submit takes the place of the engine, so that the files pass the gateway's checks first.
func (v *verdict) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	sources, err := deployment.Parse(req.GetDeploy().Resources)
	if err != nil {
		done(api.Failure(api.Code_INVALID_ARGUMENT, "%v", err))
		return
	}
	for _, source := range sources {
		for _, p := range source.Processes {
			v.Processes = append(v.Processes, p.Definition.ProcessId)
			if set, _ := bpmn.Connectors("", p.Definition.ProcessId, source.Xml); len(set.Tasks)+len(set.Events) > 0 {
				v.Connected = append(v.Connected, p.Definition.ProcessId)
			}
		}
		for _, d := range source.Decisions {
			v.Decisions = append(v.Decisions, d.Id)
		}
		if source.Form != nil {
			v.Forms = append(v.Forms, source.Form.Id)
		}
	}
	done(new(api.Response))
}

func (v *verdict) describe(w io.Writer) {
	list := func(prefix string, lines []string) {
		for _, line := range lines {
			tableRow(w, prefix+line)
		}
	}
	list("", v.Problems)
	list("Warning: ", v.Warnings)
	list("Would deploy process ", v.Processes)
	list("Would deploy decision ", v.Decisions)
	list("Would deploy form ", v.Forms)
	list("`millrace connect` must be running for the connectors of ", v.Connected)
}
