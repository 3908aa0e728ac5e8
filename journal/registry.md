# The registry

2027-01-05. Who may write to a namespace, and how does every node agree on that at every height?

## The problem

An independent review showed that any follower could post into any rollup's namespace, that taking turns by namespace is no defence when names are free, and that
a ticket could not be taken back. All three need one fact that every node shares: who owns which name, with what share, and who is out.

Validators refuse a block because of that fact. So two honest validators must never differ about it at one height, and none may ever be without it for long.
Blobs are pruned after 18 days, a node can skip expired heights, and the index can be lost. The registry has to outlast all of that.

## What was chosen

The rules are in [protocol.md](../docs/registry.md). These are the decisions behind them. None of the rejected options was built: each failed on a
case that could be stated, and none was a matter of speed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does it live? | On the chain, replaced whole | A file on each node changes at 520 different moments, so validators would disagree about a block. A log of edits has to be kept and replayed from the genesis for ever |
| What does a header say? | The hash in force, and a pending one with its countdown: 33 bytes, or 65 | With only the hash in force, a node that rebases onto a block just after a change would have to search the headers below it for that change, and `ValidateHeader` could not judge a header from its parent alone. Now the node keeps no record of its own that a crash could leave out of step |
| When does a change act? | Three heights after its block | At the next height, the upper of a node's two open heights would have no known registry until the lower is decided |
| How many are pending? | One | With a queue, each change would be judged against a registry that is not in force. The price is at most one change in three blocks |
| Which sequence numbers pass? | Exactly the next | With "any higher", two commands that both start from number 4 could commit 5 and 6, and the second would silently undo the first |
| Where are the bytes kept? | One file for each, named by its hash, written before its block | In the index they would be lost with it. In a segment they would pin 128 MiB, and need an exception in pruning. Committing the registry again before it expires would need a slot and a live chain |
| How does a node get bytes that it never saw? | It asks any peer by hash, with the messages that pull a blob | Sending them with the block that a node rebases onto covers a rebase, but not a damaged file |
| What does a node do meanwhile? | It commits, but takes no post and casts no vote | If committing waited too, a node that rebased onto an old block would wait for a registry that its peers have replaced |

`chain.Succession` and the store's documents know nothing of the registry's content, so a second document can travel and be kept in the same way.

## The commons

The shares and the commons must add up to no more than the chain's rate. A number alone could not express what is needed. If a new test network gave the
commons all 6 blobs a second, the first `barge namespace set` would be refused. If it gave it none, "open with nothing reserved" and "closed" would be the same value.
So the commons is `closed`, or has a fixed rate, or is `open`, which means that it has whatever no namespace has reserved. Forty namespaces with 0.1375 each leave an open commons 0.5.
Rates are whole millionths, because that share has no exact form in thousandths, nor in binary floating point.

## The operator's signature is not enough for the operator

The command edits the registry that a node shows it. The obvious check, that the operator has signed that registry, has a hole. When two commands race, both sign a number 5, and
one of those is never committed. A lying node could show that one to a later command, whose number 6 would then be valid and would drop the winner's change. So the client
accepts only a registry that a certified header names. A node can still show an old one, but the edit of that is refused as stale.

## A whole registry from a file

Registering forty rollups took forty commands of four seconds each, since one change is pending at a time, and a genesis could be given none. The chain already replaces the registry whole,
so `barge namespace apply` needed no change to the protocol. These were the choices. Only the chosen ones were built.

- **The file is the listing,** and not a format of its own, so an operator can start from what is in force, and go back to a saved one. The listing's `sequence` is ignored.
  Refusing a file with an old one would guard against undoing somebody's `set`, but a file under version control would then be stale after its own first use. The dry run and the printed difference guard instead.
- **Revocations only grow.** If the file replaced them too, going back to last week's listing would let a revoked follower in again.
- **Reading is strict,** because what the file lacks is removed. Go's `encoding/json` takes the last of two fields with one name, and matches names in any case, so a bad merge could have dropped namespaces
  without a word. The file is read with `go-json-experiment/json`, the draft of that package's next version, which refuses both and says where.
- **A file that changes nothing makes no new registry,** so it can be applied on every deployment. That holds only while no change is pending: one that had timed out could otherwise come into force just after the command had said that all was as the file says.

## How it is checked

A quarter of the simulator's seeds have an operator who sends changes to any node, based on whatever that node has in force, so that many race and lose. Every lying validator
in them proposes and offers forged, replayed, out-of-sequence and oversubscribed registries, and lying followers get revoked. The checker works out each height's registry from the blocks,
with its own copy of the delay, and compares it with the headers and with what each node goes by.

A node had to fetch a registry in only 2 of the first 400 seeds, since that takes a rebase past a change with no later one. So scripts cover each way of losing it, a blackout at each height
of a pending change, and a rebase onto each of the blocks around one. Six planted bugs are caught: a node that acts one height late, a header that acts one early, an unchecked proposal,
a replay, no fetch, and a revoked session that stays open.

In 2,000 seeds none failed. An earlier run of as many counted 2,557 changes that lost a race, and 62 runs with a revoked follower. Two runs of `barge chaos` with 7 validators put 9 changes in force
amid 87 faults, and lost none.

Three older tests failed when the first registry changed the hash of the test genesis, and with it the order of proposers. Two scripted forks worked only if a liar happened to propose next, and now wait
for that. In a test of the adversary's moves, the liar's seal came after the validators had left its round, so that one move had been reached only by luck. The liar now opens its round first.

## What is left

- A node knows only the revocations of the registry that it has reached. One with an empty disk, or that is rebuilding its index, admits a revoked follower until it has caught up.
- A change that timed out stays valid until some other change takes its number. Whoever has seen it can still commit it.
- If every node lost the file at once, the chain would stall until one is given a copy. A node does not look for the bytes in the block that carried them.
- `barge chaos` revokes only keys that no node has. A running follower is revoked in the simulator and in `test/testdata/registry.txt`, not amid the faults of real processes.
