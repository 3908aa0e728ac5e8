package main

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
)

// A node that finds the order as it starts says nothing for ten minutes, and may carry it out at any time in those.
func TestAnOrderToRecoverThatStillStandsIsNotReportedAsFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := home.Dir(t.TempDir())
		if err := dir.OrderRecovery(time.Now(), home.Recovery{}); err != nil {
			t.Fatal(err)
		}
		if taken, _, err := dir.TakeRecovery(time.Now()); !taken {
			t.Fatal("the order was not taken:", err)
		}
		if result, err := awaitRecovery(t.Context(), dir); !errors.Is(err, errOrderStands) {
			t.Errorf("got %q and the error %v", result, err)
		}
	})
}
