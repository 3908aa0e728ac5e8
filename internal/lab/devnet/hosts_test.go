package devnet_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
)

func TestAHostsFileIsReadHoweverItWasSaved(t *testing.T) {
	read := func(saved string) ([]devnet.Host, error) {
		path := filepath.Join(t.TempDir(), "hosts")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		return devnet.ReadHosts(path)
	}
	for _, saved := range []string{
		"\ufeff192.0.2.1 europe\r\n::1 tokyo",
		"192.0.2.1, europe\r[::1]\ttokyo\r",
		"Host;Region\n\"192.0.2.1\";\"europe\"\n;\n::1;tokyo;\n",
	} {
		if got, err := read(saved); !slices.Equal(got, []devnet.Host{{Name: "192.0.2.1", Region: "europe"}, {Name: "::1", Region: "tokyo"}}) {
			t.Errorf("%q is read as %v, %v", saved, got, err)
		}
	}
	for _, line := range []string{"192.0.2.1:7000 europe", "root@192.0.2.1 europe", "192.0.2.0/24 europe"} {
		if _, err := read("a b\n" + line); err == nil || !strings.Contains(err.Error(), "hosts:2: ") {
			t.Errorf("%q: %v", line, err)
		}
	}
}
