package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Repeats finds the commit that a blob repeats as of a time on the scale of [chain.Header.Elapsed]: one that was
// less than a retry window before that time, or at any time since. A post is judged as of its signed time. So
// once one of its blobs is committed, the signature can never have that blob committed again.
func Repeats(env *host.Env, ref chain.BlobRef, asOf time.Duration) (store.Placement, bool) {
	place, found, err := env.Store.NewestIn(ref.Namespace, ref.Commitment)
	return place, env.Check(err) && found && env.Genesis.IsRepeat(asOf, place.Elapsed)
}

// uncommitted returns the blobs of a post that are not repeats.
func uncommitted(env *host.Env, post chain.VerifiedPost) []chain.BlobRef {
	return slices.DeleteFunc(slices.Clone(post.Refs()), func(ref chain.BlobRef) bool {
		_, repeats := Repeats(env, ref, post.Time())
		return repeats
	})
}

func (in *Intake) check(post chain.VerifiedPost) error {
	return in.env.Genesis.AdmitPost(in.heights.Tip(), in.heights.Registry(), post)
}

// isEarly reports whether a peer's post is dated further ahead than the peer's clock can explain.
// An honest node keeps such a post until its time, so nobody else need give it room.
func (in *Intake) isEarly(post chain.VerifiedPost) bool {
	g := in.env.Genesis
	return post.Time() > g.ElapsedAt(in.heights.Tip(), in.env.Clock().Add(2*g.ClockBound.Duration))
}

// sign makes this node the author of some blobs. It dates them by the tip and not by a clock, so a wrong clock cannot
// misdate them. Any block that this node lacks is then later than the signature, which takes its blobs for repeats.
func (in *Intake) sign(refs []chain.BlobRef) (chain.VerifiedPost, error) {
	g := in.env.Genesis
	if err := g.CheckPost(refs); err != nil {
		return chain.VerifiedPost{}, err
	}
	return g.VerifyPost(g.SignPost(in.key, in.ticket, refs, in.heights.Tip().Elapsed))
}

// sendable returns the posts whose signatures a block could use now, oldest first.
func (in *Intake) sendable() []*pool.Post {
	if len(in.pool.Posts()) == 0 {
		return nil
	}
	now := in.elapsed()
	return slices.DeleteFunc(slices.Clone(in.pool.Posts()), func(post *pool.Post) bool { return post.Spent || post.Signed.Time() > now })
}

// RenewSignatures must be called after new blocks have been given to [Intake.Committed]. A post whose
// signature those have made useless is signed again if a client of ours still waits for it, and otherwise dropped.
//
// This node then holds every block that could have used the old signature, so it cannot overlook a commit of the post.
func (in *Intake) RenewSignatures() {
	in.failStaleChanges()
	for _, post := range slices.Clone(in.pool.Posts()) {
		post.Dismiss(in.heights.Tip().Elapsed, ErrLapsed)
		if !post.Spent && in.check(post.Signed) == nil {
			continue
		}
		if !post.Dismiss(pool.Renewable, ErrLapsed) {
			in.pool.Fail(post, ErrLapsed)
		} else if post.Spent = true; !in.heights.Behind() {
			in.renew(post)
		}
	}
}

// renew signs a post again, unless it turns out to be a repeat, or would be one for the new signature too.
func (in *Intake) renew(post *pool.Post) {
	receipts, _ := in.earlierReceipts(post.Refs, in.heights.Tip().Elapsed)
	if in.pool.Answer(post, receipts) {
		return
	}
	signed, err := in.sign(post.Pending())
	if err != nil || in.check(signed) != nil {
		in.pool.Fail(post, ErrLapsed)
	} else if slices.Equal(uncommitted(in.env, signed), signed.Refs()) {
		post.Replace(signed)
	}
}
