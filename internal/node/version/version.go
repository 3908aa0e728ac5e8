// Package version says which release this binary is.
package version

import (
	"runtime/debug"
	"sync"
)

// String returns the module's version: a release's tag, or for any other build from a checkout a pseudo-version that names the commit.
var String = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})
