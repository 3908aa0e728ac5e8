package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/barge-chain/barge/chain"
)

// A segment is a run of records. A record describes itself, so staged rows are found again without the index:
//
//	size u32 | first 4 bytes of the body's SHA-256 | body
//
// The body is a blob. If the top bit of the size is set, it is the reference of a row and then that row's table.
const (
	recordHeadSize = 8
	tableMark      = 1 << 31
)

var rowRefSize = len(chain.RowRef{}.Append(nil))

type record struct {
	head [recordHeadSize]byte
	body []byte
	blob chain.Blob   // unless it is a table
	row  chain.RowRef // if it is
}

func recordHead(size uint32, sum chain.Hash) (head [recordHeadSize]byte) {
	binary.BigEndian.PutUint32(head[:], size)
	copy(head[4:], sum[:])
	return head
}

func recordsOf(blobs ...chain.Blob) []record {
	records := make([]record, len(blobs))
	for i, b := range blobs {
		records[i] = record{head: recordHead(uint32(b.Size()), b.Commitment()), body: b.Bytes(), blob: b}
	}
	return records
}

func tableRecord(row *chain.Row) record { return namedTable(row.Ref(), row.Table()) }

func namedTable(ref chain.RowRef, table []byte) record {
	body := append(ref.Append(nil), table...)
	return record{head: recordHead(tableMark|uint32(len(body)), chain.Sum(body)), body: body, row: ref}
}

func (r record) size() int     { return recordHeadSize + len(r.body) }
func (r record) isTable() bool { return r.row.Blobs > 0 }
func (r record) table() []byte { return r.body[rowRefSize:] }

// decodeRecord returns exactly one intact record. It refers to data.
func decodeRecord(data []byte) (r record, intact bool) {
	if len(data) <= recordHeadSize {
		return record{}, false
	}
	var err error
	if r.body = data[recordHeadSize:len(data):len(data)]; binary.BigEndian.Uint32(data)&tableMark == 0 {
		r.blob, err = chain.NewBlob(r.body)
		r.head = recordHead(uint32(len(r.body)), r.blob.Commitment())
	} else {
		r.row, err = chain.DecodeRowRef(r.body[:min(rowRefSize, len(r.body))])
		r.head = recordHead(tableMark|uint32(len(r.body)), chain.Sum(r.body))
	}
	return r, err == nil && bytes.HasPrefix(data, r.head[:])
}

// bodySize returns what a head says, or zero if no record can have that size.
func bodySize(head []byte) int {
	size, most := binary.BigEndian.Uint32(head), uint32(chain.MaxBlobSize)
	if size&tableMark != 0 {
		size, most = size&^tableMark, chain.MaxRowSize
	}
	if size > most {
		return 0
	}
	return int(size)
}

// nextRecord returns nil where the records end, cleanly or torn. A failed read
// is an error and not the end, or the records after it would be given up.
func nextRecord(r *bufio.Reader) (data []byte, err error) {
	head, err := r.Peek(recordHeadSize)
	if err == nil {
		size := bodySize(head)
		if size == 0 {
			return nil, nil
		}
		data = make([]byte, recordHeadSize+size)
		if _, err = io.ReadFull(r, data); err == nil {
			return data, nil
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, nil
	}
	return nil, err
}
