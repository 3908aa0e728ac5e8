package signer

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"
)

// A frame of the log from leastPacked bytes on is compressed with DEFLATE, by a factor of mostPacking at most, and then begins with packedMark.
// Observed votes differ in little but their signatures, which a polka then repeats.
const packedMark, leastPacked, mostPacking = 0x80, 4 << 10, 8

var packers = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is valid.
	return w
}}

// packFrame is [encodeFrame] for the log.
func packFrame(entries []entry) []byte {
	frame := encodeFrame(entries)
	if len(frame) < leastPacked {
		return frame
	}
	w, packed := packers.Get().(*flate.Writer), bytes.NewBuffer(append(make([]byte, 0, len(frame)), packedMark))
	defer packers.Put(w)
	w.Reset(packed)
	if _, err := w.Write(frame); err != nil || w.Close() != nil || len(frame) > mostPacking*packed.Len() {
		return frame
	}
	return packed.Bytes()
}

func unpackFrame(frame []byte) ([]entry, error) {
	packed, ok := bytes.CutPrefix(frame, []byte{packedMark})
	if !ok {
		return decodeFrame(frame)
	}
	most := mostPacking * len(frame)
	frame, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), int64(most+1)))
	if err != nil || len(frame) > most {
		return nil, errEntry
	}
	return decodeFrame(frame)
}
