package signer

import (
	"github.com/barge-chain/barge/chain"
)

// Enrol implements [Vault].
func (k *Keeper) Enrol(_ *chain.Genesis, order chain.Order, head chain.Proof) error {
	return k.enrol(order, head.Header.Height)
}

// enrol proves the record at a height. The floor stands for whatever the key has signed under earlier charters, which the record
// may have lost. A record that is known to be lost, or that shows more than the chain, stays unproved.
func (k *Keeper) enrol(order chain.Order, height uint64) error {
	k.takeBack()
	if err := k.load(); err != nil {
		return err
	}
	entries, err := decodeFrames(k.frames)
	var r record
	for _, e := range entries {
		r.apply(e)
	}
	log, isNewEra := k.mark.log, order.Era > r.era
	if isNewEra { // As in [Signer.Enter], what was signed before binds nobody.
		r = record{era: order.Era, loss: Loss{Unbounded: r.loss.Unbounded}}
	}
	if err != nil || log.Proved() || log.Damaged() || r.era > order.Era || r.loss.Unbounded || r.Height() > height || k.mark.found(r.era).Reaches(height+1) {
		return err
	}
	r.floor = max(r.floor, height)
	write, kept, frame := log.Append, k.frames, encodeFrame([]entry{{floor: &r.floor}})
	if isNewEra {
		write, kept, frame = log.Rewrite, nil, encodeFrame(r.summary())
	}
	if err := write(frame); err != nil {
		return err
	}
	k.frames = append(kept, frame)
	return k.mark.prove(&r, height)
}

// Enrol implements [Vault].
func (r *Remote) Enrol(g *chain.Genesis, order chain.Order, head chain.Proof) error {
	err := r.inform(g, order)
	if err == nil {
		request := &Request{Enrol: head.Header.Height}
		request.show(head)
		_, err = r.call(request, 0)
	}
	if err != nil {
		return muteError{err}
	}
	return nil
}

func (v *Server) enrol(height uint64) error {
	if height != v.certified {
		return refuse("its highest commit is block %d, and not block %d", v.certified, height)
	}
	// A sitting validator gets its mark by the wait of its start. A newcomer may take the name of one, with other keys.
	charter := v.config.Genesis.CharterAt(height + 1)
	if i := charter.IndexOfName(v.config.Name); i >= 0 {
		if _, err := v.config.Keeper.keys(charter.Validators[i].VotingKey); err == nil {
			return nil
		}
	}
	v.signer = nil
	return v.config.Keeper.enrol(v.config.Order, height)
}
