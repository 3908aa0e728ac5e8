package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// The reserve is certified blocks above the tip, which a node expects to skip and is to keep. They may soon be
// the only copies. So each batch is two equal files. The index says nothing of them until they are filled in.
const (
	reserveDir = "reserve"
	// reserveName has a file's first and last heights, and the start of the hash of its bytes.
	// Two batches with the same ends may be of two branches or have other blocks in between, and neither may replace the other.
	reserveName = "%d-%d-%x"
	twinSuffix  = ".twin"
)

// WholeBlock is a block that was verified before it came to the store.
type WholeBlock struct {
	Proof chain.Proof
	Blobs []chain.Blob
}

type reserveFile struct {
	name string
	rest Span // its heights that the tip had not passed when it was last settled
}

// reserveFiles is guarded by [Store.writing].
type reserveFiles struct {
	listed bool
	files  []reserveFile
	empty  atomic.Bool // spares the usual call of [Store.SettleReserve] the wait for a write
}

// Reserve durably adds blocks to the reserve.
func (s *Store) Reserve(blocks ...chain.Block) error {
	blocks = slices.SortedFunc(slices.Values(blocks), func(a, b chain.Block) int { return cmp.Compare(a.Header().Height, b.Header().Height) })
	return s.write(&s.writing, func() error {
		if err := s.listReserve(); err != nil || len(blocks) == 0 {
			return err
		}
		var data []byte
		for _, b := range blocks {
			data = s.appendReserved(data, b)
		}
		heights := Span{Low: blocks[0].Header().Height, High: blocks[len(blocks)-1].Header().Height}
		name := nameReserved(heights, data)
		if len(s.reserve.files) == 0 {
			if err := durable.MkdirAll(s.fuse.FS, s.reservePath("")); err != nil {
				return s.fuse.WriteFailed(err)
			}
		}
		for _, name := range []string{name, name + twinSuffix} {
			if err := s.writeReserved(name, data); err != nil {
				return s.fuse.WriteFailed(err)
			}
			s.reserve.files = append(slices.DeleteFunc(s.reserve.files, func(f reserveFile) bool { return f.name == name }), reserveFile{name, heights})
		}
		s.reserve.empty.Store(false)
		return nil
	})
}

func (s *Store) writeReserved(name string, data []byte) error {
	file, err := durable.Replace(s.fuse.FS, s.reservePath(name), data)
	if err != nil {
		return err
	}
	return file.Close()
}

// copyTwin reports whether it has given a file the bytes of its twin, which were sound.
func (s *Store) copyTwin(name string) bool {
	twin, isSecond := strings.CutSuffix(name, twinSuffix)
	if !isSecond {
		twin += twinSuffix
	}
	if own, err := s.trueName(twin); err != nil || own != twin {
		return false
	}
	data, err := durable.ReadFile(s.fuse.FS, s.reservePath(twin))
	return err == nil && s.writeReserved(name, data) == nil
}

func nameReserved(heights Span, data []byte) string {
	hash := chain.Sum(data)
	return fmt.Sprintf(reserveName, heights.Low, heights.High, hash[:8])
}

// Reserved returns the intact blocks of the reserve, in no order. They may be of any branch, and the tip may have passed them.
// A damaged file is written again from its twin. Failing that, the caller fetches the lost blocks again,
// so the file is renamed for the bytes that it has now, and [Verify] reports it no more.
func (s *Store) Reserved() (blocks []WholeBlock, err error) {
	err = s.write(&s.writing, func() error {
		seen, err := map[string]bool{}, s.listReserve()
		for i, f := range s.reserve.files {
			intact, _ := s.readReserved(f.name)
			for _, b := range intact {
				if commit := string(b.Proof.Certificate.Append(nil)); !seen[commit] {
					blocks, seen[commit] = append(blocks, b), true
				}
			}
			// If both fail, the next start tries again.
			if name, _ := s.trueName(f.name); name != f.name && !s.copyTwin(f.name) && s.fuse.FS.Rename(s.reservePath(f.name), s.reservePath(name)) == nil {
				s.reserve.files[i].name = name
			}
		}
		return err
	})
	return blocks, err
}

// trueName returns the name that a file of the reserve has unless it is damaged. A draft, or one that cannot be read, keeps its own.
func (s *Store) trueName(name string) (string, error) {
	var heights Span
	first := strings.TrimSuffix(name, twinSuffix)
	if _, err := fmt.Sscanf(first+"\n", reserveName+"\n", &heights.Low, &heights.High, new([]byte)); err != nil {
		return name, nil
	}
	data, err := durable.ReadFile(s.fuse.FS, s.reservePath(name))
	if err != nil {
		return name, s.fuse.ReadFailed(err)
	}
	return nameReserved(heights, data) + name[len(first):], nil
}

// checkReserve reports a file whose bytes have changed since the node last read it.
func (s *Store) checkReserve() error {
	err := s.listReserve()
	for _, f := range s.reserve.files {
		if name, err := s.trueName(f.name); err != nil {
			return err
		} else if name != f.name {
			return fmt.Errorf("the later blocks in %s: %w", s.reservePath(f.name), ErrDamaged)
		}
	}
	return err
}

// SettleReserve fills in the blocks of the reserve that have been skipped, if they are those of this store's
// headers. Only then does it remove the files that the tip has passed, so a crash at any point loses nothing.
func (s *Store) SettleReserve() error {
	if s.reserve.empty.Load() {
		return nil
	}
	return s.write(&s.writing, func() error {
		if err := s.listReserve(); err != nil {
			return err
		}
		bounds := s.Bounds()
		for i := range s.reserve.files {
			if f := &s.reserve.files[i]; f.rest.Low <= bounds.Tip.Height {
				if err := s.settleReserved(f, bounds); err != nil {
					return err
				}
			}
		}
		s.reserve.files = slices.DeleteFunc(s.reserve.files, func(f reserveFile) bool { return f.rest.Low > f.rest.High })
		s.reserve.empty.Store(len(s.reserve.files) == 0)
		return nil
	})
}

// settleReserved leaves a file of which something cannot be read or judged for the next start.
func (s *Store) settleReserved(f *reserveFile, bounds Bounds) error {
	if f.rest.Low <= bounds.Older.High {
		blocks, judged := s.readReserved(f.name)
		var skipped []*offer
		for _, b := range blocks {
			if height := b.Proof.Header.Height; height <= bounds.Older.High {
				if own, err := s.ledger.Lacking(height); err != nil {
					return err
				} else if own != nil && own.Hash() == b.Proof.Header.Hash() {
					skipped = append(skipped, &offer{height: height, header: b.Proof.Header, certificate: b.Proof.Certificate, blobs: b.Blobs})
				}
			}
		}
		if err := s.fill(skipped); err != nil {
			return err
		}
		if !judged {
			f.rest.Low = f.rest.High + 1
			return nil
		}
	}
	if f.rest.Low = bounds.Tip.Height + 1; f.rest.Low <= f.rest.High {
		return nil
	}
	return s.fuse.WriteFailed(folder.RemoveIfExists(s.fuse.FS, s.reservePath(f.name)))
}

func (s *Store) reservePath(name string) string {
	return s.fuse.FS.PathJoin(s.fuse.Dir, reserveDir, name)
}

// listReserve looks at the disk once. What a crash has left of an unfinished file goes like any other, when the tip has passed it.
func (s *Store) listReserve() error {
	if s.reserve.listed {
		return nil
	}
	names, err := s.fuse.FS.List(s.reservePath(""))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return s.fuse.ReadFailed(err)
	}
	slices.Sort(names)
	for _, name := range names {
		f := reserveFile{name: name}
		if _, err := fmt.Sscanf(name, reserveName, &f.rest.Low, &f.rest.High, new([]byte)); err == nil {
			s.reserve.files = append(s.reserve.files, f)
		}
	}
	s.reserve.listed = true
	return nil
}

// reservedHead is the start of a block's record. The header, the certificate and the blobs follow it.
type reservedHead struct {
	Checksum uint32 // of the header and the certificate, as in the catalog; the header vouches for the blobs
	Sizes    [2]uint32
}

func (s *Store) appendReserved(data []byte, b chain.Block) []byte {
	header, certificate := b.Header().Append(nil), b.Certificate().Append(nil)
	proof := slices.Concat(header, certificate)
	head := reservedHead{crc32.Update(s.catalog.Seed, folder.Castagnoli, proof), [2]uint32{uint32(len(header)), uint32(len(certificate))}}
	data, _ = binary.Append(data, binary.BigEndian, head) // It fails only for types of no fixed size.
	data = append(data, proof...)
	for _, blob := range b.Blobs() {
		data = append(data, blob.Bytes()...)
	}
	return data
}

// readReserved passes over damage a byte at a time, so that it costs no other block. A client's blob may look
// like a record, so from there on a block also needs a valid certificate. That cannot be judged without its charter.
func (s *Store) readReserved(name string) (blocks []WholeBlock, judged bool) {
	data, err := durable.ReadFile(s.fuse.FS, s.reservePath(name))
	if err != nil {
		s.options.Logger.Warn("cannot read some blocks of the reserve", "error", s.fuse.ReadFailed(err))
		return nil, false
	}
	damaged, judged := false, true
	for len(data) > 0 {
		b, rest, intact := s.cutReserved(data)
		if intact && damaged {
			_, err := s.genesis.CertifyCommit(b.Proof)
			intact, judged = err == nil, judged && !errors.Is(err, chain.ErrUnknownCharter)
		}
		if intact {
			blocks, data = append(blocks, b), rest
		} else {
			damaged, data = true, data[1:]
		}
	}
	if damaged {
		s.options.Logger.Warn("some blocks of the reserve are damaged", "file", s.reservePath(name), "intact", len(blocks))
	}
	return blocks, judged
}

// cutReserved returns the block with whose record some data begins, and what follows that.
func (s *Store) cutReserved(data []byte) (b WholeBlock, after []byte, intact bool) {
	var head reservedHead
	end, err := binary.Decode(data, binary.BigEndian, &head)
	if err != nil {
		return WholeBlock{}, nil, false
	}
	rest, size := bytes.NewBuffer(data[end:]), int64(head.Sizes[0])+int64(head.Sizes[1])
	if size > int64(min(rest.Len(), catfile.MaxEntrySize)) || head.Checksum != crc32.Update(s.catalog.Seed, folder.Castagnoli, rest.Bytes()[:size]) {
		return WholeBlock{}, nil, false
	}
	h, errHeader := chain.DecodeHeader(rest.Next(int(head.Sizes[0])))
	c, errCertificate := chain.DecodeCertificate(rest.Next(int(head.Sizes[1])))
	if errors.Join(errHeader, errCertificate) != nil {
		return WholeBlock{}, nil, false
	}
	b.Proof = chain.Proof{Header: h, Certificate: c}
	for _, ref := range h.Blobs {
		blob, err := chain.NewBlob(rest.Next(ref.Size))
		if err != nil || !ref.Matches(blob) {
			return WholeBlock{}, nil, false
		}
		b.Blobs = append(b.Blobs, blob)
	}
	return b, rest.Bytes(), true
}
