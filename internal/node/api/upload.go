package api

import (
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/fair"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/text"
)

// upload is a post that has been admitted, and what it holds of the sender's share and of the node's memory.
type upload struct {
	permit
	request *http.Request // with a body that ends at the limit
	atMost  int           // the body's length, or the limit if that is unknown
	// noPayload means that the pool has no room for one to begin.
	noPayload bool
	// onlyRepeat means that the pool has no room for it, so it is read only to see whether it is saved already.
	onlyRepeat bool
	// namesRepeat means that its header names a saved blob as its first. It is set only while the pool has no room.
	namesRepeat bool

	conn         *connection
	payer        fair.Client // for its memory
	memory       []*fair.Claim
	seat         *records.Seat // nil unless it is a record
	prepaid      int           // how much of that was for an encoded body, and is not yet used for its pieces
	releaseShare func()
}

// logOf names one sender's records in a namespace. No other sender can have them sent away.
type logOf struct {
	sender    fair.Client
	namespace chain.Namespace
}

// inMemory is the one kind of room that a node's records are seated for.
const inMemory records.Rooms = 1

// admit checks who is asking, and sets aside a place in the sender's share, before any of the body is read.
func (s *server) admit(w http.ResponseWriter, r *http.Request, limit int) (*upload, error) {
	p, err := s.authorize(r)
	if err == nil {
		p.claims, err = claimsOf(r.Header)
	}
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(r.Pattern, "/manifests") {
		p = p.forManifests()
	}
	p = s.forMarked(p, r)
	bounded := *r // What is beyond the limit must stay readable, to be discarded.
	bounded.Body = http.MaxBytesReader(w, r.Body, int64(limit))
	u := &upload{permit: p, request: &bounded, atMost: limit, conn: connectionOf(r.Context())}
	u.payer = u.conn.caller.sender(r)
	if r.ContentLength <= withFraming(limit) { // A body that is a little too long is read too, so that its sender sees the refusal.
		u.conn.allowBody(limit)
	}
	if r.ContentLength > int64(limit) {
		return nil, tooLarge(limit)
	} else if r.ContentLength >= 0 {
		u.atMost = int(r.ContentLength)
	}
	if err := RefuseWrapped(r); err != nil {
		w.Header().Set("Accept-Encoding", "identity")
		return nil, err
	}
	// With small blocks a flood has few bytes, so the pool can judge each post.
	if tip := s.Store.Head().Height; timing.HasLargeBlocks(s.Genesis.CharterInForce()) && !p.isDue {
		isRefused := s.full.refuses(p, tip, int(r.ContentLength))
		u.noPayload = s.full.refusesPayload(p, tip)
		if u.namesRepeat = (isRefused || u.noPayload) && s.namesRepeat(r, p.namespace); isRefused && !s.mayRepeat(u) {
			return nil, queueFull()
		}
	}
	// Each new connection would evict the post that has waited longest, and so none would be saved.
	if s.limits.connections.IsCrowdedBy(u.conn.caller.client(saving)) {
		return nil, queueFull()
	}
	if u.releaseShare, err = s.shares.open(p); err != nil {
		return nil, err
	}
	if mark, _ := markOf(r); mark.IsRecord() { // The route has checked it.
		var seated context.Context
		seated, u.seat = s.usher.Enter(r.Context(), logOf{u.payer, p.namespace}, mark)
		u.request = bounded.WithContext(seated)
	}
	return u, nil
}

// mayRepeat reports whether a post is read although the pool has no room for it. A signature names its blobs, and so tells in advance.
func (s *server) mayRepeat(u *upload) bool {
	if !u.signed.IsZero() {
		return s.isCommitted(u.signed)
	}
	return u.readAsRepeat()
}

// namesRepeat reports whether a request's header says that it begins with a blob that is saved.
func (s *server) namesRepeat(r *http.Request, ns chain.Namespace) bool {
	first, err := chain.ParseHash(r.Header.Get(client.HeaderFirstBlob))
	return err == nil && s.shares.isRepeat(chain.BlobRef{Namespace: ns, Commitment: first, Mark: chain.Mark{Piece: strings.HasSuffix(r.Pattern, "/pieces")}})
}

// readAsRepeat sets onlyRepeat, unless the body is so long that it would not be read after a refusal either, and nothing says that it is one.
func (u *upload) readAsRepeat() bool {
	u.onlyRepeat = 0 <= u.request.ContentLength && u.request.ContentLength <= keptAliveBytes || u.namesRepeat
	return u.onlyRepeat
}

// RefuseWrapped refuses a post whose headers say that its body is not the bytes which the sender means. Only a batch is a form.
func RefuseWrapped(r *http.Request) error {
	if contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); contentType == typeForm && !takesForm(r) {
		return refuse(client.ErrInvalid, "This route saves the whole body, and does not unpack a form. Send the bytes alone, as curl does with --data-binary @FILE.")
	}
	return refuseEncoded(r.Header)
}

// refuseEncoded takes the header of a body, or of a part of a form.
func refuseEncoded(header map[string][]string) error {
	for _, name := range []string{"Content-Encoding", "Content-Transfer-Encoding"} {
		for _, encoding := range text.List(header[name]...) {
			switch strings.ToLower(encoding) {
			case "identity", "binary", "8bit", "7bit":
			default:
				return refuse(client.ErrInvalid, "A node saves the bytes that it gets, and does not undo %s: %.20s. Send the data without that encoding, or leave out the header to save it encoded.", name, encoding)
			}
		}
	}
	return nil
}

// reserve sets aside memory for bytes that are about to be read. The upload loses
// all its memory, with its connection, to another sender who holds less.
func (u *upload) reserve(bytes int) error {
	return u.reserveIf(func() bool { return u.claim(u.conn.limits.postBytes.Take, bytes) })
}

// reserveIf lets a record take the memory of its sender's later ones.
func (u *upload) reserveIf(try func() bool) error {
	tryOrRest := func() bool {
		hasRoom := try()
		if !hasRoom && u.seat != nil { // It may have to wait.
			u.conn.rest()
		}
		return hasRoom
	}
	if !u.seat.Take(u.request.Context(), inMemory, tryOrRest) {
		return queueFull()
	}
	return nil
}

func (u *upload) claim(take func(fair.Client, int, func()) *fair.Claim, bytes int) bool {
	if len(u.memory) == 0 {
		bytes += postOverhead
	}
	claim := take(u.payer, bytes, u.conn.evict)
	if claim != nil {
		u.memory = append(u.memory, claim)
	}
	return claim != nil
}

// reserveOfLarge is reserve for a part of a post of more than a blob, of which so many more bytes are known to follow.
// It refuses at once what would be refused later, so that no upload takes memory and time in vain.
func (u *upload) reserveOfLarge(bytes, more int) error {
	l := u.conn.limits
	return u.reserveIf(func() bool {
		isSure := l.postBytes.HeldByGroupOf(u.payer)+bytes+more+postOverhead < int(l.postBudget.Load())/2 // The other group must then give way.
		return (isSure || l.postBytes.Admits(u.payer, bytes+more+l.reserved())) && u.claim(l.postBytes.TakeFromLarger, bytes)
	})
}

func (u *upload) release() {
	for _, claim := range u.memory {
		claim.Release()
	}
	u.releaseShare()
	u.seat.Leave()
}

// readPieces cuts at most so many bytes into the pieces of a payload. It reserves
// memory for one piece at a time, so announcing a long body takes nothing from anybody.
func (u *upload) readPieces(body io.Reader, atMost, full int) (pieces [][]byte, err error) {
	reserveNext := func() error {
		next := min(atMost, full)
		mayBeOneBlob := len(pieces) == 0 && (atMost == next || u.request.ContentLength < 0)
		switch {
		case u.noPayload && !mayBeOneBlob && !u.readAsRepeat():
			return queueFull()
		case u.prepaid >= next && len(u.memory) > 0:
			u.prepaid -= next
			return nil
		case mayBeOneBlob:
			return u.reserve(next)
		case u.request.ContentLength < 0:
			return u.reserveOfLarge(next, 0)
		}
		return u.reserveOfLarge(next, atMost-next)
	}
	if err := reserveNext(); err != nil {
		return nil, err
	}
	for piece, err := range connector.Cut(full, body, atMost) {
		if _, refused := errors.AsType[*client.Problem](err); refused {
			return nil, err
		} else if err != nil {
			return nil, unreadable(err)
		}
		pieces, atMost = append(pieces, piece), atMost-len(piece)
		if len(piece) == full && atMost > 0 {
			if err := reserveNext(); err != nil {
				return nil, err
			}
		}
	}
	return pieces, nil
}
