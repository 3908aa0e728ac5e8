# Forks: a restored quorum, and noticing

2027-01-05

## The problem

An independent review restored three validators of four from a snapshot while two followers kept running with the true chain. The three confirmed each other's signing records,
and built a second chain before a follower had dialed again. They then exited for good with "the header's time is ahead of the schedule".
That is beyond f, but it is what an operator does after a disaster. In the simulator, all twelve seeds of that script failed on `d4fbc82`, and ten of them forked.
Nodes at the same height on two branches never noticed at all.

## Who tells a starting validator?

Every session now begins with each side's highest certificate. It is 8 KB with 120 validators, and is verified only if it is higher or disagrees.
A claim in a heartbeat holds nobody back. The question was how long to wait for followers, which dial validators and not the other way round.

| Option | Why, or why not |
|---|---|
| No wait | It is the planted bug `no-wait-for-followers`, which forks. Validators find each other in milliseconds, and a follower's pause has grown to 0.7 s |
| Wait for some number of followers | A network may have none, and liars would be the quickest |
| Always wait 1.2 s | A restart into a running chain would pay for nothing |
| Skip the wait if peers say that they are voting | It needs a new claim in the handshake, and a third of the power to make it |
| **Wait 1.2 s, unless the newest block is under 2 s old** | Chosen. In a running chain the first certificate ends the wait. A restart after a stall pays 1.2 s |

Only the first and the last were run. The wait is a guard against accidents: a far follower can need 1.5 s. So the runbook starts less than a quorum first, which depends on no timing.

A validator may have no follower, so one that is committing nothing passes a follower's higher certificate to all the others. If they are voting already, those that
signed that certificate find their own signature beyond their record and stop, and any restored quorum has more than a third of the power among those.
The floor is now two above the highest certificate from anybody, where it had counted only validators' answers.

## Noticing

One check sees every verified commit: live, in a sync reply, in a recollection, and again just before the store. A rebase has no certificate at the old tip's height,
so there the store reports the header that does not link. Certificates for heights that were already committed used to be dropped unread; now their hash is compared first.

A hash in each heartbeat would find two branches at one height, but validators send each other none, and it would be a claim that needs a second message.
Showing the certificate to one more peer every 2 s uses the mechanism that was there, for 4 KB a second.

A node that finds a fork sends both certificates to its peers and keeps its network open for two seconds, in which it sends them to each peer that connects. Otherwise the first to notice would take the evidence with it.
It does so again [at each start](bugs/a-node-that-missed-a-fork-ran-on.md), for those that were away.

## The way back

Stopping has a cost that we saw only while writing the runbook: the losing certificates stay valid, so any member that kept one could stop the mended network again, for ever.
`fork.settled_through` makes a node ignore rivals of its own blocks up to a height. At first it did not help a node that had yet to fetch those heights.
Such a node now follows the hash chain down from the first commit that it sees above that height, since only the chosen branch has one. A hash in the configuration would also protect a node that
meets only the abandoned branch, but the operator would have to find and copy it, and it does not exist yet if the chosen branch is the shorter. Neither was needed for the repair of a block, whose header the node has.
We later added `fork.chosen_block` after all, for [a node that is left on the abandoned branch](bugs/a-node-on-the-abandoned-branch-said-nothing.md). It is a commit from the evidence, since headers can be traced down from that.
An abandoned branch that was *longer* still made validators think that they were behind, until there were [eras](#eras).

## Siblings, and why the long runs missed it

The store's errors for a wrong parent in a commit and in a rebase were the same fork under other names; both now say "fork". An empty disk is a restore to height 0, and waits like one.
The simulator and `barge chaos` keep lost disks under a third of the power, by design, so neither could get there. The scripts in `forks_test.go` now go beyond it, and
every seed still fails if a node stops, which shows that liars within f cannot cause that.

## Eras

Orders have since become [signed, and are passed on](orders.md#signed-orders).

Bugs 35, 104, 142, 156 and 182 had one cause. Nothing that was signed said whether it came before or after the operator's order, so the code guessed by heights and times, and each guess had a hole.
The order's height is now [part of what is signed](../docs/forks.md#orders-and-eras).

| Choice | Why |
|---|---|
| The era is in the claim, and not in the header | Votes for nil and opens have no header, and they were replayed too |
| It is carried, and not implied | A client or a new follower verifies every block with the genesis alone |
| Era 0 signs the old bytes | A chain that never forks pays nothing, and its verifiers need no change |
| It lasts until the next order | It first ended one above the abandoned branch, so that a validator that joined later needed no order. But that height was [the operator's guess](bugs/blocks-above-the-settled-height-came-back.md) |
| No node learns an era from a peer | Only the operator gives up signatures. A commit of a later era is believed, as a quorum signed it, and the status names the missing order |
| Locks do not cross an order | A lock would need its polka of the old era, which is what a liar replays. The operator stops every node and names the last block instead |
| The order names the last block that is kept | Kept and abandoned blocks are both of the old era. An order without one is refused |
