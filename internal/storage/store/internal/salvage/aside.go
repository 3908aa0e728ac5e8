package salvage

import (
	"archive/tar"
	"bufio"
	"errors"
	"io"
	"maps"
	"math"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// aside is the files that a rebuild has set aside, as a source of the references that a brief lacks.
type aside struct {
	store     *Salvager
	keeper    Keeper
	Files     []string
	inventory map[int]*inventory // of the files that may share a block with the one in hand
	names     namespaces
}

// inventory is what a file has, without the blobs' bytes.
type inventory struct {
	tables map[chain.Hash][]byte // by [keyOfTable]
	blobs  map[[chain.TraceKeySize]byte]chain.BlobRef
}

// complete returns the whole header of a block that has a blob in the i-th file, or fails with ErrNoRefs.
func (a *aside) complete(i int, o chain.Outline) (*chain.Header, error) {
	if h := o.Whole(); h != nil {
		return h, nil
	}
	around := a.around(i)
	h, err := completeByTables(o.Brief, func(key chain.Hash) ([]byte, error) {
		for _, in := range around {
			if table := in.tables[key]; table != nil {
				return table, nil
			}
		}
		return nil, nil
	})
	if errors.Is(err, indexdb.ErrNoRefs) {
		return a.completeByTraces(o, around)
	}
	return h, err
}

// completeByTraces needs no table, but every blob of the block and the name of each namespace. A skipped blob leaves no trace, and defeats it.
func (a *aside) completeByTraces(o chain.Outline, around []*inventory) (*chain.Header, error) {
	var listed []chain.BlobRef
	nameless := false
	for _, t := range o.BlobTraces() {
		var ref chain.BlobRef
		for i := 0; i < len(around) && ref.Size == 0; i++ {
			ref = around[i].blobs[[chain.TraceKeySize]byte(t[:])]
		}
		var err error
		if ref.Namespace, err = a.names.of(a.store, a.keeper, t); err != nil {
			return nil, err
		} else if ref.Size == 0 || o.Skips.Len() > 0 {
			return nil, indexdb.ErrNoRefs
		}
		nameless = nameless || ref.Namespace == ""
		ref.Manifest = chain.TraceOf(ref) != t
		listed = append(listed, ref)
	}
	if nameless {
		return nil, errNoName
	}
	h, err := o.Complete(listed)
	if err != nil {
		return nil, indexdb.ErrNoRefs
	}
	return h, nil
}

// around returns the inventories of the i-th file and of all that may have more of its blocks, since a restart may have divided one.
// Only whole segments are many, and only they are in order. A file that cannot be read to its end fails in its own step.
func (a *aside) around(i int) (all []*inventory) {
	isFar := func(j int) bool { return (j < i-1 || j > i+1) && strings.HasSuffix(a.Files[j], segfile.SegmentSuffix) }
	maps.DeleteFunc(a.inventory, func(j int, _ *inventory) bool { return isFar(j) })
	for j, path := range a.Files {
		if isFar(j) {
			continue
		}
		if a.inventory[j] == nil {
			in := &inventory{map[chain.Hash][]byte{}, map[[chain.TraceKeySize]byte]chain.BlobRef{}}
			_ = a.store.ScanAside(path, in.add)
			a.inventory[j] = in
		}
		all = append(all, a.inventory[j])
	}
	return all
}

func (in *inventory) add(r segfile.Record) error {
	if c := r.Blob.Commitment(); r.IsTable() {
		in.tables[keyOfTable(r)] = r.Table()
	} else {
		in.blobs[[chain.TraceKeySize]byte(c[:])] = chain.BlobRef{Commitment: c, Size: r.Blob.Size()}
	}
	return nil
}

// namespaces finds the name of which a trace has only a hash. It is empty if no registry here and no block that is held has it.
type namespaces map[indexdb.Topic]chain.Namespace

func (n namespaces) of(s *Salvager, k Keeper, t chain.Trace) (chain.Namespace, error) {
	wanted := indexdb.NamespaceTopic(t)
	if _, tried := n[wanted]; tried {
		return n[wanted], nil
	}
	return readBy(k, func() (chain.Namespace, error) {
		n[wanted] = ""
		n.add(chain.RegistryNamespace)
		n.add(chain.CharterNamespace)
		n.addRegistered(&s.Genesis.FirstRegistry)
		for _, hash := range s.Ledger.Bounds().Tip.Registry.Following().Hashes() {
			document, _ := k.Document(hash) // It is only one more place to look.
			if r, err := chain.DecodeRegistry(document.Bytes()); err == nil {
				n.addRegistered(r)
			}
		}
		err := s.Index.Hints(wanted, s.Ledger.Bounds().Kept, func(height uint64, _ int) (bool, error) {
			if h, err := s.Ledger.Header(height); err == nil {
				for _, ref := range h.Blobs {
					n.add(ref.Namespace)
				}
			}
			return n[wanted] == "", s.Fuse.Err()
		})
		return n[wanted], err
	})
}

func (n namespaces) add(name chain.Namespace) {
	n[indexdb.NamespaceTopic(chain.TraceOf(chain.BlobRef{Namespace: name}))] = name
}

func (n namespaces) addRegistered(r *chain.Registry) {
	for _, registration := range r.Namespaces {
		n.add(registration.Name)
	}
}

// ScanAside visits the records of a file that has been set aside, as far as they can be told apart.
func (s *Salvager) ScanAside(path string, visit func(segfile.Record) error) error {
	return s.scanAsideAt(path, func(_ int64, r segfile.Record) error { return visit(r) })
}

// scanAsideAt also gives the offset of each blob's bytes.
func (s *Salvager) scanAsideAt(path string, visit func(offset int64, r segfile.Record) error) error {
	if !strings.HasSuffix(path, PackSuffix) {
		return s.Segments.Comb(path, func(at uint64, r segfile.Record) error { return visit(int64(at)+segfile.RecordHeadSize, r) })
	}
	file, err := s.Fuse.FS.Open(path)
	if err != nil {
		return s.Fuse.ReadFailed(err)
	}
	defer file.Close()
	whole := io.NewSectionReader(file, 0, math.MaxInt64)
	buffered := bufio.NewReaderSize(whole, segfile.GatherBuffered)
	for packed := tar.NewReader(buffered); ; {
		entry, err := packed.Next()
		var data []byte
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(packed, 2*chain.MaxRowSize))
		}
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, tar.ErrHeader):
			if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
			packed = tar.NewReader(buffered) // It goes on after the damage.
		case err != nil:
			return s.Fuse.ReadFailed(err)
		default:
			if r, intact := unpack(entry.Name, data); intact {
				read, _ := whole.Seek(0, io.SeekCurrent)
				if err := visit(read-int64(buffered.Buffered()+len(data)), r); err != nil {
					return err
				}
			}
		}
	}
}

// unpack is the inverse of [Salvager.pack] for one entry.
func unpack(name string, data []byte) (r segfile.Record, intact bool) {
	if strings.HasSuffix(name, tableSuffix) {
		return segfile.DecodeRecord(data)
	}
	b, err := chain.NewBlob(data)
	return segfile.RecordsOf(b)[0], err == nil
}
