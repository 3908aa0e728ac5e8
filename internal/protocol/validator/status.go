package validator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Status is a validator's share of a node's status.
type Status struct {
	Voting    bool
	Offers    int           // that it keeps for its turns
	Bytes     int           // of shards, stripes, pieces and fetched blobs
	Floor     uint64        // if it is still ahead: the height through which nothing is signed
	Resume    *chain.Resume // the order that would end the wait of starts that are not proved, if there are any
	Followers []string      // that it would go on without
	Doubts    Doubts
	Reasons   []string // why it is not voting, or why the chain may have stalled
}

// Doubts is what an order to resume must heed, besides the nodes that it would go on without.
type Doubts struct {
	// IsUnwitnessed is [Operator.IsUnwitnessed].
	IsUnwitnessed bool
	// Locked is the hash of the block above the tip that has the latest known polka, or zero. If a block was decided there, it is that one.
	Locked chain.Hash
}

// Status describes the validator. stalled says whether the node has stopped committing.
func (v *Validator) Status(stalled bool) Status {
	s := Status{Voting: v.handshake.isVoting(), Offers: v.supply.fetcher.Inbox.Offers(), Bytes: v.supply.bytes()}
	if stalled {
		if reason := v.MissingQuorum(); reason != "" {
			s.Reasons = append(s.Reasons, reason)
		}
	}
	s.Resume, s.Followers = v.Operator().draft(stalled, v.handshake.signer.Mute() != nil), v.Operator().awaitedFollowers()
	if s.Resume != nil {
		s.Doubts = Doubts{v.Operator().IsUnwitnessed(), v.voter.Handshake().LatestLock()}
	}
	if reason := v.handshake.signer.Mute(); reason != nil {
		s.Reasons = append(s.Reasons, reason.Error())
		return s
	}
	// A newcomer's record begins with a floor below its charter, and the store's tip may be lower still while the index is rebuilt.
	if floor := v.handshake.signer.Floor(); floor >= max(v.heights.Current().Number(), v.env.Charter.From) {
		s.Floor = floor
	}
	if reason := v.Operator().reason(stalled); reason != "" {
		s.Reasons = append(s.Reasons, reason)
	}
	current := v.heights.Current()
	lacksDecided := stalled && current.Decision() != nil && !v.world().Holds(current.Header()) // A recovery would wait for that block too.
	mayRecover := stalled && !lacksDecided && !v.voter.Handshake().IsBeyondRecovery(v.world())
	lost, hasLost := v.voter.Handshake().LostCommit()
	trust, lacksBlobs := v.trust, v.voter.LacksLockedBlobs(v.world())
	switch unheard := v.voter.Handshake().Unheard(); {
	case !v.voter.Handshake().Confirmed():
		s.Reasons = append(s.Reasons, "not voting until a quorum has confirmed this validator's signing record")
	case stalled && v.voter.Handshake().NeedsOthers() && v.voter.Handshake().Unwitnessed() == nil:
		s.Reasons = append(s.Reasons, "this validator's home was restored and its signing record was lost, so it signs nothing until the others have made blocks without it; "+
			"start or restore every validator, start every node that may have later blocks, and if the quorum still needs it, see 'Giving up blocks' in docs/recovery.md")
	case unheard != nil && !hasLost && v.voter.Handshake().Unwitnessed() == nil && (stalled || !s.Voting):
		names := strings.Join(v.env.Charter.Names(unheard), ",")
		s.Reasons = append(s.Reasons, fmt.Sprintf("its recovery waits for the answers of %s: start them, or if they are lost for good, %s", names, trust.adviceWithout(names, lacksBlobs)))
	case s.Floor > 0:
		s.Reasons = append(s.Reasons, fmt.Sprintf("this validator's signing record was lost, so it signs nothing through height %d", s.Floor))
		if mayRecover {
			s.Reasons = append(s.Reasons, "if the quorum needs it, "+trust.advice(lacksBlobs))
		}
	case v.handshake.signer.Loss().Unbounded:
		s.Reasons = append(s.Reasons, "this validator's signing record was lost, so it signs nothing until a quorum of the others has answered it or made a block for it")
		if mayRecover {
			s.Reasons = append(s.Reasons, "if the quorum needs it, "+trust.advice(lacksBlobs))
		}
	case !s.Voting && v.env.IsAtLaunch():
		s.Reasons = append(s.Reasons, "not voting until this validator's clock is past the genesis time")
	case mayRecover && lacksBlobs:
		s.Reasons = append(s.Reasons, fmt.Sprintf("the disk has lost blobs of the block on which this validator is locked, which is block %d (%s); "+
			"if no peer supplies them, it must be given up: %s", current.Number(), v.voter.LockProof().Certificate.Digest, trust.advice(true)))
	}
	if signed := v.handshake.signer.Height(); stalled && signed > v.heights.Current().Number()+1 {
		s.Reasons = append(s.Reasons, fmt.Sprintf("this validator has signed at height %d, above its chain, and waits for those blocks; "+
			"if no node has them, see 'Giving up blocks' in docs/recovery.md", signed))
	} else if stalled && hasLost && v.voter.Handshake().Waiting() == nil {
		s.Reasons = append(s.Reasons, fmt.Sprintf("this validator has committed block %d, and waits for it; if no node has it, see 'Giving up blocks' in docs/recovery.md", lost))
	} else if lacksDecided {
		s.Reasons = append(s.Reasons, fmt.Sprintf("block %d is decided, and this validator waits for its blobs; if no node has them, see 'Giving up blocks' in docs/recovery.md", current.Number()))
	} else if carried := v.voter.Carried.At(v.voter.Current()); stalled && carried != nil && !v.world().Holds(carried.Header) {
		s.Reasons = append(s.Reasons, fmt.Sprintf("the order carries block %d over, and this validator waits for its blobs; "+
			"start a validator that had locked it, or if none has them, see 'Giving up blocks' in docs/recovery.md", current.Number()))
	}
	return s
}

// HeardAt returns the latest time since which this validator has heard from enough of the power, its own included. It is zero without sessions with so much.
func (v *Validator) HeardAt(isEnough func(power uint64) bool) time.Time {
	type heard struct {
		silence time.Duration
		power   uint64
	}
	charter := v.env.Charter
	all := []heard{{0, charter.Validators[v.env.Index].Power}}
	for _, p := range v.validators.All() {
		all = append(all, heard{v.env.Silence(p.Key), charter.Validators[p.Index()].Power})
	}
	slices.SortFunc(all, func(a, b heard) int { return cmp.Compare(a.silence, b.silence) })
	var power uint64
	for _, h := range all {
		if power += h.power; isEnough(power) {
			return v.env.Now().Add(-h.silence)
		}
	}
	return time.Time{}
}

// MissingQuorum says how many validators this one hears, if they are not a quorum. Otherwise it returns "".
func (v *Validator) MissingQuorum() string {
	var heard chain.Set
	heard.Add(v.env.Index)
	for _, p := range v.validators.All() {
		if v.env.Silence(p.Key) < timing.CutOffAfter {
			heard.Add(p.Index())
		}
	}
	if charter := v.env.Charter; !charter.IsQuorum(charter.Power(heard)) {
		return fmt.Sprintf("only %d of %d validators can be reached, which is not a quorum", heard.Len(), len(charter.Validators))
	}
	return ""
}
