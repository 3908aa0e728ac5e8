package catchup

import (
	"cmp"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// maxEmptyBlocks is how many blocks without blobs a search for more damage passes over.
const maxEmptyBlocks = 1024

// heightsPerSearch is how many blocks of the listed runs one search for spare copies takes.
const heightsPerSearch = 64

// Repairer tells a [Syncer] which blocks of the store need repair or were skipped, and stores what it fetches for them.
// Peers prune those blocks in time, so it does not wait for a reader or the scrub to meet them.
type Repairer struct {
	env      *host.Env
	syncer   *Syncer
	started  bool
	adopter  adopter
	writer   writer
	recorder recorder

	widened     bool // That waits until the store has all its headers and hints.
	mayTakeBase bool

	isSurveying  bool
	surveyAt     time.Time // when to try again after a survey has failed
	surveyFrom   uint64    // where the survey goes on, or zero
	surveyFailed uint64    // where this pass has first failed, or zero

	spares spareSearch
}

// spareSearch is how far the search for spare copies has come.
type spareSearch struct {
	isBusy bool
	dueAt  time.Time // zero while no block needs repair
	from   uint64
}

// NewRepairer returns a Repairer that has not yet looked at the store.
func NewRepairer(env *host.Env, syncer *Syncer) *Repairer {
	m := &Repairer{env: env, syncer: syncer, adopter: adopter{env: env, syncer: syncer}, writer: writer{env: env, syncer: syncer}}
	m.recorder = recorder{env: env, syncer: syncer}
	syncer.Collector.own, m.writer.repaired = m.readOwn, m.stored
	return m
}

// Succeed goes on where the repairer of the last replica has ended.
func (m *Repairer) Succeed(last *Repairer) {
	m.syncer.fastForward.joiner.isNew = last.syncer.fastForward.joiner.isNew
}

// AllowBase follows [Repairer.Tend]. It says whether the node knows that no order has given up any of its blocks.
func (m *Repairer) AllowBase(allowed bool) {
	m.syncer.fastForward.joiner.allowed = allowed && m.mayTakeBase
}

// KeepBaseIf has a node that may still replace its base keep it for good, if it has caught up.
func (m *Repairer) KeepBaseIf(hasCaughtUp func() bool) {
	j := &m.syncer.fastForward.joiner
	j.isNew = j.isNew && !hasCaughtUp()
}

// readOwn reads what is intact of a block in the background.
func (m *Repairer) readOwn(h *chain.Header, then func([]chain.Blob)) {
	m.env.Background(func() func() {
		var intact []chain.Blob
		for row := range h.Brief().RowSpans() {
			intact = append(intact, readRow(m.env.Store, h.Height, row)...)
		}
		return func() { then(intact) }
	})
}

// Tend must precede each [Syncer.Step]. Its first call begins a survey of the
// store, which is at the node's start or at the end of a rebuild.
func (m *Repairer) Tend() {
	if !m.started {
		m.mayTakeBase = m.env.Store.MayTakeBase()
	}
	isLinked := !m.env.Store.Bounds().HidesAny(1, endless)
	if isLinked && !m.widened {
		m.env.Check(m.env.Store.Widen())
	}
	m.widened = isLinked
	isSettled := m.writer.settleReserve() // before the gaps are listed
	held := m.followDebt()
	m.syncer.backlog.prune(held.Kept)
	if !m.started && held.Tip.Height > 0 {
		m.surveyFrom = held.Kept
	}
	m.survey()
	m.recorder.tend(m.writer.isIdle() && len(m.syncer.out.Salvaged)+len(m.syncer.out.Shelve)+len(m.syncer.out.Repairs)+len(m.syncer.out.Older) == 0)
	if m.started = true; isSettled && m.syncer.backlog.skipped(held.Older) {
		m.listGaps(held.Older, nil)
	}
	m.searchSpares()
	m.adopter.tend()
}

// followDebt tells the syncer what the store lacks below its base, and returns the store's bounds.
func (m *Repairer) followDebt() store.Bounds {
	held, d := m.env.Store.Bounds(), &m.syncer.backlog.debt
	if vouched := m.syncer.fastForward.earliest; held.Lacks > 0 && held.Earliest < min(vouched, held.Older.High+1) {
		m.env.Check(m.env.Store.SettleDebt(vouched))
		held = m.env.Store.Bounds()
	}
	if d.follow(held) {
		if lowest, err := m.env.Store.Brief(held.Unlinked.High + 1); m.env.Check(err) {
			d.descendFrom(lowest)
		}
	}
	return held
}

// searchSpares repairs blocks from others in this store that have the same bytes, since no peer may have them whole.
// Peers get the first try. It goes round for as long as any block is listed, because a new block may bring those bytes.
func (m *Repairer) searchSpares() {
	switch {
	case len(m.syncer.backlog.damaged) == 0:
		m.spares.dueAt = time.Time{}
		return
	case m.spares.dueAt.IsZero():
		m.spares.dueAt = m.env.Now().Add(timing.SyncHedge)
	}
	if m.spares.isBusy || !m.env.DueOrWake(m.spares.dueAt) {
		return
	}
	sample, next := m.syncer.backlog.sample(m.spares.from, heightsPerSearch)
	m.spares.isBusy, m.spares.from = true, next
	m.env.Background(func() func() {
		var found []Salvage
		nowhere := map[chain.Hash]bool{}
		for height := sample.from(1); height > 0; height = sample.from(height + 1) {
			if blobs, err := m.env.Store.Spares(height, nowhere); err == nil && len(blobs) > 0 { // If the store has failed, it says so itself.
				found = append(found, Salvage{Height: height, Blobs: blobs})
			} else if _, err := inspectBlock(m.env.Store, height); err == nil { // It shares a record with a block that has been repaired.
				found = append(found, Salvage{Height: height})
			}
		}
		return func() {
			m.spares.isBusy, m.spares.dueAt = false, time.Time{}
			for _, s := range found {
				if m.syncer.backlog.damaged.has(s.Height) {
					m.Salvage(s)
				}
			}
		}
	})
}

func (m *Repairer) listGaps(rest store.Span, found []store.Span) {
	m.env.Background(func() func() {
		gaps, next, err := m.env.Store.Gaps(rest.Low)
		var adoption *store.Adoption
		if err == nil && next == 0 && len(found)+len(gaps) > 0 {
			adoption, err = m.env.Store.Adoption()
		}
		return func() {
			switch found = append(found, gaps...); {
			case !m.env.Check(err):
			case next > 0:
				m.listGaps(store.Span{Low: next, High: rest.High}, found)
			default:
				m.syncer.backlog.list(rest.High, found)
				m.adopter.begin(adoption)
			}
		}
	})
}

// survey has the store put on record what is missing from its disks. The node is not whole until that has succeeded for every block.
func (m *Repairer) survey() {
	if m.isSurveying || m.surveyFrom == 0 || !m.surveyAt.IsZero() && !m.env.DueOrWake(m.surveyAt) {
		return
	}
	from := m.surveyFrom
	m.isSurveying = true
	m.env.Background(func() func() {
		_, next, err := m.env.Store.Survey(from)
		return func() {
			m.isSurveying, m.surveyFrom = false, next
			if err != nil { // If the store has failed, the replica learns that from the store itself.
				m.env.Logger.Warn("cannot survey some blocks, and tries again", "from", from, "error", err)
				m.surveyFailed = cmp.Or(m.surveyFailed, from)
			}
			if next == 0 && m.surveyFailed > 0 { // The blocks after a failure have had their turn.
				m.surveyFrom, m.surveyFailed, m.surveyAt = m.surveyFailed, 0, m.env.Now().Add(timing.SyncTimeout)
			}
			m.recorder.followChanges()
			m.survey()
		}
	})
}

// Store writes the blocks of [Actions.Repairs]. Damage comes in runs, so it
// then inspects their neighbours, and one read repairs a whole stretch of a file.
func (m *Repairer) Store(blocks []chain.Block) { m.writer.repair(blocks) }

func (m *Repairer) stored(blocks []chain.Block) {
	for i, b := range blocks {
		height := b.Header().Height
		m.env.Notify(host.Event{Kind: host.BlockRepaired, Height: height, Hash: b.Hash()})
		if i == 0 || blocks[i-1].Header().Height != height-1 {
			m.inspect(height, -1)
		}
		if i == len(blocks)-1 || blocks[i+1].Header().Height != height+1 {
			m.inspect(height, +1)
		}
	}
}

// Salvage writes the blobs of [Actions.Salvaged]. So two nodes that have different blobs of a block damaged repair each other.
func (m *Repairer) Salvage(s Salvage) {
	m.writer.salvage(s, func(outcome store.Outcome) { m.salvaged(s, outcome) })
}

func (m *Repairer) salvaged(s Salvage, outcome store.Outcome) {
	if outcome.Taken {
		m.syncer.shelved(s.Height, true)
	}
	if !outcome.Whole {
		if b := m.syncer.backlog; b.inquiry.lost.has(s.Height) { // It may have more sound blobs than the record says.
			b.news.unrecorded.add(span{s.Height, s.Height})
		}
		return
	}
	if h, err := m.env.Store.Header(s.Height); !store.IsAbsent(err) && m.env.Check(err) {
		m.env.Notify(host.Event{Kind: host.BlockRepaired, Height: s.Height, Hash: h.Hash()})
	}
	m.syncer.backlog.repaired(s.Height)
	m.inspect(s.Height, -1)
	m.inspect(s.Height, +1)
}

// Shelve offers the store the blobs of [Actions.Shelve], and tells the syncer whether it took them.
func (m *Repairer) Shelve(b Salvage) {
	if b.Header == nil {
		m.syncer.shelved(b.Height, false)
		return
	}
	m.writer.salvage(b, func(outcome store.Outcome) { m.syncer.shelved(b.Height, outcome.Taken) })
}

// inspect reads the nearest block with blobs on one side of a height, and asks for its repair if it is damaged.
func (m *Repairer) inspect(height uint64, direction int64) {
	m.env.Background(func() func() {
		for range maxEmptyBlocks {
			height += uint64(direction)
			h, err := inspectBlock(m.env.Store, height)
			if store.Repairable(err) {
				return func() { m.syncer.RepairRun(height, height) }
			}
			if err != nil || len(h.Blobs) > 0 {
				break
			}
		}
		return nil
	})
}

// inspectBlock returns the header of a block if all of that can be read.
func inspectBlock(ledger Ledger, height uint64) (*chain.Header, error) {
	proof, err := ledger.Proof(height)
	if err != nil {
		return nil, err
	}
	return proof.Header, checkRows(ledger, height)
}
