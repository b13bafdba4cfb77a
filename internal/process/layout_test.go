package process

import (
	"go/ast"
	"go/parser"
	gotoken "go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWhatStoredJournalsDependOnIsInTheJournalFiles(t *testing.T) {
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	folds := 0
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(gotoken.NewFileSet(), name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		isJournalFile := strings.HasPrefix(name, "journal")
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.Ident:
				assert.False(t, isJournalFile && (node.Name == "Runner" || node.Name == "feel"), "%s uses %s", name, node.Name)
			case *ast.FuncDecl:
				if foldsAnEvent(node) {
					folds++
					assert.True(t, isJournalFile, "%s has %s", name, node.Name)
				}
			}
			return true
		})
	}
	assert.NotZero(t, folds)
}

func foldsAnEvent(f *ast.FuncDecl) bool {
	if f.Recv == nil || types.ExprString(f.Recv.List[0].Type) != "*Instance" {
		return false
	}
	for _, parameter := range f.Type.Params.List {
		if types.ExprString(parameter.Type) == "*event" {
			return true
		}
	}
	return strings.HasPrefix(f.Name.Name, "apply")
}
