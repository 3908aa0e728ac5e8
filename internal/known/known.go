// Package known marks the tests that show a bug which is still open. Such a test runs, and is expected to report the bug's symptom.
// docs/known-issues.md describes each bug, under the same number.
//
//	func TestASlowChainSendsNoClientAway(t *testing.T) {
//		bug := known.Open(t, 50, "sent away")
//		...
//		if err != nil {
//			bug.Errorf("the client was sent away: %v", err)
//		}
//	}
//
// Only what is reported to the mark, and says the symptom, is excused. Every other failure fails the test as usual.
// With BARGE_SHOW_BUGS=1 in the environment nothing is excused.
package known

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
)

const showBugs = "BARGE_SHOW_BUGS"

// Bug is a test whose Error and Errorf excuse one symptom.
type Bug struct {
	testing.TB
	number  int
	symptom string
	shown   atomic.Bool
}

// Open marks a test that shows its bug at every run. The test fails if it does not, so that a bug cannot stay on the list once it is fixed.
func Open(t testing.TB, number int, symptom string) *Bug {
	b := Sometimes(t, number, symptom)
	t.Cleanup(func() {
		if !b.shown.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("bug %d did not show. If it is fixed, take this mark away, and its line from docs/known-issues.md", number)
		}
	})
	return b
}

// Sometimes is Open for a test that depends on timing, and so may not show its bug.
func Sometimes(t testing.TB, number int, symptom string) *Bug {
	return &Bug{TB: t, number: number, symptom: symptom}
}

// Errorf logs the symptom, and fails the test for anything else.
func (b *Bug) Errorf(format string, args ...any) {
	b.Helper()
	message := fmt.Sprintf(format, args...)
	if !strings.Contains(message, b.symptom) || os.Getenv(showBugs) != "" {
		b.TB.Error(message)
		return
	}
	b.shown.Store(true)
	b.Logf("bug %d is open, as expected: %s", b.number, message)
}

// Error is [Bug.Errorf] without a format.
func (b *Bug) Error(args ...any) {
	b.Helper()
	b.Errorf("%s", fmt.Sprint(args...))
}

// Check reports an error, if there is one. Joined errors are judged one by one.
func (b *Bug) Check(err error) {
	b.Helper()
	if joined, ok := err.(interface{ Unwrap() []error }); ok && strings.Contains(err.Error(), "\n") {
		for _, one := range joined.Unwrap() {
			b.Check(one)
		}
	} else if err != nil {
		b.Error(err)
	}
}
