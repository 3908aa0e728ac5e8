package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// State says how far a node's answers can be relied on.
type State string

// A node that is not at the tip gives only answers that cannot be stale.
const (
	Live    State = "live"    // committing fresh blocks
	Filling State = "filling" // the same, but it does not have its whole window: see [store.Wholeness]
	Syncing State = "syncing" // behind, or just started
	Stalled State = "stalled" // no fresh block, and none known to exist
)

func (s State) String() string { return string(s) }

// IsAtTip reports whether the node commits fresh blocks.
func (s State) IsAtTip() bool { return s == Live || s == Filling }

// LacksRegistry is part of a status's reason while its Registry is an earlier one than that of its height.
const LacksRegistry = "fetching the registry from its peers"

// Status is a snapshot of a replica.
type Status struct {
	State  State
	Reason string // why it is not live, or not voting
	Height uint64
	Refusals
	Blocks
	// Round and Proposer are those of the height being decided.
	Round, Proposer int
	Peers           int
	Memory
	Signing
	Charters charters.State
	Feed
	Sync      catchup.Progress
	Registry  *chain.Registry // in force at the height being decided
	Admitting *chain.Registry // says whose tickets are void: that one, or a later one while the node is behind
}

// Feed says how a follower gets its blocks.
type Feed struct {
	Upstream   string
	Neighbours int
}

// Signing says whether a validator signs, and what holds it back.
type Signing struct {
	Voting    bool
	Abstains  bool          // from the blocks that the others commit, although it may sign
	HasTurn   bool          // at this height or the next two, and the others could go on without it
	Floor     uint64        // if it is still ahead: the height through which nothing is signed
	Resume    *chain.Resume // the order that would end the wait of starts that are not proved, if it knows of any
	Followers []string      // that it would go on without
	Doubts    validator.Doubts
	Slowness  float64 // see [timing.Slowness.Factor]
}

// Counts reports whether a quorum can count on the validator. Operators see this as "voting".
func (s Signing) Counts() bool { return s.Voting && !s.Abstains }

// Refusals says why posts are refused at once, if they are.
type Refusals struct {
	CannotCommit string // with [ErrStalled]
	NoRoom       string // with [ErrNoRoom]
}

// Blocks says what keeps a replica from standing by the blocks that it holds.
type Blocks struct {
	Rebuilding bool // its index, so that it commits nothing whatever the chain does
	// OnChosenBranch is false while it may hold blocks that the operator has given up. It must then show its clients none.
	OnChosenBranch bool
	// Ahead is a follower's certified headers above its tip. Lags says that it lacks blocks, and takes posts and reads all the same.
	Ahead ahead.Run
	Lags  bool
}

// Memory counts what a replica keeps of blocks that are not yet committed.
type Memory struct {
	Streams      int
	StreamBytes  int // of uncommitted blobs and their fragments, apart from those posted here
	PendingBlobs int // posted here
	Offers       int // kept for this validator's turns; zero on a follower
}

// Status describes the replica as of the last [Replica.Advance].
func (r *Replica) Status() Status {
	current, next := r.heights.Current(), r.heights.Next()
	s := Status{
		Height: r.heights.Tip().Height, Round: current.Round(), Proposer: current.Proposer(), Peers: len(r.peers.All()),
		Memory: Memory{Streams: current.Streams().Len() + next.Streams().Len(), StreamBytes: r.inventory.Bytes(), PendingBlobs: r.intake.Blobs()},
		Sync:   r.sync.progress(), Registry: r.heights.Registry(), Refusals: Refusals{CannotCommit: r.stall.reason, NoRoom: r.stall.room.reason},
		Blocks: Blocks{Rebuilding: r.heights.Rebuilding(), OnChosenBranch: r.guard.IsOnChosenBranch(), Ahead: r.heights.Ahead.Run()},
	}
	s.Admitting = r.heights.Registries().Latest()
	s.Charters = r.heights.Charters().State()
	s.State, s.Reason = r.state(s.Sync)
	if !r.heights.Registries().IsCurrent() {
		s.addReasons(LacksRegistry)
	}
	if !s.OnChosenBranch {
		s.addReasons("it serves no block until it knows that its own are on the chosen branch")
	}
	if !pending.KnowsCharters(r.env.Charter.Genesis, r.heights.TipProof()) { // It would misstate their receipts and signers.
		s.OnChosenBranch = false
		s.addReasons("it serves no block until it has the charters of its own")
	}
	if era, lacks := r.guard.LacksOrder(); lacks && era == r.guard.Refused() {
		s.addReasons(fmt.Sprintf("the chain runs under order %d, which goes back too far for this node: if you gave it, remove data/ and charters/", era))
	} else if lacks {
		s.addReasons(fmt.Sprintf("the chain runs under order %d, which this node lacks: if you gave it, copy order.json or the [fork] settings from a validator", era))
	}
	if named, holds := r.guard.HoldsGivenUp(); holds {
		s.addReasons(fmt.Sprintf("the order gives up this node's blocks above %d: move data/store away, run barge rewind, or give an order that keeps a later block", named))
	}
	if r.validator == nil {
		s.Lags = r.heights.Behind() && r.heights.Ahead.KeepsUp()
		r.follower.describe(&s)
		return s
	}
	if r.guard.AwaitsOrder() {
		s.addReasons(fmt.Sprintf("not voting until %s after its start under a new order", timing.OrderWait))
	}
	v := r.validator.Status(s.State == Stalled)
	abstains := v.Voting && s.State.IsAtTip() && r.validator.Abstains()
	if abstains {
		s.addReasons("not voting for new blocks, since its clock is wrong or its store cannot check them")
	}
	s.Signing, s.Offers = Signing{v.Voting, abstains, v.Voting && hasTurn(r.env, r.heights, r.peers), v.Floor, v.Resume, v.Followers, v.Doubts, r.env.Slowness.Factor()}, v.Offers
	s.StreamBytes += v.Bytes
	s.addReasons(v.Reasons...)
	return s
}

func (r *Replica) state(sync catchup.Progress) (State, string) {
	stale := timing.StaleAfter(r.env.Charter.BlockInterval.Duration)
	now, tip, committedAt := r.env.Now(), r.heights.Tip(), r.heights.CommittedAt()
	switch age := r.env.Clock().Sub(tip.Time); {
	case r.heights.Rebuilding():
		return Syncing, strings.TrimSuffix("rebuilding its index; "+sync.Reason, "; ")
	case sync.HeadersLeft > 0:
		return Syncing, cmp.Or(sync.Reason, fmt.Sprintf("checking headers before it fetches blocks; %d are left", sync.HeadersLeft))
	case r.heights.Behind():
		return Syncing, cmp.Or(sync.Reason, fmt.Sprintf("%d heights behind", sync.Target-tip.Height))
	case !r.heights.Registries().IsCurrent():
		return Syncing, "" // Status adds the reason, which can also go with the cases above.
	case !r.heights.IsGoverned():
		return Syncing, "fetching charters, or the blocks before the latest, from its peers"
	case committedAt.IsZero() && now.Sub(r.stall.startedAt) < stale:
		return Syncing, "just started, and waiting for a first block"
	case committedAt.IsZero() || now.Sub(committedAt) > stale:
		return Stalled, fmt.Sprintf("no block has been committed lately; the last is dated %s, and this machine's clock says %s", tip.Time, r.env.Clock())
	case age > stale+r.env.Charter.ClockBound.Duration:
		return Stalled, fmt.Sprintf("the latest block is %s old by this machine's clock", age.Round(time.Second))
	}
	if w := r.Wholeness(); !w.IsWhole() {
		return Filling, w.Reason()
	}
	return Live, ""
}

// Wholeness says whether the node has its whole window.
func (r *Replica) Wholeness() store.Wholeness { return r.clerk.wholeness() }

// hasCaughtUp reports whether a new node has come to vote or to give fresh answers, and so must keep its base.
func (r *Replica) hasCaughtUp(sync catchup.Progress) bool {
	if r.heights.Tip().Height == 0 || r.heights.Behind() {
		return false
	}
	state, _ := r.state(sync)
	return state.IsAtTip() || r.validator != nil && r.validator.Status(false).Voting
}

// addReasons appends to the status's reason.
func (s *Status) addReasons(reasons ...string) {
	for _, reason := range reasons {
		if s.Reason != "" {
			s.Reason += "; "
		}
		s.Reason += reason
	}
}
