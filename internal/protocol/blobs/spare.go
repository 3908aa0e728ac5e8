package blobs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

const (
	// A validator is sent a marginDivisor'th more shards than a thin row needs: 85 of 119.
	marginDivisor = 16
	// A relay is spared once it has been late for lateRows rows. Each height leaves lateKept of that count.
	lateRows, lateKept = 2, 0.875
)

// sparing saves the bytes that would only make up for mute relays. For each thin row just enough relays send
// a validator their shards, and the others keep theirs until it asks. They take turns, so that all have the same
// work and no connection goes cold. But a validator does not count on the relays that it has named as down or late.
// Nor do the others count on those that they find absent: see absent.go.
type sparing struct {
	lateness []float64   // by relay
	spared   []chain.Set // by validator, this one too
	absent   absent
}

// takeTurns calls take with each relay whose turn it is to send a validator its shards of a row, until that returns false.
// It reports whether it has come to the end, and those were enough. If they are not, it is everybody's turn.
// The proposers before and after the row's are taken last, since their own rows fill their uplinks.
func (sp *sparing) takeTurns(validator int, s *spread, d *deal, take func(relay int) bool) (isEnough bool) {
	count := len(sp.spared)
	first, end := d.layout.Owned(validator)
	lacking, i := d.layout.Needed+margin(d.layout)-(end-first), (validator+int(binary.BigEndian.Uint16(d.label.Root[:])))%count
	for step := range 2 * count {
		if i != validator && !sp.spared[validator].Has(i) && !sp.absent.Has(i) && s.busy.Has(i) == (step >= count) {
			if !take(i) {
				return false
			}
			first, end = d.layout.Owned(i)
			if lacking -= end - first; lacking <= 0 {
				return true
			}
		}
		if i++; i == count {
			i = 0
		}
	}
	return false
}

// sendersTo returns the relays whose turn it is, or nil for all.
func (sp *sparing) sendersTo(validator int, s *spread, d *deal) (senders chain.Set) {
	if sp.takeTurns(validator, s, d, func(relay int) bool { senders.Add(relay); return true }) {
		return senders
	}
	return nil
}

// allBut has [sparing.takeTurns] report whether a validator is sent enough shards without those of one relay.
func allBut(relay int) func(int) bool { return func(other int) bool { return other != relay } }

func margin(l shard.Layout) int { return max(1, l.Needed/marginDivisor) }

// doWithout returns the validators that are not to be sent our shards of a row unless they ask.
func (sp *Spreader) doWithout(s *spread, d *deal) (validators chain.Set) {
	for i := 0; d.isThin && i < len(sp.spared); i++ {
		if sp.takeTurns(i, s, d, allBut(sp.env.Index)) {
			validators.Add(i)
		}
	}
	return validators
}

// OnSpare takes a validator's list. It needs no proof, since it decides only what that validator gets.
func (sp *Spreader) OnSpare(from int, m *wire.Spare) { sp.spared[from] = m.Relays }

// nameSpared tells everybody if our list has changed. It has the relays that are down, and as many of the latest as leave enough.
func (sp *Spreader) nameSpared() {
	charter := sp.env.Charter
	if charter.BlockBytes <= shard.SmallBlock || sp.heights.FarBehind() {
		return
	}
	layout := shard.ForProposer(charter, sp.env.Index).Thin(charter)
	var spared chain.Set
	var late []int
	room := layout.Total - layout.Needed - margin(layout)
	for i := range charter.Validators {
		if p := sp.validators.Get(i); i != sp.env.Index && (p == nil || !sp.validators.IsLive(p)) {
			spared.Add(i)
			room -= layout.Places(i).Len()
		} else if sp.lateness[i] >= lateRows {
			late = append(late, i)
		}
		sp.lateness[i] *= lateKept
	}
	slices.SortStableFunc(late, func(a, b int) int { return cmp.Compare(sp.lateness[b], sp.lateness[a]) })
	for _, i := range late {
		if room -= layout.Places(i).Len(); room >= 0 {
			spared.Add(i)
		}
	}
	if !bytes.Equal(spared, sp.spared[sp.env.Index]) {
		sp.spared[sp.env.Index] = spared
		sp.validators.Broadcast(&wire.Spare{Relays: spared})
	}
}
