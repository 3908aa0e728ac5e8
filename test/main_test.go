// Package test checks Barge from outside, on networks of real processes.
// The slow tests are behind the build tag "long".
package test

import (
	"log"
	"os"
	"strings"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

func TestMain(m *testing.M) {
	if settings := os.Getenv(rivalEnv); settings != "" {
		log.Fatal(appendForEver(strings.Split(settings, ",")))
	}
	harness.Main(m)
}
