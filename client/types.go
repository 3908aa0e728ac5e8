package client

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// State says whether a node's view of the chain can be relied on to be fresh.
type State string

// The states of a node.
const (
	Live    State = "live"    // commits blocks as they are decided
	Filling State = "filling" // does that too, but lacks a part of its window that a peer may have
	Syncing State = "syncing" // behind, and catching up
	Stalled State = "stalled" // sees no progress
)

// IsAtTip reports whether a node commits blocks as they are decided, and so takes posts and serves new blobs.
func (s State) IsAtTip() bool { return s == Live || s == Filling }

// Status is what a node says about itself. Nothing in it is signed.
type Status struct {
	Name    string          `json:"name"`
	Role    string          `json:"role" doc:"validator or follower"`
	Key     chain.PublicKey `json:"key" doc:"The node's public key: as a writer, and for a follower the one in its ticket"`
	Version string          `json:"version" doc:"Of the node's release"`
	State   State           `json:"state" enum:"live,filling,syncing,stalled"`
	Reason  string          `json:"reason,omitempty" doc:"Why the node is not live or not voting, and what is wrong with its clock"`
	// CannotCommit is narrower than [Stalled], which one slow round can cause.
	CannotCommit string   `json:"cannot_commit,omitempty" doc:"Present while the node is cut off or its chain has stopped, and says why. It then answers posts with 503 at once"`
	NoRoom       string   `json:"no_room,omitempty" doc:"Present while the chain takes no posts because its validators' disks are nearly full. Posts then get 503 at once. Blocks and reads go on"`
	Down         []string `json:"down,omitempty" doc:"The validators that are down as far as this node knows, by name. /v1/peers says more"`

	GenesisHash    chain.Hash `json:"genesis_hash" doc:"Identifies the chain. A signed post covers it"`
	Height         uint64     `json:"height" doc:"The last committed block"`
	EarliestHeight uint64     `json:"earliest_height" doc:"The first block inside this node's window from which it holds every one, unless it is filling. A node that keeps blocks for longer may serve older ones too"`
	Hash           chain.Hash `json:"hash" doc:"Of the last committed block"`
	Time           chain.Time `json:"time" doc:"Of the last committed block"`
	Blobs          int        `json:"blobs" doc:"In the last committed block"`
	// CertifiedHeight is zero at a node that is live.
	CertifiedHeight uint64 `json:"certified_height,omitempty" doc:"Present while a follower lacks blocks, and takes posts and reads all the same: the last height whose certified header it has"`

	Round         int    `json:"round" doc:"Of the height being decided"`
	RoundsPerSkip int    `json:"rounds_per_skip" doc:"When many validators start together they skip to a multiple of this round, which is normal. Only the remainder of a round's number counts failed rounds"`
	Proposer      string `json:"proposer" doc:"The name of that round's proposer"`
	Voting        bool   `json:"voting"`
	Floor         uint64 `json:"floor" doc:"A validator that lost its signing record signs nothing through this height"`

	Peers        int    `json:"peers"`
	Upstream     string `json:"upstream,omitempty" doc:"The node that feeds this follower"`
	Streams      int    `json:"streams" doc:"Proposal streams held in memory"`
	StreamBytes  int    `json:"stream_bytes"`
	PendingBlobs int    `json:"pending_blobs" doc:"Posted here and not yet committed"`
	Offers       int    `json:"offers" doc:"Offers of posts that this validator keeps for its turns to propose, one for each post and origin; 0 on a follower"`

	Order         chain.Order   `json:"order,omitzero" doc:"The operator's last order to settle a fork or give up blocks, if this node has one"`
	EarlierOrders []chain.Order `json:"earlier_orders,omitempty" doc:"The signed ones before it that this node has gone by, oldest first"`

	Sync    *Sync    `json:"sync,omitempty" doc:"Present while the node is catching up"`
	Filling *Fill    `json:"filling,omitempty" doc:"Present while the node is filling, and while one that has joined at the tip lacks older blocks or headers"`
	Wait    *Wait    `json:"wait,omitempty" doc:"Present on a validator while rebooted validators wait for others that are missing"`
	Rebuild *Rebuild `json:"rebuild,omitempty" doc:"Present while the node rebuilds its index; until it has, height is 0"`
	Repair  *Repair  `json:"repair,omitempty" doc:"Present while the node knows of committed blocks that lack their certificate or a blob"`
	Older   *Older   `json:"older,omitempty" doc:"Present while the node lacks blocks before earliest_height that storage.keep or storage.archive has it keep"`
	Copying string   `json:"copying,omitempty" doc:"Present while such a node, or one that was new, restored or far behind, may lack attestations that its peers or contacts have"`

	Unsearched uint64 `json:"unsearched,omitempty" doc:"Present after a join or a rebuild: how many expired blocks it has yet to index. Until then a blob that it does not find gets 503, and not 404 or 410"`

	Cold []ColdFolder `json:"cold,omitempty" doc:"Present if the node keeps older blobs on slower disks"`
}

// ColdFolder is how one of a node's slower disks is doing.
type ColdFolder struct {
	Path      string `json:"path"`
	State     string `json:"state" enum:"unknown,ok,full,read-only,unmounted,refused,hung,failing,lost" doc:"Only one that is ok takes new blobs. Those on one that does not answer get 503"`
	Files     int    `json:"files" doc:"The segments that it has"`
	FreeBytes uint64 `json:"free_bytes" doc:"As last measured"`
}

// SilentFolder returns a cold folder whose blobs the node is not known to have. Whoever changes disks node by node must not go on past it.
func (s Status) SilentFolder() (ColdFolder, bool) {
	for _, c := range s.Cold {
		if c.Files > 0 && c.State != "ok" && c.State != "full" && c.State != "read-only" {
			return c, true
		}
	}
	return ColdFolder{}, false
}

// Sync is the progress of a node that is catching up.
type Sync struct {
	Target           uint64  `json:"target" doc:"The highest height known to be committed"`
	BlocksPerSecond  float64 `json:"blocks_per_second"`
	RemainingSeconds float64 `json:"remaining_seconds" doc:"An estimate; 0 while there is none"`
	HeadersLeft      uint64  `json:"headers_left,omitempty" doc:"Headers to check before any block is fetched, as for expired heights; until they are checked, the rate and the estimate are about these"`
}

// Fill is the progress of a node that has joined at the tip.
type Fill struct {
	WholeFrom        uint64  `json:"whole_from" doc:"The lowest height from which it has every block"`
	BlocksLeft       uint64  `json:"blocks_left" doc:"Of its window. An estimate until its headers reach the start of that; earliest_height is too low until then"`
	BytesLeft        uint64  `json:"bytes_left" doc:"An estimate, by the blocks that have come"`
	HeadersLeft      uint64  `json:"headers_left" doc:"Those of expired blocks too. Until they have come, a blob that is not found gets 503"`
	RemainingSeconds float64 `json:"remaining_seconds" doc:"For the blocks, and after those for the headers. An estimate; 0 while there is none"`
}

// Rebuild says how far a node has come in rebuilding a lost or damaged index.
type Rebuild struct {
	Stage       string `json:"stage" enum:"catalog,headers,blobs" doc:"Reading its own catalog, fetching headers from peers, or locating blobs, in that order"`
	Height      uint64 `json:"height" doc:"The last committed block, which the node will report once it has finished"`
	HeightsLeft uint64 `json:"heights_left" doc:"In this stage"`
}

// Repair counts the committed blocks that a node must fetch again.
type Repair struct {
	Pending     int `json:"pending" doc:"Blocks that it is asking its peers for"`
	Unavailable int `json:"unavailable" doc:"Blocks that every connected peer has pruned. Only a node that keeps them longer can supply them"`
	Lost        int `json:"lost,omitempty" doc:"Those of both counts that every validator, contact and connected peer has said it lacks too. Only the others keep the node from being live"`
}

// Older counts the blocks that a node skipped when it caught up, and is to keep.
type Older struct {
	From    uint64 `json:"from" doc:"The first block inside this node's window"`
	Through uint64 `json:"through" doc:"The last block that it skipped"`
	Missing uint64 `json:"missing" doc:"How many of the blocks from the one through the other it lacks"`
	Newest  uint64 `json:"newest" doc:"The last block that it lacks. A list without from begins after it"`
	Search  string `json:"search,omitempty" doc:"Why those may yet come, so that they are answered with 503. Absent once every contact has said that it lacks them; they are then answered with 410"`
	Stale   bool   `json:"stale,omitempty" doc:"The search has ended, but not every contact has been asked lately. The owner's request for the status has them asked again"`
}

// Batch is the answer to a post of several blobs, in the order they were sent.
type Batch struct {
	Receipts []chain.Receipt `json:"receipts"`
}

// Page is a part of a namespace's receipts, in chain order.
type Page struct {
	Receipts []chain.Receipt `json:"receipts"`
	Through  uint64          `json:"through" doc:"Nothing is left out from the first height asked for through this one"`
	Next     uint64          `json:"next,omitempty" doc:"Pass it as from to get the next page; absent on the last"`
	// Manifests is the node's word, which [Client.GetPayload] can check.
	Manifests []chain.Hash `json:"manifests,omitempty" doc:"The commitments of those receipts that are true manifests of payloads"`
}

// Block is a committed header and its certificate, in JSON. Validators are
// named by their index in the block's charter, except for the proposer.
type Block struct {
	Version        chain.Version    `json:"version,omitempty" doc:"Of the header's encoding; absent if it is 0"`
	Height         uint64           `json:"height"`
	Hash           chain.Hash       `json:"hash"`
	ParentHash     chain.Hash       `json:"parent_hash"`
	Landmarks      chain.Landmarks  `json:"landmarks,omitzero" doc:"The hashes of the last lower blocks whose heights are multiples of 128 and of 65536; absent if both are zero"`
	Time           chain.Time       `json:"time"`
	Slot           chain.Time       `json:"slot" doc:"Where the chain's schedule stands"`
	Elapsed        int64            `json:"elapsed_ms" doc:"The block time since the genesis that counts toward a blob's window"`
	Uptime         int64            `json:"uptime_ms" doc:"The same, less the chain's outages"`
	Pause          int64            `json:"pause_ms,omitempty" doc:"For how much longer the uptime stands still, after block time was set back"`
	Doubt          Doubt            `json:"doubt,omitzero" doc:"Present for a while after block time has leapt ahead"`
	Registry       chain.Succession `json:"registry" doc:"The hashes of the registry that governs this block, and of one that is pending"`
	Charter        chain.Succession `json:"charter,omitzero" doc:"The same for the charter, of which the first is named by the genesis hash; absent in version 0"`
	ChainID        string           `json:"chain_id"`
	ValidatorsHash chain.Hash       `json:"validators_hash"`
	Proposer       string           `json:"proposer"`
	Round          int              `json:"round" doc:"In which the block was built"`
	Echo           uint64           `json:"echo,omitempty,string" doc:"In decimal, the nonce of a validator that had lost its disk"`
	Heard          []int            `json:"heard" doc:"Validators that the proposer had lately heard from"`
	Missed         []int            `json:"missed" doc:"Proposers of this height's earlier rounds, and the parent's if its own round failed"`
	Complaints     []int            `json:"complaints,omitempty" doc:"Validators that the proposer has seen waste their turns"`
	Slowest        []int            `json:"slowest,omitempty" doc:"Validators whose turns it has seen take longest"`
	Blobs          []Entry          `json:"blobs"`
	Rows           []chain.RowRef   `json:"rows,omitempty" doc:"The runs of blobs that the hash covers by their Merkle roots"`
	Skipped        []Entry          `json:"skipped,omitempty" doc:"Blobs that the rows list and that are not in the block, each with its position among all that they list"`
	Sections       chain.Hash       `json:"sections,omitzero" doc:"The root of the tree of the block's namespaces"`
	Traces         chain.Hash       `json:"traces,omitzero" doc:"The hash of what nodes keep for good of the block's blobs"`
	Tails          chain.Hash       `json:"tails,omitzero" doc:"From version 3 on, the hash of the last 12 bytes of each blob's commitment, which are kept for good too"`
	Outlived       uint64           `json:"outlived,omitempty" doc:"The proposer's unchecked word that the blocks below this height have had their whole window"`
	Positions      chain.Hash       `json:"positions,omitzero" doc:"The hash of the ordered namespaces' positions after this block, once one has had an opening"`
	ShardRoots     []chain.Hash     `json:"shard_roots,omitempty" doc:"Reserved, and absent"`
	Brief          bool             `json:"brief,omitempty" doc:"Present if blobs lists none or one namespace's, and skipped is left out"`
	Skips          []int            `json:"skips,omitempty" doc:"In a brief block, the positions of the skipped blobs"`
	Section        *chain.Section   `json:"section,omitempty" doc:"In a block of one namespace, the proof that blobs lists all of its blobs"`
	BlobTraces     []chain.Hash     `json:"blob_traces,omitempty" doc:"From a proxy, in place of section: the traces of all the block's blobs, of which none is the namespace's"`
	Others         []Entry          `json:"others,omitempty" doc:"In a brief block of version 0, whose hash covers every blob, those that blobs leaves out"`
	Certificate    Certificate      `json:"certificate,omitzero" doc:"Absent only with lost=link, from a block whose certificate the node has lost"`
}

// Doubt is a [chain.Doubt], in JSON.
type Doubt struct {
	Date chain.Time `json:"date" doc:"From which the block's receipts count their window"`
	Left int64      `json:"left_ms" doc:"The uptime after which the leap is believed"`
}

// Entry is one blob of a block.
type Entry = chain.Entry

// Certificate is a quorum of precommits for a block.
type Certificate struct {
	Round      int               `json:"round" doc:"In which the block was committed"`
	Era        chain.Era         `json:"era,omitempty" doc:"Present if the block was committed under an order that settled a fork. The signatures cover it"`
	Signers    []int             `json:"signers" doc:"In increasing order"`
	Signatures []chain.Signature `json:"signatures" doc:"In the order of signers"`
}

// Testimony is a node's latest block, with a quorum's word that there was no later one when a nonce was drawn.
type Testimony struct {
	Block Block           `json:"block"`
	Path  []chain.Hash    `json:"path" doc:"From the nonce to the digest that the heads are signed with"`
	Heads []Head          `json:"heads"`
	More  []TestimonyPart `json:"more,omitempty" doc:"Further heads that the quorum needs. Only if no single validator has reached one"`
}

// TestimonyPart is heads that are signed with one digest.
type TestimonyPart struct {
	Path  []chain.Hash `json:"path" doc:"From the nonce to that digest"`
	Heads []Head       `json:"heads"`
}

func newTestimonyPart(t chain.Testimony) TestimonyPart {
	part := TestimonyPart{Path: append([]chain.Hash{}, t.Path...)}
	for _, h := range t.Heads {
		part.Heads = append(part.Heads, Head{h.Signer, h.Height, h.Tip, h.PatienceField(), h.Era, h.Signature})
	}
	return part
}

func (p TestimonyPart) signed() chain.Testimony {
	signed := chain.Testimony{Path: p.Path}
	for _, h := range p.Heads {
		signed.Heads = append(signed.Heads, chain.Head{
			Signer: h.Signer, Height: h.Height, Tip: h.Tip, Era: h.Era, Signature: h.Signature,
		}.WithPatienceField(h.Patience))
	}
	return signed
}

// Head is a [chain.Head] in JSON.
type Head struct {
	Signer    int             `json:"signer"`
	Height    uint64          `json:"height" doc:"The signer has neither committed nor precommitted a block above it"`
	Tip       uint64          `json:"tip" doc:"Its last committed block"`
	Patience  uint32          `json:"patience_ms" doc:"How much longer it waits for the next, because a round has failed. The top bit is a flag: it takes posts though no block has come lately"`
	Era       chain.Era       `json:"era,omitempty" doc:"The latest that it knows of"`
	Signature chain.Signature `json:"signature"`
}

// NewTestimony describes a testimony for a block. [Testimony.Verify] checks it.
func NewTestimony(b Block, t chain.Testimony) Testimony {
	first := newTestimonyPart(t)
	described := Testimony{Block: b, Path: first.Path, Heads: first.Heads}
	for _, part := range t.More {
		described.More = append(described.More, newTestimonyPart(part))
	}
	return described
}

// Verify returns t's block, if a quorum of g's validators knew of no later one after the nonce was drawn. The block must list all its blobs.
func (t Testimony) Verify(g *chain.Genesis, nonce chain.Hash) (chain.Certified, error) {
	return t.verifyAs(g, whole, nonce)
}

// VerifyBrief is [Testimony.Verify] for an answer to blobs=none. The block's header is a [chain.Brief], which lists no blobs.
func (t Testimony) VerifyBrief(g *chain.Genesis, nonce chain.Hash) (chain.Certified, error) {
	return t.verifyAs(g, brief, nonce)
}

func (t Testimony) verifyAs(g *chain.Genesis, v view, nonce chain.Hash) (chain.Certified, error) {
	verified, err := t.Block.verifyAs(g, v)
	block := verified.Certified
	if err != nil {
		return chain.Certified{}, err
	}
	signed := TestimonyPart{t.Path, t.Heads}.signed()
	for _, part := range t.More {
		signed.More = append(signed.More, part.signed())
	}
	if err := g.VerifyLatest(block, nonce, signed); err != nil {
		return chain.Certified{}, err
	}
	return block, nil
}

// NewBlock describes a committed block. [Block.Verify] is its inverse. It leaves out a certificate that is not the block's own.
func NewBlock(g *chain.Genesis, p chain.Proof) Block {
	h, c := p.Header, p.Certificate
	b := Block{
		Version: h.Version, Height: h.Height, Hash: h.Hash(), ParentHash: h.Parent, Landmarks: h.Landmarks, Time: h.Time, Slot: h.Slot,
		Elapsed: h.Elapsed.Milliseconds(), Uptime: h.Uptime.Milliseconds(), Pause: h.Pause.Milliseconds(),
		Doubt:   Doubt{h.Doubt.Date, h.Doubt.Left.Milliseconds()},
		ChainID: h.ChainID, ValidatorsHash: h.Validators, Charter: h.Charter, Registry: h.Registry,
		Round: h.Round, Echo: h.Echo,
		Heard: members(h.Heard), Missed: members(h.Missed), Complaints: members(h.Complaints), Slowest: members(h.Slowest), Blobs: make([]Entry, len(h.Blobs)),
		Rows: h.Rows, Sections: h.Sections, Traces: h.Traces, Tails: h.Tails, Outlived: h.Outlived, Positions: h.Positions, ShardRoots: h.ShardRoots,
	}
	if validators := g.CharterAt(h.Height).Validators; h.Proposer < len(validators) { // g may lack the block's charter.
		b.Proposer = validators[h.Proposer].Name
	}
	if c != nil && c.Height == h.Height {
		b.Certificate = Certificate{c.Round, c.Era, members(c.Signers), c.Signatures}
	}
	for i, ref := range h.Blobs {
		b.Blobs[i] = Entry{Index: i, BlobRef: ref}
	}
	for i, position := range members(h.Skips)[:len(h.Skipped)] {
		b.Skipped = append(b.Skipped, Entry{Index: position, BlobRef: h.Skipped[i]})
	}
	return b
}

// Verify checks that a quorum of g's validators committed exactly what b says.
// If they have retired ([chain.Genesis.IsRetired]), that is no proof without [Client.CheckKept].
func (b Block) Verify(g *chain.Genesis) (chain.Certified, error) {
	verified, err := b.verifyAs(g, whole)
	return verified.Certified, err
}

func (b Block) proof(g *chain.Genesis) (chain.Proof, error) {
	heard, errHeard := setOf(b.Heard)
	missed, errMissed := setOf(b.Missed)
	complaints, errComplaints := setOf(b.Complaints)
	slowest, errSlowest := setOf(b.Slowest)
	signers, errSigners := setOf(b.Certificate.Signers)
	h := &chain.Header{
		Version: b.Version, ChainID: b.ChainID, Validators: b.ValidatorsHash, Charter: b.Charter, Height: b.Height, Parent: b.ParentHash, Landmarks: b.Landmarks,
		Time: b.Time, Slot: b.Slot, Doubt: chain.Doubt{Date: b.Doubt.Date, Left: time.Duration(b.Doubt.Left) * time.Millisecond},
		Elapsed: time.Duration(b.Elapsed) * time.Millisecond, Uptime: time.Duration(b.Uptime) * time.Millisecond,
		Pause: time.Duration(b.Pause) * time.Millisecond, Registry: b.Registry, Round: b.Round, Echo: b.Echo, Heard: heard, Missed: missed, Complaints: complaints, Slowest: slowest,
		Rows: append([]chain.RowRef(nil), b.Rows...), Sections: b.Sections, Traces: b.Traces,
		Tails: b.Tails, Outlived: b.Outlived, Positions: b.Positions, ShardRoots: append([]chain.Hash(nil), b.ShardRoots...),
		Proposer: slices.IndexFunc(g.CharterAt(b.Height).Validators, func(v chain.Member) bool { return v.Name == b.Proposer }),
	}
	if h.Elapsed.Milliseconds() != b.Elapsed || h.Uptime.Milliseconds() != b.Uptime || h.Pause.Milliseconds() != b.Pause ||
		h.Doubt.Left.Milliseconds() != b.Doubt.Left || b.Elapsed < 0 || b.Uptime < 0 {
		return chain.Proof{}, errors.New("its elapsed_ms, uptime_ms, pause_ms or left_ms is out of range")
	}
	if b.Version < chain.Version3 && (!b.Tails.IsZero() || b.Outlived > 0 || !b.Positions.IsZero() || len(b.ShardRoots) > 0) {
		return chain.Proof{}, errors.New("it has fields that the hash of its version does not cover")
	}
	if b.Brief { // Its lists are not the header's.
		b.Blobs, b.Skipped = nil, nil
		for _, position := range b.Skips {
			b.Skipped = append(b.Skipped, Entry{Index: position})
		}
	}
	for i, entry := range b.Blobs {
		if entry.Index != i {
			return chain.Proof{}, errors.New("its blobs are not all listed in order")
		}
		h.Blobs = append(h.Blobs, entry.BlobRef)
	}
	for i, entry := range b.Skipped {
		if entry.Index < 0 || entry.Index >= chain.MaxBlobsPerBlock || i > 0 && entry.Index <= b.Skipped[i-1].Index {
			return chain.Proof{}, errors.New("its skipped blobs are out of range or out of order")
		}
		h.Skips.Add(entry.Index)
		h.Skipped = append(h.Skipped, entry.BlobRef)
	}
	if b.Brief {
		h.Skipped = nil
	}
	c := &chain.Certificate{
		Position: chain.Position{Height: b.Height, Round: b.Certificate.Round, Step: chain.Precommit},
		Era:      b.Certificate.Era, Digest: b.Hash, Signers: signers, Signatures: b.Certificate.Signatures,
	}
	return chain.Proof{Header: h, Certificate: c}, errors.Join(errHeard, errMissed, errComplaints, errSlowest, errSigners, encodable(h, c, b.Brief))
}

// encodable refuses values that the signed encoding would cut short. JSON could
// otherwise claim a size of 2³² + 5 under the signatures for a size of 5.
func encodable(h *chain.Header, c *chain.Certificate, isBrief bool) (err error) {
	var decoded *chain.Header
	if isBrief {
		var b *chain.Brief
		b, err = chain.DecodeBrief(h.Brief().Append(nil))
		decoded = (*chain.Header)(b)
	} else {
		decoded, err = chain.DecodeHeader(h.Append(nil))
	}
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(decoded, h) || c.Round > chain.MaxRound {
		return errors.New("a field is out of range")
	}
	return nil
}

func members(s chain.Set) []int { return slices.AppendSeq(make([]int, 0, s.Len()), s.All()) }

func setOf(validators []int) (chain.Set, error) {
	var s chain.Set
	for i, v := range validators {
		if v < 0 || v >= chain.MaxValidators || i > 0 && v <= validators[i-1] {
			return nil, errors.New("a list of validators is out of range or out of order")
		}
		s.Add(v)
	}
	return s, nil
}
