# The engine: our own state machine, in a level-triggered replica

Since 2027-01-05 a seal does sign its polka's round, and the shortcuts of the last section have given way to [opens and reports](progress.md).

## The problem

Votes must cover a digest while the bytes travel apart, and a seed must replay a whole network. An engine would have
to let us decide when a proposal counts as complete, and keep clocks and sockets out of its core.

## Engines we could have embedded

From reading their sources; only CometBFT was also run (see [past-runs.md](past-runs.md)).

| Engine | Why not |
|---|---|
| CometBFT | It keeps the log, sync and vote gossip, and a wait for blobs inside an application call blocks its consensus. Its own tests of 200 nodes with delay make a block in 6 s |
| celestia-core | The best dissemination, but it is a whole fork of CometBFT and blobs are block content |
| Gordian | The right interface, but unfinished paths panic, and locking seems left to the application |
| Juno | A clean core without I/O, which leaves to its user everything that has broken elsewhere: streams, signatures, the log, sync |

The algorithm is the small part. Our rules are 100 lines (`consensus/rules.go`), beside the paper's line numbers.

## Decisions

**One signed shape.** Opens, parts, seals and votes are all a digest at a totally ordered position. The signing guard is
then one comparison, and evidence, the peers' memory and the promise checker each handle one type. A seal does not
sign its valid round as the paper's proposal does. It carries the polka itself, which proves more, and which also
cures the case where equivocating prevotes hide a lock.

**A record, not a replay.** Most Tendermint engines log every input and replay them, and several of their worst bugs are
in that replay. We log only what was signed and the lock. A restart resumes at the same step and asks peers for the
rest. The price showed on paper: a validator that restarts in round r+1 can never resend its precommit of round r, and
if the quorum needs it the others wait for ever. So a validator seen *past* a step counts toward starting that step's
timeout. Timeouts are always safe. `consensus/testdata/restart` has the case.

**Disk writes in place.** The textbook shape returns writes as data and takes their completion as an event. That doubles
the states (signed but not durable, committed but not durable) in exactly the code that must be right. We did not build
it, because there is little for it to win: on 220 VMs the commit's write took 9 ms of a wait of 1.3 s, and blobs, the
only large writes, are synced in the background as they arrive. A slow disk makes one slow validator, which a quorum does
not wait for. If disks with fsyncs of 50 ms ever matter, measure this again.

**Level-triggered.** Inputs record facts and `Advance` acts on all of them. It costs a pass over the facts for each batch
of messages. In a profile of a validator among 120, `Advance` with its signing and commits was 19% of the CPU, against
20% for checking votes and 43% for the sockets.

**Repair by asking, not by gossip.** A validator that has waited too long tells two others what it holds. In a healthy
run of 46 heights on 120 validators each answered about 13 such questions, against 11,000 votes received.

## A rule that gave way to a stricter one

The first design let the clock bound widen with the round in both directions. That breaks the rule for 404, which takes
a block whose time is twice the bound past a read's arrival as proof that nothing was committed before the read.
Counter-example, with a bound of 0.5 s: in round 20 a faulty proposer dates block h 5 s ahead, and it is accepted and
committed. Block h+1 follows at once, as is allowed in a round as late, and its blob gets a receipt. A read of that blob then
reaches a node that commits h a moment later, sees a time far past the read's arrival, and says 404.

So only the past side widens. A header from the future is not refused: the prevote waits until the clock is within the
bound, and it is the *wait* that grows with the round. No block is ever certified more than the bound before its time.

## Shortcuts that cost us termination

Each departure from the paper was safe, and we took that to be enough. Two of them let liars [halt the chain for good](bugs.md#one-liar-could-halt-the-chain), on a perfect network:
ending a round at once on nil precommits, and [locking however late a polka came](bugs.md#three-more-ways-to-hide-a-lock). The paper's waits are not only for stragglers.
They are the time in which gossip carries a late lock to the next proposer, and our repair by asking is slower than that gossip.

Neither the seeds nor our Quint specification, which [a model checker](checker.md) has since replaced, could find this. The specification had no notion of progress, and the simulator's liars act at random times, where these attacks must hit
a few milliseconds in every round. Reading the proof against the rules found both within one review each. Liars that watch their victims' timers [came later](adversary.md).
