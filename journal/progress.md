# Progress with a bound

2027-01-05. In force since `756d150`.

## The problem

Every review of consensus had found a new way for liars to stall a height, and each had been answered with one more rule: end a round only on two nil quorums,
precommit nil once a third has, show a late polka to the next proposer, distrust a seal that came second-hand. The next review found another.
A validator remembered only the *latest* polka, even one whose header it lacked. So 39 liars could lock one validator, hide that lock behind a later polka,
and hold a height for 3 to 14 minutes. The [adversary](adversary.md) then found three more in its first half hour:

| Attack | Cost on `d4fbc82`'s rules |
|---|---|
| Show the polka to far validators before they have prevoted. They precommit without a prevote, so nobody else ever sees a polka | 5 honest rounds at every height, at 120 validators |
| Prevote nil early. With 42 quick honest prevotes that is a quorum, and the 300 ms wait ends while far validators still fetch blobs | One round, with ordinary posts |
| Plant a lock just before a silent liar's round. The lock was shown only to the next proposer, who is that liar | 2 honest rounds |

They have one cause. The paper's proof of progress assumes gossip: what one honest validator has received, all have a moment later. We send statements directly, so liars choose who
knows what, and so when each timer starts. Our rules each patched one consequence of that.

## Options

| Option | Verdict |
|---|---|
| Gossip after all: forward each polka and each quorum to everybody | 120 × 119 copies of 5 KB for each failed round, 620 KB from every validator |
| Keep the latest *usable* polka, and nothing else | Mends the one attack. The adversary ran this as a control, and still took 2 honest rounds with the lock behind a silent liar |
| Let a quorum's reports unlock validators, as in PBFT and Jolteon | It needs no wait, but replaces Tendermint's locks and their proof. It does not help with the hard part: with the liars silent, the quorum includes the one locked validator, whose blobs everybody must still fetch |
| **Opens and reports** | Chosen |

Only the chosen design and the control were built. The other two were ruled out on paper.

**Opens.** A validator signs an open when it enters a round, and the wait for the proposal runs from a quorum of opens. A validator that liars have pushed ahead just waits.
It reuses the proposer's own first step, so the tally, the signing guard and the repair needed nothing new. In round 0 it would cost half as many messages again at every
height, so there it is signed only once the proposer is late.

**Reports.** On entering a round a validator sends its lock to that round's proposer. Each reporter has one slot, so a liar's polka displaces nothing. Reporting the lock, and not the latest
polka seen, matters twice: a lock's blobs are durable, so an honest report can always be used, and a lock only rises, so each report is verified at most once.

[protocol.md](../internal/protocol/consensus/doc.go) has the argument.

## What could go

- The paper's `validValue`, with the store of headers that served it.
- Showing a polka to the next proposer, and precommitting nil once a third has.
- Distrusting second-hand seals, and preferring the latest known polka to a seal's own. The seal now signs its polka's round.
- Doubling the wait for a second-hand stream.
- "Two nil quorums end a round at once", for something more general: a step is over when a third has voted against the leading block.

## Wrong guesses

- **That "wait longer if the quorum needs the proposer" could simply be deleted.** A test of pauses with exactly a quorum alive failed. The rule became part of the mechanism instead: the proposer's open counts toward the
  quorum of opens only once it has sealed or voted.
- **That the wait for precommits could stay short,** since a late decision still counts. But those who time out open the next round, and that pulls the slow validators out of this one before they precommit. Both waits now cover the wait for blobs: 625 ms, not 300.
- **That a failed round always marks its proposer.** The adversary let each liar's round fail with one honest lock on its block. The next proposer had to offer that header again, and it was built in round 0 and named
  nobody as missed. Liars kept every turn, at 3 s each: a median wait of 27 s at 120 validators. Since `0ba7207` the child's header names the parent's proposer. A bare claim would let any liar frame the proposer before it, so the seal carries the late commit as proof.
- **That timeouts should grow by a step each round for ever.** After a stall of six hours the first block took up to 71 s. From round 16 they now grow with the logarithm of the round, and it takes 11 s.
- **That bounding the rounds was the whole job.** The argument assumes that an honest proposer's blobs reach everyone in time. On the new core the adversary lost no honest round in 115,000 games without blobs, and 5 in one height with them: see [availability.md](availability.md).

## What a liar's own round costs

The aim was a p99 within 3 s of ideal with 39 liars, and it is missed: 8.6 s over when they drag their rounds out, and 3.1 s over when they propose empty blocks and vote nil.

A liar can use up every wait of its round, about 3 s, and one turn in ten is followed by another liar's. Each of the 39 can do that once in 480 heights, and they all begin with a clean record, so the first
two minutes of a run lose a third of their turns and build a queue.

We tried `VoteTimeout` at the old 300 ms and 50 a round, and then also `SealTimeout` at 350 and 100, `Delay` at 115 and 10, `CatchUpTimeout` at two delays and `FetchTimeout` at one ([the figures](past-runs.md#with-39-liars)).
The first took 2.9 s off the p99 and the second nothing more. Both still miss by 2.6 s, and both let liars end an honest round while a validator is still fetching its blobs, which is how they once came to build 61% of the blocks.
From outside, a liar that withholds blobs from 39 validators looks exactly like an honest proposer whose 39 slowest validators are late, so no timeout serves both. We kept the waits that the argument needs.

Against `nil-votes` the timeouts made no difference, since almost no round fails. There a third of the blocks are empty, and the proposers had to poll before they named a blob, as they [no longer do](way-of-a-post.md).
Closing either gap would take a second proposer who need not wait for the first one's round to end. That was not built.

## Why the long runs had missed it

The simulator's liars act at random times, and these attacks need a sequence of three or four exact moves. And a seed only had to recover within 90 s, which a few lost rounds at four validators never exceed.
Every seed now counts honest rounds, and the [model checker](checker.md) and the adversary search for what we did not think of.
