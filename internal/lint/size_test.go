package lint

import (
	"go/ast"
	"path"
	"slices"
	"strings"
	"testing"
)

// A type that is larger than this answers more than one question. The methods that it gains by embedding count as its own.
var sizeLimit = size{fields: 15, methods: 35}

type size struct{ fields, methods int }

func (s size) fits(limit size) bool { return s.fields <= limit.fields && s.methods <= limit.methods }

func TestProtocolTypesAreSmall(t *testing.T) {
	types := declarations{}
	for _, s := range sources(t) {
		types.add(s)
	}
	for name := range types {
		if got := types.sizeOf(name); strings.HasPrefix(name, "internal/protocol/") && !got.fits(sizeLimit) {
			t.Errorf("%s has %d fields and %d methods, and may have %d and %d", name, got.fields, got.methods, sizeLimit.fields, sizeLimit.methods)
		}
	}
}

func TestFieldsAndMethodsAreCounted(t *testing.T) {
	types := declarations{}
	types.add(parse(t, "p/a.go", `package p; import other "`+module+`q"
		type T[E any] struct{ a, b E; *inner; named inner }; func (T[E]) f() {}; func (*T[E]) g() {}; func h() {}
		func disguised(*T[int], int) {}; func second(int, *T[int]) {}; func foreign(*other.I) {}
		type inner struct{ c int; other.I }; func (inner) g() {}; func (inner) i() {}; func (inner) hidden() {}`))
	types.add(parse(t, "q/a.go", `package q; type I interface{ J(); private(); K }; type K interface{ L() }`))
	for name, want := range map[string]size{"p.T": {fields: 4, methods: 7}, "p.inner": {fields: 2, methods: 5}, "q.I": {methods: 3}} {
		if got := types.sizeOf(name); got != want {
			t.Errorf("%s: counted %+v, want %+v", name, got, want)
		}
	}
}

// declarations has every type by its folder and name, such as "chain.Header".
type declarations map[string]*declaration

type declaration struct {
	fields   int
	methods  []string
	embedded []string
}

func (d declarations) of(name string) *declaration {
	if d[name] == nil {
		d[name] = &declaration{}
	}
	return d[name]
}

// add notes the types and methods that a file declares.
func (d declarations) add(s source) {
	for node := range ast.Preorder(s.syntax) {
		switch node := node.(type) {
		case *ast.TypeSpec:
			d.of(s.typeName(node.Name)).addBody(s, node.Type)
		case *ast.FuncDecl:
			if name := s.receiver(node); name != "" {
				d.of(name).methods = append(d.of(name).methods, node.Name.Name)
			}
		}
	}
}

// receiver returns the type of which f is a method. So is a function that takes a pointer to a type of its own package first.
func (s source) receiver(f *ast.FuncDecl) string {
	if f.Recv != nil {
		return s.typeName(f.Recv.List[0].Type)
	}
	if params := f.Type.Params.List; len(params) > 0 {
		if pointer, ok := params[0].Type.(*ast.StarExpr); ok {
			if _, isImported := pointer.X.(*ast.SelectorExpr); !isImported {
				return s.typeName(pointer)
			}
		}
	}
	return ""
}

func (d *declaration) addBody(s source, body ast.Expr) {
	var members []*ast.Field
	switch body := body.(type) {
	case *ast.StructType:
		members, d.fields = body.Fields.List, body.Fields.NumFields()
	case *ast.InterfaceType:
		members = body.Methods.List
	}
	for _, member := range members {
		if member.Names == nil {
			d.embedded = append(d.embedded, s.typeName(member.Type))
		} else if _, isInterface := body.(*ast.InterfaceType); isInterface {
			d.methods = append(d.methods, member.Names[0].Name)
		}
	}
}

// methods returns all that can be called on a type in its own package. Embedded types from outside the repository add none.
func (d declarations) methods(name string) []string {
	if d[name] == nil {
		return nil
	}
	all := slices.Clone(d[name].methods)
	folder := func(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }
	for _, embedded := range d[name].embedded {
		for _, method := range d.methods(embedded) {
			if (ast.IsExported(method) || folder(embedded) == folder(name)) && !slices.Contains(all, method) {
				all = append(all, method)
			}
		}
	}
	return all
}

func (d declarations) sizeOf(name string) size { return size{d[name].fields, len(d.methods(name))} }

// typeName returns the folder and name of the type in an expression such as *T, T[E] or other.T.
func (s source) typeName(expr ast.Expr) string {
	for node := range ast.Preorder(expr) {
		switch node := node.(type) {
		case *ast.Ident:
			return path.Dir(s.name) + "." + node.Name
		case *ast.SelectorExpr:
			for _, spec := range s.syntax.Imports {
				if importName(spec) == node.X.(*ast.Ident).Name {
					return strings.TrimPrefix(importPath(spec), module) + "." + node.Sel.Name
				}
			}
		}
	}
	return ""
}
