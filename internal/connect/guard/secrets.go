package guard

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/connector"
	"github.com/millrace-io/millrace/internal/model/jsonfile"
	"github.com/millrace-io/millrace/internal/model/variables"
)

const (
	// environmentPrefix keeps a model from reading the rest of the environment, which has the cluster's token.
	environmentPrefix = "SECRET_"
	// blanks are dropped from the end of a secret, where editors and shells leave them.
	blanks = " \t\r\n"
)

var secretName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// Secrets come from the environment, or else from the files in a folder. They are read at each use, so they can be rotated.
type Secrets struct{ Dir string }

func (s Secrets) read(name string) (string, error) {
	if !secretName.MatchString(name) {
		return "", fmt.Errorf("%.100q is not the name of a secret: use letters, digits, dots, dashes and underscores", name)
	}
	if value, ok := os.LookupEnv(environmentPrefix + name); ok {
		return strings.TrimRight(value, blanks), nil
	}
	if s.Dir != "" {
		content, err := os.ReadFile(filepath.Join(s.Dir, name))
		if !errors.Is(err, fs.ErrNotExist) {
			return strings.TrimRight(string(jsonfile.Decode(content)), blanks), err
		}
	}
	return "", fmt.Errorf("there is no secret %s: set %s%[1]s, or put a file of that name in --secrets", name, environmentPrefix)
}

// A Use is one job's or one endpoint's use of secrets. It remembers those that it has given out, in order to mask
// them in whatever comes back. Once it gives out no more, goroutines may share it.
type Use struct {
	secrets Secrets
	// hidden has the longest first, since one may contain another.
	hidden []string
	// credentials has those too, and the ones that variables hold in plain anyway.
	credentials []string
}

// Use begins a use.
func (s Secrets) Use() *Use { return &Use{secrets: s} }

// Any reports whether there is anything to mask.
func (u *Use) Any() bool { return len(u.credentials) > 0 }

// Hide has a value masked, in each spelling that a connector sends or an error may quote.
func (u *Use) Hide(value string) {
	u.hidden = withSpellings(u.hidden, value)
	u.HideInMessages(value)
}

// HideInMessages is Hide for a credential that a variable holds in plain. Masking it in a result would only destroy data.
func (u *Use) HideInMessages(value string) { u.credentials = withSpellings(u.credentials, value) }

func withSpellings(hidden []string, value string) []string {
	quoted := variables.AppendString(nil, []byte(value))
	inPath := (&url.URL{Path: value}).EscapedPath()
	for _, spelling := range []string{value, string(quoted[1 : len(quoted)-1]), url.QueryEscape(value), url.PathEscape(value), inPath} {
		if spelling != "" && !slices.Contains(hidden, spelling) {
			hidden = append(hidden, spelling)
		}
	}
	slices.SortFunc(hidden, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return hidden
}

// Fill replaces the marks in text that an author or an operator has written. It must never be given data.
func (u *Use) Fill(written string) (string, error) {
	pieces, err := u.piecesOf(written)
	return join(pieces), err
}

func (u *Use) piecesOf(written string) (pieces []Piece, err error) {
	from := 0
	for _, mark := range connector.SecretMark.FindAllStringSubmatchIndex(written, -1) {
		value, err := u.secrets.read(written[mark[2]:mark[3]])
		if err != nil {
			return nil, err
		}
		u.Hide(value)
		pieces = append(pieces, Piece{Text: written[from:mark[0]]}, Piece{Text: value, Origin: Secret})
		from = mark[1]
	}
	return append(pieces, Piece{Text: written[from:]}), nil
}

// Text returns the string that a JSON value is. Any other value comes back as it is spelled, and null as "".
func Text(value []byte) (text string, isString bool) {
	switch {
	case len(value) == 0 || string(value) == "null":
		return "", false
	case variables.IsPlainString(value):
		return string(value[1 : len(value)-1]), true
	case value[0] == '"' && json.Unmarshal(value, &text) == nil:
		return text, true
	}
	return string(value), false
}

// A Word is a setting that may be given as a string, a number or a boolean.
type Word string

// UnmarshalJSON takes any value.
func (w *Word) UnmarshalJSON(value []byte) error {
	text, _ := Text(value)
	*w = Word(text)
	return nil
}
