package validator

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/wal"
)

const ms = time.Millisecond

var (
	writer = chaintest.Key("writer")
	// network has seven validators, so five are a quorum and three include an honest one. The namespace "rollup" is registered.
	network = chaintest.New(7, func(p *chain.Params) {
		p.FirstRegistry = p.FirstRegistry.With(chain.Registration{Name: "rollup", Writers: []chain.PublicKey{writer.Public()}})
	})
)

// proposerOf holds while nobody has missed a turn.
func proposerOf(height uint64, round int) int {
	return proposers.New(network.Charter).Order(height).Proposer(round)
}

// bystander returns a validator that has no turn in the first rounds of the first two heights.
func bystander() (index int) {
	for slices.Contains([]int{proposerOf(1, 0), proposerOf(1, 1), proposerOf(2, 0), proposerOf(2, 1)}, index) {
		index++
	}
	return index
}

// rig is one Validator at the genesis, connected to all the others. The test plays those, the clock and sync.
type rig struct {
	*Validator
	t      *testing.T
	host   *hosttest.Host
	table  *peers.Table
	log    *wal.Log
	others []int
	hints  map[chain.PublicKey]uint64
	target uint64

	diskHangs bool // Nothing gets done in the background.
}

// startRig returns a validator that has only just asked the others about its signing record.
func startRig(t *testing.T, self int) *rig {
	env, h := hosttest.New(t, network, network.Validators[self].Key)
	r := &rig{t: t, host: h, table: peers.NewTable(env), hints: map[chain.PublicKey]uint64{}}
	guard := forks.NewGuard(env, r.table, forks.Order{})
	heights := pending.New(env, r, guard)
	heights.Restore()
	intake := posts.NewIntake(env, heights, network.Keys[self], nil)
	r.log, _, _ = wal.Open(vfs.NewMem(), "signing.log")
	v, err := New(Config{
		Key: network.Keys[self], Vault: signer.Keep(hosttest.ProvedLog{Log: r.log}, nil, network.Keys[self]), Env: env, Guard: guard, Heights: heights, Peers: r.table, Intake: intake,
		Inventory: blobs.NewInventory(env, heights, intake, func(time.Time) {}), Heartbeat: func() *wire.Heartbeat { return &wire.Heartbeat{} },
	})
	r.must(err)
	r.Validator = v
	h.Time = h.Time.Add(timing.Launch)
	guard.MaySign() // It sees the launch end. The clock is then put back, since the scripts count from the genesis.
	h.Time = network.Time
	for other := range network.Validators {
		if other != self {
			r.others = append(r.others, other)
			r.connect(other)
		}
	}
	r.wait(0)
	return r
}

// newRig returns a validator that votes.
func newRig(t *testing.T, self int) *rig {
	r := startRig(t, self)
	r.confirm(r.others...)
	clear(r.host.Sent)
	return r
}

func (r *rig) Hint(peer chain.PublicKey, height uint64, _ time.Time) { r.hints[peer] = height }
func (r *rig) Certified(c chain.Certified)                           { r.target = max(r.target, c.Header().Height) }
func (r *rig) Target() uint64                                        { return r.target }

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func keyOf(validator int) chain.PublicKey { return network.Validators[validator].Key }

func (r *rig) peer(validator int) *peers.Peer { return r.table.Get(keyOf(validator)) }

func (r *rig) connect(validator int) { r.Connected(r.table.Add(wire.Contact{Key: keyOf(validator)})) }

func (r *rig) disconnect(validator int) {
	p := r.peer(validator)
	r.table.Remove(p)
	r.Disconnected(p)
}

// except returns the other validators without some.
func (r *rig) except(some ...int) []int {
	return slices.DeleteFunc(slices.Clone(r.others), func(other int) bool { return slices.Contains(some, other) })
}

// wait moves the clock in one step, and has the validator do all that it can.
func (r *rig) wait(d time.Duration) {
	r.host.Time = r.host.Time.Add(d)
	r.env.ResetWake()
	for more := true; more; more = !r.diskHangs && r.host.RunBackground() {
		r.Decide()
		r.Tend()
	}
	r.must(r.env.Err())
}

// hear routes a message as a replica does.
func (r *rig) hear(from int, m wire.Message) {
	r.t.Helper()
	p := r.peer(from)
	p.Heard(r.env.Now())
	switch m.(type) {
	case *wire.Open, *wire.Part, *wire.Seal:
		h, verified, err := r.heights.CheckStream(p, m, false)
		if r.must(err); h != nil {
			r.Streamed(p, h, verified.Signed(), verified.Polka())
			h.Streams().Add(verified)
		}
	default:
		r.must(r.Receive(p, m))
	}
	r.wait(0)
}

// confirm has some validators answer that they remember nothing of this one.
func (r *rig) confirm(validators ...int) {
	for _, other := range validators {
		if question := r.voter.Handshake().Question(other); question != nil {
			r.hear(other, &wire.RecoveryResponse{Nonce: question.Nonce})
		}
	}
}

func sign(signer int, height uint64, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return network.SignStatement(network.Keys[signer], chain.Position{Height: height, Round: round, Step: step}, digest)
}

// vote has some validators sign and send a statement of the current height.
func (r *rig) vote(round int, step chain.Step, digest chain.Hash, signers ...int) {
	r.t.Helper()
	for _, signer := range signers {
		r.hear(signer, &wire.Votes{Votes: []chain.Statement{sign(signer, r.heights.Current().Number(), round, step, digest)}})
	}
}

// open has the proposer of the current round open its stream.
func (r *rig) open() {
	h := r.heights.Current()
	r.hear(h.Proposer(), &wire.Open{Statement: sign(h.Proposer(), h.Number(), h.Round(), chain.Open, chain.Hash{})})
}

// header returns what an honest proposer would seal in the current round, one interval after the tip.
func (r *rig) header(refs ...chain.BlobRef) *chain.Header {
	h := r.heights.Current()
	draft := *network.Header(r.heights.Tip(), "")
	draft.Round, draft.Proposer, draft.Missed, draft.Blobs = h.Round(), h.Proposer(), h.Order().Before(h.Round()), refs
	return network.Extend(r.heights.Tip(), draft)
}

// seal has the proposer of the current round seal a header, no sooner than its date.
func (r *rig) seal(h *chain.Header, parentCommit *chain.Certificate) {
	r.t.Helper()
	r.host.Time = max(r.host.Time, h.Time)
	statement := sign(h.Proposer, h.Height, h.Round, chain.Seal, chain.SealDigest(h, parentCommit))
	r.hear(h.Proposer, &wire.Seal{Statement: statement, Header: h, ParentCommit: parentCommit})
}

// rowOf returns the row that [rig.header] makes of a blob of the namespace "a".
func rowOf(blob chain.Blob) *wire.Row { return &wire.Row{Row: chaintest.Row("a", blob)} }

// headerOf is [rig.header] for some rows and skip bits.
func (r *rig) headerOf(skips chain.Set, rows ...*chain.Row) *chain.Header {
	draft := *r.header()
	draft.SetRows(rows, skips)
	return network.Extend(r.heights.Tip(), draft)
}

// proof has five validators other than this one vote for a header.
func (r *rig) proof(h *chain.Header, round int, step chain.Step) chain.Proof {
	c := &chain.Certificate{Position: chain.Position{Height: h.Height, Round: round, Step: step}, Digest: h.Hash()}
	for _, signer := range r.others[:5] {
		c.Signers.Add(signer)
		c.Signatures = append(c.Signatures, sign(signer, h.Height, round, step, c.Digest).Signature)
	}
	return chain.Proof{Header: h, Certificate: c}
}

func (r *rig) certified(h *chain.Header) chain.Certified {
	c, err := network.CertifyCommit(r.proof(h, h.Round, chain.Precommit))
	r.must(err)
	return c
}

// commit moves the tip over an empty block, as a replica does.
func (r *rig) commit(h *chain.Header) {
	r.host.Time = max(r.host.Time, h.Time)
	r.commitNow(h)
}

// commitNow does so without waiting for the block's date.
func (r *rig) commitNow(h *chain.Header) {
	block, err := r.certified(h).Fill(nil)
	r.must(err)
	r.must(r.env.Store.Commit(block))
	r.heights.Extend([]chain.Block{block})
	r.heights.NoteCommit()
	r.Committed(block.Certified)
	r.TipMoved(pending.ByStream)
	r.wait(0)
}

// sentTo returns the messages of one kind that some validators have been sent, and forgets them.
func sentTo[M wire.Message](r *rig, validators ...int) (found []M) {
	for _, validator := range validators {
		r.host.Sent[keyOf(validator)] = slices.DeleteFunc(r.host.Sent[keyOf(validator)], func(sent wire.Message) bool {
			m, ok := sent.(M)
			if ok {
				found = append(found, m)
			}
			return ok
		})
	}
	return found
}

// events returns the events of one kind so far.
func (r *rig) events(kind host.EventKind) []host.Event {
	return slices.DeleteFunc(slices.Clone(r.host.Events), func(e host.Event) bool { return e.Kind != kind })
}
