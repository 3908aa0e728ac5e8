package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAHalfClosedConnectionIsCheckedSoonAndThenSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began, checks := &hangupWatch{}, time.Now(), 0
		if w.pause(); time.Since(began) > 50*time.Millisecond {
			t.Errorf("the first check came after %v", time.Since(began))
		}
		for ; time.Since(began) < time.Minute; checks++ {
			w.pause()
		}
		if checks > 60 {
			t.Errorf("%d checks in a minute", checks)
		}
	})
}
