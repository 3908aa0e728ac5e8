package planted

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Switch is the environment variable that names the bug to turn on, in a program that was built with the overlay.
const Switch = "BARGE_PLANTED"

// Overlay writes the repository's code with all the bugs in it to a scratch folder. It returns the file to pass to
// the go command's -overlay flag, and the packages that it changes.
//
// A function gets a copy of its body for each bug, which runs only if that bug is on. So one build serves all bugs.
func Overlay(root string, bugs []Bug, scratch string) (overlay string, packages []string, err error) {
	root, err = filepath.Abs(root)
	if err != nil {
		return "", nil, err
	}
	functions, err := readFunctions(os.DirFS(root))
	if err != nil {
		return "", nil, err
	}
	texts, err := rewrite(functions, bugs)
	if err != nil {
		return "", nil, err
	}
	replace := map[string]string{}
	for name, text := range texts {
		copied := filepath.Join(scratch, strings.ReplaceAll(name, "/", "-"))
		if err := os.WriteFile(copied, []byte(text), 0o600); err != nil {
			return "", nil, err
		}
		replace[filepath.Join(root, name)] = copied
		packages = append(packages, "./"+path.Dir(name))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", nil, err
	}
	slices.Sort(packages)
	overlay = filepath.Join(scratch, "overlay.json")
	return overlay, slices.Compact(packages), os.WriteFile(overlay, encoded, 0o600)
}

// rewrite returns the new text of each file that has a bug, and of one more file in its package that reads the switch.
func rewrite(functions []*function, bugs []Bug) (map[string]string, error) {
	branches := map[*function]string{}
	var problems []error
	for _, bug := range bugs {
		bodies, err := bug.apply(functions)
		problems = append(problems, err)
		for f, body := range bodies {
			call := fmt.Sprintf("return func() %s {%s}()", f.results, body)
			if f.results == "" {
				call = fmt.Sprintf("func() {%s}(); return", body)
			}
			// The directive makes the compiler name the bug in its errors.
			branches[f] += fmt.Sprintf("/*line %s:1*/if plantedBug == %q { %s };", path.Base(bug.File), bug.Name, call)
		}
	}
	texts := map[string]string{}
	for _, f := range slices.SortedFunc(maps.Keys(branches), func(a, b *function) int { return b.start - a.start }) {
		text, changed := texts[f.file.name]
		if !changed {
			text = f.text
		}
		resume := fmt.Sprintf("/*line %s:%d*/", path.Base(f.file.name), 1+strings.Count(f.text[:f.start], "\n"))
		texts[f.file.name] = text[:f.start] + branches[f] + resume + text[f.start:]
		texts[path.Join(path.Dir(f.file.name), "planted_switch.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", f.pkg, Switch)
	}
	return texts, errors.Join(problems...)
}

// apply returns the new body of each function that the bug changes.
func (b Bug) apply(functions []*function) (map[*function]string, error) {
	replacements := map[place]string{}
	for _, e := range b.edits {
		at, err := locate(functions, e)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", b.File, e.line, err)
		}
		for other := range replacements {
			if other == at || other.function == at.function && other.from < at.to && at.from < other.to {
				return nil, fmt.Errorf("%s:%d: the edit overlaps an earlier one", b.File, e.line)
			}
		}
		if replacements[at] = e.replacement; e.code != "" {
			replacements[at] = strings.TrimSuffix(e.replacement, "\n")
		}
	}
	bodies := map[*function]string{}
	for _, at := range slices.SortedFunc(maps.Keys(replacements), func(a, b place) int { return b.from - a.from }) {
		body, changed := bodies[at.function]
		if !changed {
			body = at.body
		}
		bodies[at.function] = body[:at.from] + replacements[at] + body[at.to:]
	}
	return bodies, nil
}
