// Package vectors makes and checks vectors.json. See README.md.
package vectors

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

const fileName = "vectors.json"

var update = flag.Bool("update", false, "write "+fileName+" anew")

type file struct {
	Genesis     json.RawMessage `json:"genesis"`
	GenesisHash chain.Hash      `json:"genesis_hash"`
	Cases       []vector        `json:"cases"`
}

// vector is answers of nodes. It is valid if each that it has is borne out, given only the genesis.
type vector struct {
	Name  string `json:"name"`
	Valid bool   `json:"valid"`

	Links     []octets        `json:"links,omitempty"`
	Block     client.Block    `json:"block"`
	Namespace chain.Namespace `json:"namespace,omitempty"`
	Receipt   *client.Proven  `json:"receipt,omitempty"`
	Payload   *payload        `json:"payload,omitempty"`
	Ancestry  *ancestry       `json:"ancestry,omitempty"`
	Testimony *testimony      `json:"testimony,omitempty"`
	Positions octets          `json:"positions,omitempty"`

	Encoded octets `json:"encoded_header,omitempty"`
}

type payload struct {
	Manifest octets     `json:"manifest"`
	Pieces   []piece    `json:"pieces"`
	Sum      chain.Hash `json:"sha256"`
}

// piece is a blob that has only zeros after its start.
type piece struct {
	Start octets `json:"start"`
	Size  int    `json:"size"`
}

type ancestry struct {
	Later   client.Block `json:"later_block"`
	Headers []octets     `json:"headers"`
}

type testimony struct {
	Nonce chain.Hash    `json:"nonce"`
	Path  []chain.Hash  `json:"path"`
	Heads []client.Head `json:"heads"`
}

type octets []byte

func (o octets) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, o), nil }

func (o *octets) UnmarshalText(text []byte) (err error) {
	*o, err = hex.AppendDecode(nil, text)
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestThePublishedVectorsAreCurrentAndTrue(t *testing.T) {
	made := append(must(json.MarshalIndent(generate(), "", " ")), '\n')
	if *update {
		must(0, os.WriteFile(fileName, made, 0o644))
	}
	data := must(os.ReadFile(fileName))
	if !bytes.Equal(data, made) {
		t.Fatal("a format has changed; if that is meant, run: go test ./test/vectors -update")
	}
	var published file
	must(0, json.Unmarshal(data, &published))
	for _, v := range published.Cases {
		if err := v.verify(must(chain.ParseGenesis(published.Genesis))); (err == nil) != v.Valid {
			t.Errorf("%s: %v", v.Name, err)
		} else if err != nil {
			t.Logf("%s: %v", v.Name, err)
		}
	}
}

func (v vector) verify(g *chain.Genesis) error {
	for _, link := range v.Links {
		if _, err := g.Learn(must(chain.DecodeLink(link))); err != nil {
			return err
		}
	}
	block, err := v.verifyBlock(g)
	switch {
	case err != nil:
		return err
	case v.Positions != nil:
		positions, err := chain.DecodePositions(v.Positions)
		return cmp.Or(err, block.Header().Brief().CheckPositions(positions))
	case v.Ancestry != nil:
		return v.Ancestry.verify(g, block)
	case g.IsRetired(v.Block.Height):
		return errors.New("its signers have retired")
	case v.Payload != nil:
		return cmp.Or(v.Receipt.Verify(g, block.Header()), v.Payload.verify(v.Receipt.BlobRef))
	case v.Receipt != nil:
		return v.Receipt.Verify(g, block.Header())
	}
	return nil
}

func (v vector) verifyBlock(g *chain.Genesis) (chain.Certified, error) {
	if t := v.Testimony; t != nil {
		return client.Testimony{Block: v.Block, Path: t.Path, Heads: t.Heads}.VerifyBrief(g, t.Nonce)
	} else if !v.Block.Brief {
		return v.Block.Verify(g)
	}
	section, err := v.Block.VerifySection(g, v.Namespace)
	return section.Certified, err
}

func (a ancestry) verify(g *chain.Genesis, block chain.Certified) error {
	later, err := a.Later.Verify(g)
	if err != nil || g.IsRetired(a.Later.Height) {
		return cmp.Or(err, errors.New("the later block's signers have retired too"))
	}
	next := later.Header().Brief().Toward(block.Header().Height)
	for _, encoded := range a.Headers {
		h := must(chain.DecodeBrief(encoded))
		if h.Hash() != next.Hash {
			return errors.New("the path is broken")
		}
		next = h.Toward(block.Header().Height)
	}
	if next.Hash != block.Hash() {
		return errors.New("the path leads to another block")
	}
	return nil
}

func (p payload) verify(ref chain.BlobRef) error {
	m, err := chain.ManifestAt(ref, p.Manifest)
	if err != nil || chain.Sum(p.Manifest) != ref.Commitment || len(m.Pieces) != len(p.Pieces) {
		return cmp.Or(err, errors.New("it is another manifest"))
	}
	var whole []byte
	for i, piece := range p.Pieces {
		blob := make([]byte, piece.Size)
		if copy(blob, piece.Start); chain.Sum(blob) != m.Pieces[i].Commitment {
			return errors.New("a piece is not the manifest's")
		}
		head, rest := m.Unmask(i, blob)
		whole = append(append(whole, head...), rest...)
	}
	if chain.Sum(whole) != p.Sum {
		return errors.New("it is another payload")
	}
	return nil
}
