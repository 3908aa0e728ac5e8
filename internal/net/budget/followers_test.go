package budget

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A follower posts 200 records a second, which all have the same bytes, and each block takes the last second's. See bug 10508.
func TestEachOfSomeEqualRecordsEarnsItsRefund(t *testing.T) {
	n := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 256, 768<<10 })
	s, key, blob, number := &scene{Budgets: New(n.Charter), now: time.Unix(1e9, 0)}, followerKey(0), chaintest.Blob([]byte("an empty block")), uint64(0)
	for height := range 120 {
		var refs []chain.BlobRef
		for range min(20*(1+height), 200) {
			number++
			refs = append(refs, blob.AsRecord(1, number).Ref("log"))
			if !s.takes(key, 1, frame{wire.KindPost, 300}) {
				t.Fatalf("the follower waits at height %d", height)
			}
			for _, poster := range []chain.PublicKey{key, followerKey(1)} {
				s.Decoded(s.now, poster, &wire.Post{Signed: chain.SignedPost{Refs: refs[len(refs)-1:]}, Blobs: []chain.Blob{blob}}) // Blobs travel without their marks.
			}
		}
		s.Committed(s.now, refs)
		s.nextHeight(time.Second)
	}
	if s.accounts[followerKey(1)].credit[wire.KindPost] != nil || len(s.posters) > 0 {
		t.Error("a record was refunded twice, or not forgotten")
	}
}

// A validator is full. For 30 s, 54 more followers call it as often as they may, and are refused. One of them then gets a place.
func TestAFollowerThatWasRefusedForLackOfRoomIsReadOnceItHasAPlace(t *testing.T) {
	const refused, redial = 54, 2 * time.Second
	s := &scene{Budgets: New(chaintest.New(1).Charter), now: time.Unix(1e9, 0)}
	var placed chain.PublicKey
	for step := 0; placed == (chain.PublicKey{}) && step < 1000*refused; step++ {
		if key := followerKey(step % refused); s.SessionWait(s.now, key) == 0 {
			if s.Proved(s.now, key); step >= 15*refused && s.BeginSession(s.now, key) {
				placed = key
			}
		}
		s.now = s.now.Add(redial / refused)
	}
	if placed == (chain.PublicKey{}) {
		t.Fatal("no follower may call")
	}
	began := s.now
	s.Charge(s.now, placed, wire.KindPost, 300)
	for step := 0; s.Wait(s.now, placed) > 0 && s.now.Sub(began) < time.Minute; step++ {
		if key := followerKey(step % refused); key != placed && s.SessionWait(s.now, key) == 0 {
			s.Proved(s.now, key)
		}
		s.now = s.now.Add(redial / refused)
	}
	if wait := s.now.Sub(began); wait > 2*time.Second {
		t.Errorf("its first post waits %v to be read", wait.Round(time.Millisecond))
	}
}
