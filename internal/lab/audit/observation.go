package audit

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// Observation is one of the types in this file. Nodes go by their names, and
// times are the observer's, never the node's. Observations may be given in any
// order, except that the order breaks ties between equal times.
type Observation interface{ addTo(c *Checker) }

// Disk is what a node finds when it starts.
type Disk string

// Every disk but OwnDisk may have forgotten commits and signatures.
const (
	OwnDisk     Disk = "own"
	OldDisk     Disk = "old"
	EmptyDisk   Disk = "empty"
	DamagedDisk Disk = "damaged"
)

// Answer is how a node answered a request.
type Answer string

// The answers that the promises tell apart.
const (
	OK          Answer = "ok"
	NotFound    Answer = "not_found"
	Expired     Answer = "expired"
	Refused     Answer = "refused"     // a post got "overloaded", so nothing of it has left the node
	Unavailable Answer = "unavailable" // ask again: also "pending", and "overloaded" for a read
	Silent      Answer = "silent"      // the request or its answer was lost
	Unclear     Answer = "unclear"     // any other answer to a valid request
)

// Byzantine says that nothing is promised of a node.
type Byzantine struct{ Node string }

// Started says that a node is about to start. At is a time at which it was down.
type Started struct {
	At   time.Time
	Node string
	Disk Disk
	// Archive is set if the node may serve blobs after their window.
	Archive bool `json:",omitempty"`
}

// Commit is a node advancing its chain, as seen by an observer who sees every
// such step. A crash can hide one, so that observer adds a Range at each start.
type Commit struct {
	At     time.Time
	Node   string
	Header *chain.Header
	// Held has the hash of each blob that the node could then read from its disk.
	Held []chain.Hash
}

// Range is a node saying which heights it has committed.
type Range struct {
	Began, Ended     time.Time
	Node             string
	Earliest, Height uint64
	Hash             chain.Hash // of the block at Height
	// WholeFrom is zero unless the node is filling. It then holds every block from that height on, and may lack any below.
	WholeFrom uint64
}

// Block is a header and the certificate that commits it, wherever they were found.
type Block struct{ chain.Proof }

// Sealed says that a header did not exist before At. Without it the checker
// goes by the header's date, which is right only if the validators' clocks are.
type Sealed struct {
	At   time.Time
	Hash chain.Hash
}

// ClocksCorrected says that some wall clocks have been wrong, and that from At on they are right and no other fault remains.
type ClocksCorrected struct{ At time.Time }

// Signed is a statement seen on its way. It need not have been verified.
type Signed struct {
	At        time.Time
	Statement chain.Statement
	// To is the node at which it arrived, or empty if it was seen elsewhere.
	To string `json:",omitempty"`
}

// Recalled is the arrival of a peer's answer to the handshake that a validator
// began when it last started. It is needed only to establish an undetectable loss.
type Recalled struct {
	At         time.Time
	Node, Peer string
}

// Post is a blob or a batch sent to a node, and its answer.
type Post struct {
	Began, Ended time.Time
	Node         string
	Blobs        []chain.BlobRef
	Answer       Answer
	Receipts     []chain.Receipt `json:",omitempty"`
	// Once says that no other request ever posts these blobs: the client does not retry, and nobody waits for them.
	Once bool `json:",omitempty"`
	// WrongClock says that the node's clock, or those of a quorum, may have been outside the genesis's bound.
	WrongClock bool `json:",omitempty"`
}

// Read is a request for a blob, by Commitment or else by Height and Index, and its answer.
type Read struct {
	Began, Ended time.Time
	Node         string
	Commitment   chain.Hash `json:",omitzero"`
	Height       uint64     `json:",omitempty"`
	Index        int        `json:",omitempty"`
	Answer       Answer
	Got          chain.Hash `json:",omitzero"`  // the hash of the bytes that came back
	Stale        bool       `json:",omitempty"` // It took an answer without a quorum's word.
	LacksWord    bool       `json:",omitempty"` // It was refused for lack of that word, which only a fault excuses.
}

// Lookup is a request for the newest receipt of a commitment, and its answer.
type Lookup struct {
	Began, Ended time.Time
	Node         string
	Commitment   chain.Hash
	Answer       Answer
	Receipt      chain.Receipt `json:",omitzero"`
}

// Listing is what a node gave as all the receipts of a namespace in a range of heights.
type Listing struct {
	Node          string
	Namespace     chain.Namespace
	From, Through uint64
	Receipts      []chain.Receipt
}

// BlockRead is a request for a block, and its answer.
type BlockRead struct {
	Began, Ended time.Time
	Node         string
	Height       uint64
	Answer       Answer
	Got          chain.Hash `json:",omitzero"` // the hash of the header that came back
}

// PayloadPost is a payload sent to a node, and its answer. The observer cuts it into Pieces by itself.
type PayloadPost struct {
	Began, Ended time.Time
	Node         string
	Pieces       []chain.BlobRef
	Size         int        // of the whole payload
	Sum          chain.Hash // of the whole payload
	Answer       Answer
	Receipt      chain.PayloadReceipt `json:",omitzero"`
	Once         bool                 `json:",omitempty"` // as in a [Post]
}

// PayloadRead is a request for a payload, and its answer. One that is cut off is [Silent].
type PayloadRead struct {
	Began, Ended time.Time
	Node         string
	Commitment   chain.Hash
	Answer       Answer
	Got          chain.Hash `json:",omitzero"` // the hash of the bytes that came back
	// Forged says that the observer made the manifest, and made it false.
	Forged bool `json:",omitempty"`
}

// Healed says that from At on, Nodes run free of faults and hold a quorum. By
// Deadline each must have committed new blocks. From then to Until, if that is
// set, each must answer every post and read, on a retry if not at once.
type Healed struct {
	At, Deadline time.Time
	Until        time.Time `json:",omitzero"`
	Nodes        []string
}
