package chain_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func sample() (*chaintest.Network, chain.Block) {
	net := chaintest.New(4)
	return net, net.Block(net.Anchor(), "rollup", chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two")))
}

// A change to any of these is a change to every signature on every chain.
func TestGoldenVectors(t *testing.T) {
	net, b := sample()
	for name, pair := range map[string][2]string{
		"genesis hash": {net.Hash().String(), "42f0c85fa12f9106be105b047acddc0e364d9a335482ae8799bbc85c0c9a0f9b"},
		"header":       {hex.EncodeToString(b.Header().Append(nil)), "000104746573749c6aa5aaa16911dcf04fd4665393f17fea5ab231cb0931afee779bab3718c53442f0c85fa12f9106be105b047acddc0e364d9a335482ae8799bbc85c0c9a0f9b00000000000000000142f0c85fa12f9106be105b047acddc0e364d9a335482ae8799bbc85c0c9a0f9b00000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000001a2ce8bd7e8000001a2ce8bd7e8000000003b9aca00000000003b9aca00000000000000000000000000000000000000000000000000df89656972ed13ca50c7339a778c96be94c5468e088520035a4843dceabed45c000000000000000000000000000000010f0000006ffab52a8e4efc45aa3cb786bca5cc428d9e00b726430a9cd5a5bd1c6767cdedee90ffd2dabd81ba4724520e9c81cc26e3cf6ceaa2207db6b20c638a522c7bc7000190261a53f8a290ba99e5c42833646df4f3eccc9b1b5cc83b7255dc25f568f9be96a296d224f285c67bee93c30f8a309157f0daa35dc5b87e410b78630a09cfc7000200000060000006726f6c6c75707692c3ad3540bb803c020b3aee66cd8887123234ea0c6e7143c0add73ff431ed0000000306726f6c6c75703fc4ccfe745870e2c0d99f71f30ff0656c8dedd41cc1d7d3d376b0dbe685e2f300000003"},
		"header hash":  {b.Hash().String(), "83167104dc60073681b8c4cfc38e44563549db06f0ff2d75bafec75cc34ecdcb"},
		"part digest":  {b.Header().Rows[0].Hash().String(), "74793766c8de41620a1220d047786eadcb59970d83ab0359cfa3e3c33d6727ce"},
		"precommit":    {hex.EncodeToString(b.Certificate().Votes()[0].Append(nil)), "000000000000000100000000050083167104dc60073681b8c4cfc38e44563549db06f0ff2d75bafec75cc34ecdcb0000599851590437bec60854803541dca395508a59fc8c3f1082cc1d2b37243b14bc7d8fc47cf8ec15c209f73e6d30b9475003fe865621d9a8be8ac2eb6c0f6f9e09"},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %s", name, pair[0])
		}
	}
}

func TestNoByteOfAProofCanChange(t *testing.T) {
	net, b := sample()
	header, certificate := b.Header().Append(nil), b.Certificate().Append(nil)
	accepted := func() bool {
		h, _ := chain.DecodeHeader(header)
		c, _ := chain.DecodeCertificate(certificate)
		_, err := net.CertifyCommit(chain.Proof{Header: h, Certificate: c})
		return err == nil
	}
	if !accepted() {
		t.Fatal("the true proof was refused")
	}
	for _, encoding := range [][]byte{header, certificate} {
		for i := range encoding {
			for _, flip := range []byte{0x01, 0x09, 0x80} {
				if encoding[i] ^= flip; accepted() {
					t.Errorf("accepted with byte %d changed by %#x", i, flip)
				}
				encoding[i] ^= flip
			}
		}
	}
}

func TestCertificatesThatDoNotCommit(t *testing.T) {
	net, b := sample()
	short := *b.Certificate()
	short.Signers, short.Signatures = chain.Set{0b011}, short.Signatures[:2]
	junk := *b.Certificate()
	junk.Signers, junk.Signatures = chain.Set{0b1111}, append(slices.Clone(junk.Signatures), chain.Signature{})
	stranger := junk
	stranger.Signers = chain.Set{0b10111}
	other := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs++ })
	for name, c := range map[string]*chain.Certificate{
		"too few": &short, "a quorum and junk": &junk, "a stranger": &stranger, "none": nil,
		"prevotes":      net.Certificate(b.Header(), 0, chain.Prevote),
		"another chain": other.Certificate(b.Header(), 0, chain.Precommit),
	} {
		if _, err := net.CertifyCommit(chain.Proof{Header: b.Header(), Certificate: c}); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestABlockNeedsEveryBlobInOrder(t *testing.T) {
	_, b := sample()
	one, two := b.Blobs()[0], b.Blobs()[1]
	for _, blobs := range [][]chain.Blob{nil, {one}, {two, one}, {one, one}, {one, {}}, {one, two, two}} {
		if _, err := b.Fill(blobs); err == nil {
			t.Errorf("filled with %d wrong blobs", len(blobs))
		}
	}
}

func TestInvalidHeaders(t *testing.T) {
	net, b := sample()
	if err := net.ValidateHeader(net.Anchor(), b.Header()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*chain.Header){
		"early":     func(h *chain.Header) { h.Time-- },
		"slot":      func(h *chain.Header) { h.Slot-- },
		"uptime":    func(h *chain.Header) { h.Uptime += time.Second },
		"pause":     func(h *chain.Header) { h.Pause = time.Second },
		"elapsed":   func(h *chain.Header) { h.Elapsed += time.Second },
		"height":    func(h *chain.Header) { h.Height++ },
		"parent":    func(h *chain.Header) { h.Parent[0]++ },
		"charter":   func(h *chain.Header) { h.Charter.InForce[0]++ },
		"chain":     func(h *chain.Header) { h.ChainID = "other" },
		"proposer":  func(h *chain.Header) { h.Proposer = 4 },
		"unheard":   func(h *chain.Header) { h.Heard = chain.Set{0b11110011} },
		"repeat":    func(h *chain.Header) { h.Blobs = []chain.BlobRef{h.Blobs[0], h.Blobs[0]} },
		"oversized": func(h *chain.Header) { h.Blobs = make([]chain.BlobRef, 7) },
	} {
		h := *b.Header()
		if spoil(&h); net.ValidateHeader(net.Anchor(), &h) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestGenesisFiles(t *testing.T) {
	net := chaintest.New(4)
	file, _ := json.Marshal(net.Genesis)
	if g, err := chain.ParseGenesis(file); err != nil || g.Hash() != net.Hash() {
		t.Fatalf("did not read back: %v", err)
	}
	for _, c := range [][3]string{
		{`"max_blobs"`, `"max_blob"`, "max_blob"},
		{`"steady"`, `"quick"`, "pace must be"},
		{`"v001"`, `"v000"`, "listed twice"},
		{`"power":1`, `"power":0`, "power of v000"},
		{`"432h0m0s"`, `"1ms"`, "retention"},
	} {
		_, err := chain.ParseGenesis(bytes.Replace(file, []byte(c[0]), []byte(c[1]), 1))
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: %v", c[1], err)
		}
	}
}

// FuzzDecoders checks that nothing has two encodings.
func FuzzDecoders(f *testing.F) {
	_, b := sample()
	f.Add(b.Header().Append(nil))
	f.Add(b.Certificate().Append(nil))
	f.Add(b.Certificate().Votes()[0].Append(nil))
	f.Add(b.Header().Blobs[0].Append(nil))
	f.Add(withRecords(beginningAt(4)).Append(nil))
	f.Add(chain.NewOpening(1, 0, chain.Hash{}).Ref("a").Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		reencodes(t, data, chain.DecodeHeader)
		reencodes(t, data, chain.DecodeCertificate)
		reencodes(t, data, chain.DecodeStatement)
		reencodes(t, data, chain.DecodeBlobRef)
	})
}

func reencodes[T interface{ Append([]byte) []byte }](t *testing.T, data []byte, decode func([]byte) (T, error)) {
	chaintest.CapAllocation(t, 4<<10+16*len(data), func() { decode(data) })
	if value, err := decode(data); err == nil && !bytes.Equal(value.Append(nil), data) {
		t.Fatalf("%x decodes to a %T that encodes otherwise", data, value)
	}
}

func FuzzGenesis(f *testing.F) {
	file, _ := json.Marshal(chaintest.New(2).Genesis)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		chaintest.CapAllocation(t, 64<<10+256*len(data), func() { chain.ParseGenesis(data) })
		if g, err := chain.ParseGenesis(data); err == nil {
			file, _ := json.Marshal(g)
			if again, err := chain.ParseGenesis(file); err != nil || again.Hash() != g.Hash() {
				t.Fatalf("written out, it is another chain: %s, %v", file, err)
			}
		}
	})
}
