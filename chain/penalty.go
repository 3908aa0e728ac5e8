package chain

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
)

// Penalties is the chain's long memory of missed turns, which a header carries now and then. It gives some validators
// 1 to 255 points. It is in its encoded form, so that it can be compared: validator u16 | points u8, in the validators' order.
type Penalties string

const penaltySize = 3

// NewPenalties encodes points by validator. It leaves out those below 1, and caps the others.
func NewPenalties(points map[int]int) Penalties {
	var b []byte
	for _, validator := range slices.Sorted(maps.Keys(points)) {
		if points[validator] > 0 {
			b = append(binary.BigEndian.AppendUint16(b, uint16(validator)), byte(min(points[validator], 255)))
		}
	}
	return Penalties(b)
}

// Points is the inverse of [NewPenalties].
func (p Penalties) Points() map[int]int {
	points := map[int]int{}
	for b := []byte(p); len(b) >= penaltySize; b = b[penaltySize:] {
		points[int(binary.BigEndian.Uint16(b))%MaxValidators] = int(b[2])
	}
	return points
}

func (p Penalties) isWellFormed() bool { return p == "" || p == NewPenalties(p.Points()) }

func (p Penalties) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(p)/penaltySize)), p...)
}

func (r *reader) penalties() Penalties {
	p := Penalties(r.bytes(min(int(r.uint16()), MaxValidators+1) * penaltySize))
	r.require(p.isWellFormed())
	return p
}

// MarshalText gives the encoded form in hex.
func (p Penalties) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(p)), nil }

// UnmarshalText is the inverse of [Penalties.MarshalText].
func (p *Penalties) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if *p = Penalties(b); err != nil || !p.isWellFormed() {
		return fmt.Errorf("%w penalties", ErrMalformed)
	}
	return nil
}
