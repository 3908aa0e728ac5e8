package store

import "github.com/barge-chain/barge/internal/storage/store/internal/indexdb"

// Standing is how a height stands at a node.
type Standing = indexdb.Standing

// See package indexdb for what each means.
const (
	Held      = indexdb.Held
	AboveTip  = indexdb.AboveTip
	Unlinked  = indexdb.Unlinked
	Owed      = indexdb.Owed
	Skipped   = indexdb.Skipped
	Lingering = indexdb.Lingering
	Expired   = indexdb.Expired
)

// Standing says how a height stands now. If the index fails, a block counts as held, and its read then says why.
func (s *Store) Standing(height uint64) Standing { return s.Bounds().Standing(height, s.FirstHeld) }
