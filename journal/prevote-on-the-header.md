# Prevote on the header

2027-01-10. **The rule is not in the product.** It shortens the mean wait by 9% in the simulator, and leaves the p99 where it was. It would also make two restores need the operator that do not today, and put up to 4 MiB beside the signing record before each precommit. We found no simpler rule with its gain.

| Commit | What it has |
|---|---|
| `c386983f` | The rule in packages `consensus` and `voter`, each in `trust.go`, with the model checker's searches and planted bugs |
| `d8a45175` | On a copy of that, the drafts that are measured here. They are right only in healthy runs |

## The problem

A prevote waits for the last rows' two hops, and then the votes take two more. A draft in the simulator let the prevotes overlap the rows. It gained most of all that was tried, and had two faults:

1. A lying proposer could give the rows to one honest validator, which then locked alone. The next proposer had to find it among signers who had nothing.
2. A restored validator adopted a polka whose rows no honest node had, and the chain stalled. That was the draft's seed 287.

Both have one cause. A polka used to prove that a third of the power, all honest, had judged the rows and had them on disk.

## What it gains

All figures are simulated, with the real outboxes, five regions and 20 followers, on top of `3de2cba6`. The simulator's disks take no time.
The draft pays for coding the trusted rows again. It writes nothing beside the record, and its headers have no roots, so it flatters the rule. On real disks the rule would also move one `fsync` behind the prevote, which is not counted either.

    DRAFT_TRUST=4096 go test ./internal/lab/sim -run '^$' -bench Stages/Harbor -benchtime 1x \
        -stages-validators 120 -stages-part 1 -stages-length 21s -stages-seed 1

Waits are the mean, p50 and p99 in seconds. *Polka* is the mean time from the seal to a quorum's prevotes, in ms. *Bytes* is what a validator receives for each posted byte. *CPU* is its seconds in the whole run, at the simulator's prices.

**Tidewater, 120 validators.** Seeds 1 and 2, 60 s each, and 371 posts together, so the p99 is only the fourth longest wait.

| | Wait | Mean of each seed | Polka | Bytes | CPU |
|---|---|---|---|---|---|
| Today | 0.633, 0.608, 1.14 | 0.617, 0.649 | 170 | 2.35 | 9.78 |
| All rows on trust | 0.577, 0.541, 1.24 | 0.571, 0.583 | 113 | 2.36 | 10.09 |

**Harbor at 30 MB/s, 120 validators.** One seed and 7 s of load, of which the first second is left out. That is about 20 blocks, with 1,777 small posts, 134 batches and 16 payloads. A payload's last figure is the longest.

| | Small | Batch | Payload | Polka | Bytes | CPU |
|---|---|---|---|---|---|---|
| Today | 0.721, 0.717, 1.01 | 0.768, 0.743, 1.11 | 1.53, 1.45, 1.94 | 219 | 1.14 | 8.37 |
| The last MiB on trust | 0.719, 0.713, 1.01 | 0.793, 0.771, 1.27 | 1.50, 1.42, 1.87 | 213 | 1.15 | 8.50 |
| The last 4 MiB | 0.660, 0.661, 0.99 | 0.727, 0.708, 1.14 | 1.23, 1.18, 1.65 | 152 | 1.15 | 8.91 |

**We had guessed that the last MiB is enough, and it gains nothing.** The first draft's figure, a sixth less, was from a quarter of Harbor, where a MiB stands for four. At full size the prevote still waits for the batches that were dealt just before the seal.
Nor does all that the polka gains reach a post. The precommit now waits for rows, 10 to 15 ms in the mean. And a proposer begins to fetch only at the parent's seal, so a shorter height leaves it less time.

[Real machines](where-the-time-goes.md) spend 0.094 s of each height between the header and the prevote. That bounds the gain at about 0.14 s of 0.63. The rule was not run on them.

## Simpler rules that we looked for

The rule is hard because one honest validator can be locked on rows that no other has. Can the precommit wait for proof that others hold them?

Count the hops from the seal. To save one, the precommit must leave after the second. A message that has arrived by then left after the first, when its sender had only what the proposer had sent it directly. So it can prove no more than that.

| Option | Why not |
|---|---|
| Notes that say "I hold the rows", signed or not | They leave after the second hop and arrive after the third. That is today's prevote |
| The proposer sends every validator the last rows whole | It needs no new rule. But 119 copies of one blob take 1.25 s at 100 Mbit/s, and of a MiB 1 s at 1 Gbit/s |
| A prevote proves that its signer's shard is durable, and a third of the shards rebuild the row | It is the most that one hop can prove, and is not enough. The shards may rebuild junk, so a restored validator must still judge the rows before it adopts the polka, or else see a proof that they are false. And every honest signer's shard is needed, where today one signer's rows do, so the shards too must outlast `data/`. The code of a third also costs more than it gains, as the next table shows. We only argued this |

## The same hop, without a new rule

If the rows arrive with the header, today's prevote is as early as one on trust. We modelled the time from the seal to the mean validator's commit, with only distance and the simulator's jitter:

| 80 of 119 shards | 66 | 41 | Each region is dealt enough shards | On trust |
|---|---|---|---|---|
| 335 ms | 303 | 258 | 259 | 250 |

So we drafted both ways to shorten the rows' path. **Neither kept that promise once bytes took time.**
These runs are a quarter of Harbor among 30 validators, whose shards are as large as Harbor's among 120, with 12 s of load. A row is *urgent* if every relay sends its shard to all. Today only one that is dealt after the parent's commit can be.

| | Variables, after `DRAFT_` | Seeds | Small | Batch, mean | Polka | Bytes | CPU |
|---|---|---|---|---|---|---|---|
| Today | | 1 | 0.712, 0.684, 1.25 | 1.02 | 239 | 1.28 | 4.01 |
| The last 256 KiB on trust | `TRUST=256` | 1 | 0.690, 0.667, 1.14 | 0.95 | 224 | 1.26 | 3.98 |
| Rows are urgent once the parent is prevoted | `UFROM=1` | 1 | 0.696, 0.681, 1.15 | 1.04 | 220 | 1.35 | 4.13 |
| Each region is dealt enough of the last 512 KiB, which neighbours pass on | `NEAR=512 SPARE=1` | 1 | 0.718, 0.703, 1.21 | 1.21 | 240 | 1.28 | 4.03 |
| Those two together | | 1 | 0.691, 0.685, 1.07 | 1.01 | 219 | 1.35 | 4.12 |
| And for 768 KiB, from the parent's precommit on | `NEAR=768 NFROM=2` | 1 | 0.700, 0.679, 1.15 | 1.04 | 224 | 1.38 | 4.17 |
| Today | | 1, 2 | 0.708, 0.683, 1.23 | 1.05 | 226 | 1.27 | 3.99 |
| The last MiB on trust | `TRUST=1024` | 1, 2 | 0.667, 0.647, 1.20 | 0.94 | 184 | 1.27 | 4.10 |
| Urgent from the prevote on, and 55% of the shards rebuild such a row | `UFROM=1 NEEDED=55` | 1, 2 | 0.688, 0.670, 1.18 | 1.06 | 204 | 1.44 | 4.19 |
| Urgent from the precommit on, and a third do | `UFROM=2 NEEDED=34` | 1, 2 | 0.752, 0.743, 1.35 | 1.18 | 240 | 1.59 | 4.25 |
| That, relayed only by a validator's region and the proposer's | `REGIONS=1` | 1, 2 | 0.760, 0.722, 1.49 | 1.09 | 249 | 1.27 | 3.87 |
| The same from the prevote on | `UFROM=1` | 1, 2 | 0.761, 0.718, 1.50 | 1.09 | 244 | 1.30 | 3.84 |

At Tidewater among 60, dealing to each region took the polka from 167 to 160 ms, where trust took it to 108. It cost 9% more bytes, and the mean of 72 posts rose from 0.633 to 0.669 s.

The best of these gain 0.02 s, for 5 to 13% more bytes and 3 to 5% more CPU. That is too little for the price, and too near the noise of one seed. The proposer must send a row three or four times over, and we take its uplink and TCP's windows for the cause. We did not trace that.

## Why it did not land

The conditions were that no restore newly needs the operator, and that no doubt about agreement remains.

- [Two restores](#what-remains-true-of-the-rule) would need the operator. The first cannot be avoided, and the cure for the second is not modelled.
- Harbor gains only with 4 MiB on trust. Rule 3 then writes that much beside each copy of the record, nearly three times a second, or sends it to a remote signer, on the way to the precommit. At 1 Gbit/s the sending alone takes 34 ms, and the whole gain is 61. A signer would become a store of blobs.
- The target is a p99, and that did not move.

The next thing to try is to shorten the way to the proposer. At Harbor a small post waits 0.35 s for its block's seal, against 0.22 s from there to the polka. If batches were dealt well before the seal, few bytes would be left to trust, and few enough to deal to each region. Measure both again then.

The rest of this entry describes `c386983f`.

## The rule

A polka of round 0 for a header with shard roots is **on trust**. A height has one at most. Every other polka proves what it always did.

1. In round 0, a valid header with shard roots gets its prevote without its last rows.
2. Every other vote for such a block needs its rows here, judged and durable: each precommit, and each prevote of a later round. To propose it again needs the same.
3. **A lock on trust and its rows share their fate.** The rows that were taken on trust are kept beside every copy of the signing record before the lock is.
4. **Who has such a lock deals its rows** to everybody, in each later round. So does a proposer that proposes the block again.
5. **After a start that is not proved, an answer that shows a polka on trust counts only once its rows have come,** and are valid. The validator then keeps them, and adopts the lock. If the other answers end the wait without it, the polka is dropped.

Rule 5 was meant to be "adopt the polka without its rows, and let go on proof that the block was not decided". It is that, except that the polka binds the validator by keeping it in its wait, where it signs no vote at all, and not by a lock in its record.
The proof is the one that ends a wait today: a proved third has finished the round and shows no lock, or everybody shows none. The variants below say why the lock is not written first.

## The argument

**Agreement.** Tendermint's proof never uses the data, and no rule for locking has changed. A polka on trust unlocks nobody, since no lock is older than round 0.

**Validity.** A quorum of precommits has a third of honest ones, and each of those had judged the rows and made them durable.

**Restores.** Take any run under rule 5, and let the network lose the answers that did not count. That is a run of today's wait, with the same outcome. So the wait is as safe as today's, and a liar that shows a polka without rows achieves what its silence would.

**Progress.** Step 3 of the proof in `consensus/doc.go` needs the proposer to get the rows of every honest lock. By rules 3 and 5, an honest validator that is locked on trust has them itself, however it came by the lock. By rule 4 they arrive without a search. Step 4 needs everybody to get the rows of the proposal. The proposer deals them, because a liar may have given them to it alone.
A lone lock can thus not be prevented, but it costs no round: the first honest proposer's round decides, as today.

## What relied on a polka

| Place | It assumed | Now |
|---|---|---|
| The precommit, `voteForPolka` | Held rows are valid | `HasRows` judges them |
| The valid value, `Turn` and `Needs` | The same | A polka with invalid rows is never proposed again. One without rows was passed over already |
| A prevote for a block that is proposed again | It was judged when it was fresh | It is judged again |
| Pulls from voters | Any honest signer has the rows | Only those that precommitted do. `ToDeal` replaces the pull |
| The adopted lock, `endWait` | Its signers keep its rows | Rule 5 |
| A shortened answer | A polka that the asker knows may be left out | One on trust is always asked for, since it matters who is locked on it |
| The mark's lock, `knowsPolkaSince` | The wait will adopt any polka that is shown | One on trust counts only with its rows |
| A lock whose `data/` is lost | Its rows can be pulled | Rule 3 |
| `barge recover` | Nothing: its lock is bare, and is released if no rows come | The rows are judged first |
| The fence | Nothing: it counts precommits, and never polkas | Unchanged |
| The signer | Nothing: it gives up a lock only for a later polka | Unchanged, since no lock is ever given up |

## Variants that lost

| Variant | Why |
|---|---|
| Write the adopted lock, and release it later | A remote signer gives up a lock only on the operator's order, and could not check the proof. The lock also spreads. The validator would count as proved, and show it to the next that is restored. Two such validators and a silent liar leave no proved third without a lock, so nobody could ever let go |
| Let go on a quorum of nil precommits, or of denials | It is sound against any liar, and useless. If a quorum without the validator is honest and running, the chain does not need it. If the chain needs it, that quorum includes a liar |
| Let go when the rows prove invalid | It is sound, but the liar can send nothing instead. Rule 5 covers both |
| Let go of one's own lock on a third's word, in place of rule 3 | A validator that has lost only `data/` is not faulty, so one liar's false denial would fork the chain within the fault model |
| Have the proposer pull from those who report the lock | Liars can report it too, and use up its wait |
| Precommit only once a third has said that it holds the rows | That is today's prevote under another name, with today's wait |

Rule 3 was not foreseen. We took the restored validator for the only one that could hold a lock without rows. But the record's second copy outlasts `data/`, and a lone lock then outlasts the only rows.

## The searches

All of these visited every state, and found nothing. The liar proposes round 0, and the network turns timely at any moment of that round. The search goes on from there until the round that must decide.
In a *quiet* search the liar then only shows proposers polkas, and honest messages arrive together. With *junk*, its first header in each round has invalid rows.

| Search | Faults besides the liar | States | Runs of the real code |
|---|---|---|---|
| `junk-rounds-1-liar-0-turns-00123` | It proposes round 1 too | 99,231 | 232,909 |
| `junk-rounds-1-liar-0-quiet` | | 17,603 | 56,190 |
| `trust-rounds-1-liar-0-quiet-losing-data` | Any validators restart without `data/`, any number of times | 45,434 | 145,523 |
| `trust-rounds-1-liar-0-rebooted-2-quiet` | One is restored at any moment, and no operator helps | 219,314 | 109,447 |
| `junk-rounds-1-liar-0-rebooted-2-quiet` | The same | 113,944 | 52,534 |
| `junk-rounds-1-liar-0-wiped-2-quiet` | One loses its disk or its rows, and is recovered | 62,732 | 105,129 |

They take about two minutes of one core together.
`-size long` adds searches with more rounds, other seats, a death, two restores, and a liar that stays active. Those have not been run to their end yet.

A restored validator may cost two more rounds in these searches, since it passes until its vouchers have finished a round. The liar never denies a polka or a round to it, which the fault model would count as a second fault.

The first version of the searches with a restore missed two planted bugs. It dropped an answer that changed only the wait's memory, so rows never came after the last answer. We saw that only because a planted bug left the count of states unchanged.

## Counter-examples

Each is a planted bug in `internal/lab/checker/testdata/planted`, and the checker prints its shortest trace.

| Wrong rule | Broken | How |
|---|---|---|
| A polka vouches for its rows | Validity | Junk gets prevotes on trust, and then a precommit |
| The precommit does not make the rows durable | Validity | The prevote no longer has |
| A block that is proposed again is not judged | Validity | The liar proposes its junk again, and gets a prevote that vouches for it |
| Every round prevotes on trust | Validity | A prevote of round 1 vouches for rows that its signer has not judged |
| The proposer does not judge a polka's rows | Progress | It proposes the liar's junk again, and wastes its round |
| A lone lock is not dealt | Progress | The draft's first fault: the proposer builds a fresh block, which the locked validator refuses |
| A block that is proposed again is not dealt | Progress | The liar gives the rows to the proposer alone |
| A lock's rows are only in `data/` | Progress | The lone lock outlasts them |
| A wait adopts the polka without its rows | Progress | The draft's second fault: the restored validator refuses every other block |
| A wait adopts it without judging the rows | Progress | The same, with junk |
| A wait adopts it, and does not keep the rows | Progress | The same, once they are dropped |
| A wait needs the rows, whatever the others answer | Progress | The liar never sends them |
| A wait ignores the polka, and counts the answer that shows it | Agreement | The block was decided with the forgotten precommit, and the validator ends up with no lock |
| A known polka on trust is left out of later answers | Agreement | An honest validator that is locked on it seems to have no lock |
| A recovery does not judge the rows of its bare lock | Progress | It locks on junk |

The checker also found a fault in our own rule. A validator lost its lock's rows, got them back from the liar during `barge recover`, and so left its lock as it was. The rows were then in memory only, and the lock outlasted them again. `keepReturnedRows` now keeps them.

## What remains true of the rule

- **After a reboot of nearly all machines, a validator that is locked alone must stay until its rows are fetched,** and not merely until it has answered. If it dies in between, the operator must run `barge resume` without it, as if it had never come back. No rule can avoid this: the others cannot tell it from a run in which they were put back after deciding the block with it. A liar gains nothing, since it could stay silent. The same holds for two validators that wait at once among four.
- A polka on trust of the next height cannot be judged before its parent is committed, so whoever shows it counts as silent until then. If every answer is needed, and every store that had the parent is lost, that needs the operator too. The product should close this, for example by ending the wait for the current height only, as at a charter's last height. It is not modelled.
- The checker has one height, four equal validators, and one unit of rows for each block. It assumes that dealt rows arrive within the wait for reports, and that the rows of any other polka can be pulled. It does not time anything.

## What the product would have to change

| Package | Change |
|---|---|
| `chain` | From version 3, allow one shard root for each row: `Extend` clears them today. Define which rows are on trust from the header alone, such as the last 4 MiB. A header with a document has no roots, since judging it takes the document |
| `validator`, the builder | Set the roots of round 0's layout, and only in round 0 |
| `validator/judge.go` | In round 0, say `Valid` once the header is, and all rows that are not on trust are judged and durable: the voter does not call `MakeDurable` for that prevote. Keep the date and the uptime before the prevote |
| | Implement `consensus.Examiner` for any header of the height, also one that is proposed again or only reported. It covers the skips, the count of signed blobs, and that each trusted row codes to its root. A false root would make the rows impossible to deal again. Remember each verdict for the height. If the store cannot tell, say no and remember nothing |
| | `refuseRevoked` depends on what a validator knows, so it cannot be part of that verdict. A validator that knows of a revocation which an order gave up must judge all rows before it prevotes |
| `validator`, `storage` | Implement `voter.RowKeeper`, load those rows at a start, keep them again if they were lost and have been pulled, and drop them at the commit. With a remote signer they must be kept on the signer's machine. This write is on the way to the precommit, and its cost is not measured |
| `validator/rounds.go`, `blobs` | Deal `Dealer.ToDeal` once in each round, and again on a new session. Accept a shard of round 0 from anybody, in any later round, if it fits a root in the header of a known polka. Relay each once. Keep the dealt rows while the polka is in `Needs`. The wait for reports must cover the shards' two hops |
| `validator/needs.go` | Pin `Handshake.Examined`. In round 0, count as holders the proposer and those who precommitted, and not those who prevoted |
| `validator/handshake.go` | Ask all who have shown `Handshake.Examined` for its rows at once, as a recovery does. Step the voter when they come |
| `validator/deadline.go`, the referee | A prevote no longer shows that its signer has the rows. End the wait for prevotes no sooner than that for the rows, and blame a proposer whose rows never came |
| `lab/sim`, `lab/adversary` | The witness judges rows at the precommit. Add the tactics: no rows, junk rows, a false root, rows to one validator, and rows to the next proposer alone. Combine them with restores, lost `data/` and remote signers |
| The manual | Step 2 of a round in `consensus.md`, the wait in `signing.md`, and departure 2 in `consensus/doc.go` |
