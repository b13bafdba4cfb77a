package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// formWith has a component on its third line, inside a group.
func formWith(component string) []*api.Resource {
	text := "{\"id\": \"f\", \"components\": [\n{\"components\": [\n" + component + "\n], \"type\": \"group\"}]}"
	return []*api.Resource{{Name: "f.form", Content: []byte(text)}}
}

func TestAFormMayUseDocuments(t *testing.T) {
	for _, component := range []string{`{"key": "photo", "type": "filepicker"}`, `{"type": "documentPreview", "dataSource": "=photo"}`} {
		found := inspectForm("f.form", []byte(`{"components": [`+component+`]}`))
		require.Empty(t, found.problems)
		require.Empty(t, found.warnings)
	}
}

func TestAFormWithMalformedComponentsIsRefused(t *testing.T) {
	for component, want := range map[string]string{
		`{"type": "group", "components": {"a": 1}}`: `f.form:3: "components" must be a list of objects`,
		`"text"`: `f.form:3: "components" must be a list of objects`,
	} {
		_, err := Parse(formWith(component))
		require.ErrorContains(t, err, want)
	}
}

func TestWhatOnlyTheConsoleCannotShowIsAWarning(t *testing.T) {
	for component, want := range map[string]string{
		`{"type": "iframe", "url": "https://example.com"}`:               "no frames",
		`{"type": "image", "source": "https://example.com/a.png"}`:       "no images",
		`{"type": "text", "text": "![logo](https://example.com/a.png)"}`: "no images",
		`{"type": "html", "content": "<img src='//example.com/a.png'>"}`: "no images",
		`{"type": "html", "content": "<script>sum()</script>"}`:          "no scripts",
		`{"type": "expression", "expression": "=unit price * 3"}`:        `"expression" is not valid FEEL`,
		`{"type": "number", "conditional": {"hide": "=a == 1"}}`:         `"hide" is not valid FEEL`,
		`{"type": "signature"}`: `of type "signature"`,
	} {
		_, err := Parse(formWith(component))
		require.NoError(t, err)
		warnings := Warnings(formWith(component))
		require.Len(t, warnings, 1, component)
		require.Regexp(t, "^f.form:3: .*"+want, warnings[0])
	}
	require.Empty(t, Warnings(formWith(`{"type": "image", "source": "data:image/png;base64,", "properties": {"type": "iframe"}},
		{"type": "number", "readonly": true, "validate": {"min": "=a + 1", "max": 3}},
		{"type": "text", "text": "[terms](https://example.com)"}`)))
}

func TestAFormIsStoredWithoutItsByteOrderMark(t *testing.T) {
	sources, err := Parse([]*api.Resource{{Name: "f.form", Content: []byte("\ufeff" + `{"id": "f"}`)}})
	require.NoError(t, err)
	require.Equal(t, `{"id": "f"}`, string(sources[0].Xml))
}
