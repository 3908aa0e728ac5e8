# The limits that were admitted, and the promises that were narrowed

At `6dca25a` the documents admitted many limits, and had reworded some promises after a failing run. A weaker promise is not a fix, so this page says what became of each.
Ids are those of [the list of promises](../test/blackbox/promises.md), and numbers those of [the bugs](bugs/README.md). Limits of speed alone are left out.

**It comes from reading** the documents, the bugs' files and parts of the code. Only the tests of bugs 130 to 134, 157 to 160 and 446 to 449 were run for it. "Mended" and "impossible" are the word of that bug's file.

## Promises that now say less than the list

Each is the cost of the fix that it names. **A weaker promise is not a fix,** and only a row that gives an argument rests on one. The others are choices, and nothing shows that the old promise could not be kept.
The list keeps its words, except in [the rows that it names](../test/blackbox/promises.md#what-has-changed). Two comparisons with it found these rows, and a third may find more.

| Id | The list says | Now | Why |
|---|---|---|---|
| T2 | If validators are heard and no block comes, the 503 takes 18 s and two intervals | That counts from the last failed round, until a third of the power has had its turn | 70. Any fixed limit lets liars' rounds cause the 503, which T2 also forbids |
| D7 | A disk grows by 19 GB a year | 38 GB | 18: a second copy of each header |
| C4 | A slow chain is sent each post once | A post that is passed over for 8 s in favour of later ones goes to a second node | 53. The client cannot tell that from withholding |
| C3 | A failed node costs under 3 s | "Not found" waits for an archive that the caller has named, if the others are no majority. While the client's own link is slow, one request in 8 s moves | 105, 89. That "expired" waits for any silent node is open bug 161 |
| C1 | A refusal comes only when no node did better | Except for "expired", it does not wait for a node that gives no status | 52, for C3, and 105 |
| P2 | A repeat gets the same receipt at any node | A node that cannot commit says 503, so in an outage all do. It still takes no second slot | 311. After an order that the node has missed, the receipt would be false. No proof: to rule that out by hearing a third was not tried, and the node serves the same block by its height meanwhile |
| C3, C5 | A failed node costs under 3 s, and a stream goes on whichever nodes fail | While the chain has no quorum, a client reads blocks only if more than half of its nodes answer | 311. One node cannot be told from one that kept given-up blocks. But a client that names only one believes it, so this is a choice of default |
| C3, C5 | A failed node costs under 3 s, and a stream goes on whichever nodes fail | After an order, a client reads nothing until a node shows it a block made since. An older block first costs every header between it and the order | 315, 316. Nothing less proves that the block was kept |
| W4, K2 | A node serves a blob that it holds until `expires_at` | One that starts with its clock past that date, and is cut off, says 503 | 19. It sees what an old disk would |
| W12 | An archive never jumps, nor a keeper while that would drop blobs | An empty archive does, and fetches what it skipped later. So does a keeper, whose jump drops nothing, and as a last resort an archive whose next block no contact has | 82, 63, 121, 171. No rule meets both W12 and S7: it may not commit a block that no node in reach has (B2), so it jumps or stays behind. That it first waits four minutes meets neither, and is open bug 449 |
| A3 | A header may have 8 KiB | It may also have only 64 lines, and that of a batch's part 1 KiB | 31, 118 |
| Q3 | A backlog keeps its share against any flood | A flood that is no larger than a backlog may draw as far ahead | The proof in 44 |
| Q6 | A height loses at most two honest proposers' rounds | Its first two rounds can also fail while the quorum needs a validator that has just started or caught up | 13, 224. That validator must time the uptime before it vouches for it |
| Q6 | The same, and a liar that has dragged out its round is then last | At the two heights after an honest validator has started, liars can end about five more rounds by skips, sealed ones too, and have their turns again after each. From then on they can end one for every 10 s times the number of validators, and for each further start one for every 10 s since the last skip, but no more than there are validators. Beside a clock that was far ahead it is one every 10 s | 6, 227, 361, 362. Every start is a lapse, and with the liars' it is a third, which nobody can tell from a third that was restored |
| F4 | On its own disk a validator never signs twice | Unless the operator has given up those heights | 35, 66. The chain halted otherwise |
| F5 | A validator that has forgotten something signs nothing through two heights | It signs no proposal or vote there, but it signs lapses | 181, 364. A lapse has no block in it, and conflicts with nothing |
| B5, N5 | After the window a node refuses clearly, and a 503 lasts a minute at most | For a block that it has skipped, a keeper or an archive says 503 and not 410 for as long as one contact is down. With all up that took 49 s among five archives | 215, 280, 403. That contact may have the block, so a 410 could be false. Nothing shows that the time with all up is needed |
| C1, C3 | A refusal needs more than half, and a failed node costs under 3 s | A 401, 403 or 413 of a post without a key needs all nodes. With one down the exit code is 5 and not 6, and one that says 503 or has served this client holds the refusal up until the timeout | 241. Tokens are each node's own, so the others cannot speak for it. No proof for the wait |
| C3 | A failed node costs a post under 3 s, and a post that is saved gets its receipt | A post of package `client` ends as pending, though it is saved, if a round trip to the validators takes over 10 s at all of its nodes. A silent node is asked for a testimony again only after 45 s | 417, which took back the 29 s of 372. An older testimony may be from before an order. No proof |
| C4 | A slow chain is sent each post once | A payload that waits through an order is uploaded again, and its first manifest takes a slot | 416. Some of its pieces may have been given up. No proof for those that were kept |
| C5 | `Blocks` and `Follow` go on whichever nodes fail | They end with `ErrGivenUp` if a block that they have yielded was given up | 312, 410. To go on would hide that from the caller |
| R3 | 409 only if another has taken its number, or its receipt has expired | Also for a registry of an earlier era, whose number nobody has taken | 320. A stranger could replay one that was given up |
| P7 | A signature is valid for a minute | In a backlog the post gets 503 up to 6 s before its signature ends, and the next try gets the receipt | 256. No proof |
| W9 | A stream can be resumed at another node | One that is below the listener's block and cannot show that it is current says 503, so that its client asks another. An `EventSource` is told to retry instead | 414, 7145 |
| E3 | Sync gets what is left of 85% of the uplink | It gets a quarter more than the chain's blobs, up to 105% of the setting. For 10 s after the node has sent more than the setting, it gets as much as the other messages | 102. A setting that was too low kept a node behind for good. No proof |
| D3 | A lost index is rebuilt with no operator | The node refuses to start until the files that it names are moved away, if over 192 MiB wait on shelves, or if it is a keeper and a validator, after a long stall with `max_blobs` over 38 | 232, 331, 406. It cannot tell those files from the only copy of committed blobs. No proof that it could not record that |
| D5 | A start prunes what has expired even on a full disk | With a lowered window, on a disk that copies on write and has no free tally, the operator must first free some room | 158. No proof |
| T1 | That 503 is for a node that is cut off | If its upstream loses all sources and finds a new one at the last moment, a follower that has had no block for 2.5 s says 503 until that news arrives | 131. No proof |
| S7 | Every node that can reach the chain catches up | A follower gets no blocks from a node that lacks the registry that governs them, until a peer has sent that | 78. That registry may revoke it |

## Promises that stand, and that open bugs break

| Id | Open bugs |
|---|---|
| B1, F1: no fork | 2, 3, 5 |
| B4, F4: no second signature | 5, 6 |
| B5, W3, W4: the window | 13 (too short), 157 (too long, and D7's two hours), 448 (503 under an order) |
| S6, Q6: progress beside liars | 160, 362 |
| S7: catching up | 449, and 295, which stops healthy followers |
| T1: the 503 in 4 s, or 20 | 130, 131 |
| T2: no 503 on a chain that works | 446, 447 |
| Q2, Q3, Q5: shares and order | 179, 237, 47 |
| A2: strangers keep no token holder out | 54 |
| R4: a revoked follower is dropped | 78 |
| C1: nothing false is accepted | 311 |
| C3, C5: a failed node costs little, and streams go on | 161, 373 |

The black box says FALLS SHORT for 157 and 161, and keeps its exit code. They are broken promises all the same. It excuses 448.

## Mended

| The limit | Id | Bugs |
|---|---|---|
| A backlog lost its share to a false mark, a spread flood or a short retention | N1, N10 | 44, 45, 129, 140 |
| The prompt 503 came late or wrongly, and a failed node cost over 3 s | N10 | 49, 51, 52, 70, 87, 103. And 50 and 132. But see 130 and 131 |
| A node that had missed the 2 s in which a fork was shown ran on | N14 | 292 |
| Posts waited 65 to 75 s after an outage of a minute | T3 | 48 and 51 may be the causes. Those runs were not repeated |
| A validator that knew of its lost disk counted as faulty | N3 | 1 |
| A wrong 404 with a slow clock | N7 | 7, 8 |
| An old disk served expired blobs | N6 | 19 |
| A power cut with a lost index took heights back | N4 | 75 |
| The chain stalled for good if every index was lost | N8 | 18 |
| One start without its setting deleted an archive | | 62 |
| Every node lost the registry's file | R1 | 133, 170 |
| A faulty validator could split a batch in a registered namespace | N16 | 159 |
| Junk stripes throttled honest relays | Q6 | 58 |
| Sync was not paced by processor time | E3 | 71 |
| A node that withheld a post, or was just fast enough, stayed trusted | C4, C5 | 53, 17 |
| A change to the registry that had timed out undid a later command | R2 | 83, 93 |
| "A third cannot halt the chain" was taken out | N11 | 21 to 23, 26 to 30, 34, 109, 181. It is back only for a chain on which the other validators all vote: [SECURITY.md](../SECURITY.md#what-can-slow-the-chain) says what is left |

## Shown impossible, or open

| The limit | Id | Mended up to | What is left |
|---|---|---|---|
| A lost disk may sign twice | N2, N3 | 4, 5 | Beside f liars, if nobody can show the loss: [impossible](recovery.md#what-remains) |
| A restored quorum may sign twice | N20 | 6 | While some are out of reach, or begin to vote at another height with a clock that is behind the blocks, or in rounds that their clocks leave no time for: [open](recovery.md#what-remains) |
| A restored quorum may fork | F1 | 3 | If no holder reaches it: impossible |
| A recovery may release a lock | N19 | 2, 112 | If every honest holder is silent: impossible |
| Wrong clocks cut the window | N7, N18 | 13 | If they are never corrected, or were over a tenth of the window ahead again and again: impossible, if a receipt is to promise a window after an outage. One such fault: open, after two failed attempts |
| Strangers delay posts on little CPU | N13 | 54 | Open |
| A node that is catching up admits a revoked follower | R4 | | Open: 78 |
| A repeat can get a receipt that has run out | N22 | 76 | With a retention of an hour or less it still can, since P2 wants the same receipt. A new payload no longer does (95), and package `client` takes none (163) |

## The other limits

These stand as they were, and each has been judged. A second reader has checked the arguments, and those that did not hold are listed last.

**Open bugs**

| The limit | Id | Bug |
|---|---|---|
| False pieces delay a lock's blobs by 7 s or more, in which honest rounds can fail | Q6 | 160, now only after a very long stall or lost disks |
| A stalled node serves blobs past their `expires_at`, until its blocks and its wait add up to nine tenths of the window | N6 | 157. It refuses sooner than a live node does |

**No fix is possible**

| The limit | Id | Why |
|---|---|---|
| The third promise holds for each disk | N4 | An empty disk has no blobs, and B2 forbids calling a block committed without them |
| It has one jump | N4 | A node that was away for longer than the window may get those blobs nowhere, since no node need be an archive. So it cannot commit those heights (B2), and must catch up (S7) |
| A node that lags or has damage says 503 | N5 | It does not have the bytes, and any other refusal would be false. U1 allows that cost in time. That does not cover a node with an order, which has them: open bug 448 |
| A quorum that needs a forgetful validator waits for the operator | N8 | Its earlier vote may be held only by nodes that it cannot reach, so whatever it signs may break B4. Where the chain goes on it can know more, and does since bug 109 |
| A separate post of one of its blobs splits a batch | N16 | That blob then has its receipt, and may take no second slot (P2) |

**About time alone, or no narrower than the brief and the list**

| The limit | Id | Why |
|---|---|---|
| A node that rebuilds its index reports the height 0 | N4 | Its status says `rebuild`, so it states no range (W11), and it then has the old one again |
| After a quorum's jump a repeat takes a second slot | P2 | P2's hour is of block time, and has then passed. Both receipts are true |
| A post goes to a second node if none is saved for 8 s | N12 | It costs an upload, and takes one slot. The client cannot tell that node from one that withholds |
| An address keeps its part of a quarter of the API, and not of half. Readers can fill the uplink | N13 | It costs strangers time, and changes no answer. The other quarter went to sequencers' addresses, whose posts waited behind strangers otherwise. What it costs token holders is bug 54 |
| A client keeps its place at another node only if it sends `Barge-Waited`, and for 4 s | N15 | T3 is for a client that returns to its node. Believing 30 s starved the others (127) |
| Strangers can keep a member out in the ways that [the knock](../internal/net/p2p/doc.go) lists | N21 | They cut a link, for as long as they flood it, which the brief lets cost progress. None gets a session |
| A few dozen keys can close the commons, and liars can waste a third of the slots | Q4, Q6 | Q4 promises each key an equal part, and Q6 allows that third. A refusal is clear |

**Neither mended nor shown impossible.** None of these has a test that shows a broken promise.

| The limit | Id | What the argument lacks |
|---|---|---|
| No time is promised for progress | N9 | No protocol can promise one while delays have no bound, but S6 is about bounded delays. So its minute stands, and a run that misses it shows a bug |
| A 429 is prompt only at a node that reaches the validators. Others say 503 | N17 | It leans on that 503 being true and prompt, and open bugs 130, 131, 446 and 447 say where it is not |
| At twice the load that it carries a follower reached 1 GB, and no run shows where that ends | E2 | By reading, its pool ends at 24 blocks and its API at 8, which is about 1 GB with the largest blocks. But bugs 128 and 193 each found a way past such a bound. In one run of 12 minutes, with `max_blobs` of 32 and 64 posts a second, two followers grew for four minutes and then stayed between 220 and 290 MB, and four validators under 170 MB. None has shown it with the largest blocks |
| Without BBR, loss and a returning region can slow the whole chain | S6, S7 | [One run](transport.md#cubic-or-bbr) missed the minute, and its region took 157 s to catch up. It had seven validators to a core, but nothing shows that this was the cause, and it was not repeated |

## Tests that assert less than their promise

- The checker's *no flood takes a namespace's share* judges no backlog. `TestNoPostOfABacklogIsPassedOver` and the black box do.
- `TestWhatAFailingIngressCostsAPost` allows 5 s for a standby that drops posts during a flood, where P11 says 0.4 s. On four seeds the longest wait was 8.5 to 10.5 s with no such standby, 8.6 to 11.9 s with one and 5.5 to 7.3 s with two, so the flood hides what they cost. That is in the commons. For a post within its share, and without a flood, it holds them to 0.4 s.
