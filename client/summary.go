package client

import "github.com/barge-chain/barge/chain"

// Summaries is a run of consecutive blocks, for display. It is one node's word: only a [Block] can be verified.
type Summaries struct {
	Blocks     []Summary `json:"blocks" doc:"In chain order, ending with the last height asked for"`
	Older      uint64    `json:"older,omitempty" doc:"Pass it as to for the blocks before these; absent if the first height asked for is here"`
	Namespaces []Volume  `json:"namespaces,omitempty" doc:"Only with totals=true: the 1,000 namespaces with the most bytes in these blocks, largest first. The page then ends early once its blocks have 16,000 namespaces"`
}

// Summary describes a block in a size that does not grow with its blobs. Validators are named as in a [Block].
type Summary struct {
	Height      uint64     `json:"height"`
	Hash        chain.Hash `json:"hash"`
	ParentHash  chain.Hash `json:"parent_hash"`
	Time        chain.Time `json:"time"`
	Charter     uint64     `json:"charter" doc:"The number of the charter that governs it, whose validators the indexes name"`
	Proposer    string     `json:"proposer"`
	Round       int        `json:"round" doc:"In which the block was built"`
	CommitRound int        `json:"commit_round" doc:"In which it was committed"`
	Signers     []int      `json:"signers" doc:"Of its certificate; empty if the node has lost that"`
	Heard       []int      `json:"heard" doc:"Validators that the proposer had lately heard from"`
	Missed      []int      `json:"missed" doc:"Proposers whose rounds failed"`
	Blobs       int        `json:"blobs"`
	Bytes       int64      `json:"bytes"`
	Namespaces  int        `json:"namespaces" doc:"How many have blobs in it"`
	Largest     []Volume   `json:"largest" doc:"The six of those with the most bytes, largest first"`
}

// Volume is how much of some blocks belongs to one namespace.
type Volume struct {
	Namespace chain.Namespace `json:"namespace"`
	Blobs     int             `json:"blobs"`
	Bytes     int64           `json:"bytes"`
}

// BlockPage is a part of a block's receipts.
type BlockPage struct {
	Receipts []chain.Receipt `json:"receipts" doc:"At most 100, in order"`
	Blobs    int             `json:"blobs" doc:"In the whole block"`
}

// Latest is the end of a namespace's receipts.
type Latest struct {
	Receipts []chain.Receipt `json:"receipts" doc:"Newest first. If there are 100, pass the last one's height as to and its index as before for more"`
}
