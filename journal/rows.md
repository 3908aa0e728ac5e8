# Rows

**The problem.** A block had 255 slots, and a 2 KiB post took a whole one. The proposer signed a part for each blob, and sent every signed post to every validator in its seal: 44 KB a blob among 120 validators.
Each validator checked all those signatures, and scanned the block for each blob that arrived, on the goroutine that decides. At 240 blobs a block that goroutine took 152 ms a block, and a byte cost 11.8 ns against a floor of 2.3.
Lifting the cap alone gave 480 blobs a second, and 290 of 2 KiB. Removing the scans too gave 1,009 and about 1,800. So the bookkeeping for each blob was the limit, before any link.

A model of 120 validators then showed that rows alone carry 25 MB/s where 23 were carried, and that they are what the later steps need: dealing ahead, a thinner code, and manifests beside their pieces.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a header in memory list? | Only the committed blobs. The skipped ones are a second list, used for nothing but the roots | One list with a flag. Over a hundred files read that list, and each would have had to remember the flag |
| What names a row? | One reference with the root and the hash of the posts, in the header | The posts' hash only in the seal. That saves 32 bytes a row for good, but a locked block's rows would have two names, and two ways to be pulled |
| What does a commit need? | The committed blobs, from whichever rows | The header's own rows. Sync and the store would then carry skipped blobs and signatures |
| What is kept of an expired blob? | 20 bytes of its commitment and 12 of its namespace's hash, under a hash of their own | The tree's leaf, or 29 bytes of it with the size. Neither answers 410 for a commitment without its namespace |
| Who decides the skip bits? | One function of the rows and the chain, which proposer and validators both run | A list of reasons that validators check. Two pieces of logic could disagree, and a proposer could choose among lawful outcomes |
| A post that has ended, or is not whole | It is skipped | Refusing the block, as before. A row that was dealt ahead cannot be taken back |
| A false signature | It spoils the block | Skipping it. That would need the signatures checked one by one whenever a batch fails, at a liar's wish |
| Can a block weigh more than `block_bytes`? | Yes, by a mix of small and large blobs. It costs one interval at most | A limit on weight. A batch that fits both limits could then never be committed |
| Does the seal carry only the brief? | No, the whole header. See below | |
| Are rows that were dealt ahead written ahead? | No, as their height opens. The seal takes one hop and the last row two, so the write hides behind that | Staging for two heights, which the store would have to tell apart after a crash |
| The count of a post's blobs | A byte, with zero as the escape to a u16 | A u16 always. Every program that signs posts would have broken |

**The seal's size.** With posts in the rows a seal has about 45 bytes a blob, where it had 250 to 370. At Harbor's 540 blobs a second and 2.5 blocks, that is 1.2 MB a block to 119 peers, or 10 ms of a gigabit link.
A brief would save that, but the next proposer and the origins would learn what the block has taken one hop later, and they plan from it. This is reasoned, and not measured.
It turns once blocks hold thousands of blobs among many validators: 4,096 take 22 MB, or 0.18 s. That is where to start if small posts grow tenfold.

## What went wrong

- **A paused validator prevoted nil with everything in hand.** The prevote used to wait for the disk in place. With the write in the background, the deadline that had passed during the pause fired first.
  One of four seeds of `TestAStallCostsNoRoundWhileEveryValidatorIsNeeded` showed it. The wait for a proposal now does not end while only our own disk and workers are busy.
- **Parts could name 64 blocks.** Each part was checked against the size of a row, and not their sum against a block's. Found by reading, before it ran.
- **A blob kept its whole row in memory.** The cache found a blob in the newest row that had it, also once that row was evicted. An upstream could so keep a junk row for each blob of a pinned one. Found by reading.
- **Old signing records hold parts and seals** that no longer decode or verify. They are read as bare statements, so the validator still knows how far it has signed.
- **A header's hash no longer covers its list directly,** so tests that changed `Blobs` in place forged nothing. The decoder and the validation of a header both check the list against the roots.
- **A restarted proposer does not seal.** The design has it re-stream its rows and seal them. It re-streams them, but the fence of a start then has it pass the round, as before.
- **Three tests in virtual time sit at their limits,** and moved with the change: a tight link, a backlog and a frozen proposer. For the last, three seeds gave a p99 of 1.99, 1.75 and 1.95 s before, and 2.08, 1.62 and 1.85 s after.

## Measurements

All on a busy machine, with four validators on four cores and a disk in memory. Each network figure is one run, and has the other changes of the same days in it.

| Load | A validator | Its deciding goroutine | Of that, judging and building rows |
|---|---|---|---|
| Harbor's mix at 15 MB/s, five regions | 15.6 ns a byte | 8% of a core | about a fifteenth |
| 235 full blobs a second, `max_blobs` 240 | 9.7 ns a byte | 59 ms a block | under a tenth |

The second row was 11.8 ns and 152 ms, with seven validators. **It misses the 5 ns that were asked for.** Four validators each take a quarter of the posts and the turns, which 120 do not.
Of that profile, sockets and TLS are 28%, the API 14%, planning and offering 14%, writing 10%, rebuilding and hashing 7%, and coding 5%.
What rows gain by themselves was not measured: they landed between other changes, and no build has them alone.

**Posts' signatures** were then the largest cost of a row: 12% of a validator under Harbor's mix. A follower's ticket was checked in every row, and its key unpacked for every post. Both are now remembered.
`BenchmarkVerifyPosts`, in µs a post, three alternating runs:

| Posts in a row | Before | Tickets remembered | Keys too, and a single post checked alone |
|---|---|---|---|
| 1 | 101, 90, 73 | 51, 40, 48 | 32, 28, 24 |
| 16 | 56, 52, 37 | 24, 18, 22 | 16, 17, 14 |
| 128 | 28, 19, 19 | 21, 16, 19 | 13, 15, 13 |
