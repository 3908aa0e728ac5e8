package lint

import (
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	journalState = regexp.MustCompile(`(?m)^- \*\*Bug:\*\* (\d+)\n- \*\*State:\*\* (fixed|partly fixed|open)$`)
	knownIssue   = regexp.MustCompile(`(?m)^\| \[(\d+)\]\(\.\./journal/bugs/`)
	knownMark    = regexp.MustCompile(`\bknown\.(?:Open|Sometimes)\([\w.]+, (\d+),`)
)

func TestEveryOpenBugIsInTheJournalTheReadmeAndATest(t *testing.T) {
	repository := os.DirFS("../..")
	documents, open := filesEndingIn(t, repository, ".md"), map[string]bool{}
	for name, text := range documents {
		if path.Dir(name) != "journal/bugs" || path.Base(name) == "README.md" {
			continue
		}
		match := journalState.FindStringSubmatch(text)
		if match == nil {
			t.Errorf("%s gives no number and state", name)
			continue
		}
		if match[2] != "fixed" {
			open[match[1]] = true
		}
		if row := regexp.QuoteMeta("| ["+match[1]+"]("+path.Base(name)+") |") + `.*\| ` + match[2] + ` \|`; !regexp.MustCompile(row).MatchString(documents["journal/bugs/README.md"]) {
			t.Errorf("the index does not list %s as %s", name, match[2])
		}
	}
	want := slices.Sorted(maps.Keys(open))
	tests := strings.Join(slices.Collect(maps.Values(filesEndingIn(t, repository, "_test.go"))), "\n")
	for what, got := range map[string][]string{"the known issues are": numbers(knownIssue, documents["docs/known-issues.md"]), "tests are marked for": numbers(knownMark, tests)} {
		if !slices.Equal(got, want) {
			t.Errorf("the journal's open bugs are %v, and %s %v", want, what, got)
		}
	}
}

// numbers returns what a pattern captures in a text, sorted and without repeats.
func numbers(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}
