package p2p

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// A path may drop large packets without a word, and pass small ones. TCP then repeats one segment in vain, and the peer
// ends the session for silence, while this node has heard it all along and so counts as connected. The same would happen
// to every later session. So for a while those send only segments that fit any path.
const (
	smallSegment = 512              // bytes; with its headers it fits IPv4's least MTU
	narrowTime   = 10 * time.Minute // then large ones get another try, which may cost a session

	// A session was choked if its bytes were stuck for longer than a lapse, though the peer never lapsed.
	// In a partition it does, also in a one-way one, since its own bytes go unacknowledged. Small segments would only slow the catching up.
	lapse = keepaliveInterval + 500*time.Millisecond // of silence
)

const chokedWarning = "large packets do not seem to reach a peer, so it gets small ones; check the MTU"

// wasChoked reports whether a session that is ending seems to have lost its large packets alone. n.mu is held.
func (s *session) wasChoked() bool {
	lapsed := s.waitingSince.since() > lapse || time.Since(s.lapsedAt) < silenceTimeout
	return !lapsed && s.link.socket != nil && stuckFor(s.link.socket.Conn) > lapse
}

// path names the sessions that get small segments once one of them was choked. It is the peer's key, since a Byzantine node
// can feign it, and must slow nobody else. But a follower replaces the peers to which its posts seem lost,
// and would learn of each anew. So all the sessions that it has dialed go by its own key.
func (s *session) path() chain.PublicKey {
	if self := s.network.Self().Key; !s.inbound && !s.network.rules.Load().isValidator(self) {
		return self
	}
	return s.peer.Key
}
