package records

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// wholeBlock is an index beyond that of any blob.
const wholeBlock = math.MaxUint16

// place is how far a listener has come, and the text of its last id. That is HEIGHT-HASH-INDEX-NUMBER for the anchor,
// and then -HEIGHT-HASH if a later block has been passed.
type place struct {
	// anchor is the block of the last event, or before any event the block after which the stream began. If the operator
	// gives it up, the listener has a wrong past or would miss something, so the stream ends. It is zero if the URL says where to begin.
	anchor chain.Ancestor
	index  int    // of the last event's blob or manifest, or wholeBlock
	number uint64 // of the last record that the listener has, or zero

	// passed is a block up to which nothing follows the anchor. It lets a quiet stream by height resume after its anchor has expired.
	// If the operator gives it up, the stream goes back to the anchor.
	passed chain.Ancestor
}

func (p place) isZero() bool { return p == place{} }

func (p place) String() string {
	text := fmt.Sprintf("%d-%s-%d-%d", p.anchor.Height, p.anchor.Hash, p.index, p.number)
	if p.passed.Height > 0 {
		text += fmt.Sprintf("-%d-%s", p.passed.Height, p.passed.Hash)
	}
	return text
}

// firstHeight returns the lowest that may have an event after the place, or zero if the place does not tell.
func (p place) firstHeight() uint64 {
	switch {
	case p.passed.Height > 0:
		return p.passed.Height + 1
	case p.anchor.Height > 0 && p.index == wholeBlock:
		return p.anchor.Height + 1
	}
	return p.anchor.Height
}

func parsePlace(text string) (p place, _ error) {
	if text == "" {
		return p, nil
	}
	if parts := strings.Split(text, "-"); len(parts) == 4 || len(parts) == 6 {
		var errAnchor, errPassed error
		if p.anchor, errAnchor = parseBlock(parts[0], parts[1]); len(parts) == 6 {
			p.passed, errPassed = parseBlock(parts[4], parts[5])
		}
		index, errIndex := strconv.ParseUint(parts[2], 10, 16)
		number, errNumber := strconv.ParseUint(parts[3], 10, 63)
		p.index, p.number = int(index), number
		isInOrder := len(parts) == 4 || p.passed.Height >= max(1, p.anchor.Height)
		if errors.Join(errAnchor, errPassed, errIndex, errNumber) == nil && isInOrder && p.firstHeight() > 0 {
			return p, nil
		}
	}
	return place{}, reply.Refuse(client.ErrInvalid, "Give Last-Event-ID as the last id of this stream.")
}

func parseBlock(heightText, hashText string) (chain.Ancestor, error) {
	height, errHeight := strconv.ParseUint(heightText, 10, 63)
	hash, errHash := chain.ParseHash(hashText)
	return chain.Ancestor{Height: height, Hash: hash}, errors.Join(errHeight, errHash)
}

func blockOf(h *chain.Header) chain.Ancestor { return chain.Ancestor{Height: h.Height, Hash: h.Hash()} }
