package replica_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// wideNetwork has four validators, and blocks of as many blobs as can be.
var wideNetwork = chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 255 })

// scene is one validator, as a rule of wideNetwork. The test plays the others, and the clock.
type scene struct {
	deafHost
	*replica.Replica
	t      *testing.T
	g      *chaintest.Network
	self   chain.PublicKey
	wake   time.Time
	others []int
	wanted map[chain.Hash]bool // every blob that it has asked for
	sent   map[chain.PublicKey][]wire.Message
	work   []func() func() // for the background
	forger chain.PublicKey // who is about to be banned
	banned error           // why it was
	events []replica.Event
	dialed []wire.Contact
	hungUp []chain.PublicKey
	store  *store.Store
	froze  time.Time // when all its peers did, if they have
}

// asFollower is the index that makes a scene's node a follower.
const asFollower = -1

func newScene(t *testing.T, index int) *scene { return newSceneOf(t, wideNetwork, index, 2) }

func newSceneOf(t *testing.T, g *chaintest.Network, index int, seed uint64) *scene {
	return newSceneOn(t, vfs.NewMem(), g, index, seed)
}

func newSceneOn(t *testing.T, disk vfs.FS, g *chaintest.Network, index int, seed uint64, adjust ...func(*replica.Config)) *scene {
	s := &scene{deafHost: deafHost{g.Time}, t: t, g: g, wanted: map[chain.Hash]bool{}, sent: map[chain.PublicKey][]wire.Message{}}
	key := chaintest.Key("f000")
	if index != asFollower {
		key = g.Keys[index]
	}
	log, frames, err := wal.Open(disk, "signing.log")
	if err != nil {
		t.Fatal(err)
	}
	config := replica.Config{
		Charter: g.Charter, Key: key, Self: wire.Contact{Key: key.Public()},
		Vault: signer.Keep(hosttest.ProvedLog{Log: log}, frames, key), Host: s, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, seed)),
	}
	for _, change := range adjust {
		change(&config)
	}
	blocks, err := store.Open(disk, "store", g.Genesis, store.Options{Archive: config.Archive})
	if err != nil {
		t.Fatal(err)
	}
	s.store, config.Store = blocks, blocks
	t.Cleanup(func() { blocks.Close() })
	s.self = config.Self.Key
	if s.Replica, err = replica.New(config); err != nil {
		t.Fatal(err)
	}
	for other, v := range g.Validators {
		if other != index {
			s.others = append(s.others, other)
			s.Connected(wire.Contact{Key: v.Key})
		}
	}
	return s
}

func (s *scene) Send(m wire.Message, to ...chain.PublicKey) {
	for _, key := range to {
		s.sent[key] = append(s.sent[key], m)
	}
	if want, ok := m.(*wire.Want); ok {
		s.wanted[want.Commitment] = true
	}
	if part, ok := m.(*wire.Part); ok && len(to) > 1 { // Only its own go to several peers.
		if _, staged := s.store.StagedRow(part.Row); !staged {
			s.t.Error("it named a row that is not on its disk")
		}
	}
}

func (s *scene) Background(work func() func()) { s.work = append(s.work, work) }

func (s *scene) Ban(key chain.PublicKey, reason error) {
	if key != s.forger {
		s.t.Errorf("it banned an honest validator: %v", reason)
	}
	s.forger, s.banned = chain.PublicKey{}, reason
}

func (s *scene) Silence(chain.PublicKey) time.Duration {
	if s.froze.IsZero() {
		return 0
	}
	return s.Now().Sub(s.froze)
}

func (*scene) DownlinkLoad() float64 { return 0 }

func (*scene) LinkSpeed() int { return 0 }

func (*scene) Downloaded() uint64 { return 0 }

func (s *scene) Notify(e replica.Event) { s.events = append(s.events, e) }

func (s *scene) Dial(c wire.Contact) { s.dialed = append(s.dialed, c) }

func (s *scene) Hangup(key chain.PublicKey) { s.hungUp = append(s.hungUp, key) }

// mustBan has a validator send what no honest one would.
func (s *scene) mustBan(from int, m wire.Message) {
	s.t.Helper()
	s.forger = s.g.Validators[from].Key
	if s.hear(from, m); s.forger != (chain.PublicKey{}) {
		s.t.Errorf("it took a forged %T", m)
	}
}

func (s *scene) hear(from int, m wire.Message) {
	s.Receive(s.g.Validators[from].Key, m)
	s.wait(0)
}

// wait lets time pass, and wakes the validator only when it has asked to be.
func (s *scene) wait(d time.Duration) {
	for end := s.at.Add(d); ; {
		wake, err := s.Advance()
		if err != nil {
			s.t.Fatal(err)
		}
		if len(s.work) > 0 {
			then := s.work[0]()
			if s.work = s.work[1:]; then != nil {
				then()
			}
			continue
		}
		if wake.After(end.Std()) {
			s.at, s.wake = end, wake
			return
		}
		s.at = max(s.at, chain.TimeOf(wake.Add(time.Millisecond-1))) // Its clock has whole milliseconds.
	}
}

// proposerOf holds for round 0, while nobody has been silent or missed a turn.
func proposerOf(height uint64) int { return proposerIn(height, 0) }

func proposerIn(height uint64, round int) int {
	return proposers.New(wideNetwork.Charter).Order(height).Proposer(round)
}

// bystander returns a validator that proposes at neither a height nor the next.
func bystander(height uint64) (index int) {
	for index == proposerOf(height) || index == proposerOf(height+1) {
		index++
	}
	return index
}

// propose returns the child of parent with so many new blobs, and its open, parts and seal.
func propose(parent chain.Anchor, count int) (h *chain.Header, blobs []chain.Blob, stream []wire.Message) {
	for i := range count {
		blobs = append(blobs, chaintest.Blob(fmt.Append(nil, parent.Height, i)))
	}
	draft := *wideNetwork.Header(parent, "demo", blobs...)
	draft.Proposer = proposerOf(draft.Height)
	draft.SetRows(rowsOf(blobs...), nil)
	h = wideNetwork.Extend(parent, draft)
	sign := func(step chain.Step, index int, digest chain.Hash) chain.Statement {
		return wideNetwork.SignStatement(wideNetwork.Keys[h.Proposer], chain.Position{Height: h.Height, Step: step, Index: index}, digest)
	}
	stream = append(stream, &wire.Open{Statement: sign(chain.Open, 0, chain.Hash{})})
	for i, ref := range h.Rows {
		stream = append(stream, &wire.Part{Statement: sign(chain.Part, i, ref.Hash()), Row: ref})
	}
	return h, blobs, append(stream, &wire.Seal{Statement: sign(chain.Seal, 0, h.Hash()), Header: h})
}

// rowsOf gives each of some blobs a row of its own, as far as a block has rows.
func rowsOf(blobs ...chain.Blob) (rows []*chain.Row) {
	for some := range slices.Chunk(blobs, 1+max(0, len(blobs)-1)/wideNetwork.MaxRows()) {
		rows = append(rows, chaintest.Row("demo", some...))
	}
	return rows
}

// rowOf sends the row that has one blob.
func rowOf(blob chain.Blob) *wire.Row { return &wire.Row{Row: chaintest.Row("demo", blob)} }

func commitOf(h *chain.Header) *wire.Quorum {
	return &wire.Quorum{Proof: chain.Proof{Header: h, Certificate: wideNetwork.Certificate(h, 0, chain.Precommit)}}
}

func signAt(signer int, height uint64, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return wideNetwork.SignStatement(wideNetwork.Keys[signer], chain.Position{Height: height, Round: round, Step: step}, digest)
}

func votesOf(statements ...chain.Statement) *wire.Votes { return &wire.Votes{Votes: statements} }

// confirm has some validators answer the question that comes before signing.
func (s *scene) confirm(validators ...int) {
	if now, end := s.at, s.g.Time.Add(timing.Launch); now < end {
		s.at = end
		s.MaySign() // It sees the launch end. The clock is then put back, since the scripts count from the genesis.
		s.at = now
	}
	for _, v := range validators {
		if questions := take[*wire.RecoveryRequest](s, s.g.Validators[v].Key); len(questions) > 0 {
			s.hear(v, &wire.RecoveryResponse{Nonce: questions[0].Nonce})
		}
	}
}

// signed returns the validator's own statement at a position, if it has sent one.
func (s *scene) signed(self int, at chain.Position) (chain.Statement, bool) {
	for _, messages := range s.sent {
		for _, m := range messages {
			for _, statement := range wire.Statements(m) {
				if statement.Signer == self && statement.Position == at {
					return statement, true
				}
			}
		}
	}
	return chain.Statement{}, false
}

// proofWithout has the other three validators vote for a header. A commit with its own vote would tell a validator that its record is old.
func proofWithout(self int, h *chain.Header, round int, step chain.Step) chain.Proof {
	c := &chain.Certificate{Position: chain.Position{Height: h.Height, Round: round, Step: step}, Digest: h.Hash()}
	for other := range wideNetwork.Validators {
		if other != self {
			c.Signers.Add(other)
			c.Signatures = append(c.Signatures, signAt(other, h.Height, round, step, c.Digest).Signature)
		}
	}
	return chain.Proof{Header: h, Certificate: c}
}

// fullBlobs returns so many different blobs of the largest size.
func fullBlobs(count int, label string) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, chaintest.Blob(fmt.Append(nil, label, i, strings.Repeat(".", chain.MaxBlobSize))[:chain.MaxBlobSize]))
	}
	return blobs
}

// order returns who proposes in each round of the first height.
func (s *scene) order() proposers.Order { return proposers.New(s.g.Charter).Order(1) }

// statement is a validator's, about the first height.
func (s *scene) statement(signer, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return s.g.SignStatement(s.g.Keys[signer], chain.Position{Height: 1, Round: round, Step: step}, digest)
}

// everybody has all the other validators sign a step of the first height for no block.
func (s *scene) everybody(round int, step chain.Step) {
	for _, other := range s.others {
		s.Receive(s.g.Validators[other].Key, votesOf(s.statement(other, round, step, chain.Hash{})))
	}
	s.wait(0)
}

// firstBlock returns the header that the first proposer builds of some blobs, and its stream.
func (s *scene) firstBlock(blobs ...chain.Blob) (h *chain.Header, stream []wire.Message) {
	draft := *s.g.Header(s.g.Anchor(), "demo", blobs...)
	draft.Proposer = s.order().Proposer(0)
	draft.SetRows(rowsOf(blobs...), nil)
	h = s.g.Extend(s.g.Anchor(), draft)
	return h, append(s.partsOf(0, blobs), &wire.Seal{Statement: s.statement(h.Proposer, 0, chain.Seal, h.Hash()), Header: h})
}

// partsOf returns the open and the parts with which a round's proposer names some blobs.
func (s *scene) partsOf(round int, blobs []chain.Blob) []wire.Message {
	proposer := s.order().Proposer(round)
	stream := []wire.Message{&wire.Open{Statement: s.statement(proposer, round, chain.Open, chain.Hash{})}}
	for i, row := range rowsOf(blobs...) {
		at, ref := chain.Position{Height: 1, Round: round, Step: chain.Part, Index: i}, row.Ref()
		stream = append(stream, &wire.Part{Statement: s.g.SignStatement(s.g.Keys[proposer], at, ref.Hash()), Row: ref})
	}
	return stream
}

// proofBy has some validators, in their order, vote for the first block in round 0.
func (s *scene) proofBy(signers []int, h *chain.Header, step chain.Step) *wire.Quorum {
	c := &chain.Certificate{Position: chain.Position{Height: 1, Step: step}, Digest: h.Hash()}
	for _, signer := range signers {
		c.Signers.Add(signer)
		c.Signatures = append(c.Signatures, s.statement(signer, 0, step, c.Digest).Signature)
	}
	return &wire.Quorum{Proof: chain.Proof{Header: h, Certificate: c}}
}

// shardOf returns one validator's shard of some blobs, as a proposer would spread them in a round.
func (s *scene) shardOf(owner, proposer int, at chain.Position, batch ...chain.Blob) *wire.Shard {
	row := chaintest.Row("demo", batch...)
	layout := shard.ForProposer(s.g.Charter, proposer).ForRow(s.g.Charter, at.Round, row.Ref())
	root, fragments := layout.SplitRow(row)
	m := wire.Label{Height: at.Height, Round: at.Round, Row: row.Ref(), Root: root}
	m.Signature = s.g.Sign(s.g.Keys[proposer], "label", blobs.Claim(m))
	first, _ := layout.Owned(owner)
	return &wire.Shard{Label: m, Fragment: fragments[first]}
}

// offerOf offers each of some blobs as a post of its own.
func (s *scene) offerOf(blobs ...chain.Blob) *wire.Offer {
	offer := &wire.Offer{}
	for _, blob := range blobs {
		offer.Posts = append(offer.Posts, wire.Offered{Signed: s.g.Post(0, blob.Ref("demo")).Signed()})
	}
	return offer
}

// post has a client post each of some blobs by itself.
func (s *scene) post(blobs ...chain.Blob) {
	for _, blob := range blobs {
		s.Post("demo", []chain.Blob{blob}, func([]chain.Receipt, error) {})
	}
	s.wait(0)
}
