// Package lint holds the tests that keep this repository's conventions.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/barge-chain/barge/"

// layers lists the folders, lowest first. A package may import from its own folder and from those before it.
var layers = strings.Fields("internal/known chain client internal/flow internal/limit internal/monotonic internal/text internal/storage internal/net internal/protocol internal/node internal/proxy internal/lab cmd")

// replayed lists the folders whose code the simulator must be able to replay from a seed.
var replayed = strings.Fields("chain internal/limit internal/net/budget internal/protocol")

// Ambient inputs that a protocol package may not touch: whole packages with
// those below them, and single functions.
var (
	ambientPackages = strings.Fields("os net syscall io/ioutil io/fs path/filepath crypto/rand hash/maphash runtime unsafe context " +
		module + "internal/net/p2p")
	clocks = strings.Fields("Now Since Until Sleep After AfterFunc Tick NewTimer NewTicker")
)

type source struct {
	name   string // relative to the repository
	syntax *ast.File
}

// sources parses the product's code, which excludes tests and other modules.
func sources(t *testing.T) []source {
	t.Helper()
	repository := os.DirFS("../..")
	var all []source
	for _, root := range []string{"chain", "client", "cmd", "internal"} {
		err := fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "testdata") {
				return err
			}
			text, err := fs.ReadFile(repository, name)
			all = append(all, parse(t, name, string(text)))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func parse(t *testing.T, name, text string) source {
	t.Helper()
	syntax, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return source{name, syntax}
}

func importPath(spec *ast.ImportSpec) string {
	unquoted, _ := strconv.Unquote(spec.Path.Value)
	return unquoted
}

// importName returns the name by which a file calls a package.
func importName(spec *ast.ImportSpec) string {
	if spec.Name != nil {
		return spec.Name.Name
	}
	return path.Base(strings.TrimSuffix(importPath(spec), "/v2"))
}

// folderOf returns the index of the folder that holds a file or package, or -1.
func folderOf(folders []string, name string) int {
	return slices.IndexFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", folder+"/") })
}

func TestImportsPointDown(t *testing.T) {
	for _, s := range sources(t) {
		layer := folderOf(layers, s.name)
		if layer < 0 {
			t.Errorf("%s is in none of the layers' folders", s.name)
			continue
		}
		for _, spec := range s.syntax.Imports {
			if imported, ours := strings.CutPrefix(importPath(spec), module); ours && folderOf(layers, imported) > layer {
				t.Errorf("%s imports %s, which is in a layer above it", s.name, imported)
			}
		}
	}
}

func TestProtocolHasNoAmbientInput(t *testing.T) {
	for _, s := range sources(t) {
		if folderOf(replayed, s.name) >= 0 && !strings.HasPrefix(s.name, "chain/chaintest/") {
			for _, use := range ambientUses(s) {
				t.Errorf("%s uses %s: take it from the replica's Host instead", s.name, use)
			}
		}
	}
}

func TestAmbientInputIsNoticed(t *testing.T) {
	for code, want := range map[string]int{
		`import "net/http"`:                                                    1,
		`import clock "time"; var _ = clock.Now`:                               1,
		`import "time"; var _ = time.Second`:                                   0,
		`import "math/rand/v2"; var _ = rand.IntN(3)`:                          1,
		`import "math/rand/v2"; var _ *rand.Rand = rand.New(rand.NewPCG(1,2))`: 0,
		`import "sync"; var _ sync.WaitGroup`:                                  1,
		`func f() { go f(); select {} }`:                                       2,
	} {
		if got := ambientUses(parse(t, "example.go", "package example; "+code)); len(got) != want {
			t.Errorf("%s: found %q, want %d", code, got, want)
		}
	}
}

// ambientUses finds clocks, sockets, files, goroutines and global randomness.
func ambientUses(s source) (uses []string) {
	imported := map[string]string{}
	for _, spec := range s.syntax.Imports {
		pkg := strings.TrimSuffix(importPath(spec), "/v2")
		if slices.ContainsFunc(ambientPackages, func(root string) bool { return strings.HasPrefix(pkg+"/", root+"/") }) {
			uses = append(uses, "the package "+pkg)
		}
		imported[importName(spec)] = pkg
	}
	for node := range ast.Preorder(s.syntax) {
		switch node := node.(type) {
		case *ast.GoStmt:
			uses = append(uses, "a go statement")
		case *ast.SelectStmt:
			uses = append(uses, "a select statement")
		case *ast.SelectorExpr:
			if owner, ok := node.X.(*ast.Ident); ok && isAmbient(imported[owner.Name], node.Sel.Name) {
				uses = append(uses, owner.Name+"."+node.Sel.Name)
			}
		}
	}
	return uses
}

func isAmbient(pkg, name string) bool {
	switch pkg {
	case "time":
		return slices.Contains(clocks, name)
	case "math/rand":
		return name != "Rand" && !strings.HasPrefix(name, "New")
	case "sync":
		return name == "WaitGroup"
	}
	return false
}
