package order

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Had is how many bytes each account has in a turn, and under [Post.Name] each of an author's namespaces in the commons.
type Had map[Account]int

// Add counts a post in.
func (h Had) Add(p *Post) {
	size := chain.SizeOf(p.Refs)
	if h[p.Account] += size; p.Account.InCommons() {
		h[p.Name()] += size
	}
}

// Name returns the post's namespace, as its author's own.
func (p *Post) Name() Account { return Account{p.Refs[0].Namespace, p.Author} }

// Halve drops from an order the posts of each account that has half a turn, while others wait. Every post waits for all the
// bytes of its block, so a burst must make more blocks and not longer ones. It adds the other posts to had.
//
// The post that reaches the half stays, so no batch is split or shut out. An author's modest names may have a reserve more,
// since they only share its node. A share that is larger than half a turn in each half of an interval gets that much.
func (s *Shares) Halve(arranged []*Post, had Had) []*Post {
	turn, reserve := TurnBytes(s.charter), Reserve(s.charter)
	if turn == s.charter.MaxBlockBytes() || !s.wasMixed && !slices.ContainsFunc(arranged, func(p *Post) bool { return p.Name() != arranged[0].Name() }) {
		return arranged
	}
	return slices.DeleteFunc(arranged, func(p *Post) bool {
		most := turn / 2
		if !p.Account.InCommons() {
			if share := s.rate(p.Account.Namespace); share > 0 {
				most = max(most, Earned(s.charter, share, s.charter.BlockInterval.Duration/2))
			}
		} else if had[p.Name()] < reserve/2 {
			most += reserve
		}
		if had[p.Account] >= most {
			return true
		}
		had.Add(p)
		return false
	})
}

// Sated returns the namespaces that have had so much of a block that [Shares.Halve] may have kept more of them out.
func (s *Shares) Sated(h *chain.Header) map[chain.Namespace]bool {
	turn := TurnBytes(s.charter)
	if turn == s.charter.MaxBlockBytes() {
		return nil
	}
	sizes, sated := map[chain.Namespace]int{}, map[chain.Namespace]bool{}
	for _, ref := range h.Blobs {
		if sizes[ref.Namespace] += ref.Size; sizes[ref.Namespace] >= turn/4 {
			sated[ref.Namespace] = true
		}
	}
	return sated
}
