package voter

// backup holds back a validator that barge restore has put back. It has forgotten its votes, and with a liar, or with others like it,
// those may have decided blocks that only an absent node has. No answer rules that out: a witness that was down or cut off looks just
// like one that was there until the end. So it never recovers, and votes again only once the others have moved the chain, or in a new era.
type backup struct{ isRestored bool }

// begin takes a blank record for a lost one, since no peer may remember a vote that would show it.
func (b backup) begin(s *seat, h *handshake) {
	if b.isRestored && h.wait.isOn() && s.signer.Height() == 0 && s.signer.Floor() == 0 && !s.signer.Loss().Unbounded {
		h.forgot = 1
	}
}

// needsOthers reports whether the validator sits out for that reason. An echo shows that the chain has moved.
func (b backup) needsOthers(s *seat, h *handshake) bool {
	return b.isRestored && !h.echoed && (h.isLost(s) || s.isFloored())
}

// NeedsOthers reports whether the validator was restored from a backup, and sits out until the others make blocks without it or an order is made.
func (v *Handshake) NeedsOthers() bool { return v.backup.needsOthers(&v.seat, &v.handshake) }
