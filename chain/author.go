package chain

import "time"

// Author signs posts with one key. It need not verify its own signatures, which would take four times as long as making them.
type Author struct {
	charter *Charter
	key     PrivateKey
	ticket  *Ticket
}

// NewAuthor returns the author that has a key, and a ticket or nil.
func (ch *Charter) NewAuthor(key PrivateKey, ticket *Ticket) *Author {
	return &Author{ch, key, ticket}
}

// Sign is [Genesis.SignTry] followed by [Charter.VerifyPost].
func (a *Author) Sign(refs []BlobRef, at time.Duration, first FirstTry) (VerifiedPost, error) {
	if err := a.charter.CheckPost(refs); err != nil {
		return VerifiedPost{}, err
	}
	return a.charter.acceptPost(a.charter.SignTry(a.key, a.ticket, refs, at, first))
}
