package folder

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	// Format is in the label and the state. A release refuses a store whose format it does not know.
	Format = "barge.store.11"
	// Format10 is that of b8d36700 and 5fd37a32. Format 11 adds marked references, positions, a base with debts, and cold folders.
	Format10 = "barge.store.10"
	// RecordsName is in every file of the index and every checksum of the catalog. It stays when the format changes, so that a migration need not write those again.
	RecordsName = "barge.store.9"
)

// DecodeNamed reports whether data is a name and then exactly the fields of a value, which it sets.
func DecodeNamed(data []byte, name string, value any) bool {
	fields, named := bytes.CutPrefix(data, []byte(name))
	n, err := binary.Decode(fields, binary.BigEndian, value)
	return named && err == nil && n == len(fields)
}

var Castagnoli = crc32.MakeTable(crc32.Castagnoli)
