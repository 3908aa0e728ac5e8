// Package connector holds what the protocols of rollups share: the [Backend] that a node and a
// proxy each implement, and the pointers and frames that are built on it. Each protocol has a package
// below this one, and package rollups lists their routes.
package connector

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Backend is a chain, as a connector sees it. All that it returns is verified.
//
// An error should be a [client.Problem] or wrap a [client.Code]; any other counts as unavailable. Only a connector
// decides that something is absent, so [client.ErrNotFound] counts as unavailable too. A read must give up by itself
// after a few seconds, because a rollup may have no timeout.
type Backend interface {
	// Post checks who is asking, reads all of the upload, and commits it in the namespace of the request's path:
	// as a blob if it fits one, and otherwise as a payload.
	Post(w http.ResponseWriter, r *http.Request, u Upload) (Posted, error)

	// Block returns the committed block at a height above 0, also if it has expired. It may wait for the next few.
	// It needs no proof that the block has not been given up, since a pointer names its block by hash.
	Block(ctx context.Context, ns chain.Namespace, height uint64) (Block, error)

	// Vouch returns once a quorum has shown, in the last 15 s, that the host has missed no order. Block then gives no block that was given up.
	// Every read that names no pointer needs that. It returns at once if the caller [TakesStale].
	Vouch(ctx context.Context) error

	// Pieces returns what Read takes for the pieces of a marked manifest. Only their references need be exact.
	Pieces(ctx context.Context, m chain.Manifest, at chain.Receipt) ([]chain.Receipt, error)

	// Latest returns the newest header, which may be brief. It fails if that may be stale, or if Vouch does. Block then gives its ancestors, and no other branch.
	Latest(ctx context.Context) (*chain.Header, error)

	// Read calls use with each blob's bytes in turn, which use must not keep. The receipts come from
	// Block or Pieces. If any blob has expired, Read should fail before the first call. It returns the error of use.
	Read(ctx context.Context, blobs []chain.Receipt, use func(i int, data []byte) error) error

	// Reposted finds the newest copy of a blob in a namespace, and returns a page of the namespace's receipts from that block on.
	// It returns none if there is no copy, and always none unless the operator has ever given blocks up.
	Reposted(ctx context.Context, ns chain.Namespace, commitment chain.Hash) ([]chain.Receipt, error)

	// Seek begins to find out whether a namespace has ever had a blob, and says whether that is known already. Once a post has been
	// committed since, settle gives an answer that covers all blocks from before the call. A yes need not be verified.
	Seek(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (isKnown bool, settle func() (bool, error))

	// Confirm returns the chain's last commit, on a quorum's word from after the call. The genesis then knows every charter that had begun.
	Confirm(ctx context.Context) (chain.Proof, error)

	// Prove returns the proof of a blob that the block at a height commits. It waits for that block's attestation.
	Prove(ctx context.Context, height uint64, blob chain.BlobRef) (chain.BlobProof, error)

	// StalledFor returns for how long this process has watched the chain be unable to commit, or zero while it can.
	StalledFor() time.Duration
}

// Outline is as much of a committed block as it takes to judge a manifest that names it.
type Outline interface {
	// Header may be a [chain.Brief].
	Header() *chain.Header
	// Find returns the receipt of the blob that [chain.BlobRef.Repeats] a reference. That there is none is final.
	Find(chain.BlobRef) (_ chain.Receipt, found bool, _ error)
}

// Block is a committed block, as far as one namespace goes.
type Block interface {
	Outline
	// Era returns the one in which it was committed, unless its own certificate is gone.
	Era() (_ chain.Era, isKnown bool)
	// Receipts returns all of the namespace's, in order.
	Receipts() ([]chain.Receipt, error)
}

// Upload says how a request's body holds a frame.
type Upload struct {
	// Limit is the size of the largest body.
	Limit int
	// Decode takes the body and an upper bound of its size, and returns the same for the frame.
	// If the frame's reader fails with a [client.Problem], that is the answer.
	Decode func(body io.Reader, atMost int) (frame io.Reader, frameAtMost int)
	// Buffers says that the frame's reader holds all of the body in memory before it gives any bytes.
	Buffers bool
	// Narrow has the frame cut into blobs of at most [chain.NarrowPieceSize].
	Narrow bool
	// Lowest, if not nil, returns the first height at which such a frame is of use, once that has been read.
	Lowest func() uint64
}

// Again returns what to commit in place of a frame that has repeated one in too early a block.
// It takes the frame's one blob, or its pieces with their payload.
func (u Upload) Again(posted Posted, blobs []chain.Blob, payload chain.Payload) (_ chain.Payload, isNeeded bool) {
	if u.Lowest == nil || posted.Height >= u.Lowest() {
		return chain.Payload{}, false
	}
	layout, pieces := payload.ManifestIn(""), make([][]byte, len(blobs))
	for i, blob := range blobs {
		if pieces[i] = bytes.Clone(blob.Bytes()); len(blobs) > 1 {
			head, rest := layout.Unmask(i, pieces[i])
			pieces[i] = pieces[i][:copy(pieces[i], head)+len(rest)]
		}
	}
	return chain.NewNarrowPayload(u.Lowest(), pieces), true
}

// UploadOf posts a blob that the host has made, in place of the request's body.
func UploadOf(blob []byte) Upload {
	return Upload{Limit: chain.MaxPayloadSize, Decode: func(io.Reader, int) (io.Reader, int) { return bytes.NewReader(blob), len(blob) }}
}

// Step is an empty reader that does something, and fails if that does. A Decode can so work before or after the frame's bytes.
type Step func() error

func (s Step) Read([]byte) (int, error) {
	if err := s(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

// Posted says where a frame was committed.
type Posted struct {
	Height     uint64
	Commitment chain.Hash // of the blob, or of the payload's manifest
	FirstPiece chain.Hash // of a payload: the commitment of the first piece that [chain.NewPayload] gives. Zero for a blob
}

// Host is a process that serves connectors.
type Host struct {
	Backend
	Genesis *chain.Genesis
	Logger  *slog.Logger

	// Patient hosts answer a failed post no sooner than a second after it came, so that a batcher without a back-off does not spin.
	// Nor do they answer Alt-DA's put with 503, which some batchers take as the order to use Ethereum, unless the URL asks for that.
	// A node is not patient, since its 503 must come at once for a client to try another.
	Patient bool
	// Distant hosts pay a round trip for each read, so they read ahead. Their backend takes several calls of one request at once.
	Distant bool

	// LastStored returns the height of the last block that the host has, or zero. It makes no request.
	LastStored func() uint64
	// HeightHint, at a distant host, returns where some node says that a blob is, or zero.
	HeightHint func(ctx context.Context, ns chain.Namespace, commitment chain.Hash) uint64
	// AwaitStored, if not nil, returns once a host that stores blocks after it has seen them has one, or cannot store it.
	AwaitStored func(ctx context.Context, height uint64)
	// Known, if not nil, returns the certified blocks that the host has stored at a height, of any branch. It must be quick, and may return none.
	// They are tried first, so a host that has kept a block which was given up still serves its pointers.
	Known func(ctx context.Context, height uint64) []Block
	// Once, if not nil, stands in for Block when a pointer is followed. It may give a block that has been given up, and so needs no quorum.
	// It prefers one that fits.
	Once func(ctx context.Context, ns chain.Namespace, height uint64, fits func(Block) bool) (Block, error)
	// Expired, if not nil, is asked for a block that a manifest names and Block cannot give. Anybody can name any block, also one that the host never had.
	Expired func(ctx context.Context, height uint64) (Outline, error)
	// ReadWith is Read for blobs that last as long as the block at a later height. It is nil at a host where nothing expires.
	ReadWith func(ctx context.Context, height uint64, blobs []chain.Receipt, use func(i int, data []byte) error) error
	// BeginRead, if not nil, is called when a JSON-RPC call has turned out to be a read. An error refuses the call.
	BeginRead func(r *http.Request) error
	// Unreadable, if not nil, gives the refusal for a body that could not be read outside of Post.
	Unreadable func(r *http.Request, err error) error
	// AllowCaching, if not nil, sets the headers that let a cache keep an answer whose receipt ends at that time.
	AllowCaching func(w http.ResponseWriter, r *http.Request, expiresAt chain.Time)
}

// Handler writes a successful answer itself. Its caller answers an error, which is a [client.Problem].
type Handler func(w http.ResponseWriter, r *http.Request) error

// Routes has handlers by their patterns for [http.ServeMux]. Each pattern has the wildcard {namespace}.
type Routes map[string]Handler
