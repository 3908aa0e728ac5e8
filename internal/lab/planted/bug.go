// Package planted puts known mistakes into the product's code, to show that the tests notice them.
//
// Each bug is a file testdata/planted/NAME.bug in the package whose tests must catch it:
//
//	A locked validator prevotes any valid proposal.
//	Seed: 46
//
//	func prevoteProposal
//	- m.lock.Round > p.Polka().Round() && m.lock.Digest != p.Hash()
//	+ m.lock.IsBare()
//
// A "func" line begins an edit, and names a function of any package, as NAME, TYPE.NAME or PACKAGE.TYPE.NAME.
// Its "-" lines quote code that occurs once in
// that function, and its "+" lines replace that code. Without "-" lines the new code goes at the function's start.
// Spaces, line breaks and comments do not count, so a bug still applies when its function moves or changes elsewhere.
//
// A line "Test: PATTERN" names the test that must catch the bug. Without one the simulator's seeds must, and a line
// "Seed: N" says which to try first.
package planted

import (
	"fmt"
	"io/fs"
	"path"
	"strings"
)

// Bug is one mistake.
type Bug struct {
	File    string // relative to the repository
	Package string // the folder whose tests must catch it
	Name    string // such as "sim/ignored-lock"
	Test    string
	Seed    string
	edits   []edit
}

type edit struct {
	line                        int
	function, code, replacement string
}

// Load reads all the bugs of a repository.
func Load(repository fs.FS) ([]Bug, error) {
	files, err := fs.Glob(repository, "internal/lab/*/testdata/planted/*")
	if err != nil {
		return nil, err
	}
	var bugs []Bug
	for _, file := range files {
		text, err := fs.ReadFile(repository, file)
		if err != nil {
			return nil, err
		}
		bug, err := parse(file, string(text))
		if err != nil {
			return nil, err
		}
		bugs = append(bugs, bug)
	}
	return bugs, nil
}

func parse(file, text string) (Bug, error) {
	folder, name, _ := strings.Cut(file, "/testdata/planted/")
	bug := Bug{File: file, Package: folder, Name: path.Join(path.Base(folder), strings.TrimSuffix(name, ".bug"))}
	for i, line := range strings.Split(text, "\n") {
		word, rest, _ := strings.Cut(line, " ")
		switch last := len(bug.edits) - 1; {
		case word == "func":
			bug.edits = append(bug.edits, edit{line: i + 1, function: rest})
		case word == "Test:":
			bug.Test = rest
		case word == "Seed:":
			bug.Seed = rest
		case last < 0 || line == "": // The description.
		case word == "-":
			bug.edits[last].code += rest + "\n"
		case word == "+":
			bug.edits[last].replacement += rest + "\n"
		default:
			return Bug{}, fmt.Errorf("%s:%d: a line of an edit begins with \"- \" or \"+ \"", file, i+1)
		}
	}
	if len(bug.edits) == 0 {
		return Bug{}, fmt.Errorf("%s has no \"func\" line: see `go doc ./internal/lab/planted`", file)
	}
	return bug, nil
}
