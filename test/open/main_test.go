// Package open has the tests of single bugs that need real processes. They are behind the build tag "long".
// Each is marked with package known for as long as its bug is open.
package open

import (
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
