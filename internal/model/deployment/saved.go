package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/millrace-io/millrace/internal/model/jsonfile"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// xmlDeclaration matches the beginning of an XML file, up to the name of its encoding.
var xmlDeclaration = regexp.MustCompile(`^\x{FEFF}?(<\?xml\s[^>]*encoding=["'])([^"']+)`)

// inUTF8 converts a file from the encoding that its byte order mark or its XML declaration names. One in UTF-8 stays as it
// is, so that it still equals its deployed version. The parsers cannot convert it themselves, because excerpts of a model
// are cut out by their offsets. They refuse the encodings that are not known here.
func inUTF8(r *api.Resource) *api.Resource {
	content := r.Content
	if !utf8.Valid(content) {
		content = jsonfile.Decode(content)
	}
	if declared := xmlDeclaration.FindSubmatch(content); declared != nil && !strings.EqualFold(string(declared[2]), "UTF-8") {
		if encoding, err := htmlindex.Get(string(declared[2])); err == nil {
			content, _, _ = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), r.Content) // These decoders do not fail.
			content = xmlDeclaration.ReplaceAll(content, []byte("${1}UTF-8"))
		}
	}
	return &api.Resource{Name: r.Name, Content: content}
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
