package contracts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func proofIn(n chaintest.Network, era chain.Era, height uint64) chain.BlobProof {
	n.Era = era
	return n.BlobProof(n.Header(n.AnchorAt(height-1), "a", treeBlob), 0)
}

func TestAnEarlierEraThanTheVerifiersFirstCountsOnlyWhileAnOrderReturnsToIt(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	v, ref := deployLate(t, n.Charter, 2, 6), treeBlob.Ref("a")
	obey := func(want any, o chain.Order) {
		t.Helper()
		v.expect(fmt.Sprint("order ", o.Era), want, "obey", n.SignOrder(n.OperatorKey, o).Append(nil))
	}
	obey("OrderIsKnown", chain.Order{Era: 1, Height: 20})
	obey(nil, chain.Order{Era: 3, Height: 50, Branch: 2})
	v.expectVerdict("what the first era's order gave up", invalid, ref, proofIn(*n, 1, 30))

	obey(nil, chain.Order{Era: 4, Height: 40, Branch: 1})
	obey(nil, chain.Order{Era: 1, Height: 20})
	v.expectVerdict("what has been brought back", valid, ref, proofIn(*n, 1, 30))
	v.expectVerdict("its ancestor", valid, ref, proofIn(*n, 0, 20))
	v.expectVerdict("what that branch had given up", invalid, ref, proofIn(*n, 0, 21))
	v.expectVerdict("the first era", invalid, ref, proofIn(*n, 2, 30))

	obey(nil, chain.Order{Era: 5, Height: 50, Branch: 2})
	v.expectVerdict("what is given up again", invalid, ref, proofIn(*n, 0, 20))
	v.expectVerdict("the first era again", valid, ref, proofIn(*n, 2, 30))
}

func TestTheVerifierTakesTheHeadersThatTheCommandPrints(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 1, 50*time.Millisecond)
	r.deploy()
	r.WaitBlocks(130, r.All...)
	r.Must(r.Followers[0].Stop())
	r.verifier.expect("the order", nil, "obey", unhex(must(harness.Barge(t, "contract", "order", r.rollBackTo(r.Followers[0])))))
	lines := strings.Fields(r.barge("contract", "trace", "1"))
	r.verifier.expect("the second line first", "NotKept", "trace", unhex(lines[1]))
	for _, line := range lines {
		r.verifier.expect("in turn", nil, "trace", unhex(line))
		t.Log("trace:", r.verifier.gas)
	}
}

func TestTheCommandTracesAnUnsignedOrder(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 0, 50*time.Millisecond)
	r.deploy()
	r.WaitBlocks(2, r.All...)
	order := r.orderAll()
	r.era = r.Status(r.node).Order.Era
	signed := must(harness.Barge(t, "contract", "order", order, "--operator-key", r.operator(), "--genesis", r.GenesisFile()))
	r.verifier.expect("the order", nil, "obey", unhex(signed))
	for line := range strings.FieldsSeq(r.barge("contract", "trace", "1")) {
		r.verifier.expect("its headers", nil, "trace", unhex(line))
	}
}

// Nodes keep the headers for good, so a verifier that is updated late can still be told. See bug 12103.
func TestTheCommandTracesAnOrderWhoseBlockHasExpired(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0), func(o *devnet.Options) { o.BlockInterval, o.Retention = 50*time.Millisecond, 3*time.Second })
	r := &rollup{Network: n, t: t, node: n.Validators[0]}
	r.WaitBlocks(2, r.All...)
	r.orderAll()
	r.era = r.Status(r.node).Order.Era
	kept := r.Status(r.node).Order.Height
	r.Eventually("the order's block has expired", func() error {
		if _, err := harness.Client(r.node).Block(r.Context(), kept); !errors.Is(err, client.ErrExpired) {
			return fmt.Errorf("reading it gives %v", err)
		}
		return nil
	})
	// The first line has the era, the order's height, and the length of its block's header.
	first := unhex(strings.Fields(r.barge("contract", "trace", "1"))[0])
	if height := binary.BigEndian.Uint64(first[8:]); height != kept || len(first) <= 20 {
		t.Errorf("the trace has %d bytes, and begins at %d in place of %d", len(first), height, kept)
	}
}

// Its caller has seen a block of the new era, but nobody has given it the order.
func TestTheVerifierRefusesAGivenUpBlockBeforeItGetsTheOrder(t *testing.T) {
	t.Parallel()
	bug, n := known.Open(t, 5016, "was given up"), chaintest.New(1, chaintest.WithBLSKeys)
	v, lost := deployVerifier(t, n.Genesis), proofIn(*n, 0, 11)
	n.Obey(chain.Order{Era: 1, Height: 10})
	v.expectVerdict("the new branch", unknown, treeBlob.Ref("a"), proofIn(*n, 1, 11))
	if v.try("verify", refOf(treeBlob.Ref("a")), lost.Height, lost.Append(nil)) == true {
		bug.Error("it accepts a block that was given up")
	}
}

func TestTheVerifierAcceptsNoOlderBlockOnceItKnowsThatItLacksAnOrder(t *testing.T) {
	t.Parallel()
	first, second := chain.Order{Era: 1, Height: 10}, chain.Order{Era: 2, Height: 50, Branch: 1}
	for method, argument := range map[string]func(*chaintest.Network) []byte{
		"obey":     func(n *chaintest.Network) []byte { return n.SignOrder(n.OperatorKey, second).Append(nil) },
		"handOver": func(n *chaintest.Network) []byte { return appoint(n, 1, 20, chaintest.Key("heir")) },
		"showEra":  func(n *chaintest.Network) []byte { return proofIn(*n, 1, 11).Append(nil) },
	} {
		n, ref := chaintest.New(1, chaintest.WithBLSKeys), treeBlob.Ref("a")
		v, kept, lost := deployVerifier(t, n.Genesis), proofIn(*n, 0, 10), proofIn(*n, 0, 11)
		v.expect("a sign of the era", nil, method, argument(n))
		v.expectVerdict("after "+method, lacksOrder, ref, lost)
		obeyAll(v, n, first)
		v.expectVerdict("with the order", invalid, ref, lost)
		v.expectVerdict("with the order", valid, ref, kept)
	}
}

func TestOnlyTheNewestQuorumSuspendsTheVerifier(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	v, old, byRetired := deployVerifier(t, n.Genesis), proofIn(*n, 0, 1), proofIn(*n, 1, 1)
	_, next := n.Amend(n.AnchorAt(10), replaceAll("a"))
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
	forged := proofIn(*next, 0, 100)
	forged.Era++
	v.expect("a forgery", "NotAttested", "showEra", forged.Append(nil))
	v.expect("retired keys", nil, "showEra", byRetired.Append(nil))
	v.expectVerdict("afterwards", valid, treeBlob.Ref("a"), old)
}

func TestAnOrderThatEveryNodeRefusesVoidsNothingInTheVerifier(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys, func(p *chain.Params) { p.Retention = p.BlockInterval })
	v, old, restored := deployVerifier(t, n.Genesis), proofIn(*n, 0, 1), proofIn(*n, 3, 1)
	rivals := []*chain.Header{n.Header(n.AnchorAt(63), "a", treeBlob)}
	rivals = append(rivals, n.Header(rivals[0].Anchor(), "a", treeBlob))
	blocks, next := n.Amend(n.Anchor(), func(*chain.Motion) {})
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
	for tip := blocks[len(blocks)-1]; next.LastExpiry().IsZero(); v.evm.Time += uint64(n.BlockInterval.Seconds()) {
		tip = next.Block(tip.Header().Anchor(), "")
	}
	signed := func(o chain.Order) []byte { return n.SignOrder(n.OperatorKey, o).Append(nil) }
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: 3, Hash: n.Genesis.Hash()})
	if n.VerifyOrder(order) == nil {
		t.Fatal("nodes take the order")
	}
	v.expect("the order", "OrderTooDeep", "obey", order.Append(nil))
	v.expect("one that gives up the charter's last block", "OrderTooDeep", "obey", signed(chain.Order{Era: 2, Height: 63}))
	v.expect("one that names a rival of it", "OrderTooDeep", "obey", signed(chain.Order{Era: 2, Height: 64, Hash: rivals[0].Hash()}))
	v.expect("one that keeps it", nil, "obey", signed(chain.Order{Era: 2, Height: 65, Hash: rivals[1].Hash()}))
	v.expect("made-up headers below that", "OrderTooDeep", "trace", traceOf(2, rivals[1]))
	v.expectVerdict("a block of the expired charter", valid, treeBlob.Ref("a"), old)

	v.expect("a block after another order of that number", nil, "showEra", proofIn(*next, 3, 100).Append(nil))
	v.expect("the order again", "OrderTooDeep", "obey", order.Append(nil))
	v.expect("one of the expired charter", nil, "showEra", restored.Append(nil))
	v.expect("that charter's word for another order", nil, "endorse", n.Endorse(chain.Order{Era: 3, Height: 64}).ForContract())
	v.expect("the order once more", "OrderTooDeep", "obey", order.Append(nil))
	v.expect("validators that have lost all later blocks", nil, "endorse", n.Endorse(order).ForContract())
	v.expect("the order that they have taken", nil, "obey", order.Append(nil))
	v.expectVerdict("what it gives up", invalid, treeBlob.Ref("a"), old)
}

func TestAnEndorsementLetsNoOrderGoFurtherBackThanItsCharter(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	old := proofIn(*n, 0, 5)
	_, second := n.Amend(n.AnchorAt(10), replaceAll("a"))
	_, third := second.Amend(second.AnchorAt(200), replaceAll("b"))
	for what, by := range map[string]*chaintest.Network{"the newest charter": third, "one whose successor is void": second} {
		v, lowest := deployVerifier(t, n.Genesis), by.From-chain.CharterDelay
		v.expect(what, nil, "handOver", handover(n, second.Charter))
		v.expect(what, nil, "handOver", handover(second, third.Charter))
		v.evm.Time += uint64(n.Retention.Seconds()) + 1
		keeping := func(height uint64) []byte {
			order := chain.Order{Era: 1, Height: height}
			v.expect(what, nil, "endorse", by.Endorse(order).ForContract())
			return n.SignOrder(n.OperatorKey, order).Append(nil)
		}
		v.expect(what, "OrderTooDeep", "obey", keeping(0))
		v.expect(what, "OrderTooDeep", "obey", keeping(lowest-1))
		v.expect(what, nil, "obey", keeping(lowest))
		v.expectVerdict(what, valid, treeBlob.Ref("a"), old)
	}
}

func TestAHarmlessOrderOpensNoBlockOfAnExpiredCharterToTheOperator(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	blocks, next := n.Amend(n.AnchorAt(10), replaceAll("a"))
	v, last := deployVerifier(t, n.Genesis), n.BlobProof(n.Header(blocks[5].Header().Anchor(), "a", treeBlob), 0)
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
	v.expectVerdict("one of the charter's last blocks", valid, treeBlob.Ref("a"), last)
	v.evm.Time += uint64(n.Retention.Seconds()) + 1
	v.expect("a block after the harmless order", nil, "showEra", proofIn(*next, 1, 400).Append(nil))
	v.expect("its endorsement", nil, "endorse", next.Endorse(chain.Order{Era: 1, Height: 300}).ForContract())
	v.expect("another order of that number", "OrderTooDeep", "obey", n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: last.Height - 1}).Append(nil))

	madeUp := []*chain.Header{n.Header(n.AnchorAt(last.Height), "b", treeBlob)}
	for top := madeUp[0]; top.Height < next.From; madeUp = slices.Insert(madeUp, 0, top) {
		top = n.Header(top.Anchor(), "b", treeBlob)
	}
	v.expect("one that keeps the charter", nil, "obey", n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: next.From, Hash: madeUp[0].Hash()}).Append(nil))
	v.expect("headers that lead to a rival of the block", "OrderTooDeep", "trace", traceOf(1, madeUp...))
	v.expectVerdict("afterwards", valid, treeBlob.Ref("a"), last)
}

// A harmless order has come while a charter was pending, and nobody has given it to the verifier.
func TestAPendingCharterLimitsAnOrderHoweverItWasHandedOver(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	old := proofIn(*n, 0, 5)
	blocks, next := n.Amend(n.AnchorAt(10), replaceAll("a"))
	inEra := *n
	inEra.Era = 1
	pending := inEra.Attest(inEra.Header(blocks[5].Header().Anchor(), "a", treeBlob)).Append(nil)
	keeping := func(height uint64) []byte {
		return n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: height}).Append(nil)
	}
	for what, calls := range map[string]func(*contract){
		"after the era was shown": func(v *contract) {
			v.expect("the era", nil, "showEra", pending)
			v.expect("the announcement", nil, "handOver", handover(n, next.Charter))
		},
		"by a block of the era": func(v *contract) {
			v.expect("a later block", nil, "handOver", slices.Concat(pending, next.Roll()))
		},
	} {
		v := deployVerifier(t, n.Genesis)
		calls(v)
		v.evm.Time += uint64(n.Retention.Seconds()) + 1
		v.expect(what, "OrderTooDeep", "obey", keeping(0))
		v.expect(what, "OrderTooDeep", "obey", keeping(next.From-chain.CharterDelay-1))
		v.expect(what, "OrderTooDeep", "obey", keeping(blocks[5].Header().Height))
		v.expect(what, nil, "endorse", next.Endorse(chain.Order{Era: 1, Height: blocks[5].Header().Height}).ForContract())
		v.expect(what, nil, "obey", keeping(blocks[5].Header().Height))
		v.expectVerdict(what, valid, treeBlob.Ref("a"), old)
	}
}

func TestAnEndorsementLetsAnOrderReturnToTheCharterBeforeThatOfItsEra(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	v := deployVerifier(t, n.Genesis)
	n.Era = 1
	blocks, next := n.Amend(n.AnchorAt(10), replaceAll("a"))
	v.expect("a later block", nil, "handOver", append(n.Attest(blocks[5].Header()).Append(nil), next.Roll()...))
	v.evm.Time += uint64(n.Retention.Seconds()) + 1
	v.expect("the endorsement", nil, "endorse", n.Endorse(chain.Order{Era: 1, Height: 3}).ForContract())
	v.expect("the order", nil, "obey", n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: 3}).Append(nil))
}

func TestAForkIsTracedBelowAnExpiredChartersAnnouncement(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	fork := n.AnchorAt(10)
	kept, lost := n.Header(fork, "a", treeBlob), n.Header(fork, "b", treeBlob)
	blocks, next := n.Amend(kept.Anchor(), replaceAll("a"))
	headers := []*chain.Header{kept}
	for _, block := range blocks {
		headers = append(headers, block.Header())
	}
	slices.Reverse(headers)
	v := deployVerifier(t, n.Genesis)
	v.expect("a hand-over", nil, "handOver", handover(n, next.Charter))
	order := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: headers[0].Height, Hash: headers[0].Hash()})
	v.expect("the order", nil, "obey", order.Append(nil))
	v.evm.Time += uint64(n.Retention.Seconds()) + 1
	v.expect("its endorsement", nil, "endorse", next.Endorse(order).ForContract())
	for some := range slices.Chunk(headers, 13) {
		v.expect("the true headers", nil, "trace", traceOf(1, some...))
	}
	v.expectVerdict("the kept branch", valid, treeBlob.Ref("a"), n.BlobProof(kept, 0))
	v.expectVerdict("the other", invalid, treeBlob.Ref("b"), n.BlobProof(lost, 0))
}

func TestTheVerifierTakesACharterOf236Validators(t *testing.T) {
	t.Parallel()
	bug, n := known.Open(t, 6107, "cannot hold"), chaintest.New(1, chaintest.WithBLSKeys)
	v, roll := deployVerifier(t, n.Genesis), chaintest.New(236, chaintest.WithBLSKeys).Roll()
	claim := proofIn(*n, 0, 1).Claim
	claim.NextRoll = chain.Sum(roll)
	if refusal := v.try("handOver", append(n.SignClaim(claim, first(1)).Append(nil), roll...)); refusal != nil {
		bug.Errorf("it cannot hold the roll: %v", refusal)
	}
}

func TestOneStaleNodeDeniesNoHandover(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 0, 50*time.Millisecond)
	genesis := filepath.Join(t.TempDir(), "genesis.json") // It has no checkpoint beside it.
	r.Must(os.WriteFile(genesis, must(os.ReadFile(r.GenesisFile())), 0o644))
	r.amend("--set", "max_blobs=8", "--operator-key", r.operator())
	stale := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) // It has no links.
	defer stale.Close()
	slow := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
		time.Sleep(700 * time.Millisecond)
		request.SetURL(must(url.Parse(r.node.API)))
	}})
	defer slow.Close()
	got, err := harness.Barge(t, "contract", "handover", "1", "--node", stale.URL, "--node", slow.URL, "--genesis", genesis, "--timeout", "90s")
	if err != nil || got != r.barge("contract", "handover", "1") {
		t.Errorf("the command prints %.300s: %v", got, err)
	}
}

// orderAll gives every validator an order that keeps all blocks, and returns its file.
func (r *rollup) orderAll(flags ...string) string {
	r.Must(r.Validators.Stop())
	order := r.node.Dir.Path(home.OrderFile)
	args := append([]string{"order", "--output", order}, flags...)
	for _, p := range r.Validators {
		args = append(args, "--home", string(p.Dir))
	}
	must(harness.Barge(r.t, args...))
	for _, p := range r.Validators[1:] {
		r.Must(os.WriteFile(p.Dir.Path(home.OrderFile), must(os.ReadFile(order)), 0o600))
	}
	r.Start(r.All...)
	r.WaitReady(r.All...)
	return order
}

// A verifier judges no block from before an order that it lacks.
func TestAnUnsignedOrderCanStillBeHadAfterTheNext(t *testing.T) {
	t.Parallel()
	r := withKeepers(t, 0, 50*time.Millisecond)
	r.deploy()
	kept := r.save()
	r.orderAll()
	r.WaitBlocks(2, r.All...)
	file := r.orderAll("--operator-key", r.operator())
	r.verifier.expect("the second order", nil, "obey", unhex(must(harness.Barge(t, "contract", "order", file))))
	kept("without the first", false)

	first := r.node.Dir.Path(fmt.Sprintf("order-%d.json", r.Status(r.node).Order.Branch))
	signed, err := harness.Barge(t, "contract", "order", first, "--operator-key", r.operator(), "--genesis", r.GenesisFile())
	r.Must(err)
	r.verifier.expect("the first order", nil, "obey", unhex(signed))
	kept("with both", true)
}
