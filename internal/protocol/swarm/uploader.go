package swarm

import (
	"math"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/blobs"
)

const (
	// busyFrom is how many bytes a second a follower's clients must post for it to be busy. That is a third of 100 Mbit/s.
	busyFrom = 4 << 20
	// busyHalfLife bridges the pauses between a rollup's payloads.
	busyHalfLife = 2 * time.Second
)

// uploader is a follower as the entry of its clients' posts. A large rollup's needs its uplink and its processor for those.
type uploader struct {
	posted blobs.Posted
	bytes  limit.Usage
}

func (u *uploader) isBusy(now time.Time) bool {
	return u.bytes.At(now, busyHalfLife)*math.Ln2 >= busyFrom*busyHalfLife.Seconds()
}

// IsUploading reports whether a follower is busy. It then serves only those that have no other source, and its gateways seed to others.
func (s *Swarm) IsUploading() bool { return !s.env.IsValidator() && s.uploader.isBusy(s.env.Now()) }

// NoteFed tells a follower whose upstream it is. That holds for the session, since one that lags leaves its upstream although it has no other.
func (s *Swarm) NoteFed(feeds func(chain.PublicKey) bool) {
	for _, m := range s.members.all {
		m.isFed = m.isFed || feeds(m.Key)
	}
}

// LeavesToOthers reports whether a busy follower should not serve a peer's sync.
func (s *Swarm) LeavesToOthers(key chain.PublicKey) bool {
	m := s.members.get(key)
	return m != nil && s.members.hasOthers(m) && s.IsUploading()
}

// NotePost is told of each client's post.
func (s *Swarm) NotePost(posted []chain.Blob) {
	bytes := 0
	for _, blob := range posted {
		bytes += blob.Size()
	}
	s.uploader.bytes.Charge(s.env.Now(), float64(bytes), busyHalfLife)
}
