package api

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// refuseIfSalted refuses a manifest without a salt, if it is saved with one for the same pieces. The payload would otherwise count twice.
func (s *server) refuseIfSalted(blob chain.Blob) error {
	m, err := chain.DecodeManifest(blob.Bytes())
	if err != nil || m.Salt != 0 {
		return nil
	}
	if earlier, isRepeat, err := repeated(s.Genesis, s.Store, blob.Ref(m.Namespace)); err != nil || isRepeat || earlier.Height == 0 {
		return nil // Only an earlier copy makes anybody use a salt.
	}
	var last uint64
	for i := range m.Pieces {
		place, isRepeat, _ := repeated(s.Genesis, s.Store, m.PieceRef(i))
		if last = max(last, place.Height); !isRepeat {
			return nil
		}
	}
	header, err := s.brief(last)
	if err != nil {
		return err
	}
	m.Salt = chain.SaltAfter(header.Hash())
	if _, isRepeat, _ := repeated(s.Genesis, s.Store, m.Blob().Ref(m.Namespace)); isRepeat {
		return refuse(client.ErrStale, "This payload is saved already, with the salt %d. Post the manifest with that salt to get its receipt.", m.Salt)
	}
	return nil
}
