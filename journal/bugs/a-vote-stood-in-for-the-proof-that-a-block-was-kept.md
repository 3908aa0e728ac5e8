# A vote stood in for the proof that a block was kept

- **Bug:** 315
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 311
- **Tests:** `TestNoMajorityCanPassOffABlockThatWasGivenUp`, `TestNoNodeThatLacksTheOrderGivesTheLatestBlockOrTheRegistry`, `TestOneNodeProvesAKeptBlockOfAnyAge`, `TestNoMajorityOfLiarsCanPassOffABranchThatPartedLongBeforeTheOrder`

**How it showed.** A client that was given `--settled-through` read the lost bytes from its only node, which had been overlooked, and from two such nodes beside a validator that was 50 ms away. With a liar and one such node, `barge post` gave the lost receipt.

**Cause.** The fix of [bug 311](a-given-up-block-confirmed-a-post.md) let a block of an earlier era stand if most nodes had it, whether or not they had the order. `Latest` and the registry counted such nodes too.

**Fix.** Such a block stands if hashes link it to a block of the latest era (`client/kept.go`). The node that gave it must show one of those. The client finds where that era begins by bisection, fetches the headers from there downward, 128 KiB at a time, and remembers their hashes. What one attempt has proved serves the next, at any node.
A latest block of an earlier era is no answer, so it counts for neither `Latest`, the registry nor the client's date.

A first fix still let the word of most nodes stand for a block more than 1,024 heights below the order, to spare the headers. Two liars of three could pass off such a block. That vote is gone, and with it `block_hash` in a 410.

**Cost.** A client's first read from before an order takes about 20 more requests, and every header between the block and the order. A header names only its parent, so for the oldest block of an 18-day window that is 1.5 million, or about 0.9 GB if the blocks are full.
A `Client` pays that once, and keeps 32 bytes for each header. Each run of `barge get` pays it anew, and needs a longer `--timeout` for a block from days before the order. A read by commitment needs no header.
Headers that also named distant ancestors would make the proof short. That is a matter of speed, and has not been built.
A client that knows of an order reads no block until a node shows it one from after the order, so none between the order and the next block. It reads none by a node that lacks the order, or has skipped the heights between, until another has supplied the proof.
