# Other engines' bugs

Before designing Barge we read how Tendermint-family engines split votes from proposal parts, and where that hurt them:
CometBFT (C), celestia-core (X), the older Tendermint (T), Malachite (M) and three chains built on it, Ultramarine (U),
Emerald (E) and Arc (A), and beacon-kit (B). These are the 30 bugs that we could have repeated. The numbers are those
of each project's issues, pull requests or advisories. We read the reports and did not reproduce them.

Tests are in `internal/lab/sim` unless a package is given. Every simulated run is also held to all the [promises](../docs/promises.md).

## Streams

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 1 | Finished streams stayed in memory (E 178) | Streams belong to their height, and go with it | `TestNoStreamOutlivesItsHeight`: after 10,000 heights no blob is held, and no stream but the current height's |
| 2 | Replayed old parts filled a proposer's quota, so its new stream was refused (A v0.7.2) | There is no quota. Each position has one slot, and other heights have none | `TestReplaysAndFloodsCostNoRound` |
| 3 | Validators in collusion pushed out the others' streams (A v0.7.0) | A round's slot is its proposer's alone, and the current blobs are pinned | The same; cache: `TestAFloodEvictsNothingThatIsPinned` |
| 4 | Parts were joined in the order of arrival (M 851) | A part's index is signed, and the sealed header alone gives the order | stream: `TestPartsKeepTheirOrderAndRoundsTheirWindow`; shard: `TestEnoughFragmentsInAnyOrderRebuildTheBlobs` |
| 5 | A true part under a false index took another's place (ASA-2025-002) | The signature or the Merkle path covers the index | `TestAPartUnderAnotherIndexBlocksNothing`; shard: `TestForgeriesAreRefused` |
| 6 | The proposal cached for a round hid the one that committed (X 1939) | A certificate brings its own header | `TestACertificateOverridesTheStreamOfItsRound` |
| 7 | A block proposed again carried the wrong proposer's signature, or could not be found (U, A v0.7.0) | The new proposer signs a new seal on the old header, and blobs are found by hash | `TestAPolkaThatOneValidatorSawIsProposedAgain` |

## From sync to voting

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 8 | A restart took its parent from a second store that lagged (U BUG-013) | There is one store, and its tip is the only anchor | store: `TestAPowerCutAtEveryWrite`; `TestAValidatorFarBehindResumesFromTheRightAnchor` |
| 9 | A node whose peers had all pruned past it thought itself caught up (X 3050) | Being behind is decided by certificates. The node rebases, or if it is an archive says why it waits | catchup: `TestCrossesExpiredHeightsByHeaders`, `TestAnArchiveSaysWhyItIsStuck` |
| 10 | A validator left sync early, proposed at an old height and crashed in a loop (Tenderdash 1413) | Sync never stops, so there is nothing to leave. A stream at an old height is signed under the same guard, and is ignored | `TestAStalledSyncOnItsOwnTurnDoesNotStrandAValidator` |
| 11 | Sync chased for ever a height that a peer had only claimed (ASA-2025-001) | A claim decides whom to ask, never whether we are behind | catchup: `TestABoasterDoesNotDelayTheNextHeight`, and the boasters in 13 |
| 12 | A reply with gaps, or a failed retry, left a range that nobody fetched (M 1541, 1413) | Whatever is neither held nor under way is asked for | catchup: `TestPeersThatSendFalsehoodsAreBanned`, `TestSurvivesLossReconnectionsAndLiveCommits` |
| 13 | Replies that arrived after the switch got honest peers dropped (C 5959) | A late reply is ignored | catchup: `TestDisappointingPeersCostBoundedTimeAndAreNotBanned` |
| 14 | Blocks grew past the size of a sync message (U) | The limits follow from the genesis. **We had this bug**; see [the journal](bugs.md) | catchup: `TestAReplyOfLargeBlocksFitsItsFrame`; wire: `TestTheDensestSyncRepliesAreAccepted` |

## Pruning and storage

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 15 | The pruner ran between a range check and the read (C 1323) | A failed read looks at the range again | store: `TestPruningBetweenTheCheckAndTheRead`, `TestReadsRaceThePruner` |
| 16 | A crash while pruning left metadata without its parts (X 2779) | The range moves durably before any file goes | store: `TestAPowerCutAtEveryWrite`, whose workload prunes after every step |
| 17 | Pruning took the certificates too, so nobody could join; the cure accepted blocks without blobs (U BUG-001) | Headers are kept for good, and only certified times prove that a block has expired | test: `TestANewNodeJoinsAnOldChainByHeadersAndIsKilledOnTheWay`; catchup: `TestAFalseClaimOfPruningIsNotBelieved` |
| 18 | Blobs of a failed commit were served, or a tip announced before it was stored (B 2988, M) | Reads go through the index, which a commit changes in one write | store: `TestAPowerCutAtEveryWrite`, which looks up every uncommitted blob after each cut |

## The log, and restarts

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 19 | A restarted proposer built its block anew, with another time (U BUG-014, M 897) | It sends again what its log holds | `TestARestartedProposerStreamsTheSameProposal` |
| 20 | Replay lost a proposal's value and led to conflicting votes (M 850, 864) | Nothing is replayed. The signer only moves forward, whatever it is asked | signer: `TestARestartAfterEachSignatureResendsTheSameAndSignsNothingElse`; `TestSeeds` compares every signature sent |
| 21 | A lock taken through a certificate was not logged (M 1445) | The lock and its precommit are one write, wherever the polka came from | `TestALockTakenThroughACertificateSurvivesAPowerCut` |
| 22 | A damaged length went unnoticed, and a torn tail hung the start (M 1127, 1434) | A torn tail is dropped. Damage before it forbids signing until a floor is set | wal: `TestTruncationAtEveryByte`, `TestAFlipOfEveryBit`; voter: `TestTheFloorIsTheLastHeightThatALostRecordCouldHaveSignedIn` |
| 23 | After sync the log lacked a height's end marker (T 740, M 1232) | The log has no markers; each entry names its position | `TestAValidatorFarBehindResumesFromTheRightAnchor`; test: `TestAValidatorFarBehindIsKilledTwiceAndThenNeeded` |
| 24 | Replay took hours to reach a high round (T 8679) | The log is rewritten as a summary, and the machine starts in its last round | signer: `TestTheRecordStaysSmallAndWholeThroughManyRounds` (10,000 rounds); consensus: `TestTranscripts/restart` |

## Hostile peers

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 25 | Unverified votes for the next height queued without limit (M) | A vote is verified before it is kept, and only a few rounds are kept | `TestForgedVotesGetTheirSenderBannedAndDisplaceNoRealOnes`; consensus: `TestAFloodOfRoundsTakesNoMemory` |
| 26 | Sizes chosen by a peer were believed (X 2885, ASA-2025-003) | Every number and list is bounded as it is decoded | wire: `FuzzDecode`, with a cap on allocation, and `TestMalformedFramesAreRefused` |
| 27 | One peer's full queue blocked sending to all (X 2813) | Sending never blocks, and peers take turns at being heard | p2p: `TestAFrozenPeerIsDroppedAndDelaysNobody`, `TestAFloodWaitsItsTurnInBoundedMemory` |
| 28 | Certificates could carry junk, or fields that nobody checked (M, CSA-2026-001) | Every signature must verify, and a certificate has no other field | chain: `TestNoByteOfAProofCanChange`, `TestCertificatesThatDoNotCommit` |

## Progress

| | What went wrong | In Barge | Tests |
|---|---|---|---|
| 29 | The algorithm assumes that all hear what one hears, which plain broadcast does not give; a lock could stay hidden (M 998, 956) | A validator that waits too long says what it holds and is sent the rest. **One broken link still cost us rounds**; see [the journal](bugs.md) | `TestTheChainGoesOnAfterEveryMessageWasLost`, `TestAPolkaThatOneValidatorSawIsProposedAgain`, `TestOneBrokenLinkCostsNoRound`; consensus: `TestTranscripts/equivocation` |
| 30 | A re-proposal without its polka stopped the timer; a commit in a later round only skipped to it (M 862, 1483) | Such a seal is malformed and never reaches the machine. A quorum of precommits decides in any round | stream: `TestAStatementMustCoverItsMessage`; consensus: `TestTranscripts/nil` and `/skip` |
