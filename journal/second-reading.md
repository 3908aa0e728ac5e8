# Are the tests that changed since `7d367a10` as strict as before?

2027-01-08

This is a model-written reading, by a model that wrote none of the changes. It covers each changed or removed line of the tests, the simulator, the adversary and the black box from `7d367a10` to `233b9087`.
That includes every section of [changed-tests.md](changed-tests.md) that awaited a second reader. Nothing was run.

**Each change is as strict as before, or states a changed rule as exactly, except those in the first table.**

## Weaker

| Test | How | What would mend it |
|---|---|---|
| `TestALyingProposerOfAWideChainCostsNoRoundButItsOwn`, marked `Sometimes` for bug 841 (no row) | Its symptom, "1 of them lost", is in the summary that each game logs. Once one game has lost a round, the mark excuses all else in both games: a broken safety rule, a halt, unsaved posts, or a lost round at every height. It also passes if the bug does not show. The test is new, and had no mark from `abc743d0` to `1002c9ae` | Play `two-streams` unmarked, and check the other game unmarked for all but its one lost round |
| The simulator's payloads | The client of a marked manifest gives up after 10 s and tries any node. So for three payloads in four, a node that never answers a manifest no longer fails the run. The payload must still be saved | Keep one attempt waiting in the calm |
| `TestLiarsAndOneValidatorThatMissedARoundSendNoFollowersClientAway` (bug 446) | The old test was wrong: liars on a stopped chain can sign the same seven heads. But in the new one the last three answer at the same virtual instant, before the follower has heard the first seven. No test has them late, or the follower's status read in between | Delay them by a crossing or more, and read the status at each step |
| `TestPiecesGoToTheOthersOnceFourBlocksHavePassedThemOver` | Stricter on the delay. With quick blocks, one withheld post had to get its standby blamed after 2.6 s. Now only repeated ones must, within 4 s | Accepted: the pieces have gone to the others by then |
| `TestABurstWithinAShareIsNotRefusedHoweverFullThePoolsAre` | As [already found](changed-tests.md): one refusal in an empty pool, where it had 32 in a full one | Refuse what the full pool hands over, until the burst has had its turn |
| The three tests of a silent possible archive in `client`, and the box's C3 | As already found: they accept an error that names the silent node, where they wanted the blob or "expired" | It follows the narrowed promise of bug 161 |
| `TestOnlySoManyRepairsAreUnderWayAndEachIsSoonAskedOfTheNextPeer` | Its first run has two blocks, not nine, so it no longer shows that a long run gets one request at a time | A case with a long run |
| `TestAFollowerIsBusyForAWhile…`, `TestAWorkerChecksManySignatures…` (no rows) | The load that must not count as busy is a blob each 27 ms, not 25. The second plan comes after 20 ms, not 6 | Accepted: both follow merged durations, and neither is a promise |

### What became of those

| Test | Now |
|---|---|
| The lying proposer of a wide chain | Bug 841 is fixed. Both games and ten more seeds run with no mark |
| The simulator's payloads | In the calm the client waits for a manifest that is saved, or whose pieces are all in the retry window. 600 seeds pass. With one node made never to answer a manifest, 2 of 100 fail. A first version also waited once the pieces had left the window, and so failed five seeds wrongly |
| The liars and one validator | The last three answers come 250 ms late, and the status is read at each step. It passes |
| The burst within a share | The full pool's burst is refused at least 32 times. It passes. The pool hands over only its first posts, so those are refused again after each block |
| The silent possible archive | Bug 161 is open again, with a test that wants "expired". The box still accepts the error that names the node |
| The long run of repairs | The rule has changed: each peer gets one request, and four are under way at most. A new test pins that |
| The box's V1 | It demands every block's attestation |

## Read closely, and as strict

| Test | Verdict |
|---|---|
| `TestAnArchiveThatJumpsWhileItsTwinIsDownDeniesAndLosesNoBlock` | Its scenario changed, but the old one is now in `TestAnArchiveWhoseTwinIsDownCatchesUpWithinAMinute`, with the same checks that the search goes on and every block comes. Only the wait for a twin that never connected is gone, and that was bug 449. A new test keeps the rest of that bug open |
| The other tests of `catchup` | No limit of a whole sync rose, and one fell. The checks of the bench went with it. No script has a region of over nine validators, where the last turn for a shared block now differs |
| The tactic "withheld pieces" | It came and went after `7d367a10`, so `TestSeeds` has lost nothing since then. "Withheld blobs" holds back the same message and more. Its scripted test keeps the same lie and limit, and a second one was added |
| `TestPostsAreRefusedBeforeTheDisksFill` | The test was wrong to assume that room never grows. The 4 MiB now bind when the node decides, the floor of 1 MiB and the 503 are unchanged, and the metric is newly checked against the volume. The wider margin in `isLow`, of the same commit, has no test of its own |
| The simulator's `wait_ended` | The exception is again one process at one height, and the event comes from the branch that would have sent `proved`. The weaker version that changed-tests.md names is gone |
| The adversary's count of liars' turns | It follows the rota that the liars' own headers shape, so it cannot see turns won that way. `TestLiarsThatMakeOthersSlowGainNoTurn` is for those |
| `TestANodeStopsBeforeAVersionThatItDoesNotKnow` | It now has a node that is behind. The one at the tip is in `TestANetworkRollsToTheNextVersionUnderLoad` |
| `TestPayloadsThatWaitKeepNoOtherSenderOut` | The same checks at half the memory |
| The black box's certificates, limits and votes | Stricter: each goes by the charter that the box meant, with its keys and powers |
| The box's G1 | A rotation since the last announcement waives the quorum of approvals, as the rule does. What such a charter holds is checked only by reads of `/v1/charter` |
| The box's phases `signers` and `charter` (no row) | The same faults, but never at a keeper, so old seeds draw other victims |
| The box's V1 (new) | It verifies each attestation that is served. It demands one only at four heights of two boundaries: elsewhere a 503 always passes, which is less than "every block" |

## From `0afe5bef` to 1.0

A model that wrote none of the product read each changed or removed line of the tests, the lab and the Makefile, up to `57314f05`. **Each change is as strict as before, or stricter, except as the table says.** Most follow a type that was split, or move repeated steps into a helper unchanged.

| Test | Verdict |
|---|---|
| `TestABatchPosterCannotMakeADisputeThatNobodyCanSettle` | **It follows a weaker promise.** From the scope's first batch on it wants a true pointer called invalid, where it wanted the bytes. That is now [bug 1010](bugs/a-poster-without-the-scope-has-its-batches-skipped.md) |
| `TestAHeaderNeedsAWritersValidAndUnusedSignatureForEachBlob` | It no longer checks that a skipped blob has no author. It gains the case of two signatures |
| `TestAHeaderCountsAThrottledValidatorAsHeardOnlyIfItHasSignedTheCommit`, `TestAKeyIsErasedAWindowAfterItWasRetired`, `TestANamespaceIsListedNewestFirstAndOldBlocksHaveExpired` | Each states a changed rule as exactly |
| The simulator's bound on work | It was raised after seed 5004447 had gone 1.3% over it. That was taken back, and the seed is open bug 1065 |
| The calm of `TestSeeds` | It excuses an unsaved payload only where the pieces fill a block, and the retry window is no longer than those blocks take. The old demand was wrong there. The estimate of that time is generous, so a few such seeds could have met it |
| The simulator's check of a failed write | As strict: it excuses only a block that was durable before the write failed |
| `TestARegionReturnsOverLossyLinks` | It fails its 9 s, and is marked as open bug 1162. The mark excuses only that limit, up to 15 s, and all others still bind. It is a regression that is admitted, and not fixed |
| `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts` | The old test was wrong to want no 503 from a node that was syncing. The posts still begin before the announcement |
| `TestAnIngressGivesLessAfterATurnHasLeftOutWhatItAskedFor` | The same checks, for pieces that have waited a second. New pieces follow a changed rule, which has its own test |
| The simulator's check of a lock that was left | The same: it passes over only rounds with no honest prevote, where liars alone are no quorum |

## The second reader's own changes

This section is model-written, by a model that wrote none of these tests. It compared each with its state at `0afe5bef`, and the tests of the pool, the replica and the repairs also with their earlier versions. It did not run the black box.

| Test | Verdict |
|---|---|
| The simulator's payloads | Stricter than at `0afe5bef`, and the check of a manifest's pieces is unchanged. A client still gives up during faults, or once the pieces have left the retry window |
| `TestABurstWithinAShareIsNotRefusedHoweverFullThePoolsAre` | Stricter than at `0afe5bef`, and it fails without the rule that keeps a post with a token. **Narrower than its first version:** two of the burst's 16 posts are refused 28 times each, where that wanted 32 hand-overs at once |
| `TestLiarsAndOneValidatorThatMissedARoundSendNoFollowersClientAway` | Stricter: the same 7 s, with three late answers and the status read at each step |
| `TestALongRunOfDamageGetsOneRequestForEachPeerAndFourInAll` | New, and exact. It pins the present rule, and not the earlier one of one request at a time |
| `TestTheTimeOfAStartIsNoSilenceOfThePeers` | Stricter: it also wants the refusal after 4 s |
| The box's P5 and L1 | **Weaker, and mended.** They pass over the namespace of the phase `celestia`. That was `delta`, where `forks.go` also posts a payload, so that payload's manifest went unchecked. The phase now has a namespace of its own |
| The box's phase `turnover` | The same checks. The leaver then gets a new home, so no later phase has a retired validator among its followers, and the box sees no erasure. `TestALeaverAndItsSignerEraseItsOnlyKeyWhileItFollows` has both |
| The box's windows by charter | The same numbers until a phase changes the retention |
| The box's V1, G5, G6, G8 and L8 | Stricter, or new. V1 still passes over a miss while the machine was short of CPU |

## With the fixes after `18e90a58`

Each change since `18e90a58` to an existing test or test tool was read by a model that did not make it. The verdicts come from reading, unless a row says that something was run. Tests that were only added are not listed.

| Test | Change and why | Verdict |
|---|---|---|
| **`TestANewNetworkStartsInAnyOrder`** | It gives `barge resume` once three of four validators run, since a launch now waits for all of them. | **Weaker, as the promise is.** A quorum no longer has to begin by itself. That is the cost of the fix for a second chain. The other assertions stand. |
| **`TestABacklogOfPayloadsDrainsWithAShortWindow`** | It played the longer storm of seed 7001117, marked as open. It is now a script of seven payloads of one piece each, since that seed's payload could never fit its window. | **Narrower.** The script has a tight limit, but no faults and no payload of several pieces, and no test plays that storm any more. We ran the storm once, and it passes, with the client of the next row. `TestLongerStormsWithAShortWindowLeaveNoPostWaiting` plays another such storm, marked as open. |
| **The simulator's payload client** (`payloads.go`) | In the calm it stops retrying a payload that cannot fit the retry window, and it keeps a manifest waiting while its pieces wait, as package `client` does. | **A lighter load.** No check is looser: such a payload was never required, and more manifests must now be answered. But a client that retries a hopeless payload for ever is no longer played, and part of bug 1163 went away by that. |
| **`owesAnswer` in the simulator** | A manifest is no longer owed a receipt from a block whose retry window may have ended before the request. | **Slightly looser.** It matches the pool's own rule, and the client must then still get its payload saved by a retry. |
| **The simulator's bound on rounds** (`bound.go`) | Only a height's first skip round counts as an honest round, whoever the order names, and a third skip fails the run. Nobody proposes in those rounds (bug 1164). Seed 7000111 has moved from a marked test to `TestSeedsThatOnceFailed`. | **Looser in one case, and stricter in two.** A second skip is free. A first skip at a faulty validator's number, and any third, used to be free. The reason is sound, but it is the check that changed, and not the protocol. |
| **`TestDamagedHeadersAreFetchedAgainAfterTheirBlocksHaveExpired`** | The bits are flipped after the proxy's start, whose new check would mend them before the read that expects 503. | **Slightly narrower.** The assertions are the same, but expired headers that were damaged while the proxy was down are no longer played. `TestAStartFindsWhatACopyOfARunningArchiveLacks` has only missing ones, inside the window. |
| **`TestAFrameThatIsPostedAgainServesThePointerOfItsGivenUpBlock`, `TestAProxyThatNeverHadAGivenUpBlockServesItsFramesOnceTheyArePutAgain`, `TestARollupComesBackAfterBlocksWereGivenUp`** | They also restore the pointer, since a put alone gave made-up pointers bytes (bug 1004). | **They ask for less, as the promise does:** a put alone no longer mends a pointer. The proxy's test now also requires a refusal before the restore. |
| `TestALaunchWaitsForEveryValidatorOrTheOperator` | It replaces the test of the old rule for a launch. | As strict, for the new rule. It has three ages, and both ways out of the wait. |
| `TestMachinesThatAreRebuiltOnTheFirstDayForkNothing` | The same scene used to expect a fork. | Stricter. |
| `TestBadPeersAreTurnedAwayAndTheChainGoesOn`, `TestDoubleSigningIsLoggedCountedAndKept`, `underEachUpstream`, `TestADiskThatIsEmptiedBeforeTheFirstBlockMakesNoSecondProposal`, `TestLiarsCannotMakeARecoveryReleaseALockThatHonestPeersOffer`, `barge chaos` | They launch without one or more validators, and so give `barge resume`. | As strict. The order is given only in the set-up. |
| `TestADiskThatIsEmptiedAtTheLaunchSignsNothingAgain` | It resumes throughout, since a validator is missing at each first start. | As strict about signing twice: no wait shields the emptied disk. Its progress now has an operator's help. |
| The simulator's operator (`restores.go`) | It resumes a launch that lacks a validator, and counts newcomers among the missing. | As strict from block 1 on, or once a disk is lost. Before that it would also end a needless wait of over 2 s, which `TestALaunchWaitsForEveryValidatorOrTheOperator` covers. |
| The simulator's liars (`liar.go`) | They see three more fields of a recovery's answer, so that their launch ends. | As strict. They lie from the first block again. |
| The simulator's mistaken registry (`registry.go`) | Where limits may grow, its commons is above the largest rate, since it was valid under a larger charter. | As strict. The old check was wrong there, and other runs still exceed the rate by one. |
| The simulator's codec (`network.go`), `failed-seeds.txt` | Frames are also held to the limits on size. There are three more seeds. | Stricter. |
| `TestARegionReturnsOverLossyLinks`, `TestSaturatedLinksCarryFewCopiesOnOtherSeeds`, `TestRepeatedQuestionsStayWithinTheBoundOnWork` | Their marks are gone, and the last has four more seeds. | Stricter. The limits are the same. The marks already skipped them under `-short`. |
| `TestAPointerThatNamesNoBlockNeverMeansBytes`, `TestAPosterWithoutTheScopeHasNoSavedBatchSkipped` | Their marks are gone. The second now requires the batch's bytes. | Stricter. |
| Package `known`, `TestAMarkExcusesOnlyItsOwnFailure`, and the tests that are marked with bugs 47, 78, 130, 131, 161, 237, 373, 438, 447, 449, 472, 477, 680, 1000, 1001, 1002, 1060, 1064, 1065, 1081 and 1105 | A mark excuses only the message that has its symptom, and the test runs in the same process. | Stricter. A second failure used to be excused with the first. Symptoms, limits and seeds are the same. The cases of a panic and an exit are gone, since those now end the test's own process. |
| `TestStrangersDelayNoTokenHolderAtNodesWithLittleCPU` | An unsaved post is no longer excused. | Stricter. |
| The pattern for marks in `internal/lint` | It follows their new form. | As strict. |
| `TestNoRouteTakesAPostWithoutTheRightToken` | It leaves out the new route for restores. | As strict for the old routes. For the new one, `TestOnlyAWriterRestoresAPointerAndOnlyThatOne` tries no token, but not another namespace's token. |
| `TestNoOtherPayloadServesThePointerOfAGivenUpOne` | It restores the pointer first. | As strict. Without that it would refuse for the wrong reason. |
| The black box's pointers | It restores them, reads after each step, and asks for a made-up one. A confirmed restore must be in the chain. | Stricter about wrong answers, and a planted fault tests the new check. |
| `TestAnOrderMustNameABlock` | `settled_through` alone is now valid, as it was in `6dca25a`. | As strict. The old row asserted a bug. `TestAHomeThatSettledAForkBeforeTheErasStartsWithoutAnOrder` checks that it excuses no newer fork. |
| `TestABlockBeyondTheWindowThatNoPartnerBringsIsFetchedByTheNext` | The request comes after one wait, where it was two (bug 1162). | As strict. The moment is still exact. |
| `TestAKeyIsErasedAWindowAfterItWasRetired` | It counts keys in place of files, since the network key now has two. | As strict. A retired key in any file still fails it. |
| `TestAfterAPowerCutAtAnyWriteTheArchiveHasWhatItClaims` | It also requires no damage, or the start's check would hide a false claim. | As strict. |
| `TestAClientThatStopsSendingGetsItsReceiptAndOneThatLeavesIsForgotten` | Its node has open posts, since its HTTP/1.0 request no longer counts as local (bug 3108). | As strict about half-closed connections. Such a local caller now needs a token or that setting. |
| `TestTheContractsFollowANetworkThroughACharterAndAnOrder`, `TestABatchPosterCannotMakeADisputeThatNobodyCanSettle` | A deployment needs the namespace's declaration. The late contract has a namespace of its own, and the old pointer comes from the Alt-DA route. | As strict. The first also checks a batch after the late start. |
| `TestAFullDiskStopsTheNodeUntilThereIsRoom`, `TestPostsAreRefusedBeforeTheDisksFill` | The node is stopped before its volume is unmounted. | As strict. Only the clean-up changes. |
| `oldNetwork` | Nodes that join later get the run's own folder for marks. | As strict, and no longer affected by earlier runs. |
| `TestAnOrderThatIsMadeAgainWithAForgottenDraftIsALaterOne`, `TestAHomeGoesByTheLatestOfItsOrders`, `TestALeaversOnlyKeyIsErasedAWindowLater`, `TestNoKeyIsErasedBeforeItsHandoverIsStored`, `TestASegmentKeepsBothBranches`, `TestNoChangedByteMakesASegmentProveAnotherBlock`, the fixtures of `handover`, `catchup` and `proxy` | They follow changed signatures and files. | As strict. |
| `TestNodesThatShareACoreSaveEveryPost`, `TestAWhollyNewSetTakesFewSlotsAndLeavesNoLongGap` | They have new flags for a seed and for bystanders. | As strict. The defaults are the old values. |
| `Makefile` | There is a lane for `test/open`, and the race detector clears its shadow memory in place. | As strict. No test or check is left out. |
| `TestEveryCrossing` | It also searches with newcomers that answer and with rounds that pass, and fails if no wait then ends under the old charter. | Stricter. The old search is one of the three, and the voter gets more of its real start. |
| The planted bugs `charter-not-kept` and `newcomer-doubts-its-blank-record` | New mechanisms masked them, so they now name `TestACharterOutlastsItsBlockAndABlackout` and `TestAQuorumThatIsRebootedAtTheLastHeightBeginsTheNextCharter`. | As strict. The planted code is the same and must still be caught, and the old tests stay. |
| The planted bug `expired-signature-accepted` | It has a new seed, since the protocol's changes moved the runs. | As strict. That seed must fail with the same planted code, so it excuses nothing. |
| `compareDisks` | It also waits until every node has the highest block that any had, since one that has just skipped ahead may lack the block which proved that it could. | As strict in what it compares. It no longer catches a disk in that moment, which it did only by chance. |
| The planted bugs `lock-lost-in-a-restart` and `lock-yields-to-an-old-polka` | They have new seeds too. | As strict. The planted code is the same. |
| `TestAValidatorOnATightLinkIsLiveAgainAfterAPause` | Its body is shared with a marked test of other seeds. | As strict. Its seed and limits are the same, and it has no mark. |
| `TestDamageIsSavedAlthoughNoBlockComes` | The object's read now times out, since an unreadable one is replaced. | As strict. The start still cannot find the damage anew. |
| `followRunbook`, `TestTheRunbooksStepsLoseAndLeakNothing` | A restore over a store must now refuse, in given words. | As strict. Every other line must still succeed. |

After that reading, two scenes came back: the storm of seed 7001117 in `TestTheStormThatCloggedAShortWindowLeavesNoPostWaiting`, and the damage of a stopped proxy in `TestAStartMendsExpiredHeadersThatWereDamagedMeanwhile`.

Another model read the later changes. The weaker test now has that reboot.

| Test | Change and why | Verdict |
|---|---|---|
| `TestAValidatorThatIsRecoveredWithoutTheHolderCountsAsFaulty` | A recovery is now refused while a mark shows later blocks (4500). The test checks that, reboots the validator to drop its mark, recovers again, and expects the same fork. | Stricter. |
| `TestARecoveryWhileEveryHonestHolderIsSilentHelpsNoLiarToFork` | Its text is unchanged, but it shares that scene and got no reboot. So the mark now refuses the recovery, whoever has answered. | **Weaker.** It passes with the wait for every validator removed from `hasHeardEnough`, as does all of `mesh`. It fails only if the refusal of 4500 is removed too. Unit tests in `voter` and `validator` still catch that change. Reboot the wiped validator in this scene too. |
| `TestAMarkThatIsLeftBehindProvesNothing` | The case "a node with a signer" is gone, since a node now voids its mark when its signer hands over the record, and not before it dials (4503). | As strict for what is promised. `TestANodeVoidsItsMarkBeforeItsSignerCanSign` makes the same check at the later moment. The other two cases are unchanged. |
| `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts` | The heirs' names include the process id, since every run has the same genesis and marks go by name. The expected message takes the heir's name. | As strict. Runs within one process, as with `-count`, still share names. |
| `traces_test.go`, `rotated_test.go`, `wide_test.go` | Only new tests and their set-up. | No existing test is changed. |

`TestOneDamagedBlobInTheOnlyCopyCostsNoOther` failed once, since its validators were killed while they voted on the block above the survivor's. Their marks now hold the chain for that block. It and `TestRestoredHomesWaitForTheValidatorThatHasTheChain` give `barge resume` in that case alone, and the first ends the chain before it stops the survivor.
A model that read the first version found it too lax: it asked for no mark, and would have rescued seven tests of orders. Both were mended, and the result was not read again.
