package text_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/barge-chain/barge/internal/text"
)

func TestReadFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for saved, want := range map[string]string{
		"": "", "a": "a", "aé\n": "aé\n", "\xef\xbb\xbfaé\n": "aé\n",
		"\xff\xfea\x00\xe9\x00\n\x00": "aé\n", "\xfe\xff\x00a\x00\xe9\x00\n": "aé\n",
	} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := text.ReadFile(path); string(got) != want || err != nil {
			t.Errorf("%q is read as %q, %v", saved, got, err)
		}
	}
}

func TestTidy(t *testing.T) {
	for _, pasted := range []string{"a.b", " a.b\r\n", `"a.b"`, "'a.b'\n", "“a.b”", "`a.b`", "\ufeffa.b\u200b", "\u00a0a.b\t"} {
		if got := text.Tidy(pasted); got != "a.b" {
			t.Errorf("%q is read as %q", pasted, got)
		}
	}
	if got := text.List("a, b,", "\"c\"\nd", ""); !slices.Equal(got, []string{"a", "b", "c", "d"}) {
		t.Errorf("the list is %q", got)
	}
}
