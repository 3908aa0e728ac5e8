package celestia

import (
	"bytes"
	"slices"
	"testing"
)

type collector struct{ blobs []blob }

func (c *collector) open(l label, _ int) bool {
	c.blobs = append(c.blobs, blob{label: label{bytes.Clone(l.Namespace), l.ShareVersion, bytes.Clone(l.Commitment), bytes.Clone(l.Signer)}})
	return true
}

func (c *collector) Write(data []byte) (int, error) {
	last := &c.blobs[len(c.blobs)-1]
	last.Data = append(last.Data, data...)
	return len(data), nil
}

func (c *collector) close() {}

// However a frame is cut into writes, it gives the same well-formed blobs, which pack into its beginning.
func FuzzUnpack(f *testing.F) {
	plain := blob{label{Namespace: make([]byte, namespaceSize), Commitment: make([]byte, commitmentSize)}, []byte("data")}
	signed := plain
	signed.ShareVersion, signed.Signer = 1, make([]byte, signerSize)
	pack := plain.append(signed.append([]byte(packTag)))
	for _, frame := range [][]byte{pack, pack[:len(pack)-1], pack[:len(packTag)+labelSize], pack[1:], append(pack, 0)} {
		f.Add(frame, uint8(0))
		f.Add(frame, uint8(30))
	}
	f.Fuzz(func(t *testing.T, frame []byte, step uint8) {
		repack := func(step int) (pack []byte) {
			c := &collector{}
			u := &unpacker{to: c, left: len(frame)}
			for part := range slices.Chunk(frame, step) {
				if _, err := u.Write(part); err != nil {
					break
				}
			}
			for _, b := range c.blobs {
				if pack = b.append(pack); !b.isWellFormed() {
					t.Errorf("it gave %+v", b)
				}
			}
			return pack
		}
		whole, cut := repack(len(frame)+1), repack(int(step)+1)
		if !bytes.Equal(whole, cut) || whole != nil && !bytes.HasPrefix(frame, append([]byte(packTag), whole...)) {
			t.Errorf("at once it gave %x, and in parts %x", whole, cut)
		}
	})
}
