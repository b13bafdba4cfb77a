package frontend

import (
	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// describeDefinition returns a definition with its name and its version tag. It runs on the loop of the local reads.
func (f *Frontend) describeDefinition(d *catalog.Definition) (*api.View, error) {
	name, err := f.processName(d)
	return &api.View{Definition: d.Definition, ProcessName: name, VersionTag: d.VersionTag}, err
}

// processName reads the name from the file, once, if the catalog stored the definition without one.
func (f *Frontend) processName(d *catalog.Definition) (string, error) {
	if d.ProcessName != "" {
		return d.ProcessName, nil
	}
	names := f.localReads.processNames
	if name, known := names[d.Definition]; known {
		return name, nil
	}
	process, err := f.parse(d)
	if err != nil {
		return "", err
	}
	names[d.Definition] = process.Name
	return process.Name, nil
}

func (f *Frontend) parse(d *catalog.Definition) (*bpmn.Process, error) {
	content, err := f.Catalog.Content(d.File)
	if err != nil {
		return nil, err
	}
	return bpmn.ParseProcess(d.Definition.ResourceName, d.Definition.ProcessId, bpmn.Cut(content, d.Excerpt))
}
