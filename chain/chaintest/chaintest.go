// Package chaintest makes valid chains without running consensus, for tests.
package chaintest

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Network is a genesis together with the private keys that normally nobody holds at once.
type Network struct {
	*chain.Charter                    // the first, which has the genesis
	Keys           []chain.PrivateKey // of the validators
	OperatorKey    chain.PrivateKey
	Era            chain.Era  // of the order under which certificates are made
	Positions      chain.Hash // that headers name
}

// Key derives a key from a name. Anyone can do the same, so it is for tests only.
func Key(name string) chain.PrivateKey { return chain.NewPrivateKey(chain.Sum([]byte(name))) }

// New returns a network of equal validators with the default settings, after
// adjust has changed them. It panics if the result is not a valid genesis.
func New(validators int, adjust ...func(*chain.Params)) *Network {
	n := &Network{OperatorKey: Key("operator")}
	p := chain.Params{
		ChainID:       "test",
		Time:          chain.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)),
		Pace:          chain.Steady,
		BlockInterval: chain.Duration{Duration: time.Second},
		MaxBlobs:      6,
		Retention:     chain.Duration{Duration: 432 * time.Hour},
		ClockBound:    chain.Duration{Duration: 500 * time.Millisecond},
		Operator:      n.OperatorKey.Public(),
		FirstRegistry: chain.Registry{Commons: chain.CommonsOpen},
	}
	for i := range validators {
		name := fmt.Sprintf("v%03d", i)
		n.Keys = append(n.Keys, Key(name))
		p.Validators = append(p.Validators, chain.Validator{Name: name, Key: n.Keys[i].Public(), Power: 1})
	}
	for _, change := range adjust {
		change(&p)
	}
	n.Charter = must(chain.NewGenesis(p)).CharterAt(1)
	return n
}

// Current is for [New]. It has the chain begin at [chain.CurrentVersion], as a launch does, and not at version 1.
func Current(p *chain.Params) { p.FirstVersion = chain.CurrentVersion }

// Unstated undoes [Current]. The genesis is then one of an earlier release, which names no version.
func Unstated(p *chain.Params) { p.FirstVersion = 0 }

// Ticket returns the ticket of the follower whose key is Key(name).
func (n *Network) Ticket(name string) *chain.Ticket {
	return new(n.IssueTicket(n.OperatorKey, name, Key(name).Public()))
}

// Post returns a post that the first validator has signed at a time.
func (n *Network) Post(at time.Duration, refs ...chain.BlobRef) chain.VerifiedPost {
	return must(n.VerifyPost(n.SignPost(n.Keys[0], nil, refs, at)))
}

// Blob makes a blob of any contents that fit.
func Blob(data []byte) chain.Blob { return must(chain.NewBlob(data)) }

// Header builds the child of parent that is sealed one interval after it.
func (n *Network) Header(parent chain.Anchor, ns chain.Namespace, blobs ...chain.Blob) *chain.Header {
	draft := chain.Header{
		Time:      parent.Time.Add(n.BlockInterval.Duration),
		Proposer:  int(parent.Height % uint64(len(n.Keys))),
		Positions: n.Positions,
	}
	for i := range n.Keys {
		draft.Heard.Add(i)
	}
	for _, blob := range blobs {
		draft.Blobs = append(draft.Blobs, blob.Ref(ns))
	}
	return n.Extend(parent, draft)
}

// Appending is [Network.Header] for blobs of an ordered namespace, given the parent's positions. It also returns those of the child.
func (n *Network) Appending(parent chain.Anchor, before chain.Positions, ns chain.Namespace, blobs ...chain.Blob) (*chain.Header, chain.Positions) {
	h := n.Header(parent, ns, blobs...)
	after := before.After(h.Blobs)
	h.Positions = after.Hash()
	return h, after
}

// InVersion returns a copy of h that has another version.
func InVersion(version chain.Version, h *chain.Header) *chain.Header {
	other := *h
	switch other.Version = version; {
	case version == 0:
		return must(chain.DecodeHeader(other.Append(nil)))
	case version < chain.Version3:
		other.Tails, other.Outlived = chain.Hash{}, 0
	case h.Version < chain.Version3:
		var tails []byte
		for _, tail := range other.BlobTails() {
			tails = append(tails, tail[:]...)
		}
		other.Tails = chain.Sum(tails)
	}
	return &other
}

// Certificate has just enough validators, from the first on, vote for h.
func (n *Network) Certificate(h *chain.Header, round int, step chain.Step) *chain.Certificate {
	c := &chain.Certificate{Position: chain.Position{Height: h.Height, Round: round, Step: step}, Era: n.Era, Digest: h.Hash()}
	for i, power := 0, uint64(0); !n.IsQuorum(power); i++ {
		power += n.Validators[i].Power
		c.Signers.Add(i)
		c.Signatures = append(c.Signatures, n.SignInEra(n.Keys[i], c.Position, c.Era, c.Digest).Signature)
	}
	return c
}

// Commit certifies h in the round in which it was built, and fills it with its blobs.
func (n *Network) Commit(h *chain.Header, blobs ...chain.Blob) chain.Block {
	proof := chain.Proof{Header: h, Certificate: n.Certificate(h, h.Round, chain.Precommit)}
	return must(must(n.Certify(proof)).Fill(blobs))
}

// Block builds and commits the child of parent.
func (n *Network) Block(parent chain.Anchor, ns chain.Namespace, blobs ...chain.Blob) chain.Block {
	return n.Commit(n.Header(parent, ns, blobs...), blobs...)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Row makes a row without posts.
func Row(ns chain.Namespace, blobs ...chain.Blob) *chain.Row {
	var refs []chain.BlobRef
	for _, blob := range blobs {
		refs = append(refs, blob.Ref(ns))
	}
	return chain.NewRow(refs, blobs, nil)
}

// Outlines returns some headers whole, as a store takes them and a peer sends them.
func Outlines(headers []*chain.Header) (outlines []chain.Outline) {
	for _, h := range headers {
		outlines = append(outlines, h.Outline())
	}
	return outlines
}

// AnchorAt returns one at a height, for a header whose ancestors do not matter.
func (n *Network) AnchorAt(height uint64) chain.Anchor {
	anchor := n.Anchor()
	anchor.Height = height
	return anchor
}

// CommitAt returns the commit of such a header.
func (n *Network) CommitAt(height uint64) *chain.Proof {
	h := n.Header(n.AnchorAt(height-1), "")
	return &chain.Proof{Header: h, Certificate: n.Certificate(h, 0, chain.Precommit)}
}
