package pool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// CheckPieces says whether a block may have a manifest. The pool, the proposer's plan and the judge of a block all go by it.
// sizeOf returns the size of the blob that has a piece's commitment, or zero if the block cannot count on one.
//
// A manifest that is not ready waits for its pieces, unless there is an error: then no block can ever have it, since a commitment fixes its blob's size.
func CheckPieces(ref chain.BlobRef, manifest chain.Blob, sizeOf func(piece chain.BlobRef) int) (ready bool, never error) {
	waits := false
	err := chain.CheckManifest(ref, manifest.Bytes(), func(piece chain.BlobRef) bool {
		piece.Piece = ref.IsRecord()
		size := sizeOf(piece)
		if waits = size == 0; !waits && size != piece.Size {
			never = fmt.Errorf("%w: by its size the piece %s has %d bytes, but that blob has %d", chain.ErrFalseManifest, piece.Commitment, piece.Size, size)
		}
		return size == piece.Size
	})
	if waits {
		return false, nil
	}
	return err == nil, cmp.Or(never, err)
}

// checkManifest returns a [chain.ErrFalseManifest] if some blobs are a manifest that no block can have, even if all its missing pieces come.
func checkManifest(refs []chain.BlobRef, blobs []chain.Blob, sizeOf func(piece chain.BlobRef) int) error {
	if !refs[0].Manifest {
		return nil
	}
	_, never := CheckPieces(refs[0], blobs[0], func(piece chain.BlobRef) int { return cmp.Or(sizeOf(piece), piece.Size) })
	return never
}

// PieceSize returns the size of a committed piece that the next block can count on, or zero.
// That block may be sealed a little later than now. The allowance for that must leave most of a short window.
func PieceSize(charter *chain.Charter, w World, piece chain.BlobRef) int {
	return w.CommittedSize(piece, charter.ElapsedAt(w.Tip(), w.Clock())+min(charter.LongestGap(), charter.Genesis.RetryWindow()/4))
}

// readiness is what [CheckPieces] last said of a manifest in a pool.
type readiness struct {
	isReady  bool
	lacks    chain.BlobRef // the last of its pieces that is not committed, unless it is ready
	examined time.Time     // zero if that is out of date
}

func (p *Post) waits() bool { return p.isManifest() && !p.isReady }

// Waits reports whether the post is a manifest whose pieces are not known to be all committed, or a record that waits for another.
func (r Ranked) Waits() bool { return r.Pooled.waits() || r.Pooled.behind }

// examineEvery is in intervals. A piece can leave the retry window, and its block can be damaged or repaired.
const examineEvery = 4

// lookups counts the pieces that have been looked up for each account's manifests since the last block.
// A follower could otherwise keep this node busy with small posts. The other manifests wait for the next block.
type lookups map[order.Account]int

func (l lookups) allow(charter *chain.Charter, w World, post *Post) bool {
	return l[post.source.account(w)] < 2*(charter.MaxBlobs+chain.MaxPieces)
}

func (l lookups) examine(charter *chain.Charter, w World, post *Post) {
	account := post.source.account(w)
	post.examined = w.Now()
	post.isReady, _ = CheckPieces(post.refs[0], post.blobs[0], func(piece chain.BlobRef) int {
		l[account]++
		post.lacks = piece
		return PieceSize(charter, w, piece)
	})
}

// nextBlock examines the manifests whose readiness is out of date, beginning with those for which that has been so for longest.
func (l lookups) nextBlock(charter *chain.Charter, w World, posts []*Post) {
	clear(l)
	var due []*Post
	for _, post := range posts {
		if post.isManifest() && w.Now().Sub(post.examined) >= examineEvery*charter.BlockInterval.Duration {
			due = append(due, post)
		}
	}
	slices.SortStableFunc(due, func(a, b *Post) int { return a.examined.Compare(b.examined) })
	for _, post := range due {
		if l.allow(charter, w, post) {
			l.examine(charter, w, post)
		}
	}
}

// MostManifests returns how many of them are among the foremost posts.
func MostManifests(charter *chain.Charter) int { return min(charter.MaxBlobs, 64) }

// foremostManifests chooses those that go with the other foremost posts. The ready ones come first, in the order of any posts.
// Next are those whose last piece is among the foremost, since they can share its block. The rest get the places that are left.
func (c *contents) foremostManifests(charter *chain.Charter, w World, manifests []*order.Post, foremost []Ranked) []*order.Post {
	if len(manifests) == 0 {
		return nil
	}
	coming := order.Taken{}
	for _, r := range foremost {
		coming.Add(r.Refs)
	}
	var ready, next, rest []*order.Post
	for _, m := range manifests {
		switch post := c.posts[m.Index]; {
		case post.isReady && !post.behind:
			ready = append(ready, m)
		case post.gap == nil && (post.isReady || coming.Has(post.lacks)):
			next = append(next, m)
		default:
			rest = append(rest, m)
		}
	}
	shares := w.Shares()
	return slices.Concat(shares.Arrange(ready), shares.InTurns(next), shares.InTurns(rest))[:min(len(manifests), MostManifests(charter))]
}
