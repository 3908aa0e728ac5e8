// Package test checks Barge from outside, on networks of real processes.
// The slow tests are behind the build tag "long".
package test

import (
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
