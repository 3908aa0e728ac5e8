package nitro

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/sha3"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// invalid is the final verdict on a certificate, which a contract with the same charters and orders reaches too.
type invalid struct {
	why error
	// datedAt, if not zero, is the chain's height, and says that the certificate names a charter or an era that the chain does not have.
	// A contract cannot tell that from one that it has yet to be given, so it needs a dating.
	datedAt uint64
}

func (i *invalid) Error() string { return i.why.Error() }

// judge returns a certificate that is valid, with its block. An error other than an [*invalid] is no verdict.
func (e *exchange) judge(encoded []byte, firstHeight uint64) (certificate, connector.Block, error) {
	c, err := parseCertificate(encoded, e.namespace)
	if err == nil && c.Height < max(1, firstHeight) {
		err = errors.New("its block is from before the contract's first")
	}
	if err != nil {
		return c, nil, &invalid{why: err}
	}
	if e.Host.Known != nil {
		e.Host.Known(e.R.Context(), c.Height) // An archive brings the block's charter with it.
	}
	switch err := e.Host.Genesis.VerifyAttested(c.Attested); {
	case err == nil:
		if err := e.Host.Vouch(e.R.Context()); err != nil { // An order makes the certificates of the blocks that it gives up invalid.
			return c, nil, e.Host.Failure(err)
		}
		if block, err := e.blockOf(c, c.Era); err == nil {
			return c, block, nil
		}
	case !errors.Is(err, chain.ErrUnknownCharter):
		return c, nil, &invalid{why: err}
	}
	block, err := e.judgeAfresh(c)
	return c, block, err
}

// judgeAfresh is for a certificate that would look the same if this host lacked a charter, an order or a block.
func (e *exchange) judgeAfresh(c certificate) (connector.Block, error) {
	last, err := e.Host.Confirm(e.R.Context())
	if err != nil {
		return nil, e.Host.Failure(err)
	}
	g, era, tip := e.Host.Genesis, last.Certificate.Era, last.Header.Height
	switch err := g.VerifyAttested(c.Attested); {
	case c.Era > era:
		return nil, &invalid{fmt.Errorf("there is no era %d", c.Era), tip}
	case errors.Is(err, chain.ErrUnknownCharter) && (c.Charter > g.CharterAt(tip).Number || c.Era > 0):
		return nil, &invalid{err, tip}
	case err != nil:
		return nil, &invalid{why: err}
	case c.Era < era && c.Height > tip:
		return nil, errGivenUp
	}
	return e.blockOf(c, era)
}

var (
	errGivenUp = &invalid{why: errors.New("the operator has given up its block")}
	errRival   = reply.Refuse(client.ErrUnavailable, "A quorum has attested this certificate's block, and no order voids it, but the chain has another at that height. Tell the operator.")
)

// blockOf takes a certificate that a quorum has signed, and the latest era that is known to have begun.
// An order keeps one block at each height, so the chain's own block settles what the orders at hand leave open.
func (e *exchange) blockOf(c certificate, latest chain.Era) (connector.Block, error) {
	block, err := e.Host.Block(e.R.Context(), e.namespace, c.Height)
	if err != nil {
		return nil, e.Host.Failure(err)
	}
	isSame := block.Header().Hash() == c.Hash
	switch era, isKnown := block.Era(); {
	case isSame && isKnown && era == c.Era, isSame && !isKnown && e.Host.Genesis.Orders().Fate(c.Era, c.Height) != chain.GivenUp:
		return block, nil
	case c.Era < latest:
		return nil, errGivenUp
	}
	return nil, errRival
}

// follow returns the batch of a certificate of either kind. The call says which of the rollup's batches it is.
func (e *exchange) follow(call connector.RPCCall, encoded []byte) (connector.Frame, error) {
	isOld, firstHeight := !bytes.HasPrefix(encoded, certificateTag), uint64(0)
	if e.scopes != nil {
		number, err := numberParam(call)
		if err != nil {
			return connector.Frame{}, err
		}
		s, isScoped := e.scopes.of(number)
		if !isScoped && !e.isBare {
			return connector.Frame{}, reply.Refuse(client.ErrInvalid, "Batch %d is from before the URL's first scope. Put the scopes of the rollup's earlier contracts "+
				"before that, the oldest first. If it began without a contract, begin the list with none, as in ?scope=none,0x….", number)
		}
		isOld, firstHeight = !isScoped && connector.IsPointer(encoded), s.firstHeight
	}
	if isOld {
		return e.Host.Follow(e.R.Context(), e.namespace, encoded)
	}
	return e.followAttested(encoded, firstHeight)
}

func (e *exchange) followAttested(encoded []byte, firstHeight uint64) (connector.Frame, error) {
	c, block, err := e.judge(encoded, firstHeight)
	if err != nil {
		return connector.Frame{}, err
	}
	receipt, found, err := block.Find(c.blob)
	switch {
	case !found:
		return connector.Frame{}, e.Host.Failure(cmp.Or(err, error(client.ErrNotFound)))
	case c.blob.Manifest:
		return e.Host.Locate(e.R.Context(), c.manifest, receipt)
	}
	return connector.BlobFrame(receipt), nil
}

// storeAttested commits a batch in narrow pieces, and returns its certificate.
func (e *exchange) storeAttested(u connector.Upload) ([]byte, error) {
	if !e.Host.Genesis.NewestCharter().Attests() {
		return nil, reply.Refuse(client.ErrUnavailable, "This chain has no attestations until a quorum of its validators has rotated its keys.")
	}
	var first uint64
	// It comes before the commit, so that the batch is in no block that is too early.
	admit := connector.Step(func() (err error) {
		first, err = e.admit()
		return err
	})
	decode := u.Decode
	u.Lowest = func() uint64 { return first }
	u.Narrow, u.Decode = true, func(body io.Reader, atMost int) (io.Reader, int) {
		batch, atMost := decode(body, atMost)
		return io.MultiReader(&padded{batch: batch}, admit), atMost + 1
	}
	posted, err := e.Host.Commit(e.W, e.R, u)
	if err != nil {
		return nil, err
	}
	_, receipt, err := e.Host.Committed(e.R.Context(), e.namespace, posted)
	c := certificate{blob: receipt.BlobRef}
	if err == nil {
		c.BlobProof, err = e.Host.Prove(e.R.Context(), receipt.Height, c.blob)
	}
	if err == nil && c.blob.Manifest {
		c.manifest, err = e.Host.Manifest(e.R.Context(), receipt)
	}
	if err != nil {
		return nil, e.Host.AfterCommit(err)
	}
	if e.lacksScope() && c.Era > 0 {
		return nil, errSavedWithoutScope
	} else if c.Height < first {
		return nil, reply.Refuse(client.ErrUnavailable, "These bytes are in block %d, and a contract takes none below %d. Store another batch, or this one after the retry window.", c.Height, first)
	}
	return c.bytes(), nil
}

const needsScope = "This chain has been rolled back, so it cannot tell which blocks a rollup's BargeNitroValidator would skip. " +
	"Add its scope() to the URL, as ?scope=. If the rollup has no such contract, add ?scope=none."

var (
	errNeedsScope = reply.Refuse(client.ErrInvalid, needsScope)
	// errSavedWithoutScope is not final, since a final refusal says that nothing was saved.
	errSavedWithoutScope = reply.Refuse(client.ErrUnavailable, needsScope)
)

// lacksScope reports whether the URL leaves it open which contract the rollup has.
func (e *exchange) lacksScope() bool { return e.scopes == nil && !e.isBare }

// admit returns the lowest height that every contract of the rollup takes. It fails unless the chain's next block is that high.
func (e *exchange) admit() (first uint64, _ error) {
	if e.lacksScope() {
		// Before any order, a contract begins where a charter does. An order can return to below any height, and leaves no trace of what was above.
		last, err := e.Host.Confirm(e.R.Context())
		if err != nil {
			return 0, e.Host.Failure(err)
		} else if last.Certificate.Era > 0 {
			return 0, errNeedsScope
		}
		if first = e.Host.Genesis.CharterAt(last.Header.Height).From; first >= attestsFrom(e.Host.Genesis) {
			return first, nil
		}
	}
	if first = max(e.scopes.safeHeight(), attestsFrom(e.Host.Genesis)); first <= 1 {
		return first, nil
	}
	isReached, err := e.Host.HasReached(e.R.Context(), first-1)
	if err == nil && !isReached {
		err = reply.Refuse(client.ErrUnavailable, "The batch would be in too early a block, since the contract takes none below %d. Store it again later.", first)
	}
	return first, err
}

// attestsFrom returns the height from which every block gets an attestation, if the newest charter has them. That may still be pending.
func attestsFrom(g *chain.Genesis) uint64 {
	ch := g.NewestCharter()
	for ch.From > 1 && g.CharterAt(ch.From-1).Attests() {
		ch = g.CharterAt(ch.From - 1)
	}
	return ch.From
}

// padded adds a zero to a batch whose size is a multiple of [wordSize].
type padded struct {
	batch io.Reader
	size  int
}

func (p *padded) Read(b []byte) (int, error) {
	n, err := p.batch.Read(b)
	if p.size += n; err == io.EOF && p.size > 0 && p.size%wordSize == 0 {
		p.batch, err = bytes.NewReader([]byte{0}), nil
	}
	return n, err
}

// disputed returns the certificate of a call for a proof, which is its last parameter.
func (e *exchange) disputed(call connector.RPCCall, count int) (hexBytes, error) {
	encoded, err := bytesParam(call, count-1, count)
	switch {
	case err != nil:
		return nil, err
	case e.scopes == nil:
		return nil, reply.Refuse(client.ErrInvalid, "Proofs are for a rollup that has a BargeNitroValidator. Add its scope() to the URL, as ?scope=.")
	}
	return encoded, nil
}

// errWhichProver is no verdict. The call names neither its batch nor its contract, and the prover refuses a claim that its contract does not share.
var errWhichProver = reply.Refuse(client.ErrInvalid, "Only some of the rollup's contracts take this certificate. Add the scope of the one in its prover to the URL, as &prover=.")

// proveValidity answers with the claim, 1 or 0, and any dating.
func (e *exchange) proveValidity(call connector.RPCCall) error {
	encoded, err := e.disputed(call, 1)
	if err != nil {
		return err
	}
	proof := hexBytes{1}
	c, _, err := e.judge(encoded, e.provers.lowestHeight())
	if (err == nil || err == errRival) && c.Height < e.provers.safeHeight() {
		return errWhichProver
	} else if verdict, isInvalid := errors.AsType[*invalid](err); isInvalid && verdict.datedAt > 0 {
		proof, err = e.date(encoded, verdict.datedAt)
	} else if isInvalid {
		proof, err = hexBytes{0}, nil
	}
	if err != nil && err != errRival {
		return err
	}
	return e.Send(map[string]hexBytes{"proof": proof})
}

// date posts a false certificate's hash, and proves that. The certificate is then older than a block of the newest charter and era, so it cannot be of later ones.
// The salt keeps the post from being a repeat of one under an earlier charter.
//
//	0 u8 | salt u64 | length u8 | namespace | [chain.BlobProof]
func (e *exchange) date(encoded []byte, tip uint64) ([]byte, error) {
	salt := binary.BigEndian.AppendUint64(nil, tip)
	note := append(keccak(encoded), salt...)
	post := e.R.Clone(e.R.Context())
	post.SetPathValue("namespace", string(e.notes))
	posted, err := e.Host.Commit(e.W, post, connector.UploadOf(note))
	if err != nil {
		return nil, err
	}
	proof, err := e.Host.Prove(e.R.Context(), posted.Height, chain.BlobRef{Namespace: e.notes, Commitment: posted.Commitment, Size: len(note)})
	if err != nil {
		return nil, e.Host.Failure(err)
	}
	return proof.Append(slices.Concat([]byte{0}, salt, []byte{byte(len(e.notes))}, []byte(e.notes))), nil
}

// proveRead answers with the piece that has an offset, as it was posted.
func (e *exchange) proveRead(call connector.RPCCall) error {
	if len(call.Params) == 3 { // Nitro 3.9 begins with the certificate's hash, which the contract checks.
		call.Params = call.Params[1:]
	}
	encoded, err := e.disputed(call, 2)
	if err != nil {
		return err
	}
	offset, err := numberParam(call)
	if err != nil {
		return err
	}
	batch, err := e.followAttested(encoded, 0) // No contract asks for the height here.
	if err != nil {
		return err
	}
	proof := hexBytes{}
	if offset < uint64(batch.Layout.Size) {
		err = e.Host.Read(e.R.Context(), batch.Blobs[offset/chain.NarrowPieceSize:][:1], func(_ int, piece []byte) error {
			proof = bytes.Clone(piece)
			return nil
		})
	}
	if err != nil {
		return e.Host.Failure(err)
	}
	return e.Send(map[string]hexBytes{"proof": proof})
}

func keccak(data []byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data)
	return hash.Sum(nil)
}
