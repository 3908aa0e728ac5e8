# Signing across a change of the charter

## The problem

At a boundary a node builds a new replica, as after a restart. But every rule for a start assumed one set of validators, and a restart is slow on purpose: it passes in round 0, and skips a span of rounds if a third starts together.
A newcomer has no mark either, so a wholly new set would have waited for every one of its members, or for the operator.

## The record

It keeps its positions, floor, loss and era, and drops all that goes by index. It names the new charter only with its first write there.
To write at once was the first plan. But a validator that alone had seen the last commit, and then lost its store, could not have helped to decide that block again.

## Which starts are fresh

| Option | Verdict |
|---|---|
| Whoever commits the last block counts as proved | So does a restored machine that syncs through the boundary |
| A mark from the making of the key | A reboot between that and the boundary loses it |
| **A quorum's fresh word that the charter had not begun** | Chosen. It shows that no earlier run has signed under it, whatever the disk says |

Such a replica needs no fence and no lapse, so it votes in round 0. Without the word it starts as after a restart.

## What the old members cannot say

They may stop one block short of their own last commit while the new set runs on. Two rules rested on their word.

- **The floor.** We first meant to put off a final floor until the validator was near enough to know of any pending charter. That would have cost every lost record more heights. Instead, a floor that reaches the next charter is opened again on crossing. Until then it forbids everything anyway.
- **The mark.** A wait that ends at the last height proves only the old charter. So it writes no mark, and the next replica waits again.

`TestEveryCrossing` plays 4,336 orders of a restored validator's commits, handshakes and restart, and catches the removal of either rule. The search of a charter's first height, with restarts and a liar, has 484,000 states and found nothing.

## Keys

A genesis has one key for both uses. If the first rotation left it as the network key, a quorum of the first voting keys would stay on the nodes for good. So that rotation replaces both.
Every session names a node by its network key, so the node opens its sessions anew. At first it [closed its API too](bugs/a-first-rotation-closed-the-api.md). That happens once in most validators' lives. A key is never reused from an earlier attempt, since a thief may have had the home in between.

A knock needs the acceptor's key, so a node that was away while all its contacts rotated could reach nobody. To keep answering to the old key would keep that key, and to take whatever key answers at the address would let a stranger in. So the old key signs the new one, and the refusal of the knock carries that.

Four real validators that all rotated at once went on, two in the first batch and two 1,024 heights later. On a machine with no folder for a mark, that new start counts as a reboot.

We left the genesis without a separate voting key, since one rotation gives the same. No BLS key is made yet, as nothing uses one.
