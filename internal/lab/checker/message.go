package checker

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// kind says what a message is.
type kind uint8

const (
	statement kind = iota + 1 // an open or a vote
	proposal                  // a seal with its header; since is its polka's round
	report                    // a validator shows another its lock, which is from round since

	// Quorums that can be put together from the honest votes and the liar's.
	polka
	nilQuorum // of prevotes
	commit

	shortNils // nil prevotes that are one short of a quorum

	// The parts of an answer in a handshake, besides a report.
	answer
	recalled // a statement by the one who asks
	vouch    // its sender is proved, and has reached a round
	noted    // its sender has the note of a restore
)

// block numbers a digest. Zero is nil, and then come two fresh headers for each round.
type block int8

const (
	maxRounds       = 10
	unknown   block = 1 + 2*maxRounds // a digest that only the liar votes for
)

func freshBlock(round int8) block { return block(1 + 2*round) }

func (b block) String() string {
	switch {
	case b == 0:
		return "nil"
	case b >= unknown:
		return "another digest"
	}
	return fmt.Sprintf("%c%d", 'A'+rune(b-1)%2, (b-1)/2)
}

// message names something that a validator can be given, in a few bytes. A [forge] makes the real thing.
type message struct {
	kind            kind
	from, to, round int8
	step            chain.Step
	block           block
	since           int8
	blobs           bool // the block's blobs come with it, or can be fetched from its sender
	invalid         bool // the header is judged invalid, or too old
}

// rank orders the messages of a set: by kind and sender, and then as they were signed.
func (m message) rank() (rank int64) {
	for _, part := range [...]int8{int8(m.kind), m.from, m.to, m.round, int8(m.step), int8(m.block), m.since + 1} {
		rank = rank<<8 | int64(part)
	}
	if m.blobs {
		return 2*rank + 1
	}
	return 2 * rank
}

func (m message) isQuorum() bool { return m.kind >= polka && m.kind <= commit }

func (m message) String() string {
	blobs := map[bool]string{true: " with its blobs", false: " without its blobs"}[m.blobs]
	switch m.kind {
	case statement, recalled:
		if m.step.IsVote() {
			return fmt.Sprintf("v%d's %s for %s in round %d", m.from, m.step, m.block, m.round)
		}
		return fmt.Sprintf("v%d's %s of round %d", m.from, m.step, m.round)
	case proposal:
		text := fmt.Sprintf("v%d's proposal of %s in round %d", m.from, m.block, m.round)
		if m.since != chain.NoRound {
			text += fmt.Sprintf(" (polka of round %d)", m.since)
		}
		if m.invalid {
			return text + ", judged invalid"
		}
		return text + blobs
	case report:
		return fmt.Sprintf("v%d's report to v%d of a lock on %s in round %d%s", m.from, m.to, m.block, m.since, blobs)
	case polka:
		return fmt.Sprintf("the polka for %s in round %d%s", m.block, m.round, blobs)
	case nilQuorum:
		return fmt.Sprintf("a quorum of nil prevotes in round %d", m.round)
	case shortNils:
		return fmt.Sprintf("nil prevotes in round %d, one short of a quorum", m.round)
	case vouch:
		return fmt.Sprintf("v%d's word that it is proved, and in round %d", m.from, m.round)
	case noted:
		return fmt.Sprintf("v%d's word that it was restored", m.from)
	case answer:
		return fmt.Sprintf("v%d's answer", m.from)
	}
	return fmt.Sprintf("a commit of %s", m.block)
}

// view returns the bytes of some messages without copying them, to look them up in a map.
func view(messages []message) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(messages))), len(messages)*int(unsafe.Sizeof(message{})))
}

// setID numbers a set of messages. Zero is the empty set.
type setID int32

// sets gives each set of messages a number.
type sets struct {
	ids     map[string]setID
	members [][]message
	scratch []message
}

func newSets() *sets { return &sets{ids: map[string]setID{"": 0}, members: [][]message{nil}} }

// intern returns the number of a set. It reorders its argument, and does not keep it.
func (s *sets) intern(messages []message) setID {
	slices.SortFunc(messages, func(a, b message) int { return cmp.Compare(a.rank(), b.rank()) })
	return s.internSorted(slices.Compact(messages))
}

func (s *sets) internSorted(messages []message) setID {
	id, ok := s.ids[view(messages)]
	if !ok {
		id, messages = setID(len(s.members)), slices.Clone(messages)
		s.ids[view(messages)], s.members = id, append(s.members, messages)
	}
	return id
}

// filter returns the set of those members that meet a condition.
func (s *sets) filter(id setID, keep func(message) bool) setID {
	s.scratch = s.scratch[:0]
	for _, m := range s.members[id] {
		if keep(m) {
			s.scratch = append(s.scratch, m)
		}
	}
	return s.internSorted(s.scratch)
}

// copyOf returns the members of a set, in a slice that the next call of a method may reuse.
func (s *sets) copyOf(id setID) []message {
	s.scratch = append(slices.Grow(s.scratch[:0], 2*len(s.members[id])), s.members[id]...)
	return s.scratch
}

// forge signs and verifies each real message once. It holds every key, so it is
// the search that must ask only for what has been signed, or what the liar could sign.
type forge struct {
	*chaintest.Network
	height     uint64             // the one that is checked
	before     *chaintest.Network // of the charter before, if the height is the first of its own
	headers    []*chain.Header    // by block
	digests    []chain.Hash       // by block
	statements map[message]chain.Verified
	polkas     map[message]chain.Polka
	proposals  map[message]chain.Proposal
	certified  map[ballot]bool
}

func newForge(c Config) *forge {
	f := &forge{
		Network: chaintest.New(validators), height: 1, headers: []*chain.Header{nil}, digests: []chain.Hash{{}},
		statements: map[message]chain.Verified{}, polkas: map[message]chain.Polka{}, proposals: map[message]chain.Proposal{},
		certified: map[ballot]bool{},
	}
	if c.Boundary {
		f.before = f.Network
		_, f.Network = f.Amend(f.Anchor(), func(m *chain.Motion) {
			slices.Reverse(m.Validators)
			m.Validators[0] = chaintest.Newcomer("newcomer")
		})
		f.height = f.From
	}
	for i := range 2 * maxRounds {
		h := f.Extend(f.AnchorAt(f.height-1), chain.Header{Time: f.Anchor().Time + chain.Time(1+i), Round: i / 2, Proposer: c.proposer(i / 2)})
		f.headers, f.digests = append(f.headers, h), append(f.digests, h.Hash())
	}
	f.digests = append(f.digests, chain.Sum([]byte("unknown")))
	return f
}

func (f *forge) block(digest chain.Hash) block {
	if !slices.Contains(f.digests, digest) {
		f.digests = append(f.digests, digest)
	}
	return block(slices.Index(f.digests, digest))
}

func (f *forge) name(s chain.Statement) message {
	return message{kind: statement, from: int8(s.Signer), round: int8(s.Round), step: s.Step, block: f.block(s.Digest)}
}

func (f *forge) statement(from, round int8, step chain.Step, b block) chain.Verified {
	m := message{from: from, round: round, step: step, block: b}
	if _, ok := f.statements[m]; !ok {
		at := chain.Position{Height: f.height, Round: int(round), Step: step}
		f.statements[m] = must(f.Authenticate(f.SignStatement(f.Keys[from], at, f.digests[b])))
	}
	return f.statements[m]
}

// prevotes returns a prevote of each validator but one.
func (f *forge) prevotes(except, round int8, b block) (votes []chain.Verified) {
	for signer := range int8(validators) {
		if signer != except {
			votes = append(votes, f.statement(signer, round, chain.Prevote, b))
		}
	}
	return votes
}

// polka returns a polka in which all validators but one stand in for the real signers.
func (f *forge) polka(except, round int8, b block) chain.Polka {
	m := message{to: except, round: round, block: b}
	if _, ok := f.polkas[m]; !ok {
		f.polkas[m] = must(must(f.Assemble(f.headers[b], f.prevotes(except, round, b))).Polka())
	}
	return f.polkas[m]
}

// ballot is so many votes of one step, for one block.
type ballot struct {
	step  chain.Step
	votes int
}

// certifies reports whether the real code accepts a ballot as a certificate. The liar may
// show one with any number of votes, so it is the code, and not the search, that refuses those with too few.
func (f *forge) certifies(b ballot) bool {
	if _, ok := f.certified[b]; !ok {
		h := f.headers[freshBlock(0)]
		c := &chain.Certificate{Position: chain.Position{Height: f.height, Step: b.step}, Digest: h.Hash()}
		for signer := range b.votes {
			c.Signers.Add(signer)
			c.Signatures = append(c.Signatures, f.statement(int8(signer), 0, b.step, freshBlock(0)).Statement().Signature)
		}
		_, err := f.Certify(chain.Proof{Header: h, Certificate: c})
		f.certified[b] = err == nil
	}
	return f.certified[b]
}

// proposal returns what comes of verifying a seal that was signed for the polka of
// round signed, and arrives with that of round m.since. It is zero if the seal is refused.
func (f *forge) proposal(m message, signed int8) chain.Proposal {
	key := message{from: m.from, round: m.round, block: m.block, since: m.since, to: signed}
	if _, ok := f.proposals[key]; !ok {
		certificate := func(round int8) *chain.Certificate {
			if round == chain.NoRound {
				return nil
			}
			return f.polka(m.from, round, m.block).Proof().Certificate
		}
		h := f.headers[m.block]
		seal := f.statement(m.from, m.round, chain.Seal, f.block(chain.SealDigest(h, certificate(signed))))
		f.proposals[key], _ = f.VerifyProposal(int(m.from), seal.Statement(), h, certificate(m.since))
	}
	return f.proposals[key]
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
