package lint

import (
	"go/version"
	"os"
	"regexp"
	"testing"
)

// In earlier releases, TLS key updates from any member deadlock a connection (CVE-2026-32283) or never end (CVE-2026-56862).
// One goroutine writes for all sessions, so the first makes a node mute for good.
func TestNoModuleAllowsAGoWithKnownHolesInTLS(t *testing.T) {
	const least = "go1.26.8"
	for name, text := range filesEndingIn(t, os.DirFS("../.."), "go.mod") {
		if allowed := "go" + regexp.MustCompile(`(?m)^go (\S+)`).FindStringSubmatch(text)[1]; version.Compare(allowed, least) < 0 {
			t.Errorf("%s allows %s", name, allowed)
		}
	}
}
