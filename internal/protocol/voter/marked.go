package voter

import "github.com/barge-chain/barge/chain"

// marked is what this machine's mark showed at the start, proved or not.
type marked struct {
	// last is the last positions that were signed, one for each height. They are beyond the record if the home was put back without a reboot.
	last      []chain.Position
	committed uint64 // the height of the last commit
}

// owedPass returns the pass that takes the record as far as the mark at the current height, if it falls short.
func (m marked) owedPass(s *seat) (pass chain.Position, owed bool) {
	for _, at := range m.last {
		pass = chain.Position{Height: at.Height, Round: at.Round, Step: chain.Pass}
		if at.Height == s.current.Height() && at.Compare(s.signer.Last(at.Height)) > 0 && s.signer.Allows(pass) {
			return pass, true
		}
	}
	return pass, false
}
