package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

// ledger judges a run that has orders, in the place of the witness. The chain is one list of blocks, which only an order shortens.
type ledger struct {
	*world
	blocks []chain.Proof
	seen   map[chain.Hash]bool // those that were given up too
	read   map[*process]uint64
	last   forks.Order
	// earliest is what the next order says has expired.
	earliest uint64
	signed   map[*node]map[eraPosition]chain.Hash
}

type eraPosition struct {
	era chain.Era
	chain.Position
}

func newLedger(w *world) *ledger {
	l := &ledger{world: w, seen: map[chain.Hash]bool{}, read: map[*process]uint64{}, signed: map[*node]map[eraPosition]chain.Hash{}}
	for _, n := range w.nodes {
		l.excuse(n)
	}
	w.witness.isAway, w.witness.onSent, w.clients.quiet = true, l.noteSent, true
	w.every(w.fate, time.Duration(float64(w.interval)/w.load/float64(w.maxBlobs)), func() bool {
		if n := oneOf(w.fate, w.nodes...); n.up() {
			p, blob := n.process, must(chain.NewBlob(w.fate.bytes(w.blobSize)))
			p.do(func() { p.replica.Post("rollup", []chain.Blob{blob}, func([]chain.Receipt, error) {}) })
		}
		return true
	})
	return l
}

func (l *ledger) height() uint64 { return uint64(len(l.blocks)) }

func (l *ledger) isOnBranch(n *node) bool {
	tip := n.process.store.Bounds().Tip
	if tip.Height == 0 || tip.Height > l.height() {
		return tip.Height == 0
	}
	kept := l.blocks[tip.Height-1].Certificate // A block that was carried over has a commit in each of two eras.
	own, err := n.process.store.Proof(tip.Height)
	return kept.Digest == tip.Hash && (err != nil || own.Certificate.Era == kept.Era)
}

func (l *ledger) isAtTip(n *node) bool { return n.tip() == l.height() && l.isOnBranch(n) }

// excuse forgets what a node has signed, as its machine has.
func (l *ledger) excuse(n *node) { l.signed[n] = map[eraPosition]chain.Hash{} }

func (l *ledger) noteSent(from *node, m wire.Message) {
	ch := from.process.replica
	for _, s := range wire.Statements(m) {
		if ch == nil || !ch.Charter().Governs(s.Height) || s.Signer != ch.Charter().IndexOf(from.contact.Key) {
			continue
		}
		at := eraPosition{s.Era, s.Position}
		if first, isSigned := l.signed[from][at]; isSigned && first != s.Digest {
			l.fail("%s has signed %s twice", from, s.Position)
		}
		l.signed[from][at] = s.Digest
	}
}

// watch lets time pass, and then reads the new blocks of every node.
func (l *ledger) watch(d time.Duration) {
	l.run(d)
	failed := len(l.failures)
	for _, n := range l.running() {
		p := n.process
		for l.read[p] = max(l.read[p], p.store.Bounds().Kept-1); l.read[p] < n.tip() && len(l.failures) == failed; l.read[p]++ {
			l.noteBlock(p, must(p.store.Proof(l.read[p]+1)))
		}
	}
	l.failures = slices.DeleteFunc(l.failures, l.repairs) // A node may have stopped for a block that is only now read.
}

func (l *ledger) noteBlock(p *process, b chain.Proof) {
	isCarried := b.Certificate.Digest == l.last.CarriedHash() && b.Certificate.Era == l.last.Era && b.Header.Height > l.height()
	if l.seen[b.Certificate.Digest] && !isCarried {
		return
	}
	if b.Header.Height != l.height()+1 || b.Certificate.Era != l.last.Era {
		l.fail("%s has a new block %d of era %d, and the chain has %d blocks in era %d", p.node, b.Header.Height, b.Certificate.Era, l.height(), l.last.Era)
		return
	}
	l.seen[b.Certificate.Digest], l.blocks, l.witness.height = true, append(l.blocks, b), b.Header.Height
	if _, announces := b.Header.Charter.Announced(); announces {
		l.note("charter", "in block %d", b.Header.Height)
		l.learnFrom(p)
	}
}

// probe asks every node to confirm that it has every certified header, as it does before it answers 404.
func (l *ledger) probe() {
	height, era := l.height(), l.last.Era
	for _, n := range l.running() {
		p := n.process
		p.do(func() {
			p.replica.Confirm(p.nonce(), 2*time.Second, func(chain.Testimony) {
				if !p.dead && era == l.last.Era && p.blocks().Head().Height < height {
					l.fail("%s confirms a read at height %d, and the chain has %d blocks", n, p.blocks().Head().Height, height)
				}
			})
		})
	}
}

// giveUpAbove makes the order that keeps so many blocks.
func (l *ledger) giveUpAbove(height uint64) {
	l.note("order", "keeps %d of %d blocks", height, l.height())
	var kept chain.Certified
	if l.blocks, l.witness.height = l.blocks[:height], height; height > 0 {
		kept = must(l.chain.CertifyOnItsBranch(l.blocks[height-1]))
	}
	l.last = forks.NewOrder(l.chain.Charter, l.last.Era+1, kept, l.earliest, nil)
	l.last.Sign(l.chain.Genesis, l.chain.OperatorKey)
	l.last.Impose(l.chain.Genesis)
}

func (l *ledger) moveStoreAway(n *node) {
	l.note("store moved away", "%s", n)
	n.disk, n.forgot = n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newDice(l.seed, 47).Rand}), true
	check(n.disk.RemoveAll(storeDir))
}

// repairs moves a store away whose node has stopped for a block that an order gave up, and reports whether a failure is that.
func (l *ledger) repairs(failure error) bool {
	named := 0
	for hash := range l.seen {
		named += strings.Count(failure.Error(), hash.String())
	}
	for _, n := range l.nodes {
		if named == 2 && strings.Contains(failure.Error(), n.String()+" stopped: fork: ") {
			l.moveStoreAway(n)
			return true
		}
	}
	return false
}
