# An order that carries a locked block over

## The problem

A block is decided once a quorum has precommitted it, and a follower may then give receipts. If the nodes that have committed it are lost, the survivors hold only its lock: the polka and the rows. An order kept only commits, so it [lost those receipts](bugs/an-order-could-not-keep-a-locked-block.md). That loss had also made us let restored validators recover where an order would have been safer.

## The options

| Way | Result |
|---|---|
| The restored validators precommit it again in the old era | One of them may have precommitted nil in that round, so it would sign twice |
| The operator's signature stands for the certificate | Every client, proxy and contract would have to accept a block without a quorum's votes |
| The survivor keeps its lock in the new era | The others are not locked, and commit a fresh block before its turn comes |
| All begin the era locked on the old polka, in the round after it | A polka releases earlier locks. Two validators with different files of one order could then fork the new era. Votes in a round whose predecessor nobody has played also break the argument of [the fence](fence.md) |
| **The order names the block, which takes the place of a fresh one** | Chosen. Only this one was built |

## How it works

1. A draft carries the latest lock on a child of its tip, if the store has all its rows. With a remote signer the polka comes from the node's note of that signer's locks.
2. The order takes the latest of its drafts' polkas, and its annex signs that block's hash. A peer that leaves the polka out passes on a partial order, under which nobody signs.
3. At that height a proposer without a polka of the new era seals the old header with the old polka. Validators prevote for no other block without a polka.
4. The old polka counts as none for the locks. So the new era is as safe as any, even if validators disagree on the block.

The order itself still names the last commit, so its format, the contracts and the clients do not change. Readers discard the block and read it again.

## What else had to change

- A certificate cannot be of an earlier round than its header. So validators skip to the round before the header's own, and pass there.
- A validator's head counts the carried block, so that no quorum denies it.
- An era's first block adds the whole step of `elapsed`, so that no given-up post becomes valid again. A carried block has its old date, so the second block does too.
- An overlooked node may have the same block with its old certificate, which clients refuse. It took the new commit for proof that all its blocks were kept. Now a node whose tip is above the order's block, and from before the order, counts as holding given-up blocks until it is rewound.
