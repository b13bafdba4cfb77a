package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	// A table, or a kind of an instance's auxiliary rows.
	tableName = regexp.MustCompile(`^(Table|Aux)[A-Z]`)
	// These files say how all tables are split and converted.
	acrossTables = []string{"internal/shard/split_ownership.go", "internal/shard/convert.go"}
)

// tableOwners has the package that names each table of a shard. No other can write that table, unless it is
// handed a key.
type tableOwners map[string]string

func (owners tableOwners) check(t *testing.T, name string, source []byte) (broken []string) {
	syntax, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	require.NoError(t, err)
	ast.Inspect(syntax, func(node ast.Node) bool {
		if pkg, table := qualified(node); pkg == "rows" && tableName.MatchString(table) {
			if owners[table] == "" {
				owners[table] = path.Dir(name)
			} else if owners[table] != path.Dir(name) {
				broken = append(broken, fmt.Sprintf("names %s, as %s does", table, owners[table]))
			}
		}
		if call, ok := node.(*ast.CallExpr); ok && isWrite(call) {
			if maker, ok := call.Args[0].(*ast.CallExpr); ok {
				if pkg, function := qualified(maker.Fun); pkg != "rows" && layerOf("shard/"+pkg) >= 0 {
					broken = append(broken, fmt.Sprintf("writes a row whose key is from %s.%s", pkg, function))
				}
			}
		}
		return true
	})
	return broken
}

func qualified(node ast.Node) (pkg, name string) {
	if selector, ok := node.(*ast.SelectorExpr); ok {
		if qualifier, ok := selector.X.(*ast.Ident); ok {
			return qualifier.Name, selector.Sel.Name
		}
	}
	return "", ""
}

func isWrite(call *ast.CallExpr) bool {
	method, ok := call.Fun.(*ast.SelectorExpr)
	if !ok || !slices.Contains([]string{"Put", "Insert", "Delete"}, method.Sel.Name) {
		return false
	}
	_, field := qualified(method.X)
	return field == "Rows"
}

func TestEachTableOfAShardHasOneWriter(t *testing.T) {
	owners := tableOwners{}
	eachSource(t, func(name string, source []byte) {
		if strings.HasPrefix(name, "internal/shard/") && !strings.HasSuffix(name, "_test.go") && !slices.Contains(acrossTables, name) {
			for _, broken := range owners.check(t, name, source) {
				t.Errorf("%s: %s", name, broken)
			}
		}
	})
	require.Equal(t,
		[]string{"writes a row whose key is from outbox.Key", "names TableTimer, as internal/shard/timers does"},
		owners.check(t, "internal/shard/calls/a.go", []byte(`package a; func f() { s.Rows.Delete(outbox.Key(m)); _ = rows.TableTimer }`)))
}
