package voter

import "github.com/barge-chain/barge/chain"

// marked is the last positions that this machine's mark shows to have been signed, one for each height.
// They are beyond the record if the home was put back without a reboot.
type marked []chain.Position

// owedPass returns the pass that takes the record as far as the mark at the current height, if it falls short.
func (m marked) owedPass(s *seat) (pass chain.Position, owed bool) {
	for _, at := range m {
		pass = chain.Position{Height: at.Height, Round: at.Round, Step: chain.Pass}
		if at.Height == s.current.Height() && at.Compare(s.signer.Last(at.Height)) > 0 && s.signer.Allows(pass) {
			return pass, true
		}
	}
	return pass, false
}
