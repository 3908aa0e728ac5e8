package segfile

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
	RecordHeadSize = 8
	tableMark      = 1 << 31
)

var rowRefSize = len(chain.RowRef{}.Append(nil))

type Record struct {
	Head [RecordHeadSize]byte
	Body []byte
	Blob chain.Blob   // unless it is a table
	Row  chain.RowRef // if it is
}

func RecordHead(size uint32, sum chain.Hash) (head [RecordHeadSize]byte) {
	binary.BigEndian.PutUint32(head[:], size)
	copy(head[4:], sum[:])
	return head
}

func RecordsOf(blobs ...chain.Blob) []Record {
	records := make([]Record, len(blobs))
	for i, b := range blobs {
		records[i] = Record{Head: RecordHead(uint32(b.Size()), b.Commitment()), Body: b.Bytes(), Blob: b}
	}
	return records
}

func TableRecord(row *chain.Row) Record { return NamedTable(row.Ref(), row.Table()) }

func NamedTable(ref chain.RowRef, table []byte) Record {
	body := append(ref.Append(nil), table...)
	return Record{Head: RecordHead(tableMark|uint32(len(body)), chain.Sum(body)), Body: body, Row: ref}
}

// KeptName is that of a table which the store has made itself, of a row that was committed at a height. It is no staged row's.
// A root leaves the marks out, so equal records share theirs. This name tells them apart.
func KeptName(row chain.RowRef, height uint64) chain.RowRef {
	row.Posts = chain.Sum(binary.BigEndian.AppendUint64(row.Append([]byte("barge/kept\x00")), height))
	return row
}

func (r Record) Size() int     { return RecordHeadSize + len(r.Body) }
func (r Record) IsTable() bool { return r.Row.Blobs > 0 }
func (r Record) Table() []byte { return r.Body[rowRefSize:] }

// DecodeRecord returns exactly one intact record. It refers to data.
func DecodeRecord(data []byte) (r Record, intact bool) {
	if len(data) <= RecordHeadSize {
		return Record{}, false
	}
	var err error
	if r.Body = data[RecordHeadSize:len(data):len(data)]; binary.BigEndian.Uint32(data)&tableMark == 0 {
		r.Blob, err = chain.NewBlob(r.Body)
		r.Head = RecordHead(uint32(len(r.Body)), r.Blob.Commitment())
	} else {
		r.Row, err = chain.DecodeRowRef(r.Body[:min(rowRefSize, len(r.Body))])
		r.Head = RecordHead(tableMark|uint32(len(r.Body)), chain.Sum(r.Body))
	}
	return r, err == nil && bytes.HasPrefix(data, r.Head[:])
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

// NextRecord returns nil where the records end, cleanly or torn. A failed read
// is an error and not the end, or the records after it would be given up.
func NextRecord(r *bufio.Reader) (data []byte, err error) {
	head, err := r.Peek(RecordHeadSize)
	if err == nil {
		size := bodySize(head)
		if size == 0 {
			return nil, nil
		}
		data = make([]byte, RecordHeadSize+size)
		if _, err = io.ReadFull(r, data); err == nil {
			return data, nil
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, nil
	}
	return nil, err
}
