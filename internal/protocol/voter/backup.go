package voter

// A validator that barge restore has put back has forgotten its votes. With a liar, or with others like it, those may have
// decided blocks that only an absent node has. No answer rules that out: a witness that was down or cut off looks just like
// one that was there until the end. So it never recovers, and votes again only once the others have moved the chain, or in a new era.

// noteBackup takes the blank record of such a start for a lost one, since no peer may remember a vote that would show it.
func (h *handshake) noteBackup(s *seat, start Start) {
	h.fromBackup = start.FromBackup
	if start.FromBackup && h.wait.isOn() && s.signer.Height() == 0 && s.signer.Floor() == 0 && !s.signer.Loss().Unbounded {
		h.forgot = 1
	}
}

// needsOthers reports whether the validator sits out for that reason. An echo shows that the chain has moved.
func (h *handshake) needsOthers(s *seat) bool {
	return h.fromBackup && !h.echoed && h.sitsOut(s)
}

// NeedsOthers reports whether the validator was restored from a backup, and sits out until the others make blocks without it or an order is made.
func (v *Handshake) NeedsOthers() bool { return v.handshake.needsOthers(&v.seat) }
