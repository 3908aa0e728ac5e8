# Storms at a proxy

## The problem

A proxy promises that it serves whatever it has confirmed, unless it reports a gap. Testers with real processes broke that several times, each with one scripted fault. The earlier seeded test had only Alt-DA frames, no true kill, and judged only at its end.

## The test

`TestAProxyThatReportsNoGapServesAllThatItHasConfirmed` runs one proxy with two namespaces and three nodes, in virtual time. A storm lasts about five minutes of that, and costs 2 to 4 s of one core.

| Part | What it does |
|---|---|
| Writers | A sequencer with several records in flight, some equal and some large. Batchers for Alt-DA, Nitro, and Celestia by block and by period |
| Faults | Stalls, kills, rollbacks of up to 40 blocks, moves to a copy that was made while the proxy ran, and nodes that are dead, frozen, garbling, cut off or without blobs |
| The bucket | Fails, hangs, is slow, denies objects or lands puts late. In half of the storms it fails for 90 to 210 s, beside a window of 180 |
| Audits | Amid the faults, the nodes are taken away and the proxy is often killed. Whatever its report has promised is then read by pointer, number, commitment and place, and by each kind of stream |
| Readers | Four reconnect at random to the proxy or a node, and one is the Go client. Each event must be the next entry of one branch |

A kill cuts the proxy off from its store and its nodes at once, and renames the folder of its checkpoint. Its files thus keep their inodes, which [the seal](packs.md) needs.

The seed fixes the faults and the data, and not the order of goroutines. So a failure can need a few runs of its seed: `-from SEED -storms 1 -count 20 -trace`. CI plays four storms, one under the race detector, and one at SeaweedFS. That one is in virtual time too. Its requests run on goroutines outside the bubble, and the clock stands still meanwhile.

It has no charters, no attested Nitro batches and no lying node other than one that garbles. Its nodes are the real API and store, with a ticker for consensus.

## What it found

[13300](bugs/a-restart-hid-a-post-that-the-store-had-missed.md), [13301](bugs/a-copy-of-a-bucket-passed-for-the-original.md), [13302](bugs/a-progress-from-before-an-order-hid-kept-records.md), [13303](bugs/a-gap-after-a-period-hid-it.md), [13311](bugs/a-list-that-hung-kept-a-gap-open.md), [13312](bugs/a-record-in-an-unfinished-block-was-not-found-after-a-kill.md), and half of [13305](bugs/a-flaky-bucket-made-a-proxy-call-its-blobs-expired.md). The first two had been suspected from reading. In none did the proxy give wrong bytes, and no reader missed or repeated an entry.

## Where the test was wrong

These were changed after a storm had failed, in about 2,500 storms during the work.

| It demanded | Why that was no promise |
|---|---|
| That all is checked within two minutes of an outage of 210 s | The pauses between tries double. It now allows five |
| A true report from a copy, or after an order, before all is checked | The manual says to wait for `unchecked` |
| Blocks from before an order, beside a gap or while the archive is behind | They are proved by a path of later headers |
| A Celestia period beside a gap, or one that had not ended in a stall | A search needs the headers around it |
| A record by number, inside a gap that a lying bucket had caused | The gap is reported |
| That a new call of `Records` notices a rollback from before its first block | It knows nothing of the last call |
| Some post to read at the end, though rollbacks had given all up | It now waits for ten |

It also took a Nitro batch for a block later than its own.

## Planted defects

Each was turned on alone. The last four ran with 30 storms, and the others with 12. Those four passed the first 12, which is why the storms now withhold blobs and hold the proxy to its report at each answer.

| Defect | Storms that failed |
|---|---|
| A stream sends no id before its first event (10702) | 12 |
| A resumed stream repeats its last event | 12 |
| A stream does not check its anchor (10411) | 7 |
| The highest confirmed height is not kept (13300) | 5 |
| A block with only traces counts as held (10401) | 2 |
| Given-up heights count until the progress enters the era (13302) | 1 |
| A post is answered before it is stored | 9 |
| A block counts as held without its blobs | 1 |
| A failed put of a pack is ignored | 1 |
| The seal lacks the bucket's address (13301) | 1 |

So CI's few storms catch only gross defects, and each bug has a test of its own.

## Results

The fresh seeds 20,000 to 21,999 ran once each, while the last fixes were made. **1,998 passed.** Seeds 21,070 and 21,454 found [13312](bugs/a-record-in-an-unfinished-block-was-not-found-after-a-kill.md), and each passed five runs after its fix. Only 300 of the 2,000 ran with that fix, and with a gap excused only after a lying bucket. The first 600 ran before the second fixes of 13305 and 13310.

The scripts of the bugs 10401 to 10414, 10501, 10505, 10510 to 10512, 10601, 10605, 10606, 10702, 10705 to 10707 and 10711 run the real programs. All 27 passed in three runs after the fixes of 13300 to 13303, and in one after that of 13311. So did their controls, in one run. 10703 has no script of its own.
