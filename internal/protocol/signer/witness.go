package signer

import (
	"errors"

	"github.com/barge-chain/barge/chain"
)

// This file has what a [Server] knows of the chain. It believes only what it has verified.

// learn takes what a request proves of the chain. Its orders and charters are durable before anything is signed by them.
func (v *Server) learn(r *Request, reply *Reply) error {
	if r.Links == nil && r.Order == nil && r.Kept == nil && r.Header == nil {
		return nil
	}
	var commit *chain.Header
	err := v.learnLinks(r)
	if err == nil && r.Order != nil {
		err = v.obey(*r.Order)
	}
	if err == nil && r.Kept != nil {
		reply.LacksKept = !v.goByKept(r.Kept)
	}
	if err == nil && r.Header != nil {
		commit, err = v.learnCommit(r)
	}
	if v.config.KeepHistory != nil {
		if err := v.config.KeepHistory(); err != nil {
			return err
		}
	}
	if commit != nil && v.config.Certified != nil {
		v.config.Certified(commit)
	}
	return err
}

func (v *Server) learnLinks(r *Request) error {
	for _, encoded := range r.Links {
		link, err := chain.DecodeLink(encoded)
		if err == nil && r.Kept != nil {
			err = v.config.Genesis.Remember(link)
		} else if err == nil {
			_, err = v.config.Genesis.Learn(link)
		}
		if err != nil && !errors.Is(err, chain.ErrUnknownCharter) {
			return refuse("a charter that it was shown is false: %w", err)
		}
	}
	return nil
}

// obey takes a later order. That may give up any commit that was shown before.
func (v *Server) obey(o chain.Order) error {
	if o.Era <= v.config.Order.Era {
		return nil
	}
	if err := v.config.Genesis.VerifyOrder(o); err != nil {
		return refuse("order %d is not in its own home, and %w: copy the node's order.json or [fork] settings there, and restart the signer", o.Era, err)
	}
	v.config.Order, v.signer, v.certified, v.recovering = o, nil, 0, 0
	v.config.Genesis.Obey(o)
	return nil
}

// goByKept has the charters follow the header that the order keeps, and reports whether they do. An order that the server has missed may have voided one.
func (v *Server) goByKept(encoded []byte) bool {
	g := v.config.Genesis
	if brief, err := chain.DecodeBrief(encoded); err == nil {
		before := g.NewestCharter()
		if g.ObeyKeeping(v.config.Order, brief.Header()); g.NewestCharter() != before {
			v.signer = nil
		}
	}
	_, kept := g.Obeyed()
	return kept != nil
}

// learnCommit returns the header of a request's commit, or nil if the order may have given that up.
func (v *Server) learnCommit(r *Request) (*chain.Header, error) {
	brief, errHeader := chain.DecodeBrief(r.Header)
	header := brief.Header()
	certificate, err := chain.DecodeCertificate(r.Certificate)
	if err = errors.Join(errHeader, err); err == nil {
		if !outlasts(certificate, v.config.Order) {
			return nil, nil
		}
		_, err = v.config.Genesis.CertifyCommit(chain.Proof{Header: header, Certificate: certificate})
	}
	if err != nil {
		return nil, refuse("the commit that it was shown is false: %w", err)
	}
	v.certified = max(v.certified, header.Height)
	return header, nil
}

// outlasts reports whether a commit is an order's last block, or came after that order.
func outlasts(commit *chain.Certificate, o chain.Order) bool {
	return commit.Era >= o.Era || commit.Digest == o.Hash
}

// errBehind is wrapped by a refusal that an honest node may get while it catches up.
var errBehind = errors.New("until it has caught up")

// checkInForce refuses a charter whose keys have retired. One whose last block is the highest commit may have to decide that again.
func (v *Server) checkInForce(charter *chain.Charter) error {
	g := v.config.Genesis
	if inForce := g.CharterAt(max(v.certified, v.config.Order.Height+1, g.CharterBegun().From)); inForce.Number > charter.Number {
		return refuse("charter %d is in force, so it signs nothing for a node at charter %d %w", inForce.Number, charter.Number, errBehind)
	}
	return nil
}
