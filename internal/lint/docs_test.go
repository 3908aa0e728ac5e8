package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fencedCode  = regexp.MustCompile("(?s)```.*?```")
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`) // without a colon, so never a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	testName    = regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w*)")
	testFunc    = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Benchmark)\w*)`)
)

func TestDocumentsNameOnlyWhatExists(t *testing.T) {
	for _, problem := range danglingReferences(t, os.DirFS("../..")) {
		t.Error(problem)
	}
}

func TestDanglingReferencesAreNoticed(t *testing.T) {
	for text, want := range map[string]int{
		"[a](../b.md#its-second-part) [b](#title) [c](https://example.com/#x) `TestKept`": 0,
		"[a](b.md)":               1,
		"[a](../b.md#first-part)": 1,
		"`TestGone`":              1,
	} {
		got := danglingReferences(t, fstest.MapFS{
			"docs/a.md": {Data: []byte("# Title\n" + text)},
			"b.md":      {Data: []byte("## It's second `part`\n")},
			"b_test.go": {Data: []byte("func TestKept(t *testing.T) {}\n")},
		})
		if len(got) != want {
			t.Errorf("%s: found %q, want %d", text, got, want)
		}
	}
}

// danglingReferences lists the links in Markdown files that lead to no file or
// heading, and the tests that those files name and no package has. The journal
// tells of the past, so it may name a test that is gone, except as a bug's guard.
func danglingReferences(t *testing.T, repository fs.FS) (problems []string) {
	tests := map[string]bool{}
	for _, code := range filesEndingIn(t, repository, "_test.go") {
		for _, match := range testFunc.FindAllStringSubmatch(code, -1) {
			tests[match[1]] = true
		}
	}
	documents := filesEndingIn(t, repository, ".md")
	for name, text := range documents {
		isHistory := path.Dir(name) == "journal" && name != "journal/bugs.md"
		for _, match := range testName.FindAllStringSubmatch(text, -1) {
			if !tests[match[1]] && !isHistory {
				problems = append(problems, name+" names the unknown test "+match[1])
			}
		}
		for _, match := range link.FindAllStringSubmatch(fencedCode.ReplaceAllString(text, ""), -1) {
			target, anchor := name, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				problems = append(problems, name+" links to the missing file "+target)
			} else if anchor != "" && !slices.Contains(anchors(documents[target]), anchor) {
				problems = append(problems, name+" links to the missing heading "+target+"#"+anchor)
			}
		}
	}
	return problems
}

// anchors returns the names that GitHub gives to a document's headings.
func anchors(document string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(fencedCode.ReplaceAllString(document, ""), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

// filesEndingIn returns the text of such files by their names. It leaves out hidden folders.
func filesEndingIn(t *testing.T, repository fs.FS, suffix string) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case !strings.HasSuffix(name, suffix):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
