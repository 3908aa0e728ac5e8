package chain

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// Resume is the operator's order that some validators, which cannot prove their signing
// records current, go on without the answers of others. It names their starts, so it works once.
type Resume struct {
	Starts    []Start
	Without   Set // by their places in [Charter.Lineup]
	Signature Signature
}

// Start names one run of a validator's process.
type Start struct {
	Validator int
	Nonce     uint64
}

// SignResume returns the order with the operator's signature.
func (g *Genesis) SignResume(operator PrivateKey, r Resume) Resume {
	r.Signature = g.Sign(operator, "resume", r.appendContent(nil))
	return r
}

// VerifyResume checks that this chain's operator signed r. If the last order has kept a pending change of the operator,
// that may also be the new one: only that key could sign the order, and the old one may be lost.
func (ch *Charter) VerifyResume(r Resume) error {
	order, _ := ch.Obeyed()
	isBy := func(other *Charter) bool {
		return other.Number >= ch.Number && ch.signedBy(other.Operator, "resume", r.appendContent(nil), r.Signature)
	}
	if !isBy(ch) && !isBy(ch.CharterBefore(order.Era)) {
		return fmt.Errorf("%w: the order to resume was not signed by this chain's operator", ErrSignature)
	}
	return nil
}

// Names reports whether the order is for a start.
func (r Resume) Names(s Start) bool { return slices.Contains(r.Starts, s) }

// Append adds the encoding of r:
//
//	count u16 | (validator u16 | nonce u64)… | without set | signature 64
func (r Resume) Append(b []byte) []byte { return append(r.appendContent(b), r.Signature[:]...) }

func (r Resume) appendContent(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(r.Starts)))
	for _, s := range r.Starts {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(s.Validator)), s.Nonce)
	}
	return r.Without.append(b)
}

// MaxResumeSize bounds the encoding of an order that names each of some validators once.
func MaxResumeSize(validators int) int {
	return 2 + 10*validators + 1 + math.MaxUint8 + len(Signature{})
}

// DecodeResume is the inverse of [Resume.Append]. It does not check the signature.
func DecodeResume(data []byte) (Resume, error) {
	return decode(data, "order to resume", func(r *reader) Resume {
		starts := readList(r, int(r.uint16()), func(r *reader) Start { return Start{r.validator(), r.uint64()} })
		return Resume{starts, r.setWithin(math.MaxUint8), r.signature()}
	})
}
