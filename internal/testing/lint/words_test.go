package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// A retiredWord is one that the project once used in a sense of its own, where the field has a standard term.
type retiredWord struct {
	// forms is a regular expression for whole words in lower case.
	forms, use string
	// namesOnly leaves the word to comments and documents, where it has its everyday sense.
	namesOnly bool
}

// Words such as hold, cause, origin and place were retired in one sense too, but have other senses even in names.
// The journal's entry on standard terms lists them.
var retiredWords = []retiredWord{
	{forms: "annex(es)?", use: "auxiliary rows"},
	{forms: "bequeath(s|ed)?", use: "pass on"},
	{forms: "bookmark(s|ed)?", use: "replay offset"},
	{forms: "canvass(es|ed)?", use: "version poll"},
	{forms: "carriages?", use: "retained rows"},
	{forms: "doors?", use: "load shedder, or entry point"},
	{forms: "doubt(s|ed|ful)?", use: "uncertainty, suspicion or check", namesOnly: true},
	{forms: "early writes?", use: "out-of-order write"},
	{forms: "elders?", use: "older relative"},
	{forms: "famil(y|ys|ies)", use: "call tree"},
	{forms: "farewells?|parting", use: "graceful shutdown"},
	{forms: "foreseen", use: "predicted", namesOnly: true},
	{forms: "foresight", use: "cost estimator"},
	{forms: "halls?", use: "event loop"},
	{forms: "handicap(s|ped)?", use: "impairment"},
	{forms: "hasty", use: "non-blocking"},
	{forms: "impatient(ly)?", use: "preempting, or fail-fast"},
	{forms: "mailbox(s|es)?", use: "correlation buffer"},
	{forms: "patience", use: "timeout"},
	{forms: "receipt(s|ed)?", use: "commit record (of the log), ack (of an envelope) or dedup record (of an instance)"},
	{forms: "rehears(e|es|ed|ing|al|als)", use: "dry run"},
	{forms: "seats?", use: "slot"},
	{forms: "setbacks?", use: "rollback"},
	{forms: "shortcuts?", use: "direct reply"},
	{forms: "step ledgers?", use: "capacity reservations"},
	{forms: "strangers?", use: "unauthenticated connection or caller"},
	{forms: "tenures?", use: "leader state, definition range, connection lifetime or ownership interval"},
	{forms: "vouch(es|ed|ing)?", use: "attest", namesOnly: true},
	{forms: "vouchers?", use: "disk attestation"},
}

// keptNames matches the names that programs, scripts or stored data depend on, and the standard terms that contain a retired word.
var keptNames = regexp.MustCompile(strings.Join([]string{
	"`setbacks`|backup_setbacks",  // the change feed's API, and the exporter's tables
	`shortcuts_total`,             // a metric
	"[`\"][^`\" ]*receipts?[`\"]", // the files of the log
	"`farewell`|strangers:\\d+",   // values of promisecheck's flags
	`[\w./]*journal/[\w./#-]+`,    // entries of the journal
	`(?i:in[ _-]?doubt|(metric|address|font)[ -]?famil(y|ies)|carriage return|keyboard shortcut)`,
}, "|"))

// keptIn lists by file the words that stand there for a name of the API or of a stored field.
var keptIn = map[string]string{
	"proto/millrace/v1/views.proto":     "setbacks",
	"proto/zeebe/gateway.proto":         "receipt",
	"internal/gateway/rest/feed.go":     "setbacks",
	"internal/tools/export/forks.go":    "setbacks",
	"internal/tools/export/postgres.go": "setbacks",
}

var (
	wordInName     = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]`)
	retiredPattern = func() *regexp.Regexp {
		var groups []string
		for i, retired := range retiredWords {
			groups = append(groups, fmt.Sprintf("(?P<w%d>%s)", i, retired.forms))
		}
		return regexp.MustCompile(`\b(?:` + strings.Join(groups, "|") + `)\b`)
	}()
)

// A wordCheck collects the retired words of one file.
type wordCheck struct {
	file  string
	found []string
}

func (c *wordCheck) add(line int, text string, isName bool) {
	words := strings.ToLower(strings.Join(wordInName.FindAllString(keptNames.ReplaceAllString(text, " "), -1), " "))
	for _, match := range retiredPattern.FindAllStringSubmatch(words, -1) {
		for i, retired := range retiredWords {
			word := match[retiredPattern.SubexpIndex(fmt.Sprint("w", i))]
			if word != "" && word != keptIn[c.file] && (isName || !retired.namesOnly) {
				c.found = append(c.found, fmt.Sprintf("%s:%d: %q is retired: use %s", c.file, line, word, retired.use))
			}
		}
	}
}

func (c *wordCheck) addProse(firstLine int, text string) {
	for i, line := range strings.Split(text, "\n") {
		c.add(firstLine+i, line, false)
	}
}

// addGo checks comments and declared names. Strings are left alone, since they are the product's output or a test's data.
func (c *wordCheck) addGo(t *testing.T, source []byte) {
	files := token.NewFileSet()
	syntax, err := parser.ParseFile(files, c.file, source, parser.SkipObjectResolution|parser.ParseComments)
	require.NoError(t, err)
	if ast.IsGenerated(syntax) {
		c.found = nil // Its source is checked.
		return
	}
	for _, group := range syntax.Comments {
		for _, comment := range group.List {
			c.addProse(files.Position(comment.Pos()).Line, comment.Text)
		}
	}
	for node := range ast.Preorder(syntax) {
		for _, name := range namesDeclaredBy(node) {
			c.add(files.Position(name.Pos()).Line, name.Name, true)
		}
	}
}

func namesDeclaredBy(node ast.Node) []*ast.Ident {
	switch node := node.(type) {
	case *ast.FuncDecl:
		return []*ast.Ident{node.Name}
	case *ast.TypeSpec:
		return []*ast.Ident{node.Name}
	case *ast.ValueSpec:
		return node.Names
	case *ast.Field:
		return node.Names
	case *ast.AssignStmt:
		return namesDefined(node.Tok, node.Lhs...)
	case *ast.RangeStmt:
		return namesDefined(node.Tok, node.Key, node.Value)
	}
	return nil
}

func namesDefined(operator token.Token, targets ...ast.Expr) (names []*ast.Ident) {
	for _, target := range targets {
		if name, ok := target.(*ast.Ident); ok && operator == token.DEFINE {
			names = append(names, name)
		}
	}
	return names
}

func retiredWordsIn(t *testing.T, name string, content []byte) []string {
	c := &wordCheck{file: name}
	c.add(1, name, true)
	if path.Ext(name) == ".go" {
		c.addGo(t, content)
	} else {
		c.addProse(1, string(content))
	}
	return c.found
}

func TestRetiredWordsDoNotComeBack(t *testing.T) {
	short.Skip(t)
	root := os.DirFS("../../..")
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch extension := path.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name()[0] == '.' || entry.Name() == "testdata" || entry.Name() == "node_modules" || name == "journal"):
			return fs.SkipDir
		case extension != ".go" && extension != ".md" && extension != ".proto", name == "internal/testing/lint/words_test.go":
			return nil
		}
		content, err := fs.ReadFile(root, name)
		for _, found := range retiredWordsIn(t, name, content) {
			t.Error(found)
		}
		return err
	}))
}

func TestRetiredWordsAreFound(t *testing.T) {
	require.Equal(t, []string{`a.md:2: "halls" is retired: use event loop`}, retiredWordsIn(t, "a.md", []byte("One\nHalls shall")))
	for _, c := range []struct {
		name, content string
		want          int
	}{
		{"hall_test.go", ``, 1},
		{"annex/a.go", ``, 1},
		{"a.go", `type stepLedger struct{ HTTPDoor int }`, 2},
		{"a.go", `func TestAMailboxIsFull(seat int) { for tenure := range 3 { doubt := 1 } }`, 4},
		{"a.go", `const maxPatience = 1 // See openHalls.`, 2},
		{"a.go", `var inDoubt, metricFamily = "stranger", other.Receipt // No doubt, see journal/2027-01-08-halls.md.`, 0},
		{"a.proto", `uint32 far_mailbox = 1;`, 1},
		{"a.md", "A family has a receipt.", 2},
		{"a.md", "`log/receipt`, `setbacks` and millrace_shortcuts_total are kept, and a mark may vouch for a disk.", 0},
	} {
		if path.Ext(c.name) == ".go" {
			c.content = "package a; " + c.content
		}
		require.Len(t, retiredWordsIn(t, c.name, []byte(c.content)), c.want, "%s: %s", c.name, c.content)
	}
}
