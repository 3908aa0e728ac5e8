package catchup

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
)

// While it searches, a node answers 503 for the blocks that it has skipped.
func TestAKeepersSearchEndsThoughAContactStaysDown(t *testing.T) {
	bug := known.Open(t, 5036, "still searches")
	w := keeping(t)
	w.list(&server{name: "gone"})
	w.reach(oldTip, 5*time.Minute)
	w.run(time.Hour)
	if older := w.Progress().Older; older.Missing == 0 {
		t.Errorf("it has skipped nothing: %+v", older)
	} else if older.Search != "" {
		bug.Errorf("after an hour it still searches: %s", older.Search)
	}
}
