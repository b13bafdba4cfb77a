package process

import (
	"go/ast"
	"go/importer"
	"go/parser"
	gotoken "go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These are the prefixes of the files on which stored data depends, and of the others; see the package comment.
var (
	storedPrefixes = []string{"state", "journal", "snapshot"}
	otherPrefixes  = []string{"run", "element", "operator", "query", "doc.go"}
)

func prefixOf(file string) string {
	prefix, _, _ := strings.Cut(file, "_")
	return prefix
}

func isStoredFile(file string) bool { return slices.Contains(storedPrefixes, prefixOf(file)) }

func TestLayout(t *testing.T) {
	s := checkSources(t)

	t.Run("every file has a known prefix", func(t *testing.T) {
		for name := range s.files {
			assert.Contains(t, slices.Concat(storedPrefixes, otherPrefixes), prefixOf(name), name)
		}
	})

	t.Run("the fold reaches only the files of stored data", func(t *testing.T) {
		users := s.reachedFrom(s.method("Instance", "apply"))
		require.Contains(t, users, s.method("store", "set"), "the search must follow calls")
		for used, user := range users {
			assert.True(t, isStoredFile(s.fileOf(used)), "%s uses %s, which is in %s", user.Name(), used.Name(), s.fileOf(used))
		}
	})

	t.Run("the files of stored data know neither the runner nor expressions", func(t *testing.T) {
		for id, used := range s.info.Uses {
			if file := s.fset.Position(id.Pos()).Filename; isStoredFile(file) {
				assert.NotContains(t, []string{"Runner", "feel"}, used.Name(), file)
			}
		}
	})

	t.Run("only the journal's files fold events", func(t *testing.T) {
		folds := 0
		for name, file := range s.files {
			for _, decl := range file.Decls {
				if f, isFunc := decl.(*ast.FuncDecl); isFunc && foldsAnEvent(f) {
					folds++
					assert.Equal(t, "journal", prefixOf(name), "%s has %s", name, f.Name)
				}
			}
		}
		assert.NotZero(t, folds)
	})
}

// sources is this package without its tests, type-checked.
type sources struct {
	fset  *gotoken.FileSet
	files map[string]*ast.File
	pkg   *types.Package
	info  *types.Info
}

func checkSources(t *testing.T) *sources {
	s := &sources{
		fset:  gotoken.NewFileSet(),
		files: map[string]*ast.File{},
		info:  &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}},
	}
	names, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var files []*ast.File
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			s.files[name], err = parser.ParseFile(s.fset, name, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, s.files[name])
		}
	}
	config := types.Config{Importer: compiledImports(t, s.fset)}
	s.pkg, err = config.Check("process", s.fset, files, s.info)
	require.NoError(t, err)
	return s
}

// compiledImports reads the imported packages from the build cache, which is quicker than checking their sources.
func compiledImports(t *testing.T, fset *gotoken.FileSet) types.Importer {
	list, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}").Output()
	require.NoError(t, err)
	exports := map[string]string{}
	for line := range strings.Lines(string(list)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[path] = file
	}
	return importer.ForCompiler(fset, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
}

func (s *sources) fileOf(o types.Object) string { return s.fset.Position(o.Pos()).Filename }

// isTopLevelOrMember reports whether o, which may be nil, is declared in this package and is not local.
func (s *sources) isTopLevelOrMember(o types.Object) bool {
	return o != nil && o.Pkg() == s.pkg && (o.Parent() == nil || o.Parent() == s.pkg.Scope())
}

func (s *sources) method(receiver, name string) types.Object {
	method, _, _ := types.LookupFieldOrMethod(s.pkg.Scope().Lookup(receiver).Type(), true, s.pkg, name)
	return method
}

// reachedFrom returns all that a function names in this package, directly or through other functions, variables
// and constants. It maps each to one of its users.
func (s *sources) reachedFrom(root types.Object) map[types.Object]types.Object {
	definitions := s.definitions()
	users := map[types.Object]types.Object{root: root}
	for queue := []types.Object{root}; len(queue) > 0; queue = queue[1:] {
		definition := definitions[queue[0]]
		if definition == nil {
			continue
		}
		for node := range ast.Preorder(definition) {
			id, _ := node.(*ast.Ident)
			used := s.info.Uses[id]
			if f, isFunc := used.(*types.Func); isFunc {
				used = f.Origin() // A generic one is defined only once.
			}
			if s.isTopLevelOrMember(used) && users[used] == nil {
				users[used] = queue[0]
				queue = append(queue, used)
			}
		}
	}
	return users
}

// definitions returns the code of each function, variable and constant.
func (s *sources) definitions() map[types.Object]ast.Node {
	definitions := map[types.Object]ast.Node{}
	for _, file := range s.files {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.FuncDecl:
				definitions[s.info.Defs[node.Name]] = node
			case *ast.ValueSpec:
				for _, name := range node.Names {
					definitions[s.info.Defs[name]] = node
				}
			}
		}
	}
	return definitions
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
