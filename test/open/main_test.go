// Package open has the tests of open bugs that need real processes. They are behind the build tag "long".
// Each is marked with package known, and moves to the package test with its bug's fix.
package open

import (
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
