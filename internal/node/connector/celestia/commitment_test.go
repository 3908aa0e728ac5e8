package celestia

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func commitmentOf(b blob, step int) chain.Hash {
	c := newCommitter(b.label, len(b.Data))
	for part := range slices.Chunk(b.Data, step) {
		c.write(part)
	}
	return c.sum()
}

func TestTheCommitmentOfOneShareIsCelestias(t *testing.T) {
	id, _ := hex.DecodeString("42690c204d39600fddd3")
	sum := commitmentOf(blob{label{Namespace: append(make([]byte, 19), id...)}, []byte("gm")}, 1)
	if got := base64.StdEncoding.EncodeToString(sum[:]); got != "IXg+08HV5RsPF3Lle8PH+B2TUGsGUsBiseflxh6wB5E=" {
		t.Errorf("it is %s", got)
	}
}

func TestACommitmentIsOverSubtreesOfTheRightSizes(t *testing.T) {
	const first, other = 478, 482
	repeat := func(count, shares int, rest ...int) []int {
		return append(slices.Repeat([]int{shares}, count), rest...)
	}
	for _, c := range []struct {
		version, size int
		subtrees      []int
	}{
		{0, first, repeat(1, 1)},
		{0, first + 1, repeat(2, 1)},
		{1, first - signerSize, repeat(1, 1)},
		{1, first - signerSize + 1, repeat(2, 1)},
		{0, first + 63*other, repeat(64, 1)},
		{0, first + 63*other + 1, repeat(32, 2, 1)},
		{1, first + 129*other, repeat(32, 4, 2, 1)},
		{0, first + 8192*other, repeat(64, 128, 1)},
	} {
		b := blob{label{Namespace: make([]byte, namespaceSize), ShareVersion: uint8(c.version), Signer: make([]byte, c.version*signerSize)}, make([]byte, c.size)}
		for _, field := range [][]byte{b.Namespace, b.Signer, b.Data} {
			_, _ = rand.NewChaCha8([32]byte{}).Read(field)
		}
		var leaves [][]byte
		node := func(parts ...[]byte) []byte {
			sum := chain.Sum(slices.Concat(parts...))
			return slices.Concat(b.Namespace, b.Namespace, sum[:])
		}
		for data := range slices.Chunk(slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(c.size)), b.Signer, b.Data), other) {
			info := byte(2*c.version + 1 - min(1, len(leaves)))
			leaves = append(leaves, node([]byte{0}, b.Namespace, b.Namespace, []byte{info}, data, make([]byte, other-len(data))))
		}
		var above func([][]byte) []byte
		above = func(some [][]byte) []byte {
			if len(some) == 1 {
				return some[0]
			}
			return node([]byte{1}, above(some[:len(some)/2]), above(some[len(some)/2:]))
		}
		var roots []subtree
		for _, shares := range c.subtrees {
			roots, leaves = append(roots, subtree{root: above(leaves[:shares])}), leaves[shares:]
		}
		for _, step := range []int{7, other, chain.MaxBlobSize} {
			if len(leaves) > 0 || commitmentOf(b, step) != rootOf(roots) {
				t.Errorf("%d bytes of version %d, in writes of %d, have another commitment", c.size, c.version, step)
			}
		}
	}
}
