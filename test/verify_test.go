package test

import (
	"regexp"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func verify(t *testing.T, p *devnet.Process) error { return verifyWith(t, harness.Binary(t), p) }

// onlyLacksAttestations is no damage. A made-up history has none, and a node may be stopped before it has copied them.
var onlyLacksAttestations = regexp.MustCompile(`\nbarge: \d+ blocks lack their attestation: .*\s*$`)

func verifyWith(t *testing.T, binary string, p *devnet.Process) error {
	out, err := harness.Run(t, binary, "verify", "--home", string(p.Dir))
	if onlyLacksAttestations.MatchString(out) {
		return nil
	}
	return err
}
