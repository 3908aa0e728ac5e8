# A vote stood in for the proof that a block was kept

- **Bug:** 315
- **State:** partly fixed
- **Found by:** a tester who attacked the fix of bug 311
- **Tests:** `TestNoMajorityCanPassOffABlockThatWasGivenUp`, `TestNoNodeThatLacksTheOrderGivesTheLatestBlockOrTheRegistry`, `TestOneNodeProvesAKeptBlockOfAnyAge`, `TestNoMajorityOfLiarsCanPassOffABranchThatPartedLongBeforeTheOrder`
- **Known issue:** If more than half of a client's nodes lie (or its only one does), they can pass off a given-up block that is more than 1,024 heights below the block that the last order names. Such a block exists only after a fork that ran so long, or after an earlier order.

**How it showed.** A client that was given `--settled-through` read the lost bytes from its only node, which had been overlooked, and from two such nodes beside a validator that was 50 ms away. With a liar and one such node, `barge post` gave the lost receipt.

**Cause.** The fix of [bug 311](a-given-up-block-confirmed-a-post.md) let a block of an earlier era stand if most nodes had it, whether or not they had the order. `Latest` and the registry counted such nodes too.

**Fix.** Such a block stands if hashes link it to a block of the latest era (`client/kept.go`). The node that gave it must show one of those. The client finds where that era begins by bisection, fetches the headers from there downward, 128 at a time, and remembers their hashes. What one attempt has proved serves the next, at any node.
A latest block of an earlier era is no answer, so it counts for neither `Latest`, the registry nor the client's date.

**What is left.** A header names only its parent, so the proof of the oldest block of an 18-day window is 1.5 million headers, for each run of `barge get`.
So where the client has proved that a block is more than 1,024 heights below where the era begins, it first asks all nodes. The block stands if more than half show a block of the latest era and have its hash, for which a 410 names it. Otherwise the proof goes on.
Leaving that vote out would close this, and make most of the window unreadable by place for as long as it holds blocks from before the order. Headers that also name distant ancestors would close it cheaply, for blocks made from then on. That is untried.

**Cost.** A client's first read from before an order takes about 20 more requests, and a dozen more and up to 128 headers for each stride below that: up to 1,024 headers if the vote succeeds or is not needed. It keeps 32 bytes for each header.
A client that knows of an order reads no block until a node shows it one from after the order, so none between the order and the next block. It reads none by a node that lacks the order, or has skipped the heights between, until another has supplied the proof.
