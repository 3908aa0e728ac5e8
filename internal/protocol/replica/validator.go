package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/cargo"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/queue"
	"github.com/barge-chain/barge/internal/protocol/shard"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// validator is the role that proposes and votes. Its work is spread over
//
//	voting.go     running the consensus machine
//	proposing.go  signing a stream, and judging another's
//	patience.go   when to give up on a proposer
//	progress.go   asking for the votes and streams that the network lost
//	spreading.go  sending blobs to all, as shards
//	pulling.go    asking for the blobs that did not come
//	fellows.go    which other validators are live, and whom to ask
//	recall.go     finding out whether it is safe to sign
type validator struct {
	*Replica
	index  int
	key    chain.PrivateKey
	signer *signer.Signer
	coder  *shard.Coder
	queue  *queue.Queue

	fellows    []*peer           // the connected validators, far ones first
	everyone   []chain.PublicKey // their keys
	farRegions [][]*peer         // the far ones by region, each in the order of the genesis
	relayed    allowance         // by all origins together
	ballot     *ballot           // for Replica.now
	nextBallot *ballot
	round      round
	recall     recall
	commits    [maxLead]time.Time // when the last heights were committed live, by height modulo maxLead
}

// ballot is the voting at one height.
type ballot struct {
	*consensus.Machine
	number  uint64
	due     time.Time                    // when an honest proposer seals at the latest
	headers map[chain.Hash]*chain.Header // that a quorum has voted for
}

func newValidator(r *Replica, c Config) (*validator, error) {
	s, err := signer.Open(r.genesis, c.Key, c.Log, c.Frames)
	if err != nil {
		return nil, err
	}
	v := &validator{
		Replica: r, index: r.genesis.IndexOf(r.self.Key), key: c.Key, signer: s,
		coder: shard.NewCoder(r.genesis), queue: queue.New(r.genesis, r.holds),
	}
	v.hold.Grace = nameGrace
	v.recall.Recall = s.Recall(r.rand.Uint64())
	v.beginHeight()
	for _, contact := range c.Contacts {
		if contact.Key != r.self.Key && r.genesis.IndexOf(contact.Key) >= 0 {
			r.host.Dial(contact)
		}
	}
	return v, nil
}

func (v *validator) newBallot(number uint64) *ballot {
	return &ballot{Machine: consensus.New(v.genesis, number), number: number, headers: map[chain.Hash]*chain.Header{}}
}

func (v *validator) ballotAt(number uint64) *ballot {
	switch number {
	case v.ballot.number:
		return v.ballot
	case v.nextBallot.number:
		return v.nextBallot
	}
	return nil
}

func (v *validator) beginHeight() {
	if v.ballot = v.nextBallot; v.ballot == nil || v.ballot.number != v.now.number {
		v.ballot = v.newBallot(v.now.number)
	}
	v.nextBallot = v.newBallot(v.next.number)
	// No honest parent puts the due time further off, so a wrong clock cannot make us wait for long.
	longest := v.genesis.BlockInterval.Duration*5/4 + 2*v.genesis.ClockBound.Duration
	v.ballot.due = v.host.Now().Add(min(max(0, v.genesis.Due(v.tip, 0).Sub(v.host.Clock())), longest))
	v.round = newRound(v.host.Now())
}

func (v *validator) committed(h *chain.Header) { v.queue.Commit(h.Blobs, v.host.Now()) }

func (v *validator) moved(how arrival) {
	if how == byStream {
		v.commits[v.tip.Height%maxLead] = v.committedAt
	}
	if how == byRebase {
		// It may hold posts that were committed in the heights that we crossed.
		v.queue = queue.New(v.genesis, v.holds)
	}
	for _, vote := range v.tipProof.Certificate.Votes() {
		v.witness(vote)
	}
	v.children.Review(v.host.Now(), v.rand)
	v.beginHeight()
}

// connected sends a fellow validator all that it may have missed of us.
func (v *validator) connected(p *peer) {
	if !p.isValidator() {
		return
	}
	v.listFellows()
	if p.validator == v.proposerAt(v.now) {
		v.round.proposerLost = time.Time{}
	}
	v.askToRecall(p)
	for _, m := range v.signer.Signed(v.now.number, v.ballot.Round()) {
		v.host.Send(m, p.Key)
	}
	if v.holdsPostsBack() {
		return
	}
	for _, post := range v.pool.Posts() {
		v.host.Send(&wire.Offer{Refs: post.Pending()}, p.Key)
	}
}

func (v *validator) disconnected(p *peer) {
	if !p.isValidator() {
		return
	}
	v.listFellows()
	v.queue.Forget(p.validator)
	if p.validator == v.proposerAt(v.now) {
		v.round.proposerLost = v.host.Now()
	}
}

func (v *validator) receive(p *peer, m wire.Message) error {
	if _, ok := m.(*wire.Heartbeat); ok {
		return nil
	}
	if !p.isValidator() {
		return errors.New("a follower sent what only validators may")
	}
	switch m := m.(type) {
	case *wire.Votes:
		return v.onVotes(p, m)
	case *wire.Quorum:
		return v.onPolka(m.Proof)
	case *wire.Progress:
		v.onProgress(p, m)
	case *wire.Offer:
		return v.onOffer(p, m)
	case *wire.Shard:
		return v.onShard(p, m)
	case *wire.Want:
		v.onWant(p, m)
	case *wire.Recall:
		v.onRecall(p, m)
	case *wire.Recollection:
		return v.recall.Add(p.validator, m)
	default:
		return fmt.Errorf("a validator has no use for a %T", m)
	}
	return nil
}

// distrusts a seal that our lock would refuse. Its signature does not cover its polka, which may have been a later one.
func (v *validator) distrusts(seal *wire.Seal) bool {
	lock := v.signer.Lock(seal.Statement.Height)
	return lock != nil && lock.At.Round > seal.Polka.Round && lock.Digest != seal.Statement.Digest
}

func (v *validator) streamed(p *peer, h *height, s chain.Statement) {
	v.witness(s)
	if h != v.now || s.Round != h.streams.Round() {
		return
	}
	v.round.secondHand = v.round.secondHand || p.validator != s.Signer
	if s.Step == chain.Part {
		v.round.partSeen = v.host.Now()
	}
}

func (v *validator) tend() {
	v.offerPosts()
	v.spreadPosts()
	v.pullMissing()
	v.askIfOverdue()
	v.showPolka()
	v.saveWitnessed()
}

func (v *validator) admits(ns chain.Namespace, blobs int) bool {
	return v.queue.Admits(ns, blobs, v.host.Now())
}

func (v *validator) rank(ranks cargo.Ranks) {
	for _, e := range v.queue.Order() {
		ranks.Append(e.Refs)
	}
	ranks.Pin(v.votedFor())
}

// votedFor returns the blobs of the latest polka, the valid block and the lock.
func (v *validator) votedFor() (refs []chain.BlobRef) {
	for _, c := range []*chain.Certificate{v.ballot.Polka(), v.ballot.Valid()} {
		if header := v.headerOf(c); header != nil {
			refs = append(refs, header.Blobs...)
		}
	}
	if lock := v.signer.Lock(v.now.number); lock != nil && lock.Polka != nil {
		refs = append(refs, lock.Polka.Header.Blobs...)
	}
	return refs
}

// longestBusy keeps a validator serving sync through a stall.
const longestBusy = 500 * time.Millisecond

// busy lasts from the seal to the commit.
func (v *validator) busy() bool {
	return !v.round.sealSeen.IsZero() && !v.reached(v.round.sealSeen.Add(longestBusy))
}

func (v *validator) lineage() []chain.PublicKey { return []chain.PublicKey{v.self.Key} }

func (v *validator) describe(s *Status) {
	s.Voting, s.Backlog = v.ballot.Voting(), v.queue.Blobs()
	if s.State == Stalled {
		var reachable chain.Set
		reachable.Add(v.index)
		for _, p := range v.fellows {
			reachable.Add(p.validator)
		}
		if !v.genesis.IsQuorum(v.genesis.Power(reachable)) {
			s.addReason("only %d of %d validators can be reached, which is not a quorum", reachable.Len(), len(v.genesis.Validators))
		}
	}
	switch floor := v.signer.Floor(); {
	case !v.recall.Complete():
		s.addReason("not voting until a quorum has confirmed this validator's signing record")
	case floor >= v.now.number:
		s.Floor = floor
		s.addReason("this validator's signing record was lost, so it signs nothing through height %d", floor)
		if s.State == Stalled {
			s.addReason("if the quorum needs it, run barge recover")
		}
	}
}
