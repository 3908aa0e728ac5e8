package wal

import (
	"bytes"
	"testing"
)

func TestOnlyACrashExcusesCopiesThatDiffer(t *testing.T) {
	for _, c := range []struct {
		a, b string
		want bool
	}{
		{"a b c", "a b c", true}, {"a b", "a b c", true}, {"x", "a b c", true},
		{"a", "a b c", false}, {"", "a b", false}, {"x y", "a b c", false},
	} {
		a, b := bytes.Fields([]byte(c.a)), bytes.Fields([]byte(c.b))
		if DifferByOneWrite(a, b) != c.want || DifferByOneWrite(b, a) != c.want {
			t.Errorf("%q and %q: want %t", c.a, c.b, c.want)
		}
	}
}
