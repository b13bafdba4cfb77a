package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func init() { root.AddCommand(deployCommand()) }

func deployCommand() *cobra.Command {
	var acceptRepeats bool
	cmd := remoteWriteCommand(&cobra.Command{
		Use:     "deploy FILE...",
		Short:   "Deploy BPMN models, DMN decisions and forms",
		Example: "  millrace deploy examples/models/shipment.bpmn",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, r *remote, files []string) error {
		resources, err := readResources(files)
		if err != nil {
			return err
		}
		call, err := deploymentCall(resources, acceptRepeats)
		if err != nil {
			return err
		}
		var reply rest.Deployment
		if err := r.do(ctx, call, &reply); err != nil {
			return err
		}
		return r.report(reply, func(w io.Writer) {
			for _, warning := range reply.Warnings {
				fmt.Fprintln(w, "Warning:", warning)
			}
			for _, deployed := range reply.Deployments {
				printDeployed(w, deployed)
			}
			if len(reply.UnreachedNodes) > 0 {
				fmt.Fprintf(w, "Nodes %v were not reached, and may start an earlier version until they are\n", reply.UnreachedNodes)
			}
		})
	})
	cmd.Flags().BoolVar(&acceptRepeats, "accept-repeats", false, "let a model change how its connectors tell calls and records from their repeats, which then act again")
	return cmd
}

func printDeployed(w io.Writer, d rest.Deployed) {
	p := d.ProcessDefinition
	decision := d.DecisionDefinition
	form := d.Form
	switch {
	case p != nil:
		fmt.Fprintf(w, "Deployed %s version %d from %s\n", inTenant(p.ProcessDefinitionID, p.TenantID), p.ProcessDefinitionVersion, p.ResourceName)
	case decision != nil:
		fmt.Fprintf(w, "Deployed decision %s version %d\n", decision.DecisionDefinitionID, decision.Version)
	case form != nil:
		fmt.Fprintf(w, "Deployed form %s version %d from %s\n", form.FormID, form.Version, form.ResourceName)
	}
}

func deploymentCall(resources []*api.Resource, acceptRepeats bool) (remoteCall, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, resource := range resources {
		part, err := form.CreateFormFile("resources", filepath.Base(resource.Name))
		if err != nil {
			return remoteCall{}, err
		}
		if _, err := part.Write(resource.Content); err != nil {
			return remoteCall{}, err
		}
	}
	err := form.Close()
	path := "/v2/deployments"
	if acceptRepeats {
		path += "?acceptRepeats=true"
	}
	return remoteCall{http.MethodPost, path, form.FormDataContentType(), body.Bytes()}, err
}
