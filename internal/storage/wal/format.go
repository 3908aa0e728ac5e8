package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// A log is a preamble and then frames. Numbers are big-endian.
//
//	preamble  "bargewl1" | sealed u32 | check u32
//	frame     length u32 | CRC of payload u32 | check u32 | payload
//
// A check is the CRC-32C of the bytes before it and of their offset in the file.
// So a length is never believed unchecked, and a frame is valid in one place only.
//
// The first sealed bytes of the file were put in place by a rename, so they
// cannot be torn.
const (
	magic        = "bargewl1"
	preambleSize = len(magic) + 8
	headSize     = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func check(fields []byte, offset int) uint32 {
	place := binary.BigEndian.AppendUint64(nil, uint64(offset))
	return crc32.Update(crc32.Checksum(fields, castagnoli), castagnoli, place)
}

// checked returns the fields at offset, if the check that ends the size bytes there holds.
func checked(data []byte, offset, size int) ([]byte, bool) {
	if offset+size > len(data) {
		return nil, false
	}
	fields := data[offset : offset+size-4]
	return fields, binary.BigEndian.Uint32(data[offset+size-4:]) == check(fields, offset)
}

// RoomAfter returns how many bytes are left in the last page of a log of some size, once a frame has been appended.
func RoomAfter(size int64, frame []byte) int {
	const page = 4096
	return (page - (int(size)+headSize+len(frame))%page) % page
}

func encodeFrame(payload []byte, offset int) []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, headSize+len(payload)), uint32(len(payload)))
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(payload, castagnoli))
	return append(binary.BigEndian.AppendUint32(b, check(b, offset)), payload...)
}

// encodeLog returns a whole file, all of it sealed.
func encodeLog(frames [][]byte) []byte {
	var body []byte
	for _, payload := range frames {
		body = append(body, encodeFrame(payload, preambleSize+len(body))...)
	}
	b := binary.BigEndian.AppendUint32([]byte(magic), uint32(preambleSize+len(body)))
	return append(binary.BigEndian.AppendUint32(b, check(b, 0)), body...)
}

// formatOf returns the name that a log begins with, unless its preamble is damaged.
func formatOf(data []byte) (string, bool) {
	preamble, ok := checked(data, 0, preambleSize)
	if !ok {
		return "", false
	}
	return string(preamble[:len(magic)]), true
}

// decodeLog returns the frames up to the first bad one, and whether a power cut
// fails to explain the rest.
func decodeLog(data []byte) (frames [][]byte, damaged bool) {
	preamble, ok := checked(data, 0, preambleSize)
	if !ok {
		return nil, true
	}
	sealed := int(binary.BigEndian.Uint32(preamble[len(magic):]))
	for offset := preambleSize; ; {
		head, ok := checked(data, offset, headSize)
		if !ok {
			return frames, offset < sealed || frameFollows(data, offset)
		}
		start := offset + headSize
		end := start + int(binary.BigEndian.Uint32(head))
		if end > len(data) || crc32.Checksum(data[start:end], castagnoli) != binary.BigEndian.Uint32(head[4:]) {
			// Nothing is written past a frame until it is durable.
			return frames, offset < sealed || end < len(data)
		}
		frames, offset = append(frames, data[start:end:end]), end
	}
}

// frameFollows reports whether an append began after the frame at offset.
func frameFollows(data []byte, offset int) bool {
	for offset += headSize; offset < len(data); offset++ {
		if _, ok := checked(data, offset, headSize); ok {
			return true
		}
	}
	return false
}
