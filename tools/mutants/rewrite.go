package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

// mutant is one small change to the code.
type mutant struct {
	id       int // from 1
	file     string
	line     int
	column   int
	operator string
	code     string
}

func (m mutant) place() string {
	return fmt.Sprintf("%s:%d:%d\t%s", m.file, m.line, m.column, m.operator)
}

// edit replaces some bytes of a file, or none, with a text that has no line break.
type edit struct {
	offset, length int
	text           string
	order          int // among the edits at one offset
}

// rewriter wraps each place that can be mutated in a call of package hook.
type rewriter struct {
	files   *token.FileSet
	info    *types.Info
	name    string
	source  []byte
	mutants *[]mutant
	edits   []edit
}

// unobserved matches the statements that are not removed: log lines, which promise nothing,
// locks, whose absence only the race detector shows, and panics, without which code may not compile.
var unobserved = regexp.MustCompile(`^(defer )?(panic|[\w.]*([Ll]ogger|log)\.(Debug|Info|Warn|Error)|[\w.]+\.R?(Lock|Unlock))\(`)

var hooks = map[token.Token]struct{ operator, function string }{
	token.LSS: {"boundary", "Less"}, token.LEQ: {"boundary", "AtMost"},
	token.GTR: {"boundary", "Greater"}, token.GEQ: {"boundary", "AtLeast"},
	token.ADD: {"sign", "Plus"}, token.SUB: {"sign", "Minus"},
}

// rewrite returns the file with all its mutants in it, each on its original line.
func (r *rewriter) rewrite(file *ast.File, hookPath string) []byte {
	ast.Inspect(file, r.visit)
	if len(r.edits) == 0 {
		return r.source
	}
	r.edits = append(r.edits, edit{offset: r.offset(file.Name.End()), text: fmt.Sprintf("; import hook %q", hookPath)})
	slices.SortFunc(r.edits, func(a, b edit) int { return cmp.Or(a.offset-b.offset, a.order-b.order) })
	var out []byte
	done := 0
	for _, e := range r.edits {
		out = append(append(out, r.source[done:e.offset]...), e.text...)
		done = e.offset + e.length
	}
	return append(out, r.source[done:]...)
}

func (r *rewriter) visit(node ast.Node) bool {
	if e, ok := node.(ast.Expr); ok && r.info.Types[e].Value != nil {
		return false // A constant must stay one.
	}
	switch n := node.(type) {
	case *ast.BlockStmt:
		r.removeEach(n.List)
	case *ast.CommClause:
		r.removeEach(n.Body)
	case *ast.CaseClause:
		r.removeEach(n.Body)
	case *ast.IfStmt:
		r.branch(n.Cond)
	case *ast.SwitchStmt:
		for _, clause := range n.Body.List {
			if conditions := clause.(*ast.CaseClause).List; n.Tag == nil && len(conditions) > 0 {
				r.branch(conditions[0])
			}
		}
	case *ast.ReturnStmt:
		for _, result := range n.Results {
			if r.is(result, types.IsBoolean) {
				r.wrap("negate", result, "hook.Negate(%d, ", ")")
			}
		}
	case *ast.BinaryExpr:
		r.binary(n)
	}
	return true
}

func (r *rewriter) removeEach(statements []ast.Stmt) {
	for _, statement := range statements {
		removable := false
		switch s := statement.(type) {
		case *ast.ExprStmt, *ast.IncDecStmt, *ast.DeferStmt:
			removable = true
		case *ast.AssignStmt:
			removable = s.Tok != token.DEFINE
		}
		if removable && !unobserved.MatchString(r.text(statement)) {
			r.wrap("remove", statement, "if !hook.On(%d) { ", " }")
		}
	}
}

// branch negates a condition, and has its branch never taken. It is still evaluated.
func (r *rewriter) branch(condition ast.Expr) {
	r.wrap("negate", condition, "hook.Negate(%d, ", ")")
	r.wrap("never", condition, "hook.Force(%d, false, ", ")")
}

func (r *rewriter) binary(e *ast.BinaryExpr) {
	if e.Op == token.LAND || e.Op == token.LOR {
		for _, term := range []ast.Expr{e.X, e.Y} {
			if inner, ok := term.(*ast.BinaryExpr); !ok || inner.Op != e.Op {
				r.wrap("drop-term", term, "hook.Force(%d, "+fmt.Sprint(e.Op == token.LAND)+", ", ")")
			}
		}
	}
	if h, ok := hooks[e.Op]; ok && r.is(e.X, types.IsInteger) {
		r.wrap(h.operator, e, "hook."+h.function+"(%d, ", ")")
		r.edits = append(r.edits, edit{offset: r.offset(e.OpPos), length: len(e.Op.String()), text: ","})
		last := &(*r.mutants)[len(*r.mutants)-1]
		last.column = r.files.Position(e.OpPos).Column // The sums in a+b+c begin in one place.
	}
}

// wrap adds a mutant. Outer nodes come first, so of two that end together the later one closes first.
func (r *rewriter) wrap(operator string, n ast.Node, before, after string) {
	id, at := len(*r.mutants)+1, r.files.Position(n.Pos())
	*r.mutants = append(*r.mutants, mutant{id, r.name, at.Line, at.Column, operator, strings.Join(strings.Fields(r.text(n)), " ")})
	r.edits = append(r.edits,
		edit{offset: at.Offset, text: fmt.Sprintf(before, id), order: id},
		edit{offset: r.offset(n.End()), text: after, order: -id})
}

func (r *rewriter) is(e ast.Expr, kind types.BasicInfo) bool {
	basic, ok := r.info.TypeOf(e).Underlying().(*types.Basic)
	return ok && basic.Info()&kind != 0
}

func (r *rewriter) offset(p token.Pos) int { return r.files.Position(p).Offset }

func (r *rewriter) text(n ast.Node) string {
	return string(r.source[r.offset(n.Pos()):r.offset(n.End())])
}
