package deployment

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// maxFormFindings bounds the problems of one form, and its warnings.
const maxFormFindings = 50

// shownComponents are the types of component that the console can show.
var shownComponents = strings.Fields(`button checkbox checklist datetime documentPreview dynamiclist expression filepicker group html image number radio
	select separator spacer table taglist text textarea textfield`)

// expressionMembers are those whose FEEL has a say in what a form stores.
var expressionMembers = strings.Fields("expression valuesExpression dataSource readonly hide min max minLength maxLength")

var (
	foreignImage = regexp.MustCompile(`(?i)(!\[[^\]]*\]\(|\bsrc\s*=|\burl\()[\s"'<]*(https?:)?//`)
	script       = regexp.MustCompile(`(?i)<script\b`)
)

// A formInspection finds what a form uses that Millrace will not do. What no client can do with Millrace is a
// problem. What only the console cannot show is a warning, because users may show their forms themselves.
type formInspection struct {
	file    string
	text    []byte
	decoder *json.Decoder
	// line is that of the byte at counted.
	line, counted int
	problems      []error
	warnings      []string
}

// inspectForm takes well-formed JSON.
func inspectForm(file string, text []byte) *formInspection {
	f := &formInspection{file: file, text: text, decoder: json.NewDecoder(bytes.NewReader(text)), line: 1}
	f.decoder.UseNumber()
	if f.next() == json.Delim('{') {
		f.readMembers()
	}
	return f
}

func (f *formInspection) next() json.Token {
	token, _ := f.decoder.Token() // The text is well-formed.
	offset := int(f.decoder.InputOffset())
	f.line += bytes.Count(f.text[f.counted:offset], []byte("\n"))
	f.counted = offset
	return token
}

// skip reads the rest of the value that began with a token.
func (f *formInspection) skip(first json.Token) {
	if _, opens := first.(json.Delim); opens {
		for f.decoder.More() {
			f.skip(f.next())
		}
		f.next()
	}
}

// readMembers reads the rest of an object, judges the components inside it, and returns those of its members that are strings.
func (f *formInspection) readMembers() map[string]string {
	members := map[string]string{}
	for f.decoder.More() {
		name, _ := f.next().(string)
		value := f.next()
		members[name], _ = value.(string)
		switch {
		case name == "components" && value != nil:
			f.readComponents(value)
		case (name == "conditional" || name == "validate") && value == json.Delim('{'):
			f.readMembers()
		case slices.Contains(expressionMembers, name) && strings.HasPrefix(members[name], "="):
			f.checkExpression(name, members[name][1:])
		default:
			f.skip(value)
		}
	}
	f.next()
	return members
}

func (f *formInspection) checkExpression(member, source string) {
	if _, err := feel.Compile(source); err != nil {
		f.warn(fmt.Sprintf("%s:%d: the console cannot complete this form, because %q is not valid FEEL: %v", f.file, f.line, member, err))
	}
}

func (f *formInspection) readComponents(first json.Token) {
	if !f.expect('[', first) {
		return
	}
	for f.decoder.More() {
		if f.expect('{', f.next()) {
			line := f.line
			f.judge(line, f.readMembers())
		}
	}
	f.next()
}

func (f *formInspection) expect(opening json.Delim, first json.Token) bool {
	if first != opening {
		f.refuse(fmt.Sprintf(`%s:%d: "components" must be a list of objects: save the form again from a form editor`, f.file, f.line))
		f.skip(first)
	}
	return first == opening
}

func (f *formInspection) judge(line int, c map[string]string) {
	kind := c["type"]
	at := fmt.Sprintf("%s:%d: component %.80q: ", f.file, line, cmp.Or(c["key"], c["id"], c["label"], kind))
	switch source := c["source"]; {
	case kind == "iframe":
		f.warn(at + "the console shows no frames from other sites: show a link in a text view")
	case !slices.Contains(shownComponents, kind):
		f.warn(at + fmt.Sprintf("the console cannot show a form with a component of type %.40q: use a standard type, or show the form in your own application", kind))
	case kind == "image" && source != "" && !strings.HasPrefix(source, "data:"), foreignImage.MatchString(c["text"] + c["content"]):
		f.warn(at + "the console loads no images from other sites: give the image as a data: URL")
	case script.MatchString(c["content"]):
		f.warn(at + "the console runs no scripts: compute the value in an expression field")
	}
}

func (f *formInspection) refuse(problem string) {
	if len(f.problems) < maxFormFindings {
		f.problems = append(f.problems, errors.New(problem))
	}
}

func (f *formInspection) warn(warning string) {
	if len(f.warnings) < maxFormFindings {
		f.warnings = append(f.warnings, warning)
	}
}
