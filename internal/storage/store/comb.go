package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/barge-chain/barge/chain"
)

// comb is a scan that also finds the records behind a damaged length. Where no intact record leads on, it tries every byte.
//
// A blob may contain what looks like records, so it may visit some that were never written as such, and that overlap.
// They are harmless to a caller that asks for blobs by commitment and for tables by root, but must not be staged or copied wholesale.
// A false record could reach over true ones, so every byte is tried until the blob that may hold it has ended.
func (s *segments) comb(path string, visit func(offset uint64, r record) error) error {
	file, err := s.fs.Open(path)
	if err != nil {
		return s.fuse.readFailed(err)
	}
	defer file.Close()
	in := bufio.NewReaderSize(file, 2*(recordHeadSize+chain.MaxRowSize))
	var reach, doubted uint64 // the furthest end of an intact record, and of a blob whose head may have been missed
	ends := map[uint64]bool{0: true}
	for at := uint64(0); ; {
		head, err := in.Peek(recordHeadSize)
		var data []byte
		if err == nil && (ends[at] || at > reach || at < doubted) {
			if data, err = in.Peek(recordHeadSize + bodySize(head)); errors.Is(err, io.EOF) {
				data, err = nil, nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return s.fuse.readFailed(err)
		}
		if len(data) > recordHeadSize && (ends[at] || isWorthAHash(data)) {
			if r, intact := decodeRecord(bytes.Clone(data)); intact && (!r.isTable() || r.hasItsRoot()) {
				if err := visit(at, r); err != nil {
					return err
				}
				if at > reach {
					doubted = at + chain.MaxBlobSize + 1
				}
				ends[at+uint64(r.size())], reach = true, max(reach, at+uint64(r.size()))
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
	_, err := chain.TableRefs(data[min(len(data), recordHeadSize+rowRefSize):])
	return err == nil
}

// hasItsRoot reports whether a table's references lead to the root under which it is filed.
func (r record) hasItsRoot() bool {
	refs, err := chain.TableRefs(r.table())
	if err != nil || len(refs) != r.row.Blobs {
		return false
	}
	alone := chain.Brief{Rows: []chain.RowRef{r.row}}
	_, err = alone.VerifyPath(refs[0], alone.PathIn(chain.RowSpan{}, refs, 0))
	return err == nil
}
