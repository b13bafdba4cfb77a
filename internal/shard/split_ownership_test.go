package shard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTableAndSweepSaysHowItSplits(t *testing.T) {
	files, err := filepath.Glob("*.go")
	require.NoError(t, err)
	isKind := regexp.MustCompile(`^(table|sweep)[A-Z]`)
	var declared, listed []string
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GenDecl:
				declared = append(declared, constants(node, isKind)...)
			case *ast.KeyValueExpr:
				if key, ok := node.Key.(*ast.Ident); ok && name == "split_ownership.go" && isKind.MatchString(key.Name) {
					listed = append(listed, key.Name)
				}
			}
			return true
		})
	}
	require.ElementsMatch(t, declared, append(listed, "sweepRowBytes"), "say in split_ownership.go which slot each goes with when a shard splits")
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
