package archive

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

const (
	// segmentHeights is how many heights are stored together, and so share a certificate.
	segmentHeights = 32
	// maxSegment bounds what is read of a damaged object.
	maxSegment = 64 << 20
)

// segmentOf returns the heights that are stored with one.
func segmentOf(height uint64) Range {
	from := height - height%segmentHeights
	return Range{from, from + segmentHeights - 1}
}

// segment is the blocks that were committed at some heights, on any branch, by their hashes.
//
// It is stored as records, each of which is a brief header, the section or the traces of the header before it, a pack's [table], a certificate, or a block's [tip.tagOf]:
//
//	kind u8 | length u32 | the encoding of package chain
//
// A part has one certificate. That proves the other headers through the hashes of parents and landmarks.
type segment map[chain.Hash]Block

const (
	headerRecord      = 'h'
	sectionRecord     = 's'
	tracesRecord      = 't'
	tableRecord       = 'p'
	certificateRecord = 'c'
	tagRecord         = 'k'
)

// recordHead is the size of a record's kind and length.
const recordHead = 5

// records yields, each with its head, whatever may be a header or a certificate, and the section or traces after such a header.
// It looks at every offset, since a record that was cut short or has a damaged length would hide all that follow it.
func records(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for at, kind := range data {
			record := firstRecord(data[at:], headerRecord, certificateRecord)
			if record == nil {
				continue
			} else if !yield(record) {
				return
			}
			if next := firstRecord(data[at+len(record):], sectionRecord, tracesRecord); kind == headerRecord && next != nil && !yield(next) {
				return
			}
		}
	}
}

// firstRecord returns nil unless data begins with all of a record of one of two kinds.
func firstRecord(data []byte, kind, otherKind byte) []byte {
	if len(data) < recordHead || data[0] != kind && data[0] != otherKind {
		return nil
	} else if end := recordHead + uint64(binary.BigEndian.Uint32(data[1:])); end <= uint64(len(data)) {
		return data[:end]
	}
	return nil
}

// decodeSegment returns the blocks that data proves. It leaves out whatever is damaged.
func decodeSegment(certify func(chain.Proof) (chain.Certified, error), ns chain.Namespace, data []byte) segment {
	headers, certificates := map[chain.Hash]*stored{}, []*chain.Certificate{}
	last := &stored{}
	for record := range records(data) {
		switch body := record[recordHead:]; record[0] {
		case headerRecord:
			if b, err := chain.DecodeBrief(body); err == nil {
				last = cmp.Or(headers[b.Hash()], &stored{header: (*chain.Header)(b)})
				headers[b.Hash()] = last
			}
		case sectionRecord:
			if s, err := chain.DecodeSection(ns, body); err == nil {
				last.sections = append(last.sections, s)
			}
		case tracesRecord:
			var traces []chain.Trace
			for size := len(chain.Trace{}); len(body) >= size; body = body[size:] {
				traces = append(traces, chain.Trace(body))
			}
			last.traces = append(last.traces, traces)
		case certificateRecord:
			if c, err := chain.DecodeCertificate(body); err == nil {
				certificates = append(certificates, c)
			}
		}
	}
	// A common ancestor of two branches gets the later era's certificate, which shows that it was kept.
	slices.SortFunc(certificates, func(a, b *chain.Certificate) int {
		return cmp.Or(cmp.Compare(b.Era, a.Era), cmp.Compare(b.Height, a.Height))
	})
	s := segment{}
	for _, c := range certificates {
		if top := headers[c.Digest]; top != nil {
			if header, err := certify(chain.Proof{Header: top.header, Certificate: c}); err == nil {
				s.take(header, ns, headers)
			}
		}
	}
	return s
}

// take moves a proved block into s, and all that it leads to.
func (s segment) take(header chain.Certified, ns chain.Namespace, from map[chain.Hash]*stored) {
	hash := header.Hash()
	if block, ok := from[hash].prove(header, ns); ok {
		s[hash] = block
	}
	delete(from, hash)
	for named := range (*chain.Brief)(header.Header()).Ancestors() {
		if next := from[named.Hash]; next != nil {
			if ancestor, err := header.Ancestor(next.header); err == nil {
				s.take(ancestor, ns, from)
			}
		}
	}
}

// stored is the records of one block, unchecked. Two objects that were joined may each have some.
type stored struct {
	header   *chain.Header
	sections []chain.Section
	traces   [][]chain.Trace
}

func (s *stored) prove(header chain.Certified, ns chain.Namespace) (_ Block, ok bool) {
	for _, section := range append(s.sections, chain.Section{}) { // An empty block needs no record.
		if block, ok := withSection(header, ns, section); ok {
			return block, true
		}
	}
	for _, traces := range s.traces {
		if (*chain.Brief)(s.header).CheckTraces(traces) == nil {
			return Block{Section: client.Section{Certified: header, Traces: traces}}, true
		}
	}
	return Block{}, false
}

func appendRecord(data []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, kind), uint32(len(body))), body...)
}

// encodePart takes consecutive blocks, and the headers that lead from the last one's certificate to it.
func encodePart(blocks []Block, path []*chain.Header) (data []byte) {
	record := func(kind byte, body []byte) { data = appendRecord(data, kind, body) }
	for _, b := range blocks {
		record(headerRecord, b.Header().Brief().Append(nil))
		if b.Traces != nil {
			var joined []byte
			for _, trace := range b.Traces {
				joined = append(joined, trace[:]...)
			}
			record(tracesRecord, joined)
		} else if b.Header().Version > 0 && !b.Header().Sections.IsZero() {
			record(sectionRecord, b.Proof.Append(nil))
		}
	}
	for _, t := range tablesOf(blocks) {
		record(tableRecord, t)
	}
	for _, h := range path {
		record(headerRecord, h.Brief().Append(nil))
	}
	record(certificateRecord, blocks[len(blocks)-1].Certificate().Append(nil))
	return data
}

// tablesOf returns each once.
func tablesOf(blocks []Block) (tables []table) {
	for _, b := range blocks {
		for _, t := range b.tables {
			tables = withTable(tables, t)
		}
	}
	return tables
}

// repeats reports whether the segment's parts have the tables of some blocks.
func (s segment) repeats(root string, blocks []Block) bool {
	for _, stored := range s {
		return !slices.ContainsFunc(tablesOf(blocks), func(t table) bool {
			key := t.key(root)
			return !slices.ContainsFunc(stored.catalog.of(sought(t.rows())), func(p place) bool { return p.key == key })
		})
	}
	return false
}

// add reports whether any of the blocks was new.
func (s segment) add(blocks []Block) (grew bool) {
	for _, block := range blocks {
		if hash := block.Hash(); s[hash].IsZero() || s[hash].Traces != nil && block.Traces == nil {
			s[hash], grew = block, true
		}
	}
	return grew
}

// at returns the blocks at a height, the latest era's first.
func (s segment) at(height uint64) (blocks []Block) {
	for _, block := range s {
		if block.Header().Height == height {
			blocks = append(blocks, block)
		}
	}
	slices.SortFunc(blocks, func(a, b Block) int { return cmp.Compare(b.Certificate().Era, a.Certificate().Era) })
	return blocks
}

// lostAround returns a height that s lacks, with the neighbours that it lacks too.
func (s segment) lostAround(height uint64) Range {
	lost, all := Range{height, height}, segmentOf(height)
	for lost.From > all.From && len(s.at(lost.From-1)) == 0 {
		lost.From--
	}
	for lost.To < all.To && len(s.at(lost.To+1)) == 0 {
		lost.To++
	}
	return lost
}
