package signer

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// Enrol implements [Vault]. The floor stands for whatever the key has signed under earlier charters, which the record
// may have lost. A record that is known to be lost, or that shows more than the chain, stays unproved.
func (k *Keeper) Enrol(_ *chain.Genesis, order chain.Order, height uint64) error {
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

// Enrol implements [Vault]. A signer that refuses, or is of an earlier release, stays unproved.
func (r *Remote) Enrol(g *chain.Genesis, order chain.Order, height uint64) error {
	err := r.inform(g, order)
	if err == nil {
		request := &Request{Enrol: height}
		r.addCommit(request)
		_, err = r.call(request, 0)
	}
	if err == nil || errors.Is(err, errRefused) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrMute, err)
}

func (v *Server) enrol(height uint64) error {
	if g := v.config.Genesis; height != v.certified || g.CharterAt(height+1).IndexOfName(v.config.Name) >= 0 {
		return refuse("its highest commit is not block %d, or it is a validator above that", height)
	}
	v.signer = nil
	return v.config.Keeper.Enrol(v.config.Genesis, v.config.Order, height)
}
