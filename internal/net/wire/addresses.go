package wire

import "github.com/barge-chain/barge/chain"

// The kinds of the messages that a node handles itself, beside its replica.
const (
	KindAddresses Kind = iota + 60
	KindPresence
)

// Addresses compares two nodes' lists of the validators' addresses. A node sends its digest alone to ask, and one whose own
// differs answers with its list and its digest. If the asker knows more, it sends its list in turn, with a zero digest.
type Addresses struct {
	Digest chain.Hash
	List   []chain.Address
}

// MaxAddresses is the length of the longest list: the members of two charters.
const MaxAddresses = 2 * chain.MaxValidators

// Presence is its sender's own, at the start of a session. Or else it is of the receiver's key, from another process that has had a session with the sender.
type Presence struct{ chain.Presence }

func (*Addresses) isMessage() {}
func (*Presence) isMessage()  {}
