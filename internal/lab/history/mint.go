package history

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

const batchBytes = 32 << 20

// mint makes one batch of blocks after another.
type mint struct {
	Options
	g           *chain.Genesis
	homes       []*home.Home
	schedule    *proposers.Schedule
	heard       chain.Set // the validators that took part
	signers     chain.Set // a quorum of them
	parent, tip chain.Anchor
}

// newMint leaves out the validators that are behind, as if they had always been
// off, unless the quorum needs them.
func newMint(homes []*home.Home, o Options) *mint {
	g := homes[0].Genesis
	m := &mint{Options: o, g: g, homes: homes, schedule: proposers.New(g.NewestCharter()), tip: g.Anchor()}
	for _, current := range []bool{true, false} {
		for i, h := range homes[:len(g.Validators)] {
			needed := !g.NewestCharter().IsQuorum(g.NewestCharter().Power(m.signers))
			if o.current(h) == current && needed {
				m.signers.Add(i)
			}
			if o.current(h) || m.signers.Has(i) {
				m.heard.Add(i)
			}
		}
	}
	return m
}

// next returns nothing once the history is complete. Only the headers have to
// be made in order.
func (m *mint) next() []chain.Block {
	size := 4096 + m.Blobs*m.BlobSize + m.signers.Len()*len(chain.Signature{})
	n := int(min(m.Blocks-m.tip.Height, uint64(1+batchBytes/size)))
	blobs, refs := make([][]chain.Blob, n), make([][]chain.BlobRef, n)
	inParallel(n, func(i int) { blobs[i], refs[i] = m.contents(m.tip.Height + uint64(i)) })
	headers := make([]*chain.Header, n)
	for i := range headers {
		headers[i] = m.g.NewestCharter().Extend(m.tip, chain.Header{
			Time:     m.tip.Time.Add(m.g.BlockInterval.Duration),
			Proposer: m.schedule.Order(m.tip.Height + 1).Proposer(0),
			Heard:    m.heard,
			Blobs:    refs[i],
		})
		m.schedule.Add(headers[i])
		m.parent, m.tip = m.tip, headers[i].Anchor()
	}
	blocks := make([]chain.Block, n)
	inParallel(n, func(i int) { blocks[i] = m.commit(headers[i], blobs[i]) })
	return blocks
}

// contents makes the blobs of the block after parent. A chain may not repeat a
// post, so each blob starts with a serial number, and what does not fit into a
// tiny blob goes into its namespace.
func (m *mint) contents(parent uint64) (blobs []chain.Blob, refs []chain.BlobRef) {
	for i := range uint64(m.Blobs) {
		serial, data := parent*uint64(m.Blobs)+i, make([]byte, m.BlobSize)
		rand.Read(data)
		fitted := copy(data, binary.LittleEndian.AppendUint64(nil, serial))
		ns := chain.Namespace("history")
		if rest := serial >> (8 * fitted); rest > 0 {
			ns = chain.Namespace(fmt.Sprint("history-", rest))
		}
		blob := must(chain.NewBlob(data))
		blobs, refs = append(blobs, blob), append(refs, blob.Ref(ns))
	}
	return blobs, refs
}

func (m *mint) commit(h *chain.Header, blobs []chain.Blob) chain.Block {
	votes := m.precommits(h.Anchor(), m.signers)
	c := &chain.Certificate{Position: votes[0].Position, Digest: votes[0].Digest, Signers: m.signers}
	for _, vote := range votes {
		c.Signatures = append(c.Signatures, vote.Signature)
	}
	return must(must(m.g.Certify(chain.Proof{Header: h, Certificate: c})).Fill(blobs))
}

func (m *mint) precommits(block chain.Anchor, by chain.Set) (votes []chain.Statement) {
	at := chain.Position{Height: block.Height, Step: chain.Precommit}
	for validator := range by.All() {
		votes = append(votes, m.g.NewestCharter().SignStatement(m.homes[validator].Key, at, block.Hash))
	}
	return votes
}

func inParallel(n int, work func(i int)) {
	var workers sync.WaitGroup
	stride := runtime.GOMAXPROCS(0)
	for first := range stride {
		workers.Go(func() {
			for i := first; i < n; i += stride {
				work(i)
			}
		})
	}
	workers.Wait()
}

// must is for what cannot fail once [Options.Validate] has passed.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
