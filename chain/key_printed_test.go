package chain_test

import (
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func TestAPrintedKeyReadsBackAndNoMistypedOneDoes(t *testing.T) {
	const hex = "03a107bff3ce10be1d70dd18e74bc09967e4d6309ba50d5f1ddc8664125531b8"
	const printed = "bargepub_" + hex + "56475aa7"
	for text, wantBare := range map[string]bool{printed: false, " " + strings.ToUpper(printed) + "\n": false, hex: true, "0x" + hex: true} {
		if key, isBare, err := chain.ParsePublicKey([]byte(text)); err != nil || isBare != wantBare || key.Printed() != printed {
			t.Errorf("%q gives %s, %t, %v", text, key.Printed(), isBare, err)
		}
	}
	for i := range printed {
		other := "0"
		if printed[i] == '0' {
			other = "1"
		}
		for _, text := range []string{printed[:i], printed[:i] + other + printed[i+1:]} {
			if err := new(chain.PublicKey).UnmarshalText([]byte(text)); err == nil || strings.Contains(err.Error(), hex[:16]) {
				t.Errorf("%q gives %v", text, err)
			}
		}
	}
}
