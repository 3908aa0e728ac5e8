# Prevote on the header

2027-01-10. The rule is in packages `consensus` and `voter`, each in `trust.go`, and only the model checker runs it. A header turns it on by having shard roots, and no such header is valid yet.

## The problem

A prevote waits for the last rows' two hops, and then the votes take two more. A draft in the simulator let the prevotes overlap the rows. It gained most of all that was tried, and had two faults:

1. A lying proposer could give the rows to one honest validator, which then locked alone. The next proposer had to find it among signers who had nothing.
2. A restored validator adopted a polka whose rows no honest node had, and the chain stalled. That was the draft's seed 287.

Both have one cause. A polka used to prove that a third of the power, all honest, had judged the rows and had them on disk.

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

They are part of `make test`, and take about two minutes of one core together.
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

## What the product must change

| Package | Change |
|---|---|
| `chain` | From version 3, allow one shard root for each row: `Extend` clears them today. Define which rows are on trust from the header alone, such as the last MiB. A header with a document has no roots, since judging it takes the document |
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
