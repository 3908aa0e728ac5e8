# A model checker that runs the real code

2027-01-05. [docs/testing.md](../internal/lab/checker/README.md) says what it checks, and has its bounds and counts.

## The problem

Every review of consensus had found a stall that 200,000 seeds had passed. Seeds sample schedules, and these stalls need one schedule among very many.
The Quint specification did not help: it had no notion of progress or of `barge recover`, its runs were random too, and only review tied it to the code.
So all that decides a signature moved into a core of plain data, package `voter`, and the checker runs that.

## Making the space small enough

A validator's real state includes every vote that it has received, and the product of three such states over three rounds is out of reach. We did not build that search.

| Step | Effect |
|---|---|
| Forget what was received after each signature, and deliver it again in small batches | A search has about a thousand states of single validators. The real code runs once for each state and batch, and the global search is over numbers |
| Forbid a validator that is behind two others to do anything but follow them | Two rounds took 56,000 to 160,000 states. No search of three rounds had ended after 40 s |
| Make it follow at once | Three rounds end, at 360,000 states and up. A laggard's last votes had multiplied every later state |
| Forget the answers of a handshake that has ended, and stop counting a restart's handshake as a change | Two rounds with restarts fell from 326,000 states to 63,000. A sound restart now leads back to the state before it |

Copying by reflection is a sixth of the time, and signatures about as much. Methods in the core would be faster, but a field that one of them forgot would silently merge states.
With reflection a new field is counted unless it is listed, and a listed field that is renamed stops the run.

Progress could have been one timely run from each state, with the liar silent. That would miss every attack that needs the liar afterwards, such as a swapped polka.
So turning timely is a step like any other, and the same search goes on from there under stricter rules for timers. Those states are about half of all.

The test of the batches, which gives validators random mixtures of everything, found two faults of the checker itself. A decision stayed in a validator's state, and a proposer that
was ready to seal could not leave its round without sealing. The long run found a third, as a false alarm: a polka's stand-in signers made a validator that was behind look present.

## What it found

**A recovery could fork the chain, with one liar, although every honest validator answered.** The trace has 17 steps. A validator precommits a block, loses its disk, and recovers a bare lock.
It enters the next round with one honest validator and the liar, and asks everybody for the polka. The third honest validator is still in the lock's round, and answers that it has no lock.
Nobody has the polka, so the lock is released. Then the liar shows the polka to the one that is behind, which precommits. That makes one commit, and the released validator helps to make another.

The code had taken a quorum of opens, and the wait for reports, to mean that everybody had left the round. That is true on a timely network, and safety may not rely on one.
Since `a8479d6` an answer counts only from a validator that had been seen in the later round when it was asked. Asking only those would have been simpler, but one that is behind may hold the polka.
Waiting for it without end is not possible, because a liar can pretend to be behind. So after 2 s it counts as silent, and the promise now says so.
The other two handshakes are no siblings: they ask about the validator's own past, which cannot change. The seeds do not combine a liar, a recovery and a validator that lags at that moment.

**A recovery can cost a second honest round.** We expected the first to decide. But a bare lock cannot be reported, and if its polka comes back just after the proposer has sealed another block, the validator refuses that one.
The lock is then whole, and the next proposer learns of it. We left this, and the searches with a recovery allow that one round.

With a liar alone, or with restarts, it found nothing: the first honest proposer's round that begins on a timely network decides.

**Still open, from reading.** The checker assumes that the blobs of an honest report arrive. A node asks one holder at a time, and counts as a holder anybody who reports the same polka.
Liars that echo an honest lock can therefore use up the proposer's wait, or a recovery's 2 s.

## Planted bugs

Each is a patch, and names only the search to run. The checker knows nothing of them.

| Patch | Broken |
|---|---|
| The proposer keeps only the latest polka, usable or not | Progress |
| The proposer does not wait for late locks | Progress |
| A lock is reported to one round's proposer only | Progress |
| A seal's signature does not cover its polka's round | Progress |
| A validator that is shown a polka precommits without a prevote | Progress |
| A recovered bare lock is never released | Progress |
| A recovery locks on the latest polka in the answers | Progress |
| A recovery counts an answer from the lock's own round | Agreement |
| A lock yields to a stale polka | Agreement |
| A lock is lost in a restart | Agreement |
| A third of nil prevotes is taken for a quorum | Progress |
| Half of the power is a quorum | Agreement |
| A certificate may be one vote short | Agreement |
| A seal is not logged | Single signing |

An independent review weakened the threshold for nil prevotes, and the checker passed: in earlier rounds it offered whole quorums or nothing. Now it offers one vote less wherever a round had no nil quorum,
and it asks the real code whether a certificate with too few votes is one. We first kept in the state whether those few nil votes had been cast. That took `rounds-3-liar-1` from 359,591 states to 885,493,
so they are now offered whether or not they were. That adds behaviours and removes none, and sound code ignores them.

## The specification is gone

`a8479d6` still has `spec/`. The checker replaces its models of a height and of the handshake, apart from two things: the floor across several heights, and a power cut between the writes of one signature.
For those, and for its model of sync, the simulator runs the real code, and has planted bugs to show that it notices. Nothing tied the models to the Go code, so we removed all three, and npm with them.

## The long run at `7ecdb94`

The long run takes nine minutes on eight cores, and needs about 2 GB for each. These figures are from `7ecdb94`. It found nothing there, and so missed [bugs 1 to 6](bugs/README.md).

| Faults | Rounds before the network is timely | Searches | States | Runs of the real code |
|---|---|---|---|---|
| A liar in each seat | 3 | 4 | 3,059,640 | 2,745,375 |
| A liar with every other turn | 3 | 2 | 3,297,211 | 2,331,142 |
| Any number of restarts, and a liar in each seat | 2 | 4 | 471,219 | 750,789 |
| One validator loses its disk or its lock's blobs and is recovered, and another lies; each pair of seats | 2 | 12 | 17,471,630 | 8,798,968 |
| The same, but the other dies for good | 2 | 12 | 23,503,156 | 2,436,972 |
