package segfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/barge-chain/barge/chain"
)

// Comb is a scan that also finds the records behind a damaged length. Where no intact record leads on, it tries every byte.
//
// A blob may contain what looks like records, so it may visit some that were never written as such, and that overlap.
// They are harmless to a caller that asks for blobs by commitment and for tables by root, but must not be staged or copied wholesale.
// A false record could reach over true ones, so every byte is tried until the blob that may hold it has ended.
func (s *Segments) Comb(path string, visit func(offset uint64, r Record) error) error {
	file, err := s.Cold.OpenPath(path)
	if err != nil {
		return s.fuse.ReadFailed(err)
	}
	defer file.Close()
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), 2*(RecordHeadSize+chain.MaxRowSize))
	var reach, doubted uint64 // the furthest end of an intact record, and of a blob whose head may have been missed
	ends := map[uint64]bool{0: true}
	for at := uint64(0); ; {
		head, err := in.Peek(RecordHeadSize)
		var data []byte
		if err == nil && (ends[at] || at > reach || at < doubted) {
			if data, err = in.Peek(RecordHeadSize + bodySize(head)); errors.Is(err, io.EOF) {
				data, err = nil, nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return s.fuse.ReadFailed(err)
		}
		if len(data) > RecordHeadSize && (ends[at] || isWorthAHash(data)) {
			if r, intact := DecodeRecord(bytes.Clone(data)); intact && (!r.IsTable() || r.hasItsRoot()) {
				if err := visit(at, r); err != nil {
					return err
				}
				if at > reach {
					doubted = at + chain.MaxBlobSize + 1
				}
				ends[at+uint64(r.Size())], reach = true, max(reach, at+uint64(r.Size()))
			}
		}
		next := at + 1
		if delete(ends, at); len(ends) == 1 && next >= doubted {
			next = reach
		}
		_, _ = in.Discard(int(next - at)) // Those bytes have been peeked at.
		at = next
	}
}

// isWorthAHash rules out most of what only begins like a record, such as a small number before zeros.
func isWorthAHash(data []byte) bool {
	if binary.BigEndian.Uint32(data)&tableMark == 0 {
		return binary.BigEndian.Uint32(data[4:]) != 0
	}
	_, err := chain.TableRefs(data[min(len(data), RecordHeadSize+rowRefSize):])
	return err == nil
}

// hasItsRoot reports whether a table's references lead to the root under which it is filed.
func (r Record) hasItsRoot() bool {
	refs, err := chain.TableRefs(r.Table())
	if err != nil || len(refs) != r.Row.Blobs {
		return false
	}
	alone := chain.Brief{Rows: []chain.RowRef{r.Row}}
	_, err = alone.VerifyPath(refs[0], alone.PathIn(chain.RowSpan{}, refs, 0))
	return err == nil
}
