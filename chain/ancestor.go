package chain

import "fmt"

// Ancestor is [Certified.Parent] for any header that c names, which may be one of its [Landmarks].
func (c Certified) Ancestor(h *Header) (Certified, error) {
	if c.IsZero() || c.Certificate().Step != Precommit {
		return Certified{}, errNotCommitted
	}
	for named := range (*Brief)(c.Header()).Ancestors() {
		if named.Height == h.Height && named.Hash == h.Hash() {
			return Certified{Proof{h, c.Certificate()}}, nil
		}
	}
	return Certified{}, fmt.Errorf("block %d does not name that header %d", c.Header().Height, h.Height)
}
