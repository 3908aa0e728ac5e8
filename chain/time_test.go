package chain_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestADurationMayBeginWithDays(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"18d": 432 * time.Hour, "1.5d": 36 * time.Hour, "1d12h30m": 36*time.Hour + 30*time.Minute, "106751d23h": (106751*24 + 23) * time.Hour,
		"432h0m0s": 432 * time.Hour, "500ms": 500 * time.Millisecond, "-1s": -time.Second, "0": 0, "0d": 0,
	} {
		var got chain.Duration
		if err := got.UnmarshalText([]byte(text)); err != nil || got.Duration != want {
			t.Errorf("%s: got %v, %v, want %v", text, got, err, want)
		}
	}
	for _, text := range []string{"", "d", ".d", "18", "1d12", "1d1d", "1h1d", "-1d", "1d-1h", "18 days", "106752d", "106751d24h", "9999999d"} {
		if got, err := chain.ParseDuration(text); err == nil {
			t.Errorf("%q was read as %v", text, got)
		}
	}
}
