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

## Lowering the retention

Blocks expire in order, so a block with a short retention waits for all earlier ones with a longer one. We first left this out, since the rule seemed to need the last header of each earlier charter, in the store, in sync and in the API.
But the announcement bounds that header's uptime, and everybody has it. So the rule is one loop in `Genesis.WindowLeftBy`, and holds blocks for at most 128 intervals too long.

The store's label held the larger of the retention and `storage.keep`, so a lower retention would have looked like a changed setting and refused the start. It now holds the setting alone.
Package `client` compared the ends of two receipts' windows to tell a payload's age, which any change of the retention between them falsified. It compares their blocks' dates.

## Versions

A header has its charter's version, and a release lets in the protocols next to its own. The test builds the next release from the same source with one constant raised, so the released binary has no switch. That changes each header's bytes and the handshake, but no other rule: there is none yet.

An old node used to stop at the charter's first height. One that was behind would never have got there, since it cannot decode its peers' commits or any later link. Now a list of links ends at one that raises the version, and a node stops when it learns that one. A live node loses 64 heights of service by that.

## A new operator's key

It signs a recent block, as every new key does. A validator's node renews that word every 32 heights, but an operator's key is offline while people take days to approve. So its word lasts for a window.
It signs a block and not the proposal, so the proposer needs no private key of another's.

## Contacts that need no ticket

A stale node must be able to get the charters from any contact, whatever keys have changed.
Suppose a follower's only contact is another follower, and the operator's key is replaced and all tickets are issued anew while it is away. Without that rule it would refuse the only node that can tell it so. The contact must still prove the key that the configuration names.
At first it got a whole session. Now [only charters pass](bugs/a-contact-gets-in-without-a-ticket.md).

## What a boundary costs

`barge bench --validators 40 --followers 50 --rate 0.3 --block-interval 400ms --replace-validators 40`, with all 90 nodes on four cores of a busy machine, and a profile of each over the boundary. Each row is one run.

| | Gap, s | Handshakes, s of CPU | Checking the agenda, s of CPU |
|---|---|---|---|
| At first | 2.4 | 1.85 | 0.46 |
| A stale proposal is dropped before its signatures are checked, and [contacts follow the charter](bugs/contacts-did-not-follow-the-charter.md) | 1.6 | 0.67 | Not among the 40 largest |

Building the replicas took 3 ms each. We had guessed that it was most of the cost, and that the newcomers still listened for followers for a second. Neither was so.
`BenchmarkAWhollyNewSet` has a node's steps for 120 newcomers: 4 ms for each note, 18 to 24 ms to judge the announcement, and 27 to 40 ms to review the agenda, once in 64 heights.

A fifth of Harbor's load showed that [blocks stayed slow after a boundary](bugs/blocks-were-slow-after-a-boundary.md). These are small posts in the 6 s after each of two changes, in one run each, on two cores of a very busy machine with a RAM disk:
`barge bench --traffic harbor --load 6 --wan --signed --validators 5 --followers 5 --retention 10s --replace-validators 2,5 --duration 80s --seed 1`.

| | Mean wait, s | Longest wait, s | Longest gap, s |
|---|---|---|---|
| Each replica starts its own stopwatch | 0.89, 1.02 | 1.52, 1.73 | 0.97 |
| The process keeps one | 0.68, 0.62 | 1.24, 1.11 | 0.94 |

At Tidewater's load, with 15 validators and 25 followers in five regions, replacing 5 and then 15 gave a longest gap of 1.07 s, in one run before both fixes. An idle eager chain has gaps of a second anyway.
A run of 520 nodes with `--wan` never began: the emulator needs more than the machine's 20,000 open files. Harbor's full load and `--signers` at that size are not measured.

### 520 nodes on 170 machines

One run at Tidewater's load replaced 40 validators, and then all 120. The longest gaps were 1.27 s and **3.12 s, which misses the 2 s**. Every post was saved.
In the three new validators' logs that we read, the first turn of the loop came 0.4 to 0.6 s after the boundary, and they voted from 1.3 s on. Round 0 then failed, and we do not know why.

| Posts that were due | Count | Mean wait, s | Longest, s |
|---|---|---|---|
| While 40 newcomers showed their readiness | 72 | 0.95 | 2.9 |
| While that charter was pending | 70 | 0.64 | 1.1 |
| Around its boundary | 34 | 1.16 | 2.2 |
| While 120 showed their readiness | 242 | **2.54** | **9.1** |
| While that charter was pending | 94 | 0.71 | 1.4 |
| Around its boundary | 27 | 1.21 | 2.9 |
| Afterwards | 77 | 0.90 | 1.5 |

So the long waits come before the announcement, and not from the followers' standbys. They were spent waiting to be fetched. All newcomers post their notes at once, a block carries one, and each proposer asks for all of them before any post. That cause is read from the code, and no run has confirmed it.

### Readiness without a note each

| Option | Verdict |
|---|---|
| Newcomers post one after another | Proposers fetch one note and not 120. But each still takes a slot: 2.5 a second beside Tidewater's 3, of 6. At one a second the change takes two minutes |
| A note weighs nothing | It changes which blocks are valid, and a liar's notes would be free |
| A proposer fetches all the notes and merges them | 120 notes of 23 kB, and half a second of checks, in one turn |
| **A newcomer sends its readiness to the validators, and a proposer posts what it has heard** | Chosen, and the only one built. It takes one more kind of message |

Two newcomers send at each height, since a proof of possession costs every node 2 ms on its loop. A note follows every four heights. The notes stay, so that any node can say who is missing.
In `TestAWhollyNewSetTakesFewSlotsAndLeavesNoLongGap -turnover 30`, seeds 1 to 3, the whole change took 8, 7 and 8 documents, where it needed 32. The longest gaps were 1.11, 1.25 and 1.25 s, and the p99 of the waits 1.75, 1.78 and 1.41 s.
There the new validators enter their first round 0.3 s after the last commit, which is one round trip for their questions, and no round is lost. So the simulator does not explain the lost round above.

A new replica also read its last 2,000 headers again, to find the shares' buckets. It now takes them from its predecessor.

### 520 nodes on one machine

`barge bench --signed --validators 120 --followers 400 --retention 20s --replace-validators 40,120 --duration 115s --drain 8s --seed 1`, on 32 cores and a RAM disk, without `--wan`, in turn. Each run had 397 posts.
The later commit also has other savings of CPU, so this is not the gain of those two changes alone.

| Commit | Longest gap, s | At a follower, s | Wait p50, s | Longest wait, s | Unsaved |
|---|---|---|---|---|---|
| `0afe5bef` | 2.03, 2.24 | 2.80, 2.61 | 1.83, 2.12 | | 24, 31 |
| `6b2f6f6e` | **2.15**, 1.44, 1.10 | 2.86, 2.62, 1.86 | 0.62, 0.58, 0.59 | 2.65, 2.07, 2.55 | 0, 0, 0 |

The runs were too short. `0afe5bef` never reached the second boundary, and one more run of it was cut off before its report. The last run of `6b2f6f6e` reached it 0.6 s after the load had ended, so its 1.10 s covers only the first change.
So one of two runs misses the 2 s for a wholly new set. No round was lost at a boundary. The new validator whose log we read in that run voted 1.8 s after it, and the one in the other 1.1 s.

**One 503 is unexplained.** Under the race detector, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts` once had its follower say that it was cut off, at about the boundary. Its log of that time was not kept, and two more runs did not show it.
Our guess is that it knew no new validator's address yet, since those 64 heights take only seconds there. The test still fails if that happens.

## The rules, and the test of each

| Rule | Tests |
|---|---|
| A charter is validated before the prevote | `TestALiarAnnouncesNoCharterOfItsOwn` |
| Every new key has signed a recent block. Newcomers and those lately heard are a quorum. A duplicate member, an unsynced newcomer and a bad parameter are refused | `TestWhatACharterMayBe`, `TestNoCharterIsAnnouncedForANewcomerThatIsDown` |
| Approvals name the genesis, the era and the last approved charter. Rotations neither void them nor are undone, and delay them by 64 heights at most | `TestWhatACharterMayBe`, `TestRotationsNeitherVoidApprovalsNorAreUndoneByThem` |
| Charters and registries fit each other, in force or pending | `TestWhatACharterMayBe`, `TestAChangeMustFitThePendingCharterToo` |
| A new operator voids no registry, and tickets only if the charter says so | `TestValidatorsAloneReplaceOnlyTheOperatorsKey` |
| A block keeps its own retention, at least the retry window, and blocks expire in order | `TestBlocksKeepTheirOwnRetentionAndExpireInOrder`, `TestALowerRetentionCostsNoEarlierBlobItsWindow` |
| An unknown version stops a node, which names the release | `TestANodeStopsBeforeAVersionThatItDoesNotKnow`, `TestANetworkRollsToTheNextVersionUnderLoad` |
| One charter for each height and replica; nothing that goes by index crosses | `TestSeedsThatChangeTheCharter`, `TestSeedsWithHardFaultsAtABoundary` |
| A first header lists everybody, and has no commit of its parent to blame anybody by | `TestARetiredQuorumSignsNothingThatCounts` |
| A new replica asks its own quorum, and needs no operator; a wholly new set | `TestANewSetBeginsWithOnlyAQuorumUp`, `TestEveryCrossing` |
| The floor, a loss and the era outlive a change; a floor is final only by its own charter | `TestEveryCrossing` |
| A record of a later charter signs nothing; a retired key signs nothing beyond its last height | `TestARetiredKeySignsNothingBeyondItsLastHeight` |
| The signer serves one node, and hands it the lock | `TestASignerServesOneNodeAtATimeAndNoStranger`, `TestTheNextNodeIsHandedTheLockAndTheLastIsMute` |
| It refuses a jump and a low head, and `recover` lowers no position; one without its record gets the floor | `TestASignerRefusesWhatANodeThatWasTakenOverAsks`, `TestNoRequestsMakeASignerSignTwice`, `TestSeedsWithSigners` |
| Spreading ahead never reaches across a boundary | `TestNothingIsSpreadAheadForAHeightOfAnotherCharter` |
| A testimony needs the charter of the next height, and each head names its charter | `TestARetiredQuorumSignsNothingThatCounts`, `TestARetiredQuorumsTestimonyIsNotBelieved` |
| An unknown charter is fetched and bans nobody; a claim holds nobody back | `TestAClaimHoldsNobodyBackAndAnUnknownCharterBansNobody`, `TestAVoteThatOvertakesItsSendersCharterBansNobody` |
| A stale node gets the charters from any contact | `TestANodeTenChartersBehindCatchesUp`, `TestAnEmptyNodeFindsAContactThatHasReplacedItsNetworkKey`, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts` |
| The newest charter is stored, and only an order takes it back | `TestEitherFolderIsEnoughAndRepairsTheOther`, `TestAClientKeepsItsNewestCharterForItsNextRun`, `TestOnlyAnOrderTakesACharterBack` |
| An era needs its order, which voids the charters above it; a retired quorum invents none | `TestAnEraIsBelievedOnlyWithItsOrder`, `TestAnOrderVoidsTheChartersAboveItsLastBlock` |
| A retired key is erased a window later, and no order goes back further | `TestAKeyIsErasedAWindowAfterItWasRetired`, `TestACharterExpiresNoSoonerThanItsLastBlock`, `TestNoOrderReturnsToACharterThatHasExpired` |
| A rival stops a node only within its charter's window | `TestARivalOfRetiredKeysStopsANodeOnlyWithinTheirWindow` |
| Validators that all move find each other | `TestValidatorsThatAllMoveOneAfterAnotherFindEachOther` |
| The newer copy of a key stops, by that key's own signature | `TestTheNewerOfTwoCopiesOfAValidatorStopsAndSaysWhy`, `TestOnlyTheKeysOwnFreshSignatureStopsANode` |
| A crash, an old disk and an empty one at each height near a boundary | `TestAQuorumThatLosesItsPowerAtEachHeightNearABoundary`, `TestAValidatorThatLosesItsDiskAtEachHeightNearABoundary` |
| The API and its waiting posts outlast a new role or key | `TestAValidatorRotatesBothItsKeysWhileItRuns`, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts` |

## What was left out

- After two orders, an empty node can be given the link of a charter that the first one voided. It then stands still, and answers nothing wrong, until its `charters/` folders are replaced by a checkpoint.

## What the tests found

The first simulation of 18 seeds passed but for two mistakes of the harness. Raising the retention broke "expired after the window" in 3 of 3 seeds: the store applied the newest retention to old blocks, and served them too long.
When the store began to prune whole headers, the check of a newcomer's signed block failed on a short retention; it reads briefs now.

Real processes found what no seed had. A session was begun anew for the replica at a peer's first statement of its charter, which a follower takes for a failed peer. It hung up, dialed again, and on loopback never lasted until the charters came.
The simulator's slower links had let them through. The replica is now told of a session only once it may use it. Seed 2147483669 then showed that a revoked follower kept such a session, so the registry now applies to those too.
They also showed a gap of 1.25 s at each boundary, with four blocks a second: a starting validator listens for followers for a second. One that has shown its charter to be new no longer does. The gaps were then 95 ms for a wholly new set and 301 ms for new limits (four validators on four cores, one run).
