package attest

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// A question about an old block can cost a signature, a verification or a page of 40 kB. Each peer gets one such favour a second.
const (
	favourCost, favourCapacity = time.Second, 16 * time.Second
	pageCost, pageCapacity     = time.Second / 8, 2 * time.Second // for all peers together
)

func (a *Attester) grantsFavour(p *peer) bool {
	return p.favours.Take(a.now, favourCost, favourCapacity)
}

func (a *Attester) onQuery(p *peer, q *wire.AttestationQuery) {
	if q.Need == wire.NeedPage {
		a.servePage(p, q.Height)
		return
	} else if q.Need == wire.NeedEndorsements {
		a.serveEndorsements(p, q)
		return
	}
	if e, found := a.held(q.Height); found && (e.Checked || q.Need == wire.NeedCopy) {
		a.tell(e, p)
		return
	}
	if !a.mayWant(q.Height) || a.isOld(q.Height) && (q.Need == wire.NeedCopy || !a.grantsFavour(p)) {
		return
	}
	if q.Need == wire.NeedSignature {
		a.gatherFor(p, q.Height)
	}
	if q.Need == wire.NeedSignature && a.isOld(q.Height) && a.wants[q.Height] == nil {
		a.paySignatures(&want{height: q.Height, owed: []*peer{p}}) // The asker collects, so this node need not.
		return
	}
	w := a.want(q.Height, forPeer)
	if q.Need == wire.NeedSignature {
		w.owed = including(w.owed, p)
	} else {
		w.askers, w.isStrict = including(w.askers, p), w.isStrict || q.Need == wire.NeedChecked
		w.cause = min(w.cause, forPeer)
	}
	if w.cause == forPeer && w.ticks == 0 {
		a.age(w)
	} else if !a.advance(w) && q.Need != wire.NeedSignature && a.isStuck(w) && a.grantsFavour(p) {
		a.relaySignatures(w, p)
	}
}

func (a *Attester) tell(e attestdir.Entry, to ...*peer) {
	m := &wire.Attestations{Need: wire.NeedCopy, List: []chain.Attestation{e.Attestation}}
	if e.Checked {
		m.Need = wire.NeedChecked
	}
	a.send(m, to...)
}

// paySignatures answers the collectors that wait for this validator's.
func (a *Attester) paySignatures(w *want) {
	if len(w.owed) == 0 {
		return
	}
	if s := a.sumOf(w); s != nil {
		if own, ok := a.sign(s); ok {
			a.send(&wire.Attestations{Need: wire.NeedSignature, List: []chain.Attestation{own}}, w.owed...)
		}
	}
	w.owed = nil
}

func (a *Attester) servePage(p *peer, from uint64) {
	if !a.grantsFavour(p) || !a.paging.Take(a.now, pageCost, pageCapacity) {
		return
	}
	m := &wire.Attestations{Need: wire.NeedPage}
	for _, e := range a.read(from, wire.PageOfAttestations) {
		m.List = append(m.List, e.Attestation)
	}
	if len(m.List) == wire.PageOfAttestations || from >= a.firstRecent() || !a.isYetToCopy(from) {
		if len(m.List) == 0 && a.sweeper.isThrough && (from >= a.olderEnd || a.older.isThrough) { // Its next one tells the asker how far it has none.
			if next, found := a.Slots.First(from); found {
				m.List = append(m.List, next.Attestation)
			}
		}
		a.send(m, p)
	}
}
