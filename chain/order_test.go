package chain_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAnOrdersSignatureCoversEachOfItsBytesAndItsChain(t *testing.T) {
	n := chaintest.New(4)
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: 3, Hash: chain.Hash{4}, Earliest: 2, Ancestry: chain.Hash{5}, Branch: 6})
	data, zeros := order.Append(nil), strings.Repeat("00", 31)
	if claim := "0000000000000001" + "0000000000000003" + "04" + zeros + "0000000000000002" + "05" + zeros + "0000000000000006"; hex.EncodeToString(data) != claim+hex.EncodeToString(order.Signature[:]) {
		t.Errorf("its encoding is %x", data)
	}
	if decoded, err := chain.DecodeOrder(data); decoded != order || err != nil || n.VerifyOrder(order) != nil {
		t.Fatalf("it comes back as %+v: %v", decoded, err)
	}
	for i := range data {
		data[i]++
		if changed, _ := chain.DecodeOrder(data); n.VerifyOrder(changed) == nil {
			t.Errorf("it stands with byte %d changed", i)
		}
		data[i]--
	}
	if chaintest.New(5).VerifyOrder(order) == nil {
		t.Error("it stands on another chain of the same operator")
	}
}

func TestAnOrderWhoseFieldsDoNotFitIsRefused(t *testing.T) {
	n := chaintest.New(4)
	for _, o := range []chain.Order{{Hash: n.Hash()}, {Era: 1, Hash: chain.Hash{1}}, {Era: 1, Height: 1, Hash: n.Hash()}, {Era: 1, Height: 1, Hash: chain.Hash{1}, Earliest: 2}} {
		if n.VerifyOrder(n.SignOrder(n.OperatorKey, o)) == nil {
			t.Errorf("%+v stands", o)
		}
	}
}
