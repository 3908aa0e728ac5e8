package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// recordSeeds is a bit. Seeds that have it and [currentSeeds] also have two appenders, who race for one ordered namespace.
const recordSeeds = 1 << 27

const logNamespace chain.Namespace = "log"

// recordsPlan is a scenario's part for the ordered namespace.
type recordsPlan struct {
	isPlanned bool // The appenders race.
	isOrdered bool // in the genesis, and not by a later change of the registry
	share     chain.Rate
	rest      time.Duration // for so long before the end of each storm nobody appends
}

// drawRecords adds the appenders, and has every liar misuse what they sign.
func (s *scenario) drawRecords() {
	if s.seed&recordSeeds == 0 || s.seed&currentSeeds == 0 || len(s.powers) >= 20 || s.shares {
		return
	}
	d := newDice(s.seed, 65)
	s.records = recordsPlan{isPlanned: true, isOrdered: s.version >= chain.Version4 && !d.chance(0.2)}
	if s.retention < time.Minute && len(s.reforms) == 0 && !s.outage.isPlanned() && len(s.powers) < 8 && s.maxBlobs <= 6 && d.chance(0.3) {
		s.records.rest = s.retention + s.shortMargin() + 15*s.interval // Blobs are held for ten blocks past their window.
		s.stormLength, s.lengthened, s.faults = s.stormLength+s.records.rest, true, append(slices.Clip(s.faults), "empty disk")
	}
	if d.chance(0.3) {
		s.records.share = s.network().Rate() / 2
	}
	for id, tactics := range s.liars {
		if s.liars[id] = append(slices.Clip(tactics), "replayed records"); id < len(s.powers) {
			s.liars[id] = append(s.liars[id], "false records")
		}
	}
}

// sparesTheLog reports whether liars leave the commons alone by now. An open commons is reserved all that no share has,
// so a flood of it may take every slot from a namespace without one. Its records are then demanded once the flood has ended.
func (w *world) sparesTheLog() bool {
	return w.records.isPlanned && w.records.share == 0 && !w.writers && w.healed && w.now > w.calmSince+30*time.Second
}

// withLog registers the namespace to the owner's key and to the honest nodes.
func (s scenario) withLog(r chain.Registry) chain.Registry {
	log := chain.Registration{Name: logNamespace, Share: s.records.share, Writers: []chain.PublicKey{owner.Public()}}
	for id := range len(s.powers) + s.followers {
		if s.liars[id] == nil {
			log.Writers = append(log.Writers, chaintest.Key(s.nameOf(id)).Public())
		}
	}
	return r.With(log)
}

// appenders is a primary and its standby, each of which takes over whenever it finds itself fenced. They do what
// the API would: the simulator has no HTTP. Each try of each post goes to a node of its own.
type appenders struct {
	world *world
	dice
	ledger    *logLedger
	signed    []signedPost // by the owner
	idleUntil time.Duration
	idleFrom  time.Duration
	owed      int // how many more records must be saved in the calm
	waiting   int // posts that have no final answer
}

// appender is one of them, from an opening until it is fenced.
type appender struct {
	*appenders
	isPrimary bool // It signs with its own key, and stays on in the calm. The standby has its entry nodes sign.
	opening   chain.BlobRef
	next      uint64
	inFlight  int
	isFenced  bool
}

func (w *world) startAppenders() {
	as := &appenders{world: w, dice: w.diceFor(66), ledger: newLogLedger(w), owed: 3}
	w.appenders = as
	as.keepOrdered()
	for _, isPrimary := range []bool{true, false} {
		as.takeOver(isPrimary)
	}
	w.every(as.dice, 3*w.interval, func() bool {
		if !w.healed && !as.isIdle() {
			as.probe()
		}
		return true
	})
}

// restBefore has nobody append for a while before a time.
func (as *appenders) restBefore(end time.Duration) {
	as.idleFrom, as.idleUntil = end-as.world.records.rest, end
}

func (as *appenders) isIdle() bool { return as.idleFrom <= as.world.now && as.world.now < as.idleUntil }

// unsettled returns why the run cannot end yet.
func (as *appenders) unsettled() error {
	switch {
	case as == nil || as.world.chain.NewestCharter().Version < chain.Version4:
		return nil
	case as.owed > 0:
		return errors.New("no record is saved")
	case as.waiting > 0:
		return fmt.Errorf("%d records or openings have no final answer", as.waiting)
	}
	for _, n := range as.world.running() {
		if _, err := n.process.store.Positions(n.tip()); err != nil && !as.world.stranded(n) {
			return fmt.Errorf("%s: %w", n, err)
		}
	}
	return nil
}

// keepOrdered is the operator, who has the namespace ordered if it is not, and in the calm registers it again if it has been removed.
func (as *appenders) keepOrdered() {
	w := as.world
	w.every(as.dice, 2*w.interval, func() bool {
		if running := w.running(); len(running) > 0 && w.charter().Version >= chain.Version4 {
			p := oneOf(as.dice, running...).process
			p.do(func() {
				current := p.replica.Status().Registry
				if _, isRegistered := current.Lookup(logNamespace); !current.IsOrdered(logNamespace) || !isRegistered && w.healed {
					next := w.chain.SignRegistry(w.operatorOf(w.charter()), w.withLog(*current).Ordering(logNamespace))
					w.witness.audit.Observe(audit.Registry{Registry: *next})
					p.replica.Post(chain.RegistryNamespace, []chain.Blob{chaintest.Blob(next.Append(nil))}, func([]chain.Receipt, error) {})
				}
			})
		}
		return true
	})
}

// takeOver opens an epoch after a pause, as of what some node knows, and tries again if a rival was quicker.
func (as *appenders) takeOver(isPrimary bool) {
	w := as.world
	pause := as.between(0, 8*w.interval)
	if w.healed {
		pause /= 8
	}
	w.after(pause, func() {
		entries := w.clients.entries()
		if len(entries) == 0 || as.isIdle() || w.healed && (!isPrimary || as.owed <= 0) {
			w.after(w.interval, func() { as.takeOver(isPrimary) })
			return
		}
		p := oneOf(as.dice, entries...).process
		positions, err := p.blocks().Positions(p.blocks().Head().Height)
		if err != nil {
			as.takeOver(isPrimary)
			return
		}
		blob := chain.NewOpening(positions.Of(logNamespace).Epoch, p.order.Era, chain.Hash(as.bytes(32)))
		a := &appender{appenders: as, isPrimary: isPrimary, opening: blob.Ref(logNamespace)}
		as.ledger.eras[a.opening] = p.order.Era
		a.send([]chain.Blob{blob}, func(entry *process, r chain.Receipt, err error) {
			if err == nil {
				positions, err = entry.blocks().Positions(r.Height)
			}
			if err != nil {
				as.takeOver(isPrimary)
				return
			}
			w.note("epoch opened", "%d, at %s", r.Epoch, entry.node)
			a.next = positions.Of(logNamespace).Next()
			as.ledger.opened(r, a.next)
			a.run()
		})
	})
}

// run appends in bursts until the appender is fenced.
func (a *appender) run() {
	w := a.world
	w.every(a.dice, w.interval, func() bool {
		burst := oneOf(a.dice, 0, 1, 1, 2, 5)
		for ; burst > 0 && a.inFlight < 8 && !a.isFenced && !a.isIdle() && (!w.healed || a.isPrimary && a.owed > a.inFlight); burst-- {
			a.append()
		}
		if a.isFenced {
			a.takeOver(a.isPrimary)
		}
		return !a.isFenced
	})
}

// append sends the next record. Many have the same bytes, and some are payloads.
func (a *appender) append() {
	w, data := a.world, oneOf(a.dice, []byte("heartbeat"), a.bytes(1+a.IntN(min(a.world.blobSize, 300))))
	blobs := []chain.Blob{chaintest.Blob(data)}
	if w.retention >= time.Minute && a.chance(0.2) {
		payload := chain.NewPayload([][]byte{data})
		blobs = []chain.Blob{payload.ManifestIn(logNamespace).Blob(), payload.Pieces[0].AsPiece()}
	}
	blobs[0] = blobs[0].AsRecord(a.opening.Epoch, a.next)
	ref, isCalm := blobs[0].Ref(logNamespace), w.healed
	a.ledger.sent[ref] = a.opening
	a.next, a.inFlight = a.next+1, a.inFlight+1
	w.after(oneOf(a.dice, 0, a.between(0, w.interval)), func() { // So they arrive in any order.
		a.send(blobs, func(entry *process, r chain.Receipt, err error) {
			a.ledger.answered(entry, ref, r, err)
			if a.inFlight--; err == nil && isCalm {
				a.owed--
			}
			a.isFenced = a.isFenced || errors.Is(err, pool.ErrFenced)
		})
	})
}

// send posts a record or an opening, and any pieces behind it, until it has a final answer.
func (a *appender) send(blobs []chain.Blob, done func(*process, chain.Receipt, error)) {
	w := a.world
	a.waiting++
	var try func()
	try = func() {
		a.post(a.isPrimary, blobs, func(entry *process, r chain.Receipt, err error) {
			if err == nil || errors.Is(err, pool.ErrFenced) || errors.Is(err, pool.ErrConflict) || errors.Is(err, pool.ErrExpired) {
				a.waiting--
				done(entry, r, err)
				return
			}
			if _, isGap := errors.AsType[*pool.GapError](err); isGap {
				w.coverage["record behind a gap given up"]++
			}
			w.after(a.between(w.interval/4, 2*w.interval), try)
		})
	}
	try()
}

var errNoAnswer = errors.New("no answer")

// post makes one try. In the calm it waits for as long as its node is up, so one that never answers fails the run.
// Nothing need answer a manifest whose pieces were refused.
func (as *appenders) post(isSigned bool, blobs []chain.Blob, done func(*process, chain.Receipt, error)) {
	w, entries := as.world, as.world.clients.entries()
	if len(entries) == 0 {
		done(nil, chain.Receipt{}, errNoAnswer)
		return
	}
	entry, isOver, lacksPieces, forget := oneOf(as.dice, entries...).process, false, false, func() {}
	w.meter.posted(blobs)
	submit := func(blob chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
		r := pool.Request{Namespace: logNamespace, Blobs: []chain.Blob{blob}, Pieces: blob.Ref("").Piece}
		if isSigned {
			signed := w.chain.SignPost(owner, nil, pool.Refs(logNamespace, r.Blobs), entry.blocks().Head().Elapsed)
			as.signed, r.Signed = append(as.signed, signedPost{signed, r.Blobs}), must(w.chain.VerifyPost(signed))
		}
		return entry.replica.Submit(r, done)
	}
	entry.do(func() {
		w.log("%s is posted %+v", entry.node, blobs[0].Ref(logNamespace).Mark)
		for _, piece := range blobs[1:] {
			submit(piece, func(_ []chain.Receipt, err error) { lacksPieces = lacksPieces || err != nil })
		}
		forget = submit(blobs[0], func(receipts []chain.Receipt, err error) {
			if w.log("%s answers %+v: %v", entry.node, blobs[0].Ref(logNamespace).Mark, err); !isOver && !entry.dead {
				isOver = true
				done(entry, append(receipts, chain.Receipt{})[0], err)
			}
		})
	})
	began := w.now
	w.every(as.dice, w.interval, func() bool {
		if !isOver && (entry.dead || lacksPieces || !w.healed && w.now-began > 12*w.interval) {
			isOver = true
			entry.do(func() { forget() })
			done(entry, chain.Receipt{}, errNoAnswer)
		}
		return !isOver
	})
}

// probe is a caller that repeats a saved record, at its own epoch or the next, or that errs: with other bytes, a gap or a plain blob.
func (as *appenders) probe() {
	if len(as.ledger.saved) == 0 {
		return
	}
	w, first := as.world, oneOf(as.dice, as.ledger.saved...)
	i := slices.IndexFunc(as.signed, func(p signedPost) bool { return p.Refs[0] == first.BlobRef })
	wrong := chaintest.Blob(as.bytes(8))
	switch lot := as.IntN(5); {
	case lot < 2 && i >= 0:
		blob := as.signed[i].blobs[0].AsRecord(first.Epoch+chain.Epoch(lot), first.Number)
		if w.witness.isAway { // After a rollback it would be a new record, of somebody else's epoch.
			blob = as.signed[i].blobs[0]
		}
		as.post(true, []chain.Blob{blob}, func(entry *process, r chain.Receipt, err error) { as.ledger.repeated(entry, first, r, err) })
		return
	case lot == 2 && !w.witness.isAway:
		wrong = wrong.AsRecord(first.Epoch, first.Number)
	case lot == 3:
		wrong = wrong.AsRecord(first.Epoch, first.Number+oneOf[uint64](as.dice, 5000, 1<<60))
	case !w.records.isOrdered: // A node that lags could rightly take it.
		return
	}
	as.post(true, []chain.Blob{wrong}, func(entry *process, r chain.Receipt, err error) {
		if err == nil {
			w.fail("%s has a receipt for a wrong record: %+v", entry.node, r)
		} else if errors.Is(err, pool.ErrConflict) {
			w.coverage["other bytes refused"]++
		}
	})
}
