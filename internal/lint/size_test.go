package lint

import (
	"go/ast"
	"path"
	"strings"
	"testing"
)

// A type that is larger than this answers more than one question.
var sizeLimit = size{fields: 15, methods: 35}

type size struct{ fields, methods int }

func (s size) fits(limit size) bool { return s.fields <= limit.fields && s.methods <= limit.methods }

func TestProtocolTypesAreSmall(t *testing.T) {
	sizes := map[string]size{}
	for _, s := range sources(t) {
		if strings.HasPrefix(s.name, "internal/protocol/") {
			measure(s, sizes)
		}
	}
	for name, got := range sizes {
		if !got.fits(sizeLimit) {
			t.Errorf("%s has %d fields and %d methods, and may have %d and %d", name, got.fields, got.methods, sizeLimit.fields, sizeLimit.methods)
		}
	}
}

func TestFieldsAndMethodsAreCounted(t *testing.T) {
	sizes := map[string]size{}
	measure(parse(t, "p/a.go", `package p; type T[E any] struct{ a, b E; Embedded }; func (T[E]) f() {}; func (*T[E]) g() {}; func h() {}`), sizes)
	if got := sizes["p.T"]; got != (size{fields: 3, methods: 2}) {
		t.Errorf("counted %+v", got)
	}
}

// measure adds the fields and methods that a file declares to the sizes of their types.
func measure(s source, sizes map[string]size) {
	add := func(name *ast.Ident, fields, methods int) {
		key := path.Dir(s.name) + "." + name.Name
		sizes[key] = size{sizes[key].fields + fields, sizes[key].methods + methods}
	}
	for node := range ast.Preorder(s.syntax) {
		switch node := node.(type) {
		case *ast.TypeSpec:
			if fields, ok := node.Type.(*ast.StructType); ok {
				add(node.Name, fields.Fields.NumFields(), 0)
			}
		case *ast.FuncDecl:
			if node.Recv != nil {
				add(firstName(node.Recv.List[0].Type), 0, 1)
			}
		}
	}
}

func firstName(expr ast.Expr) *ast.Ident {
	for node := range ast.Preorder(expr) {
		if name, ok := node.(*ast.Ident); ok {
			return name
		}
	}
	return nil
}
