package nitro

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
)

// certificate is the attested kind. It carries all that shows it valid, and contracts/BargeNitroValidator.sol must read it alike:
//
//	0x01 | 0x42 | 0x41 | length u16 | [chain.BlobProof] | commitment 32 | size u32    for a blob
//	0x01 | 0x42 | 0x41 | length u16 | [chain.BlobProof] | manifest                    for a payload of narrow pieces
type certificate struct {
	chain.BlobProof
	blob     chain.BlobRef
	manifest chain.Manifest // if the blob is one
}

// certificateTag differs from a pointer's in its second byte, so no certificate that is cut short is one.
var certificateTag = []byte{connector.PointerKind, 'B', 'A'}

const (
	maxCertificateSize = 8192
	blobTailSize       = len(chain.Hash{}) + 4

	// wordSize is how many bytes Nitro's prover reads at a time. It reads until it gets fewer, and cannot prove a read of none.
	// So no batch's size may be a multiple of this. A store adds a zero to such a batch, which Brotli ignores.
	wordSize = 32
)

// The longest true certificate must fit: a proof, a commitment for each piece, and under 128 bytes of the rest.
const _ = uint(maxCertificateSize - chain.MaxBlobProofSize - chain.MaxPieces*len(chain.Hash{}) - 128)

func (c certificate) bytes() []byte {
	proof := c.BlobProof.Append(nil)
	b := append(binary.BigEndian.AppendUint16(slices.Clone(certificateTag), uint16(len(proof))), proof...)
	if c.blob.Manifest {
		return append(b, c.manifest.Blob().Bytes()...)
	}
	return binary.BigEndian.AppendUint32(append(b, c.blob.Commitment[:]...), uint32(c.blob.Size))
}

var errMalformed = errors.New("it is malformed")

// parseCertificate checks all but the attestation.
func parseCertificate(b []byte, ns chain.Namespace) (c certificate, err error) {
	rest, isTagged := bytes.CutPrefix(b, certificateTag)
	if !isTagged || len(b) > maxCertificateSize || len(rest) < 2 || len(rest) < 2+int(binary.BigEndian.Uint16(rest)) {
		return c, errMalformed
	}
	end := 2 + int(binary.BigEndian.Uint16(rest))
	if c.BlobProof, err = chain.DecodeBlobProof(rest[2:end]); err != nil {
		return c, errMalformed
	}
	var size int
	if tail := rest[end:]; len(tail) == blobTailSize {
		size = int(binary.BigEndian.Uint32(tail[len(chain.Hash{}):]))
		c.blob = chain.BlobRef{Namespace: ns, Commitment: chain.Hash(tail), Size: size}
	} else {
		c.blob = chain.BlobRef{Namespace: ns, Commitment: chain.Sum(tail), Size: len(tail), Manifest: true}
		if c.manifest, err = chain.ManifestAt(c.blob, tail); err != nil {
			return c, err
		}
		size = c.manifest.Size
	}
	if c.blob.Size > chain.NarrowPieceSize || c.blob.Manifest && !c.manifest.Narrow || size%wordSize == 0 {
		return c, errors.New("no transaction could prove every read of its batch")
	}
	return c, c.Shows(c.blob)
}

// Declaration is the blob that a namespace must have before a contract can be deployed for it. From then on every store there gets
// an attested certificate, whatever its URL. The index knows the blob for good, also once it has expired.
const Declaration = "barge/1/nitro/attested"
