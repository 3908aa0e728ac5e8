package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// signature is what the headers of a request say about its author.
type signature struct {
	post    chain.VerifiedPost // zero if the request is not signed, or is refused
	refusal error
	judge   *chain.Charter // that was in force before the check
}

type signatureKey struct{}

func signatureOf(r *http.Request) signature {
	s, _ := r.Context().Value(signatureKey{}).(signature)
	return s
}

// serveSigned checks a request's signature, and has the request charged to its author if that is deserved.
// The headers name the blobs, so all of this happens before any of the body is read.
func (s *server) serveSigned(r *http.Request, serve func(*http.Request, caller)) {
	sig := signature{judge: s.Genesis.CharterInForce()}
	sig.post, sig.refusal = s.checkSignature(r)
	r = r.WithContext(context.WithValue(r.Context(), signatureKey{}, sig))
	c := connectionOf(r.Context())
	if sig.refusal != nil || s.isCommitted(sig.post) || !s.inUse.take(sig.post) {
		serve(r, c.stranger)
		return
	}
	defer func() {
		s.inUse.release(sig.post)
		if !s.isCommitted(sig.post) { // Or one signature could make any number of connections the writer's, one after another.
			c.chargeTo(c.stranger, posting)
		}
	}()
	serve(r, writerAt(sig.post.Author(), c.stranger))
}

func (s *server) checkSignature(r *http.Request) (chain.VerifiedPost, error) {
	name, route, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/namespaces/"), "/")
	if !slices.Contains([]string{"blobs", "batches", "manifests", "records", "pieces", "openings"}, route) {
		return chain.VerifiedPost{}, refuse(client.ErrInvalid, "A node cannot make blobs under your signature. Cut a payload into pieces and a manifest, or post your own opening, as 'barge post --key' does.")
	}
	ns, errNamespace := parseNamespace(name)
	mark, errMark := markOf(r)
	if err := cmp.Or(errNamespace, errMark); err != nil {
		return chain.VerifiedPost{}, err
	}
	signed, err := client.ParseSignature(r.Header, ns)
	if err != nil {
		return chain.VerifiedPost{}, refuse(client.ErrInvalid, "Correct the headers of the signature: %v.", err)
	}
	signed.Refs[0].Manifest = route == "manifests"
	for i := range signed.Refs {
		signed.Refs[i].Mark = mark
	}
	recent := s.recentCharters()
	fitting := slices.IndexFunc(recent, func(ch *chain.Charter) bool { return ch.Fits(signed.Refs) })
	if fitting < 0 && takesForm(r) {
		return chain.VerifiedPost{}, errBeyondABlock
	}
	post, err := recent[max(0, fitting)].VerifyPost(signed)
	switch {
	case errors.Is(err, chain.ErrSignature):
		return post, refuse(client.ErrUnauthorized, "The signature does not verify. Check that it is by %s, and for the chain whose genesis has the hash %s.", signed.Author, s.Genesis.Hash())
	case err != nil:
		return post, refuse(client.ErrInvalid, "Correct %s: %v.", client.HeaderBlobs, err)
	}
	tip := s.Store.Head()
	err = s.admitSigned(tip, post)
	// Blocks that this node lacks could have made the author a writer, or reached the signature's time. None can revive one that has ended.
	if errors.Is(err, chain.ErrNotAuthorised) || err != nil && post.Time() > tip.Elapsed {
		c := connectionOf(r.Context())
		c.chargeTo(c.stranger, posting)
		if err := s.mayAnswer(r.Context(), asOfNow); err != nil {
			s.Backend.Confirm() // That moves a lagging follower's head, so it can judge the next try.
			return chain.VerifiedPost{}, err
		}
		err = s.admitSigned(s.Store.Head(), post)
	}
	if err != nil && !(errors.Is(err, chain.ErrNotAuthorised) && s.isCommitted(post)) { // A former writer's repeat gets its receipts.
		return chain.VerifiedPost{}, s.refuseSignature(ns, err)
	}
	return post, nil
}

func (s *server) admitSigned(tip chain.Anchor, post chain.VerifiedPost) error {
	registry := s.Backend.Registry()
	if err := s.admitKey(registry, post.Namespace(), post.Author(), post.ByMember()); err != nil {
		return err
	}
	return s.Genesis.AdmitPost(tip, registry, post)
}

// admitKey takes a retired key for no node's. Blocks may still carry its posts, so this door must be shut like that of the peers.
func (s *server) admitKey(registry *chain.Registry, ns chain.Namespace, key chain.PublicKey, isMember bool) error {
	return s.Genesis.AdmitKey(registry, ns, key, isMember && !s.Genesis.CharterInForce().HasRetired(key))
}

// getWriter says what a post that a key has signed would be told, so that a client need not give away a signature to learn it.
func (s *server) getWriter(w http.ResponseWriter, r *http.Request) error {
	ns, err := parseNamespace(r.PathValue("namespace"))
	if err != nil {
		return err
	}
	var key chain.PublicKey
	if key.UnmarshalText([]byte(r.PathValue("key"))) != nil {
		return refuse(client.ErrInvalid, "Give a public key as 64 hex digits.")
	}
	registry, err := s.registryInForce(r.Context())
	_, isMember := s.Genesis.CharterInForce().NameOf(key)
	refusal := s.admitKey(registry, ns, key, isMember)
	if posts := r.URL.Query().Get("posts"); posts != "" && refusal == nil {
		refusal = registry.CheckMark(chain.BlobRef{Namespace: ns, Mark: chain.Mark{Piece: posts == "records"}})
	}
	if unknown, ok := errors.AsType[*client.Problem](err); ok {
		unknown.WasWriter = refusal == nil && s.Backend.IsOnChosenBranch()
	}
	if err != nil {
		return err
	} else if refusal != nil {
		return s.refuseSignature(ns, refusal)
	}
	return write(w, typeText, []byte("ok\n"))
}

// refuseSignature explains an error of [chain.Genesis.AdmitPost].
func (s *server) refuseSignature(ns chain.Namespace, err error) error {
	if err := s.mayAnswer(context.Background(), onBranch); err != nil {
		return err
	}
	// A follower that lacks only blobs knows the chain's time. Its client may have only its store's, and needs to be told.
	if status := s.Backend.Status(); !status.State.IsAtTip() && !(errors.Is(err, chain.ErrMisdated) && keepsUp(status)) {
		return refuse(client.ErrUnavailable, "This node is %s, so it may not know the chain's time or the registry. By what it knows: %v. Ask again, or another node.", status.State, err)
	}
	if refusal := refuseKind(ns, err); refusal != nil {
		return refusal
	} else if errors.Is(err, chain.ErrNotAuthorised) {
		return refuse(client.ErrForbidden, "The post is %v. Ask the chain's operator to make the key a writer.", err)
	}
	p := refuse(client.ErrInvalid, "Sign the post again, with the elapsed_ms of the latest block as its time: %v.", err)
	p.ChainTime = new(s.Store.Head().Elapsed.Milliseconds())
	return p
}

// isCommitted reports whether a post would take no slot. Its signature and its bytes are then public.
func (s *server) isCommitted(post chain.VerifiedPost) bool {
	if ref := post.Refs()[0]; ref.IsOrdered() {
		at, err := s.standingOf(ref.Namespace)
		_, never := at.Judge(ref.Mark, at.era)
		return err == nil && never != nil
	}
	return !slices.ContainsFunc(post.Refs(), func(ref chain.BlobRef) bool {
		place, found, err := s.Store.NewestOf(ref, s.Store.Head().Height)
		return (err == nil || errors.Is(err, store.ErrUnlinked)) && !(found && s.Genesis.CharterAt(place.Height).IsRepeat(post.Time(), place.Elapsed))
	})
}

// matchSignature checks that a body has the blobs that its headers name, if they are signed.
func matchSignature(post chain.VerifiedPost, blobs []chain.Blob) error {
	if !post.IsZero() && !slices.EqualFunc(post.Refs(), blobs, chain.BlobRef.Matches) {
		return refuse(client.ErrInvalid, "The body does not have the blobs that %s lists, in that order.", client.HeaderBlobs)
	}
	return nil
}

// signaturesInUse lets one request at a time count as its author's. Whoever has
// seen a signature can send it too, and must not get a writer's share of the node by that.
type signaturesInUse struct{ sync.Map }

func (u *signaturesInUse) take(post chain.VerifiedPost) bool {
	_, taken := u.LoadOrStore(post.Signed().Signature, nil)
	return !taken
}

func (u *signaturesInUse) release(post chain.VerifiedPost) { u.Delete(post.Signed().Signature) }

// nameDeadline adds to an answer that leaves a post undecided the latest date of a block that can still have it.
// The request is over, so this node will not sign for it again, and every signature so far is dated by an earlier head.
func (s *server) nameDeadline(p permit, err error) error {
	problem, ok := errors.AsType[*client.Problem](err)
	if !ok || problem.Code != client.ErrPending && problem.Code != client.ErrUnavailable {
		return err
	}
	tip := s.Store.Head()
	signedAt := tip.Elapsed
	if !p.signed.IsZero() {
		signedAt = p.signed.Time()
	}
	named := *problem
	named.CommitsBy = s.Genesis.CommitsBy(tip, signedAt)
	named.Detail += " This request commits nothing in a block dated after " + named.CommitsBy.String() + "."
	return &named
}
