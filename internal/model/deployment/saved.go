package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/jsonfile"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// inUTF8 converts a file that was saved as UTF-16. One in UTF-8 stays as it is, so that it still equals its deployed version.
func inUTF8(r *api.Resource) *api.Resource {
	if utf8.Valid(r.Content) {
		return r
	}
	return &api.Resource{Name: r.Name, Content: jsonfile.Decode(r.Content)}
}

// withKindOfFile replaces the problem of a file that was taken for BPMN only because of its name.
func withKindOfFile(r *api.Resource, problem error) error {
	switch {
	case problem == nil || bytes.Contains(r.Content, []byte("omg.org/spec/BPMN/")):
	case bytes.Contains(r.Content, []byte("omg.org/spec/DMN/")):
		return fmt.Errorf("%s:1: this is DMN and not BPMN: give it a name that ends in .dmn", r.Name)
	case json.Valid(jsonfile.Decode(r.Content)):
		return fmt.Errorf("%s:1: this is JSON and not BPMN: if it is a form, give it a name that ends in .form", r.Name)
	}
	return problem
}
