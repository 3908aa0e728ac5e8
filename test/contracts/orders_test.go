package contracts

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// The first order gives up a charter, the second keeps it after all, and the third returns to the first one's branch.
func TestAnOrderThatReturnsToABranchVoidsWhatThatBranchGaveUp(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	at := func(by *chaintest.Network, era chain.Era, height uint64) chain.BlobProof {
		inEra := *by
		inEra.Era = era
		return inEra.BlobProof(by.Header(by.AnchorAt(height-1), "a", blob), 0)
	}
	orders := []chain.Order{1: {Era: 1, Height: 5}, {Era: 2, Height: 100}, {Era: 3, Height: 40, Branch: 1}}
	other := chaintest.New(4, chaintest.WithBLSKeys)
	_, voided := other.Amend(other.AnchorAt(10), replaceAll("a"))
	for _, eras := range [][]int{{1, 2, 3}, {2, 1, 3}, {2, 3, 1}} {
		v, ref := deployVerifier(t, n.Genesis), blob.Ref("a")
		for _, era := range eras {
			if v.expect("an order", nil, "obey", n.SignOrder(n.OperatorKey, orders[era]).Append(nil)); era == 2 {
				v.expect("the charter", nil, "handOver", handover(other, voided.Charter))
			}
		}
		v.expectVerdict(fmt.Sprint(eras, " a block that all keep"), valid, ref, at(n, 0, 5))
		v.expectVerdict(fmt.Sprint(eras, " one that only the second keeps"), invalid, ref, at(n, 0, 6))
		v.expectVerdict(fmt.Sprint(eras, " one of the first's branch"), valid, ref, at(n, 1, 40))
		v.expectVerdict(fmt.Sprint(eras, " one of the second's"), invalid, ref, at(voided, 2, 101))
		v.expectVerdict(fmt.Sprint(eras, " a true one beyond the voided charter's start"), valid, ref, at(n, 3, 200))
		v.expectVerdict(fmt.Sprint(eras, " one that the voided charter's keys have forged"), unknown, ref, at(voided, 3, 200))
	}
}

func TestAnOrderThatReturnsToABranchVoidsTheStartToo(t *testing.T) {
	t.Parallel()
	n, blob := chaintest.New(4, chaintest.WithBLSKeys), chaintest.Blob([]byte("blob"))
	_, voided := n.Amend(n.AnchorAt(10), replaceAll("a"))
	voided.Era = 3
	forged := voided.BlobProof(voided.Header(voided.AnchorAt(199), "a", blob), 0)
	orders := []chain.Order{1: {Era: 1, Height: 5}, {Era: 2, Height: 100}, {Era: 3, Height: 40, Branch: 1}}
	for _, eras := range [][]int{{2, 1, 3}, {2, 3, 1}} {
		v := deployLate(t, voided.Charter, 0, voided.From)
		for _, era := range eras {
			v.expect("an order", nil, "obey", n.SignOrder(n.OperatorKey, orders[era]).Append(nil))
		}
		v.expectVerdict(fmt.Sprint(eras, " a block that the voided charter's keys have forged"), unknown, blob.Ref("a"), forged)
	}
}
