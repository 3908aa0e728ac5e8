package planted

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// file is one of the product's source files.
type file struct {
	name, pkg, text string
}

// function is a function or method of the product.
type function struct {
	*file
	name    string // such as "consensus.Machine.prevote"
	results string // as declared
	start   int    // the offset of the body in the file, after its brace
	body    string
}

// readFunctions parses all the code that bugs can be planted in, which is all but the tests and the lab.
func readFunctions(repository fs.FS) (all []*function, err error) {
	err = fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch top, _, _ := strings.Cut(name, "/"); {
		case err != nil:
			return err
		case entry.IsDir() && (name == "internal/lab" || entry.Name() == "testdata" || !slices.Contains([]string{".", "chain", "client", "internal"}, top)):
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		functions, err := parseFunctions(name, string(text))
		all = append(all, functions...)
		return err
	})
	return all, err
}

func parseFunctions(name, text string) (all []*function, err error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	source := &file{name, syntax.Name.Name, text}
	offset := func(at token.Pos) int { return int(at - syntax.FileStart) }
	for _, declaration := range syntax.Decls {
		d, ok := declaration.(*ast.FuncDecl)
		if !ok || d.Body == nil {
			continue
		}
		owner := source.pkg
		if d.Recv != nil {
			receiver, _, _ := strings.Cut(types.ExprString(d.Recv.List[0].Type), "[")
			owner += "." + strings.TrimPrefix(receiver, "*")
		}
		start := offset(d.Body.Lbrace) + 1
		all = append(all, &function{
			file: source, name: owner + "." + d.Name.Name, results: strings.TrimSpace(text[offset(d.Type.Params.End()) : start-1]),
			start: start, body: text[start:offset(d.Body.Rbrace)],
		})
	}
	return all, nil
}

// place is a part of a function's body.
type place struct {
	*function
	from, to int
}

// locate returns the one place that an edit means.
func locate(functions []*function, e edit) (place, error) {
	var found []place
	for _, f := range functions {
		if strings.HasSuffix("."+f.name, "."+e.function) {
			found = append(found, f.find(e.code)...)
		}
	}
	if len(found) == 1 {
		return found[0], nil
	}
	if len(found) > 1 {
		return place{}, fmt.Errorf("the edit fits %d places in %s: quote more code, or name the function as PACKAGE.TYPE.METHOD", len(found), e.function)
	}
	if e.code == "" {
		return place{}, fmt.Errorf("there is no function %s", e.function)
	}
	advice := "make the same mistake in today's code"
	for _, f := range functions {
		if f.find(e.code) != nil {
			advice = "it may have moved to " + f.name
		}
	}
	return place{}, fmt.Errorf("no function %s has the code %q: %s", e.function, strings.TrimSpace(e.code), advice)
}

// find returns each place that has the same tokens as code.
func (f *function) find(code string) (places []place) {
	wanted, words := scan(code), scan(f.body)
	if len(wanted) == 0 {
		return []place{{function: f}}
	}
	for i := 0; i+len(wanted) <= len(words); i++ {
		if run := words[i : i+len(wanted)]; slices.EqualFunc(run, wanted, func(a, b word) bool { return a.text == b.text }) {
			last := run[len(run)-1]
			places = append(places, place{f, run[0].offset, last.offset + len(last.text)})
		}
	}
	return places
}

type word struct {
	offset int
	text   string
}

// scan returns the tokens of some code, without comments and line breaks.
func scan(code string) (words []word) {
	var s scanner.Scanner
	source := token.NewFileSet().AddFile("", -1, len(code))
	s.Init(source, []byte(code), nil, 0)
	for at, kind, text := s.Scan(); kind != token.EOF; at, kind, text = s.Scan() {
		if text == "" {
			text = kind.String()
		}
		if text != "\n" {
			words = append(words, word{source.Offset(at), text})
		}
	}
	return words
}
