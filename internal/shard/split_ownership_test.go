package shard

import (
	"go/ast"
	"go/parser"
	"go/token"

	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTableAndSweepSaysHowItSplits(t *testing.T) {
	isKind := regexp.MustCompile(`^(Table|Sweep)[A-Z]`)
	var declared, listed []string
	for _, name := range []string{"rows/tables.go", "state/sweep.go", "split_ownership.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GenDecl:
				declared = append(declared, constants(node, isKind)...)
			case *ast.SelectorExpr:
				if name == "split_ownership.go" && isKind.MatchString(node.Sel.Name) {
					listed = append(listed, node.Sel.Name)
				}
			}
			return true
		})
	}
	require.ElementsMatch(t, declared, listed, "say in split_ownership.go which slot each goes with when a shard splits")
}

func constants(decl *ast.GenDecl, matching *regexp.Regexp) (names []string) {
	for _, spec := range decl.Specs {
		if values, ok := spec.(*ast.ValueSpec); ok && decl.Tok == token.CONST {
			for _, name := range values.Names {
				if matching.MatchString(name.Name) {
					names = append(names, name.Name)
				}
			}
		}
	}
	return names
}
