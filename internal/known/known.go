// Package known marks the tests that show a bug which is still open. Such a test runs, and is expected to fail.
// docs/known-issues.md describes each bug, under the same number.
//
// A failure cannot be taken back, so the test runs once more in a process of its own, and this one judges how that ended:
//
//	func TestASlowChainSendsNoClientAway(t *testing.T) {
//		if known.Open(t, 50, "sent away") {
//			return
//		}
//
// With BARGE_SHOW_BUGS=1 in the environment the marks have no effect, and the tests fail as any other would.
package known

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const showBugs = "BARGE_SHOW_BUGS"

// Open runs a deterministic test apart, and fails unless that fails, so that a bug cannot stay on the list once it is fixed.
// The failure must say symptom, so that the mark excuses no other. It reports whether it has run the test. The test must then return.
func Open(t *testing.T, bug int, symptom string) (judged bool) {
	t.Helper()
	return judge(t, bug, symptom, t.Errorf)
}

// Sometimes is Open for a test that depends on timing. It only reports whether the bug showed.
func Sometimes(t *testing.T, bug int, symptom string) (judged bool) {
	t.Helper()
	return judge(t, bug, symptom, t.Logf)
}

func judge(t *testing.T, bug int, symptom string, passed func(format string, args ...any)) bool {
	t.Helper()
	if os.Getenv(showBugs) != "" {
		return false
	}
	if testing.Short() {
		t.Skip("runs in a process of its own")
	}
	output := runApart(t)
	switch ended := func(verdict string) bool {
		return strings.Contains(output, fmt.Sprintf("--- %s: %s (", verdict, t.Name()))
	}; {
	case strings.Contains(output, "\npanic: ") || strings.Contains(output, "WARNING: DATA RACE"):
		t.Errorf("the test of bug %d broke down, which shows nothing:\n%s", bug, output)
	case ended("FAIL") && !strings.Contains(output, symptom):
		t.Errorf("the test of bug %d failed without saying %q:\n%s", bug, symptom, output)
	case ended("FAIL"):
		t.Logf("bug %d is open, as expected:\n%s", bug, quoted(output))
	case ended("PASS"):
		passed("bug %d did not show. If it is fixed, take this mark away, and its line from docs/known-issues.md", bug)
	default:
		t.Errorf("the test of bug %d neither passed nor failed:\n%s", bug, output)
	}
	return true
}

// runApart runs only this test, in a new process with the marks turned off, and returns what that printed.
func runApart(t *testing.T) string {
	t.Helper()
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	cmd := exec.CommandContext(t.Context(), program, "-test.v", "-test.run", strings.Join(pattern, "/"), "-test.timeout", flag.Lookup("test.timeout").Value.String())
	cmd.Env = append(os.Environ(), showBugs+"=1")
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return string(output)
}

// quoted keeps an expected failure from being read as one of this run.
func quoted(output string) string {
	return "| " + strings.ReplaceAll(strings.ReplaceAll(strings.TrimSpace(output), "FAIL", "shown"), "\n", "\n| ")
}
