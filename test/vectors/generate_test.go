package vectors

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func generate() file {
	n := chaintest.New(4)
	return file{must(json.Marshal(n.Genesis)), n.Genesis.Hash(), slices.Concat(blocks(), receipts(), payloads(), charters(), testimonies(), version3(), records())}
}

func valid(name string, b client.Block) vector { return vector{Name: name, Valid: true, Block: b} }

func whole(name string, n *chaintest.Network, h *chain.Header) vector {
	v := valid(name, client.NewBlock(n.Genesis, commit(n, h)))
	v.Encoded = h.Brief().Append(nil)
	return v
}

func commit(n *chaintest.Network, h *chain.Header) chain.Proof {
	return chain.Proof{Header: h, Certificate: n.Certificate(h, 2*h.Round, chain.Precommit)}
}

// spoiled returns a copy of v that an edit has made invalid.
func (v vector) spoiled(name string, edit func(*vector)) (other vector) {
	must(0, json.Unmarshal(must(json.Marshal(v)), &other))
	other.Name, other.Valid, other.Encoded = name, false, nil
	edit(&other)
	return other
}

func blob(text string) chain.Blob { return chaintest.Blob([]byte(text)) }

// skipping returns a header with two rows, which skips some positions.
func skipping(n *chaintest.Network, skips ...int) *chain.Header {
	draft, set := *n.Header(n.Anchor(), ""), chain.Set(nil)
	for _, position := range skips {
		set.Add(position)
	}
	draft.SetRows([]*chain.Row{chaintest.Row("b", blob("0"), blob("1"), blob("2"), blob("3"), blob("4")), chaintest.Row("d", blob("5"))}, set)
	return n.Extend(n.Anchor(), draft)
}

func blocks() []vector {
	n := chaintest.New(4)
	h := n.Header(n.Anchor(), "rollup", blob("one"), blob("two"))
	plain, rare, later := whole("two blobs", n, h), *h, *n
	rare.Round, rare.Echo, rare.Pause, rare.Doubt, later.Era = 1, 1<<63+5, time.Second, chain.Doubt{Date: h.Time, Left: time.Minute}, 7
	rare.Registry.Next, rare.Registry.Wait = chain.Sum(nil), 2
	rare.Missed.Add(1)
	rare.Complaints.Add(3)
	return []vector{
		whole("an empty block", n, n.Header(n.Anchor(), "")), plain, whole("two rows and a skipped blob", n, skipping(n, 1)),
		whole("the rare fields, and a certificate of a later round and era", &later, &rare),
		whole("a header of version 0", n, chaintest.InVersion(0, h)), whole("version 0 with the rare fields", n, chaintest.InVersion(0, &rare)),
		plain.spoiled("another time", func(v *vector) { v.Block.Time++ }),
		plain.spoiled("another blob", func(v *vector) { v.Block.Blobs[1].Commitment[0]++ }),
		plain.spoiled("a size that overflows", func(v *vector) { v.Block.Blobs[0].Size += 1 << 32 }),
		plain.spoiled("a false signature", func(v *vector) { v.Block.Certificate.Signatures[2][0]++ }),
		plain.spoiled("prevotes", func(v *vector) { v.Block.Certificate.Signatures = n.Certificate(h, 0, chain.Prevote).Signatures }),
		plain.spoiled("no quorum", func(v *vector) {
			c := &v.Block.Certificate
			c.Signers, c.Signatures = c.Signers[:2], c.Signatures[:2]
		}),
		plain.spoiled("a signer twice", func(v *vector) {
			c := &v.Block.Certificate
			c.Signers[2], c.Signatures[2] = c.Signers[1], c.Signatures[1]
		}),
	}
}

func receiptAt(name string, n *chaintest.Network, h *chain.Header, index int) vector {
	v := valid(name, client.NewBrief(n.Genesis, commit(n, h)))
	v.Receipt = &client.Proven{Receipt: n.Receipt(h, index), Path: new(h.Paths().Of(index))}
	return v
}

func receipts() []vector {
	n := chaintest.New(4)
	h := skipping(n, 1)
	section := func(name string, ns chain.Namespace) vector {
		v := valid(name, client.NewSection(n.Genesis, commit(n, h), chain.NewSections(h.Blobs).Of(ns)))
		v.Namespace = ns
		return v
	}
	after, listed := receiptAt("a receipt after a skipped blob", n, h, 1), section("all blobs of a namespace", "b")
	return []vector{
		receiptAt("a receipt", n, h, 0), after, receiptAt("a leaf without a neighbour", n, h, 3), receiptAt("a row of one blob", n, h, 4),
		after.spoiled("the true path of a skipped blob", func(v *vector) {
			v.Receipt.BlobRef, v.Receipt.Path = h.Skipped[0], new(skipping(n).Paths().Of(1))
		}),
		after.spoiled("an index that counts the skipped blob", func(v *vector) { v.Receipt.Index++ }),
		after.spoiled("a false path", func(v *vector) { v.Receipt.Path.Hashes[0][0]++ }),
		after.spoiled("a receipt in another namespace", func(v *vector) { v.Receipt.Namespace = "d" }),
		after.spoiled("a later expiry", func(v *vector) { v.Receipt.ExpiresAt = v.Receipt.ExpiresAt.Add(time.Hour) }),
		listed, section("no blobs, before the first namespace", "a"), section("no blobs, between two", "c"), section("no blobs, after the last", "e"),
		listed.spoiled("a blob is left out", func(v *vector) { v.Block.Blobs = v.Block.Blobs[1:] }),
		section("", "c").spoiled("another namespace's absence", func(v *vector) { v.Namespace = "d" }),
	}
}

func payloads() []vector {
	n, data := chaintest.New(4), append(make([]byte, chain.MaxBlobSize), "the end"...)
	copy(data, "the beginning")
	p := chain.NewPayload(slices.Collect(slices.Chunk(bytes.Clone(data), chain.MaxBlobSize)))
	manifest := p.ManifestIn("rollup").Blob()
	posted := func(name string, manifest chain.Blob) vector {
		v := receiptAt(name, n, n.Header(n.Anchor(), "rollup", append(slices.Clip(p.Pieces), manifest)...), len(p.Pieces))
		v.Payload = &payload{Manifest: manifest.Bytes(), Sum: chain.Sum(data)}
		for _, b := range p.Pieces {
			v.Payload.Pieces = append(v.Payload.Pieces, piece{bytes.TrimRight(b.Bytes(), "\x00"), b.Size()})
		}
		return v
	}
	marked := posted("a payload whose last piece is filled up", manifest)
	return []vector{
		marked, marked.spoiled("pieces out of order", func(v *vector) { slices.Reverse(v.Payload.Pieces) }),
		posted("", chaintest.Blob(manifest.Bytes())).spoiled("a manifest without the mark", func(*vector) {}),
	}
}

func charters() []vector {
	first := chaintest.New(4)
	var headers []*chain.Header
	n, tip, links := first, first.Anchor(), []octets{}
	for _, name := range []string{"a", "b"} {
		blocks, next := n.Amend(tip, chaintest.ReplaceAll(name))
		for _, b := range blocks {
			headers, tip = append(headers, b.Header()), b.Header().Anchor()
		}
		n, links = next, append(links, next.Link().Append(nil))
	}
	for range 10 {
		h := n.Header(tip, "")
		headers, tip = append(headers, h), h.Anchor()
	}
	const height = chain.NearStride - 2
	newest, old := whole("a block of the third charter", n, headers[len(headers)-1]), headers[height-1]
	second := &chaintest.Network{Charter: n.CharterNumbered(1), Keys: []chain.PrivateKey{chaintest.Key("a")}}
	retired, forged := whole("a block of a retired charter, with its path", second, old), second.Header(headers[height-2].Anchor(), "rollup", blob("forged"))
	newest.Links, retired.Links = links, links
	retired.Ancestry = &ancestry{newest.Block, []octets{headers[height+1].Brief().Append(nil), headers[height].Brief().Append(nil)}}
	return []vector{
		newest, retired,
		newest.spoiled("a link is left out", func(v *vector) { v.Links = v.Links[1:] }),
		newest.spoiled("its charter is unknown", func(v *vector) { v.Links = v.Links[:1] }),
		newest.spoiled("a link with another announcement", func(v *vector) { v.Links[1][len(v.Links[1])-1]++ }),
		retired.spoiled("a block of a retired charter, without a path", func(v *vector) { v.Ancestry, v.Block = nil, whole("", first, headers[1]).Block }),
		retired.spoiled("a forgery by retired keys", func(v *vector) { v.Block = whole("", second, forged).Block }),
	}
}

func testimonies() []vector {
	n, nonce, other := chaintest.New(4), chain.Sum([]byte("nonce")), chain.Sum([]byte("another client's"))
	v := valid("the latest block", client.NewBrief(n.Genesis, commit(n, n.Header(n.Anchor(), ""))))
	at := func(height uint64) *testimony {
		word := chain.Testimony{Path: []chain.Hash{other}}
		for i, key := range n.Keys[:3] {
			word.Heads = append(word.Heads, n.SignHead(key, chain.Join(nonce, other), chain.Head{Signer: i, Height: height, Tip: 1, Patience: time.Duration(i) * time.Second, Waits: i == 2}))
		}
		return &testimony{nonce, word.Path, client.NewTestimony(v.Block, word).Heads}
	}
	v.Testimony = at(1)
	return []vector{
		v, v.spoiled("a testimony for another nonce", func(v *vector) { v.Testimony.Nonce[0]++ }),
		v.spoiled("the validators are beyond the block", func(v *vector) { v.Testimony = at(2) }),
	}
}

// version3 has blocks of a chain that has gone there by a charter.
func version3() []vector {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Version, m.Release = chain.Version3, "v2.0.0" })
	tip := blocks[len(blocks)-1].Header().Anchor()
	draft := *n.Header(tip, "")
	draft.Outlived = 7
	draft.SetRows([]*chain.Row{chaintest.Row("b", blob("0"), blob("1"), blob("2")), chaintest.Row("d", blob("3"))}, chain.Set{0b10})
	h := n.Extend(tip, draft)
	linked := func(v vector) vector {
		v.Links = []octets{n.Link().Append(nil)}
		return v
	}
	plain := linked(whole("version 3, with a skipped blob", n, h))
	return []vector{
		linked(whole("an empty block of version 3", n, n.Header(tip, ""))), plain, linked(receiptAt("a receipt of version 3", n, h, 1)),
		plain.spoiled("other tails", func(v *vector) { v.Block.Tails[0]++ }),
		plain.spoiled("another outlived height", func(v *vector) { v.Block.Outlived++ }),
		plain.spoiled("positions that were not signed", func(v *vector) { v.Block.Positions[0]++ }),
		plain.spoiled("shard roots that were not signed", func(v *vector) { v.Block.ShardRoots = make([]chain.Hash, 2) }),
		whole("", first, blocks[1].Header()).spoiled("a field of version 3 in version 1", func(v *vector) { v.Block.Outlived = 1 }),
	}
}

// records has a block with an opening, two records of equal bytes, and a payload as a third.
func records() []vector {
	first := chaintest.New(4)
	blocks, n := first.Amend(first.Anchor(), func(m *chain.Motion) { m.Version, m.Release = chain.Version4, "v2.0.0" })
	p := chain.NewPayload([][]byte{[]byte("a payload")})
	h, positions := n.Appending(blocks[len(blocks)-1].Header().Anchor(), chain.Positions{}, "log",
		chain.NewOpening(0, 0, chain.Sum([]byte("nonce"))), blob("same").AsRecord(1, 1), blob("same").AsRecord(1, 2), p.Pieces[0].AsPiece(), p.ManifestIn("log").Blob().AsRecord(1, 3))
	all, receipt := whole("an opening and three records", n, h), receiptAt("the path of a record", n, h, 2)
	listed := valid("the records of a namespace", client.NewSection(n.Genesis, commit(n, h), chain.NewSections(h.Blobs).Of("log")))
	listed.Namespace = "log"
	position := listed
	position.Name, position.Positions = "the positions after a block", positions.Blob().Bytes()
	for _, v := range []*vector{&all, &receipt, &listed, &position} {
		v.Links = []octets{n.Link().Append(nil)}
	}
	return []vector{
		all, receipt, listed, position,
		all.spoiled("another number in a whole block", func(v *vector) { v.Block.Blobs[2].Number++ }),
		listed.spoiled("another number", func(v *vector) { v.Block.Blobs[2].Number++ }),
		listed.spoiled("another epoch", func(v *vector) { v.Block.Blobs[1].Epoch++ }),
		listed.spoiled("a record that passes for a piece", func(v *vector) { v.Block.Blobs[1].Mark = chain.Mark{Piece: true} }),
		listed.spoiled("a record that replaces an epoch", func(v *vector) { v.Block.Blobs[1].Replaces = 1 }),
		position.spoiled("another last number", func(v *vector) { v.Positions[len(v.Positions)-1]++ }),
	}
}
