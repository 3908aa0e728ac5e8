package chain

import (
	"cmp"
	"errors"
	"slices"
)

// Checkpoint is all that a verifier must keep of the charters and orders, so that no retired quorum and no branch that was given up can take it back.
type Checkpoint struct {
	Genesis Hash
	Links   []Link  // of each charter after the first
	Commits []Proof // any [Genesis.Beginning] and [Genesis.LastExpiry]
	Orders  Orders  // those that are signed
	Kept    *Header // of the last order's block, if it is known
	Void    []Link  // of the charters of other branches
}

// Checkpoint returns what g knows now.
func (g *Genesis) Checkpoint() Checkpoint {
	h := g.history
	h.mu.RLock()
	defer h.mu.RUnlock()
	c := Checkpoint{Genesis: g.hash, Orders: slices.DeleteFunc(slices.Clone(h.orders), func(o Order) bool { return !o.IsSigned() })}
	if h.order.IsSigned() {
		c.Kept = h.kept
	}
	for _, commit := range []Proof{h.beginning.Proof(), h.expiry.commit.Proof()} {
		if commit.Header != nil {
			c.Commits = append(c.Commits, commit)
		}
	}
	for _, ch := range h.tree { // Each comes after its parent.
		if ch.Number < uint64(len(h.charters)) && h.charters[ch.Number] == ch {
			c.Links = append(c.Links, ch.link)
		} else {
			c.Void = append(c.Void, ch.link)
		}
	}
	return c
}

// Recall adds what has been stored to g's history. It is the one way in which charters and orders are loaded.
//
// The parts may come in any order and more than once, and Links may have those of any branch. The latest order says which count.
// Without one, a link of a later era is preferred. Recall passes over an order that the operator has not signed, and over what does not
// follow from the charters that count. If a part is forged, it takes all the others, and then returns that error.
func (g *Genesis) Recall(c Checkpoint) (forged error) {
	if c.Genesis != g.hash {
		return errors.New("the checkpoint is of another chain")
	}
	note := func(err error) {
		if !errors.Is(err, ErrUnknownCharter) {
			forged = cmp.Or(forged, err)
		}
	}
	byHeight := func(a, b Link) int { return cmp.Compare(a.Header.Height, b.Header.Height) }
	for _, link := range slices.SortedStableFunc(slices.Values(slices.Concat(c.Links, c.Void)), byHeight) {
		note(g.Remember(link))
	}
	orders := slices.SortedStableFunc(slices.Values(c.Orders), func(a, b Order) int { return cmp.Compare(b.Era, a.Era) })
	for _, o := range orders {
		if g.recallOrder(o, c) {
			if obeyed, kept := g.Obeyed(); obeyed == o && kept == nil {
				c.Links = g.withoutVoidOperator(o, c.Links)
			}
			break
		}
	}
	g.follow(c.Links)
	for _, o := range orders {
		g.rememberOrder(o)
	}
	for _, commit := range c.Commits {
		_, err := g.CertifyCommit(commit)
		note(err)
	}
	return forged
}

// recallOrder reports whether g then obeys the order, or a later one.
//
// Only the charters that the order keeps are followed before its signature is checked, since a void one must not decide who may sign.
// A store gains nothing by that which it would not by hiding a link, and a charter that counted before the call still decides.
func (g *Genesis) recallOrder(o Order, c Checkpoint) bool {
	if last, _ := g.Obeyed(); o.Era < last.Era {
		return true
	}
	kept := slices.DeleteFunc(slices.Clone(c.Links), func(l Link) bool {
		return l.Certificate.Era >= o.Era || Orders{o}.Fate(l.Certificate.Era, l.Header.Height) == GivenUp
	})
	if c.Kept != nil && c.Kept.Hash() == o.Hash {
		if branch, err := g.Branch(c.Kept.Height, c.Kept.Charter); err == nil {
			if kept = branch.Links(); g.ValidateBranch(o, c.Kept.Charter) != nil || !branch.isByOperator(o) {
				return false
			}
		}
	} else {
		kept = g.withoutVoidOperator(o, kept)
	}
	if g.follow(kept); g.VerifyOrder(o) != nil {
		return false
	}
	g.ObeyKeeping(o, c.Kept)
	return true
}

// withoutVoidOperator leaves out the last of some links while they deny an order's signature, and an earlier order may have voided them.
func (g *Genesis) withoutVoidOperator(o Order, links []Link) []Link {
	for {
		ahead := g.Copy()
		ahead.follow(links)
		last := ahead.NewestCharter()
		if last.Number <= g.NewestCharter().Number || ahead.VerifyOrder(o) == nil || (Orders{o}).Fate(last.link.Certificate.Era, last.link.Header.Height) != FateUnknown {
			return links
		}
		links = ahead.Links()[:last.Number-1]
	}
}

// follow adds to the charters that count, for as long as one of some links leads on.
func (g *Genesis) follow(links []Link) {
	links = slices.SortedStableFunc(slices.Values(links), func(a, b Link) int { return cmp.Compare(b.Certificate.Era, a.Certificate.Era) })
	for newest := (*Charter)(nil); newest != g.NewestCharter(); {
		newest = g.NewestCharter()
		for i := 0; i < len(links) && newest == g.NewestCharter(); i++ {
			if h := links[i].Header; newest.isNamedBy(h.Height, h.Charter.InForce) {
				_, _ = g.Learn(links[i]) // It may be void.
			}
		}
	}
}

// Append adds c's encoding to b. Each part comes after its length, as a u32. The second line is left out if it would have no part.
//
//	genesis hash 32 | links u64 | commits u64 | link... | brief proof...
//	orders u64 | void links u64 | kept headers u64 | order... | link... | any brief header
func (c Checkpoint) Append(b []byte) []byte {
	b = appendInt64s(append(b, c.Genesis[:]...), int64(len(c.Links)), int64(len(c.Commits)))
	b = appendEach(appendEach(b, c.Links, Link.Append), c.Commits, Proof.AppendBrief)
	var kept []*Brief
	if c.Kept != nil {
		kept = append(kept, c.Kept.Brief())
	}
	if len(c.Orders)+len(c.Void)+len(kept) == 0 {
		return b
	}
	b = appendInt64s(b, int64(len(c.Orders)), int64(len(c.Void)), int64(len(kept)))
	return appendEach(appendEach(appendEach(b, c.Orders, Order.Append), c.Void, Link.Append), kept, (*Brief).Append)
}

func appendEach[T any](b []byte, values []T, encode func(T, []byte) []byte) []byte {
	for _, value := range values {
		b = appendParts(b, encode(value, nil))
	}
	return b
}

// readOrders reads the second line of the encoding.
func (c *Checkpoint) readOrders(r *reader, newer *error) {
	orders, void, kept := r.uint64(), r.uint64(), r.uint64()
	r.require(max(orders, void) <= uint64(len(r.rest)) && kept <= 1 && orders+void+kept > 0)
	c.Orders, c.Void = readParts(r, int(orders), DecodeOrder), readParts(r, int(void), unlessNewer(DecodeLink, newer))
	for _, brief := range readParts(r, int(kept), unlessNewer(DecodeBrief, newer)) {
		c.Kept = brief.Header()
	}
}

// DecodeCheckpoint is the inverse of [Checkpoint.Append]. The result does not refer to data.
// If the error wraps [ErrNewerVersion], it still has the links that this release can read, of which the last names the release needed.
func DecodeCheckpoint(data []byte) (Checkpoint, error) {
	var newer error
	c, err := decode(data, "checkpoint", func(r *reader) Checkpoint {
		genesis, links, commits := r.hash(), r.uint64(), r.uint64()
		r.require(max(links, commits) <= uint64(len(r.rest)))
		c := Checkpoint{Genesis: genesis, Links: readParts(r, int(links), unlessNewer(DecodeLink, &newer))}
		if c.Commits = readParts(r, int(commits), unlessNewer(DecodeBriefProof, &newer)); len(r.rest) > 0 {
			c.readOrders(r, &newer)
		}
		return c
	})
	if err != nil || newer == nil {
		return c, err
	}
	return Checkpoint{Genesis: c.Genesis, Links: slices.DeleteFunc(c.Links, func(l Link) bool { return l.Header == nil })}, newer
}

// unlessNewer has a decoder give the zero value for what is of a later version, and note that.
func unlessNewer[T any](decode func([]byte) (T, error), newer *error) func([]byte) (T, error) {
	return func(data []byte) (T, error) {
		value, err := decode(data)
		if errors.Is(err, ErrNewerVersion) {
			*newer, err = err, nil
		}
		return value, err
	}
}
