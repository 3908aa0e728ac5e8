package catchup

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAReplyMustProveItselfAndKeepToItsLimits(t *testing.T) {
	n := chaintest.New(1)
	headers := []*chain.Header{n.Header(n.Anchor(), "a")}
	for len(headers) <= maxHeaders {
		headers = append(headers, n.Header(headers[len(headers)-1].Anchor(), "a"))
	}
	blocksOf := func(headers []*chain.Header) (blocks []wire.Block) {
		for _, h := range headers {
			blocks = append(blocks, wire.Block{Proof: chain.Proof{Header: h, Certificate: n.Certificate(h, 0, chain.Precommit)}})
		}
		return blocks
	}
	// Blocks of one blob each, of which the first eleven are exactly a reply's bytes.
	var large []wire.Block
	for parent, left := n.Anchor(), replyBytes; len(large) < 12; parent = large[len(large)-1].Proof.Header.Anchor() {
		overhead := headerSize(1) + len(chain.Signature{})
		b := n.Block(parent, "a", chaintest.Blob(bytes.Repeat([]byte{1}, max(1, left/max(1, 11-len(large))-overhead))))
		large = append(large, wire.Block{Proof: b.Proof(), Blobs: b.Blobs()})
		left -= blockSize(large[len(large)-1])
	}
	forged, unlinked, skipping := blocksOf(headers[:1]), *headers[1], *headers[1]
	forged[0].Proof.Certificate.Signatures[0][0]++
	unlinked.Parent[0]++
	skipping.Height++
	for name, c := range map[string]struct {
		reply wire.SyncReply
		want  string
	}{
		"the most headers":    {wire.SyncReply{Headers: chaintest.Outlines(headers[:maxHeaders])}, ""},
		"a header too many":   {wire.SyncReply{Headers: chaintest.Outlines(headers)}, "too many heights"},
		"a block too many":    {wire.SyncReply{Blocks: blocksOf(headers[:maxBlocks+1])}, "too many heights"},
		"the most bytes":      {wire.SyncReply{Blocks: large[:11]}, ""},
		"a block after those": {wire.SyncReply{Blocks: large}, "too many bytes"},
		"a forged commit":     {wire.SyncReply{Blocks: forged}, "invalid signature"},
		"a broken link":       {wire.SyncReply{Headers: chaintest.Outlines([]*chain.Header{headers[0], &unlinked})}, "does not follow"},
		"a skipped height":    {wire.SyncReply{Headers: chaintest.Outlines([]*chain.Header{headers[0], &skipping})}, "stands where"},
	} {
		if err := Check(n.Charter, &c.reply).err; (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// They are all compared with the node's own chain, to find a fork.
func TestEveryCommitOfAReplyIsReported(t *testing.T) {
	n := chaintest.New(1)
	first := n.Block(n.Anchor(), "a")
	tip := n.Block(first.Header().Anchor(), "a")
	checked := Check(n.Charter, &wire.SyncReply{Blocks: []wire.Block{{Proof: first.Proof()}}, Tip: new(tip.Proof())})
	var commits []chain.Certified
	checked.Screen(func(c chain.Certified) bool { commits = append(commits, c); return true })
	if !slices.Equal(commits, []chain.Certified{first.Certified, tip.Certified}) || checked.count() != 1 {
		t.Errorf("it reports %d commits: %v", len(commits), checked.err)
	}
	if checked.Screen(func(chain.Certified) bool { return false }); checked.count() > 0 || !checked.tip.IsZero() {
		t.Error("it keeps commits that were refused")
	}
}
