package budget

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

// poster is an honest follower with an endless backlog. Its gateway answers at each tick.
type poster struct {
	*Posts
	key      chain.PublicKey
	question uint32
	sent     []chain.BlobRef
}

// post sends what the credit allows, and reports whether all of it was read at once.
func (p *poster) post(s *scene, size, most int) bool {
	if p.question != 0 && p.Note(s.now, p.question, s.Prepay(s.now, p.key)) {
		p.question = 0
	}
	for range most {
		name := chaintest.Blob(fmt.Append(nil, p.key, s.now, len(p.sent)))
		ref := chain.BlobRef{Namespace: "a", Commitment: name.Commitment(), Size: size}
		m := &wire.Post{Signed: chain.SignedPost{Refs: []chain.BlobRef{ref}}, Blobs: []chain.Blob{blobsOfSize[size]}}
		if !p.Send(s.now, m, false) {
			break
		}
		if !s.takes(p.key, 1, frame{wire.KindPost, wire.NewDraft(m).Size}) {
			return false
		}
		s.Decoded(s.now, p.key, &wire.Post{Blobs: []chain.Blob{name}})
		p.question, p.sent = max(p.question, m.Question), append(p.sent, ref)
	}
	return true
}

var blobsOfSize = map[int]chain.Blob{100: chaintest.Blob(make([]byte, 100)), chain.MaxBlobSize: chaintest.Blob(make([]byte, chain.MaxBlobSize))}

// Nothing is committed, so the surplus is all that they have. See bug 13200.
func TestFollowersThatKeepToTheirCreditNeverWaitAndShareTheSurplus(t *testing.T) {
	const seconds = 120
	for _, size := range []int{100, chain.MaxBlobSize} {
		s := newScene()
		var posters []*poster
		for i := range promptFollowers * 3 / 4 {
			posters = append(posters, &poster{Posts: NewPosts(network.Charter), key: followerKey(i)})
		}
		for range seconds * 10 {
			for i, p := range posters {
				if !p.post(s, size, 1000) {
					t.Fatalf("with blobs of %d bytes, follower %d waits after %d posts", size, i, len(p.sent))
				}
			}
			s.pass(time.Second / 10)
		}
		price, surplus := priceOf(wire.KindPost, size), followerTerms(network.Charter).surplus
		part := int(seconds*min(surplus[cpu]/price[cpu], surplus[link]/price[link])) / len(posters)
		for i, p := range posters {
			if len(p.sent) < part*3/4 {
				t.Errorf("follower %d has sent %d blobs of %d bytes, and its part is %d", i, len(p.sent), size, part)
			}
		}
	}
}

// As in TestAFollowerWhosePostsAreCommittedSoonKeepsBlocksFull, but the liars have had a minute, and it keeps to its credit.
func TestAFollowerGetsCreditAmidLiars(t *testing.T) {
	s, p := newScene().flood(fullPost), &poster{Posts: NewPosts(network.Charter), key: followerKey(0)}
	s.pass(time.Minute)
	var posted [][]chain.BlobRef
	for height := range 120 {
		p.sent = nil
		for range 10 {
			if !p.post(s, chain.MaxBlobSize, network.MaxBlobs-len(p.sent)) {
				t.Fatalf("it waits at height %d", height)
			}
			s.pass(time.Second / 10)
		}
		s.nextHeight(0)
		if len(p.sent) < network.MaxBlobs && height >= 20 {
			t.Fatalf("it has sent only %d blobs at height %d", len(p.sent), height)
		}
		if posted = append(posted, slices.Clone(p.sent)); height >= 2 {
			s.Committed(s.now, posted[height-2])
		}
	}
}

func TestLiarsThatAskForCreditGetNoMoreThanTheSurplus(t *testing.T) {
	const seconds = 300
	s, terms := newScene().flood(fullPost), followerTerms(network.Charter)
	s.liars = s.liars[liars:]
	for range seconds * 10 {
		for _, l := range s.liars {
			s.Prepay(s.now, l.key)
		}
		s.pass(time.Second / 10)
	}
	most := (seconds+surplusCapacity.Seconds())*terms.surplus[link] + (seconds+savedPeriods)*terms.perSecond[link]*float64(len(s.liars))
	if s.readFrom[link] > most {
		t.Errorf("%.0f bytes were read from them, and their budgets have %.0f", s.readFrom[link], most)
	}
}

func TestEachNamespaceMayOverdrawForPostsWithinItsShare(t *testing.T) {
	p, now := NewPosts(network.Charter), time.Unix(1e9, 0)
	sends := func(name chain.Namespace, isWithinShare bool) (count int) {
		for count < 100 && p.Send(now, &wire.Post{Signed: chain.SignedPost{Refs: []chain.BlobRef{{Namespace: name}}}, Blobs: []chain.Blob{blobsOfSize[chain.MaxBlobSize]}}, isWithinShare) {
			count++
		}
		return count
	}
	if got := []int{sends("flood", false), sends("first", true), sends("second", true), sends("first", true), sends("flood", false)}; !slices.Equal(got, []int{2, 7, 7, 0, 0}) {
		t.Errorf("they send %v posts", got)
	}
}

// A share's bucket holds two blocks. Each block here takes all that has come, and the first may come within 2 s.
func TestAFollowerGetsCreditForAFullBucketOfTinyPostsInFiveBlocks(t *testing.T) {
	bug := known.Open(t, 13212, "has credit for only")
	n := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 4096, 768<<10 })
	s, p := &scene{Budgets: New(n.Charter), now: time.Unix(1e9, 0)}, &poster{Posts: NewPosts(n.Charter), key: followerKey(0)}
	for committed := 0; s.height < 5; committed = len(p.sent) {
		for range 100 {
			if !p.post(s, 100, 2*n.MaxBlobs-len(p.sent)) {
				t.Fatal("it waits")
			}
			s.pass(tick)
		}
		s.Committed(s.now, p.sent[committed:])
		s.nextHeight(0)
	}
	if len(p.sent) < 2*n.MaxBlobs {
		bug.Errorf("it has credit for only %d of %d posts", len(p.sent), 2*n.MaxBlobs)
	}
}
