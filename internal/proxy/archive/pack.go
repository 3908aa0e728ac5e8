package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// A pack is some blobs of one segment's heights. It is a table, and then their bytes:
//
//	"bargepk1" | the segment's first height u64 | for each blob: commitment 32 | offset u32 | size u32
//
// Its key follows from its table, and so do its bytes. So no put changes a sound pack, whoever makes it and however late it lands.
// The part that has a block repeats the tables of its packs, which saves a reader their requests. Either copy is enough.
// No table is trusted: a blob is known by its hash.

const (
	packMagic = "bargepk1"
	tableHead = len(packMagic) + 8
	tableRow  = len(chain.Hash{}) + 8
	// mostRows bounds a table.
	mostRows = 1 << 14
	// stretchBytes is how much of a pack a check reads in one request. Eight of those take under storeTimeout at 500 kB/s.
	stretchBytes = 512 << 10
)

// table is the first bytes of a pack.
type table []byte

// packed is a blob on its way into a pack.
type packed struct {
	height     uint64
	index      int // in its block, or in its payload
	commitment chain.Hash
	data       []byte
}

func encodePack(segment uint64, blobs []packed) (_ table, data []byte) {
	start, size := tableHead+len(blobs)*tableRow, 0
	for _, b := range blobs {
		size += len(b.data)
	}
	data = binary.BigEndian.AppendUint64(append(make([]byte, 0, start+size), packMagic...), segment)
	for _, b := range blobs {
		data = binary.BigEndian.AppendUint32(append(data, b.commitment[:]...), uint32(start))
		data = binary.BigEndian.AppendUint32(data, uint32(len(b.data)))
		start += len(b.data)
	}
	t := slices.Clone(data)
	for _, b := range blobs {
		data = append(data, b.data...)
	}
	return t, data
}

func isTable(data []byte) bool {
	return len(data) > tableHead && (len(data)-tableHead)%tableRow == 0 && bytes.HasPrefix(data, []byte(packMagic))
}

func (t table) rows() []byte { return t[tableHead:] }

// key has the number of rows, so that one request reads just the table.
func (t table) key(root string) string {
	return fmt.Sprintf("%s/%s-%05d", packFolder(root, binary.BigEndian.Uint64(t[len(packMagic):])), chain.Sum(t), len(t.rows())/tableRow)
}

func withTable(tables []table, t table) []table {
	if t == nil || slices.ContainsFunc(tables, func(other table) bool { return bytes.Equal(t, other) }) {
		return tables
	}
	return append(tables, t)
}

// rowsIn returns zero for a key that is no pack's, such as that of a temporary file.
func rowsIn(key string) int {
	_, count, _ := strings.Cut(path.Base(key), "-")
	if rows, err := strconv.Atoi(count); err == nil && rows > 0 && rows <= mostRows {
		return rows
	}
	return 0
}

func packFolder(root string, height uint64) string {
	return root + "/blobs/packs/" + segmentName(height)
}

// catalog says where blobs may be, by as much of their commitments as a trace has.
type catalog map[[chain.TraceKeySize]byte][]place

// place is the bytes of a pack that are said to be one blob.
type place struct {
	*stretch
	from, size int
}

// stretch is blobs that follow each other in a pack.
type stretch struct {
	key        string
	start, end int
	places     []place
}

// add takes a pack's rows, any of which may be damaged.
func (c catalog) add(key string, rows []byte) {
	var s *stretch
	for ; len(rows) >= tableRow; rows = rows[tableRow:] {
		from, size := int(binary.BigEndian.Uint32(rows[tableRow-8:])), int(binary.BigEndian.Uint32(rows[tableRow-4:]))
		if size > chain.MaxBlobSize {
			continue
		} else if s == nil || from != s.end || from+size-s.start > stretchBytes {
			s = &stretch{key: key, start: from}
		}
		p, name := place{s, from, size}, [chain.TraceKeySize]byte(rows)
		s.end, s.places, c[name] = from+size, append(s.places, p), append(c[name], p)
	}
}

func (c catalog) of(w sought) []place { return c[[chain.TraceKeySize]byte(w)] }

// sought is a commitment, or as much of it as a trace has.
type sought []byte

func (w sought) is(sum chain.Hash) bool { return bytes.HasPrefix(sum[:], w) }

// tablesIn returns the tables that some parts repeat, by the keys of their packs. A damaged one names a pack that does not exist.
func tablesIn(root string, data []byte) map[string]table {
	tables := map[string]table{}
	for at := 0; ; {
		next := bytes.Index(data[at:], []byte(packMagic))
		if next < 0 {
			return tables
		}
		if record := firstRecord(data[max(0, at+next-recordHead):], tableRecord, tableRecord); record != nil && isTable(record[recordHead:]) {
			t := table(record[recordHead:])
			tables[t.key(root)] = t
		}
		at += next + len(packMagic)
	}
}
