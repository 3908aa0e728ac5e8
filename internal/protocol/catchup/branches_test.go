package catchup

import (
	"testing"
	"time"
)

func TestAPeerWithGivenUpHeadersIsPassedOverAndNotBanned(t *testing.T) {
	kept, restored := newHistory(40, time.Hour, 1, 100), &server{name: "restored"}
	w := newWorld(t, kept, restored)
	w.HasBranches, restored.history = true, newHistory(40, time.Hour, 1, 101)
	w.Certified(kept.blocks[39].Certified)
	w.Trace(new(kept.blocks[39].Proof()))
	if w.run(time.Minute); restored.asked == 0 || restored.asked > 14 {
		t.Errorf("it was asked %d times in a minute", restored.asked)
	}
	w.wantBanned()
	restored.history = kept // Its operator has mended it.
	w.reach(40, 15*time.Second)
}
