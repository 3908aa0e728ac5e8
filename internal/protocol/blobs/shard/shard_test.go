package shard_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

func randomBlob(size int) chain.Blob {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return chaintest.Blob(data)
}

func TestAnyHalfInAnyOrderRebuildsTheBlob(t *testing.T) {
	for _, validators := range []int{2, 4, 7, 16, 120} {
		net := chaintest.New(validators)
		coder := shard.NewCoder(net.Genesis)
		for _, size := range []int{1, 19, 4097, chain.MaxBlobSize} {
			blob := randomBlob(size)
			shards := coder.Split(blob, net.Keys[1])
			if err := coder.VerifyManifest(shards[0].Manifest); err != nil {
				t.Fatal(err)
			}
			a, half := coder.Assemble(shards[0].Manifest), (len(shards)+1)/2
			for n, i := range rand.Perm(len(shards))[:half] {
				if err := coder.VerifyShard(shards[i]); err != nil {
					t.Fatal(err)
				}
				if a.Add(shards[i]); a.Add(shards[i]) != (n+1 == half) {
					t.Fatalf("wrong about having enough after %d of %d", n+1, len(shards))
				}
			}
			if got, err := a.Blob(); err != nil || !bytes.Equal(got.Bytes(), blob.Bytes()) {
				t.Fatalf("%d validators, %d bytes: %v", validators, size, err)
			}
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	net := chaintest.New(16)
	coder := shard.NewCoder(net.Genesis)
	shards := coder.Split(randomBlob(5000), net.Keys[0])
	moved, outside, changed := *shards[3], *shards[3], *shards[3]
	moved.Index, outside.Index, changed.Data = 4, 99, shards[4].Data
	if coder.VerifyShard(&moved) == nil || coder.VerifyShard(&outside) == nil || coder.VerifyShard(&changed) == nil {
		t.Error("a shard was accepted in another's place")
	}
	stolen := shards[0].Manifest
	if stolen.Origin = 1; coder.VerifyManifest(stolen) == nil {
		t.Error("a manifest was accepted under another origin")
	}
	lie := shards[0].Manifest
	lie.Commitment[0]++
	a := coder.Assemble(lie)
	for _, s := range shards {
		a.Add(s)
	}
	if _, err := a.Blob(); err == nil {
		t.Error("shards were accepted as another blob")
	}
}

// The origin is a liar, so any size and any bytes may come with a sound signature and proof.
func FuzzAssembly(f *testing.F) {
	net := chaintest.New(4)
	coder, blob := shard.NewCoder(net.Genesis), randomBlob(19)
	honest := coder.Split(blob, net.Keys[1])
	f.Add(19, 2, honest[2].Data)
	f.Fuzz(func(t *testing.T, size, index int, data []byte) {
		forged := *honest[2]
		forged.Manifest.Size, forged.Index, forged.Data = size, index, data
		chaintest.CapAllocation(t, 64<<10+8*len(data), func() {
			if coder.VerifyShard(&forged) == nil && (index != 2 || !bytes.Equal(data, honest[2].Data)) {
				t.Fatal("a forged shard was accepted")
			}
			if size < 1 || size > 2*len(data) {
				return // No signature gets such a shard past the checks.
			}
			a := coder.Assemble(forged.Manifest)
			a.Add(honest[0])
			a.Add(&wire.Shard{Index: 2, Data: data})
			if got, err := a.Blob(); err == nil && !bytes.Equal(got.Bytes(), blob.Bytes()) {
				t.Fatal("another blob was rebuilt")
			}
		})
	})
}
