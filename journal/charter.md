# Charters that change while the chain runs

## The problem

At `b930fe78` the genesis was at once the chain's identity, its validators and its limits. Nobody could join or leave, a stolen key stayed one of the faults for ever, and the size of a block was fixed.
A review by type-checking counted 279 sites in 29 packages that use the set, 119 that ask for an index or a role, and 360 that read a limit.

## Look the charter up, or rebuild the replica

A lookup at every site would touch some 400 of them, and each argument about a start would have to be made for two sets. So a replica has one charter, and package `handover` builds a new one at a boundary.
That takes the path of a restart, which the simulator already attacks, and no index, answer or reputation can cross. Only what verifies history looks a charter up.

The history lives in `chain.Genesis`, which was immutable before. A separate type would have changed the signature of everything that verifies a block, also in package `client`. The price is that two nodes in one process need `Genesis.Copy`.

**Which charter does a node take that is behind?** The first idea was that of its own next height, with a rebuild at each boundary on the way. It would then be under another charter than all its peers for the whole catch-up,
and the follower's search, shared sync and posts all assume otherwise. It now jumps to the latest charter that is known to have begun, and only syncs until its store is there, as it does while it rebuilds its index.

## Where approvals are kept

| Option | Why not |
|---|---|
| State that validators agree on | It would have to be synced past the retention, and be named by headers |
| Gossip | New messages, and "on record" would mean one node's disk |
| **Notes in blocks, and an announcement that repeats them** | Chosen |

Validators judge only the announcement, which needs nothing but the charter, the registries and the last headers. So they need not agree on the notes, and a liar's junk note harms nobody.
A node that jumps over a note's block lacks it, so each approval is posted together with all earlier ones.

Notes take the registry's path, with the first place in a block. A liar could have held that place for ever with new signatures of its own, and so kept its removal out. Honest nodes therefore take a note only if it is news, and one validator can make only so much: one waiting rotation, one unsigned proposal, one approval for each open proposal.

A proposal lists the members that stay without keys, so a rotation is not undone by it. An approval counts under any key that the member has had since the proposal, so a rotation does not void it.

## Sessions across a boundary

Closing all sessions would have been simplest, but costs 7,140 handshakes among 120 validators at the worst moment. Instead a peer states its charter, and each side treats a change as a new session: whatever was dropped meanwhile is sent again by the code for reconnecting.

- The statement overtakes bulk that was sent before it. A marker in each lane would be exact, but depends on how many lanes there are. Nobody is banned in a charter's first 64 heights instead; what is wrong is still dropped, and budgets still hold.
- The first version sent the statement once. The simulator loses and reorders messages within a session, so it now has a version and is repeated until confirmed.
- A stale node's limits could be too small for a new certificate, and the session would end before it had learned why. So a peer that lacks our charter is sent nothing but charters.
- A chain that has never changed sends none of this.

## A blank record at a boundary

Every member of a wholly new set has a blank signing record, which looks like a lost disk, and an unproved start waits for all. So a member of a pending charter asks for a testimony. If that shows the chain below the boundary, no earlier run can have signed under the charter.

## Eras

Package `client` believed any era that a quorum had signed, and preferred it to a greater height. Retired keys could so have overruled the live chain. It now needs the operator's signed order, or to be told the era.
Believing the newest charter's quorum would have kept unsigned orders working, but a client cannot know that its charter is the newest, and the false era would stay after it had learned better.

## What was left out

- **Lowering the retention.** Blocks must expire in order, so a new block would have to outlast its own window by a rule that depends on the last block of each earlier charter, in the store, in sync's proof of expiry and in the API. Raising needs none of that.
- **BLS keys** came [later](attestations.md).
- **Neighbouring wire protocols.** There is only one so far, so nodes still demand the same. A charter can name a version, and a node that lacks it stops there. The next release can roll if it speaks this protocol until a charter has its version. No test runs two builds yet.
- After two orders, an empty node can be given the link of a charter that the first one voided. It then stands still, and answers nothing wrong, until its `charters/` folders are replaced by a checkpoint.

## What the tests found

The first simulation of 18 seeds passed but for two mistakes of the harness. Raising the retention broke "expired after the window" in 3 of 3 seeds: the store applied the newest retention to old blocks, and served them too long.
When the store began to prune whole headers, the check of a newcomer's signed block failed on a short retention; it reads briefs now.

Real processes found what no seed had. A session was begun anew for the replica at a peer's first statement of its charter, which a follower takes for a failed peer. It hung up, dialed again, and on loopback never lasted until the charters came.
The simulator's slower links had let them through. The replica is now told of a session only once it may use it. Seed 2147483669 then showed that a revoked follower kept such a session, so the registry now applies to those too.
They also showed a gap of 1.25 s at each boundary, with four blocks a second: a starting validator listens for followers for a second. One that has shown its charter to be new no longer does. The gaps were then 95 ms for a wholly new set and 301 ms for new limits (four validators on four cores, one run).
