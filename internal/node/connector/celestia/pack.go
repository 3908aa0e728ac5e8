package celestia

import (
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
)

// A pack is the blobs of one Submit, as one frame:
//
//	"barge/1/celestia" 0x00 | (namespace 29 | commitment 32 | size u32 | share version u8 | signer 20, in version 1 | data)...
//
// Any writer of a namespace can post any bytes, so every frame has a meaning: the blobs before the first that is malformed or cut short.
const packTag = "barge/1/celestia\x00"

const (
	namespaceSize, commitmentSize, signerSize = 29, 32, 20
	labelSize                                 = namespaceSize + commitmentSize + 4 + 1 // without a signer
)

// label is all of a Celestia blob but its data.
type label struct {
	Namespace    []byte `json:"namespace"`
	ShareVersion uint8  `json:"share_version"`
	Commitment   []byte `json:"commitment"`
	Signer       []byte `json:"signer,omitempty"`
}

type blob struct {
	label
	Data []byte `json:"data"`
}

// isWellFormed holds for the blobs that a pack can have, which are those that Celestia's clients can decode.
func (b blob) isWellFormed() bool {
	return len(b.Namespace) == namespaceSize && len(b.Commitment) == commitmentSize && len(b.Data) > 0 &&
		b.ShareVersion <= 1 && len(b.Signer) == int(b.ShareVersion)*signerSize
}

func (b blob) append(pack []byte) []byte {
	pack = slices.Grow(pack, labelSize+signerSize+len(b.Data))
	pack = binary.BigEndian.AppendUint32(append(append(pack, b.Namespace...), b.Commitment...), uint32(len(b.Data)))
	return append(append(append(pack, b.ShareVersion), b.Signer...), b.Data...)
}

// finish keeps a pack from being a full blob. So a reader can pass over those, which most pieces of payloads are.
func finish(pack []byte) []byte {
	if len(pack) == chain.MaxBlobSize {
		return append(pack, 0)
	}
	return pack
}

// sink is given the blobs of packs. Write gets the data of those for which open has returned true.
type sink interface {
	open(l label, size int) bool
	Write(data []byte) (int, error)
	close()
}

// errEndOfPack says that the rest of a frame holds no blob.
var errEndOfPack = connector.ErrEnough

// unpacker takes a frame in writes of any size, and holds none of its data.
type unpacker struct {
	to   sink
	left int // of the frame

	tagged bool
	head   []byte // so far, of the tag or of a label
	data   int    // still to come, of the current blob
	wanted bool
}

func (u *unpacker) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		take := u.takeHead
		if u.data > 0 {
			take = u.takeData
		}
		n, err := take(rest)
		if err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(p), nil
}

func (u *unpacker) takeData(p []byte) (int, error) {
	p = p[:min(len(p), u.data)]
	u.data, u.left = u.data-len(p), u.left-len(p)
	if !u.wanted {
		return len(p), nil
	}
	n, err := u.to.Write(p)
	if u.data == 0 {
		u.to.close()
	}
	return n, err
}

func (u *unpacker) headSize() int {
	switch {
	case !u.tagged:
		return len(packTag)
	case len(u.head) >= labelSize && u.head[labelSize-1] == 1:
		return labelSize + signerSize
	}
	return labelSize
}

func (u *unpacker) takeHead(p []byte) (int, error) {
	n := min(len(p), u.headSize()-len(u.head))
	if u.head, u.left = append(u.head, p[:n]...), u.left-n; len(u.head) < u.headSize() {
		return n, nil
	}
	head := u.head
	u.head = head[:0]
	if !u.tagged {
		if u.tagged = string(head) == packTag; !u.tagged {
			return n, errEndOfPack
		}
		return n, nil
	}
	const sizeAt = namespaceSize + commitmentSize
	l := label{Namespace: head[:namespaceSize], Commitment: head[namespaceSize:sizeAt], ShareVersion: head[labelSize-1], Signer: head[labelSize:]}
	size := binary.BigEndian.Uint32(head[sizeAt:])
	if size == 0 || int64(size) > int64(u.left) || l.ShareVersion > 1 {
		return n, errEndOfPack
	}
	u.data, u.wanted = int(size), u.to.open(l, int(size))
	return n, nil
}
