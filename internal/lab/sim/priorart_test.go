package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// These are bugs that other engines have had. See journal/prior-art.md.

// inRoundZero runs for some heights, and fails if a round does, unless its proposer was banned at that height.
// A ban lasts until the next attempt to connect.
func (w *world) inRoundZero(heights uint64) {
	type ban struct {
		by, of *node
		height uint64
	}
	from, bans := w.witness.height+2, map[ban]bool{}
	w.until("the chain has gone on", func() bool {
		for _, n := range w.running() {
			for _, peer := range w.nodes {
				until := n.process.peering(peer).bannedUntil
				isCutOff := func(other *node) bool {
					return other != peer && other.validates() && other.process.peering(peer).socket == nil
				}
				if w.now < until || until > 0 && w.now < until+longestRedial && slices.ContainsFunc(w.running(), isCutOff) {
					bans[ban{n, peer, n.tip() + 1}] = true
				}
			}
		}
		return w.witness.height >= from+heights
	})
	for _, n := range w.running() {
		for height := from; height < from+heights && height <= n.tip(); height++ {
			round := must(n.process.store.Proof(height)).Certificate.Round
			for failed := range round {
				proposer := w.nodes[w.witness.order(height).Proposer(failed)]
				if !bans[ban{n, proposer, height}] && n.liar == nil {
					w.fail("%s committed block %d in round %d", n, height, round)
					return
				}
			}
		}
	}
}

// stream returns the stream that proposes a header, without its blobs.
func (w *world) stream(h *chain.Header) (messages []wire.Message) {
	sign := func(step chain.Step, index int, digest chain.Hash) chain.Statement {
		return w.chain.SignStatement(w.chain.Keys[h.Proposer], chain.Position{Height: h.Height, Round: h.Round, Step: step, Index: index}, digest)
	}
	messages = append(messages, &wire.Open{Statement: sign(chain.Open, 0, chain.Hash{})})
	for i, ref := range h.Rows {
		messages = append(messages, &wire.Part{Statement: sign(chain.Part, i, ref.Hash()), Row: ref})
	}
	return append(messages, &wire.Seal{Statement: sign(chain.Seal, 0, h.Hash()), Header: h})
}

func TestNoStreamOutlivesItsHeight(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 1)
	s.load, s.retention = 0.1, time.Minute
	stage(t, s, func(w *world) {
		for w.witness.height < manyHeights {
			goal := w.witness.height + 100
			w.until("a hundred more are committed", func() bool { return w.witness.height >= goal })
		}
		w.calm()
		w.run(3 * time.Second)
		for _, n := range w.nodes { // Each commit is followed at once by the next height's open.
			w.until(n.String()+" holds nothing", func() bool {
				s := n.process.replica.Status()
				return s.Streams == 0 && s.StreamBytes == 0 || s.Streams == 1 && s.StreamBytes == 0 && w.opened(n)
			})
		}
	})
}

// opened reports whether the proposer of n's current height has signed anything there.
func (w *world) opened(n *node) bool {
	s := n.process.replica.Status()
	return w.witness.last[s.Proposer].Height > s.Height
}

func TestReplaysAndFloodsCostNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := range uint64(4) {
		floodWithoutLosingARound(t, plain(seed+1, 7, 1))
	}
}

func floodWithoutLosingARound(t *testing.T, s scenario) {
	s.liars = map[int][]string{0: {"flood", "blob flood"}, 1: {"flood", "blob flood"}, 7: {"flood", "blob flood"}}
	stage(t, s, func(w *world) {
		// Parts without their open or seal, of every round of this height and the next that is a liar's.
		for _, l := range w.plot.liars[:2] {
			w.every(w.fate, w.interval/4, func() bool {
				for height := w.witness.height + 1; height <= w.witness.height+2 && l.node.up(); height++ {
					for round, order := 1, w.witness.order(height); round < 50; round++ {
						if at := (chain.Position{Height: height, Round: round, Step: chain.Part}); order.Proposer(round) == l.node.id {
							ref := chaintest.Row("junk", smallBallast()[round]).Ref()
							l.broadcast(&wire.Part{Statement: l.sign(at, ref.Hash()), Row: ref})
						}
					}
				}
				return true
			})
		}
		w.inRoundZero(10)
	})
}

func TestAPartUnderAnotherIndexBlocksNothing(t *testing.T) {
	s := plain(1, 4, 1)
	s.liars[4] = []string{}
	stage(t, s, func(w *world) {
		w.run(2 * time.Second)
		l, height := w.plot.liars[0], w.witness.height+2
		ref := chaintest.Row("a", chaintest.Blob([]byte("genuine"))).Ref()
		at := chain.Position{Height: height, Step: chain.Part, Index: 1}
		moved := &wire.Part{Statement: w.chain.SignStatement(w.chain.Keys[w.witness.order(height).Proposer(0)], at, ref.Hash()), Row: ref}
		moved.Statement.Index = 0
		l.broadcast(moved)
		w.inRoundZero(2)
	}, "ban")
}

func TestACertificateOverridesTheStreamOfItsRound(t *testing.T) {
	stage(t, plain(1, 4, 1), func(w *world) {
		p := newPuppets(w)
		propose := func(blob chain.Blob) *chain.Header {
			h := w.chain.Header(w.chain.Anchor(), "a", blob)
			h.Proposer = w.witness.order(1).Proposer(0)
			return h
		}
		shown, committed := chaintest.Blob([]byte("shown")), chaintest.Blob([]byte("committed"))
		for _, m := range w.stream(propose(shown)) {
			p.feed(m)
		}
		p.supply(chaintest.Row("a", shown))
		block := w.chain.Commit(propose(committed), committed)
		if p.feed(&wire.Quorum{Proof: block.Proof()}); p.follower.tip() != 0 {
			t.Fatal("a block was committed without its blob")
		}
		if p.supply(chaintest.Row("a", committed)); p.follower.store.Bounds().Tip.Hash != block.Hash() {
			t.Fatal("the stream that was shown hid the block that was committed")
		}
	})
}

// lockedAlone brings four validators to where one alone has seen a polka, and is
// locked. The proposer is dead, so each of the rest is needed, and one of them,
// which was cut off, has seen nothing of the block.
func (w *world) lockedAlone() (locked *node, header *chain.Header) {
	w.clients.quiet = true
	w.until("block 1 is committed everywhere", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.up() || n.tip() < 1 })
	})
	order := w.witness.order(2)
	proposer, voter, absent := w.nodes[order[0]], w.nodes[order[1]], w.nodes[order[2]]
	locked = w.nodes[order[3]]
	w.barriers = []*barrier{
		{until: never, blocks: func(from, to *node) bool { return to == absent || from == locked }},
		{until: w.now + 2*time.Second, holds: true, blocks: func(from, _ *node) bool { return from == absent }},
	}
	w.clients.sendTo(proposer, w.clients.compose())
	w.until("one has locked", func() bool { return w.witness.locks[locked.id].Height == 2 })
	proposer.process.kill(time.Hour)
	w.until("another has precommitted nil", func() bool { return w.witness.last[voter.id] == chain.Position{Height: 2, Step: chain.Precommit} })
	if header = w.witness.proposed[w.witness.locks[locked.id].Digest]; len(header.Blobs) == 0 || w.witness.locks[voter.id].Height == 2 {
		panic("the scene is not set")
	}
	return locked, header
}

func TestAPolkaThatOneValidatorSawIsProposedAgain(t *testing.T) {
	for _, crash := range []bool{false, true} {
		t.Run(fmt.Sprint("crash ", crash), func(t *testing.T) {
			stage(t, plain(1, 4, 0), func(w *world) {
				locked, header := w.lockedAlone()
				if crash {
					locked.process.cutPower(time.Second)
				}
				w.barriers = nil
				w.until("block 2 is committed", func() bool { return w.witness.headers[2] != nil })
				if w.witness.headers[2].Hash() != header.Hash() {
					t.Error("the lock was given up")
				}
			}, replica.Reproposed.String(), replica.Pulled.String())
		})
	}
}

func TestTheChainGoesOnAfterEveryMessageWasLost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for after := time.Duration(0); after < time.Second; after += 25 * time.Millisecond {
		stage(t, plain(1, 4, 0), func(w *world) {
			w.run(2*time.Second + after)
			w.weather.loss = 1 // The sessions stay up, so nothing is sent again for a new one.
			w.run(5 * time.Second)
			w.calm()
		})
	}
}

func TestForgedVotesGetTheirSenderBannedAndDisplaceNoRealOnes(t *testing.T) {
	s := plain(1, 4, 0)
	s.liars[0] = []string{}
	stage(t, s, func(w *world) {
		w.run(time.Second)
		w.every(w.fate, w.interval/10, func() bool {
			forged := &wire.Votes{}
			for signer := 1; signer < 4; signer++ {
				at := chain.Position{Height: w.witness.height + 2, Step: chain.Precommit}
				forged.Votes = append(forged.Votes, chain.Statement{Position: at, Digest: chain.Hash{1}, Signer: signer})
			}
			w.plot.liars[0].broadcast(forged)
			return true
		})
		w.run(10 * time.Second)
		w.calm()
	}, "ban")
}

func TestOneBrokenLinkCostsNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, c := range []struct{ validators, dead int }{{4, 0}, {4, 1}, {7, 2}, {16, 5}} {
		for _, how := range []string{"closed", "silent", "one way"} {
			t.Run(fmt.Sprintf("%d of %d alive, %s", c.validators-c.dead, c.validators, how), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(linkSeeds) {
					stage(t, plain(seed, c.validators, 0), func(w *world) {
						w.run(time.Second)
						for _, n := range w.nodes[c.validators-c.dead:] {
							n.process.kill(time.Hour)
						}
						goal := w.witness.height + 6
						w.until("the dead have lost their turns", func() bool { return w.witness.height >= goal })
						a, b := w.nodes[0], w.nodes[1]
						w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool {
							return from == a && to == b || from == b && to == a && how != "one way"
						}}}
						if how == "closed" {
							a.process.drop(b)
						}
						w.inRoundZero(20)
					})
				}
			})
		}
	}
}

// The validator gets as far as a height that is its own to propose, long after the others have passed it.
func TestAStalledSyncOnItsOwnTurnDoesNotStrandAValidator(t *testing.T) {
	stage(t, plain(1, 4, 0), func(w *world) {
		late := w.nodes[0]
		w.clients.quiet = true // Its one block has no blobs, so a certificate is all that it needs.
		w.until("its turn is the next but one", func() bool {
			return w.witness.height > 0 && late.up() && late.tip() == w.witness.height && w.witness.order(late.tip()+2).Proposer(0) == late.id
		})
		turn := late.tip() + 2
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return from == late || to == late }}}
		w.awaitHeight(turn - 1)
		w.clients.quiet = false
		w.clients.start()
		w.until("the others are far ahead", func() bool { return w.witness.height > turn+20 })
		for _, n := range w.nodes[1:] { // One block arrives, and then nothing.
			late.process.replica.Receive(n.contact.Key, &wire.Quorum{Proof: must(n.process.store.Proof(turn - 1))})
		}
		w.until("it has proposed at the old height", func() bool {
			return w.witness.last[late.id].Compare(chain.Position{Height: turn, Step: chain.Seal}) >= 0
		})
		late.process.cutPower(time.Second)
		w.run(3 * time.Second)
		w.calm()
	}, replica.Synced.String())
}

func TestALockTakenThroughACertificateSurvivesAPowerCut(t *testing.T) {
	stage(t, plain(1, 4, 0), func(w *world) {
		n := w.nodes[0]
		w.until("it votes", func() bool { return n.up() && n.process.replica.Status().Voting })
		w.weather.loss = 1 // It sees no prevote.
		h := w.chain.Header(w.chain.Anchor(), "")
		polka := chain.Proof{Header: h, Certificate: &chain.Certificate{Position: chain.Position{Height: 1, Step: chain.Prevote}, Digest: h.Hash()}}
		for _, other := range w.nodes[1:] {
			polka.Certificate.Signers.Add(other.id)
			vote := w.chain.SignStatement(other.key, polka.Certificate.Position, h.Hash())
			polka.Certificate.Signatures = append(polka.Certificate.Signatures, vote.Signature)
		}
		for _, other := range w.nodes[1:] {
			n.process.replica.Receive(other.contact.Key, &wire.Quorum{Proof: polka})
		}
		w.until("it has precommitted", func() bool { return w.witness.locks[n.id].Digest == h.Hash() })

		log, frames, err := wal.Open(synced(n.disk), logPath)
		check(err)
		if lock := must(signer.Open(w.chain.Charter, n.key, log, frames)).Lock(1); lock == nil || lock.Digest != h.Hash() || lock.Polka == nil {
			t.Errorf("after a power cut its record would have the lock %+v", lock)
		}
	})
}
