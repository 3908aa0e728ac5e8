# Bugs

Every bug that a test or a check found in the system, oldest first. A fix is told as it was made, and some have since been replaced by the mechanisms in
[the review of 2027-01-05](#what-the-independent-review-of-d4fbc82-found).

## A refused post got "broken pipe" instead of its reason

- **Symptom:** now and then an oversized blob ended in a write error at the client, not in 413 `too_large`. The same could hide a 401 or a 429.
- **Found by:** `TestBadPostsAreRefusedAndTakeNoSlot` on real processes, in one of two runs under the race detector.
- **Cause:** the API refuses before it reads the body. If the request says `Connection: close`, or the body is over 256 KiB, Go's server then closes on unread bytes, which resets the connection.
- **Fix:** the refusal is sent at once, and the body is then read and discarded, within [the request's budget](#a-refused-post-could-send-far-more-than-the-floods-bound).
- **Test:** `TestARefusalReachesAClientThatIsStillSending`.

## A refused post could send far more than the flood's bound

- **Symptom:** the fix above read 8 MiB of a refused body, not counting the framing of chunks. The flood test's bound of 4 MiB was raised to let it pass.
- **Found by** an independent review of the fault tests.
- **Fix:** the socket itself gives each request 4 MB, below HTTP and TLS. Then the node stops reading, and hangs up a second later. A client that reads while
  it sends gets its refusal at any size. One that reads only afterwards is now sure of it up to 4 MB, no longer 8 MiB.
- **Test:** `TestSlowAndEndlessRequestsAreCutOff` as it first was, with one more case, and `TestARefusalReachesAClientThatSendsTooMuchToDrain`, which fails without that second.

## A sync reply could get its honest sender banned

- **Symptom:** with 20 blobs a block, a reply of two blocks took 3.8 MB; a receiver accepts 2.7 MB and bans for more.
- **Found by** reading the server's limits against the codec's, then reproduced in a test.
- **Cause:** a reply ended with the block that passed 1.25 MiB, which fits only if a block has at most six blobs.
- **Fix:** a block that would pass the frame's limit is left out, unless it is the first.
- **Test:** `TestAReplyOfLargeBlocksFitsItsFrame`.

## Many QUIC nodes on one machine ran out of threads

- **Symptom:** 120 nodes that dialed each other never completed their mesh, and some died for lack of threads.
- **Found by** measuring the transports; see [transport.md](transport.md).
- **Cause:** libp2p looked up a route in the kernel for every dial, and each lookup blocked a thread.
- **Fix:** the lookup was turned off. QUIC has since been removed.
- **Test:** none. Checked by hand with 50 nodes.

## A follower stayed for ever with peers that could not help it

- **Symptom:** an archive follower said "every peer has pruned block 1" for good, although one of its contacts was an archive. Three standbys that send heartbeats and nothing else would have held any follower in the same way.
- **Found by** `TestAnArchiveSkipsNothing` on real processes.
- **Cause:** a follower gave up a standby only for silence.
- **Fix:** while it is stalled, or its sync is stuck, it swaps one standby every five seconds.
- **Test:** the same.

## A lost segment was mended one read at a time

- **Symptom:** 2,000 blocks of a deleted segment took 85 s to come back, and only because the test read each.
- **Found by** `TestDamagedBlobsAreNeverServedAndAreRepairedOnARead`, which passed but was slow.
- **Cause:** a repair concerned the one block that a read or the scrub had met.
- **Fix:** each repair inspects the blocks on either side. The test now takes 13 s.
- **Test:** the same.

## A node past the window could chase the pruner for ever

- **Symptom:** with a peer whose round trip was most of the grace past the window, the node rebased 35 times and never caught up.
- **Found by** `TestConvergesWhileThePrunerMoves`, with scripted peers.
- **Cause:** a "pruned" reply carried only the block at the window's edge. By the time that the node asked for the next, that was gone too.
- **Fix:** the reply carries a full batch from the edge, and the node commits it right after the rebase.
- **Test:** the same. It now also makes the headers take longer than the whole window, to force a second rebase.

## A flipped bit in Pebble's manifest gave a false "not found"

- **Symptom:** the store opened at the right tip, and said that a committed blob did not exist.
- **Found by** flipping bits in every file of a store.
- **Cause:** Pebble took the damage for a torn write and dropped all its tables, but replayed its log. Our check for lost batches saw only gaps and lost tails, not a lost start.
- **Fix:** the first batch leaves a record for good, and a store without it is refused.
- **Test:** `TestDamageToEveryKindOfFile`.

## A power cut during start-up could leave the index unopenable

- **Symptom:** "could not open manifest file" after a cut that kept some unsynced data.
- **Found by** cutting the power before every write, on the in-memory disk.
- **Cause:** Pebble creates a manifest and then the marker that names it, with no sync of the directory between them. The cut kept the marker alone.
- **Fix:** the store's file system syncs the directory before a marker is created.
- **Test:** `TestAPowerCutAtEveryWrite`.

## A write that failed while the store closed went unreported

- **Symptom:** a write failed, and no call returned an error.
- **Found by** failing every write in turn.
- **Cause:** Pebble is never told of a failed write, and `Close` returned only Pebble's answer.
- **Fix:** `Close` returns the store's own failure.
- **Test:** `TestAFailureOfEveryWrite`.

## Half a batch was committed

- **Symptom:** a multipart body that ended just after a boundary got 200, and the blobs before it were committed.
- **Found by** a test that cuts a batch at every byte.
- **Cause:** `mime/multipart` returns the same `io.EOF` for the closing boundary and for a body that ends where a part's header should be.
- **Fix:** the body is followed by an error, so only the closing boundary ends the form.
- **Test:** `TestBadPostsAcceptNothing`.

## Storing a blob changed the caller's bytes

- **Symptom:** under the race detector, the second of two stores given the same block found its copy damaged.
- **Found by** an API test, whose read took a second longer than it should: it was waiting for the repair.
- **Cause:** a `vfs.File` may change the slice that it is given, and Pebble's in-memory one does in that mode. Large blobs bypassed the write buffer. Real files do not do this.
- **Fix:** the file gets a copy.
- **Test:** `TestAnyNodeReturnsWhatWasPosted` with `-race`.

## The rest of a slow body was read as the next request

- **Symptom:** a post that dribbled its body kept its connection past the 20 s limit.
- **Found by** `TestSlowAndEndlessRequestsAreCutOff`, as soon as refusals were sent ahead of the body.
- **Cause:** in full-duplex mode, `net/http` reuses a connection whose body failed to arrive.
- **Fix:** the handler hangs up unless it has read the body to its end.
- **Test:** the same.

## A second devnet could take the first one's nodes for its own

- **Symptom:** with another `--dir` but the same ports, `barge devnet` and `barge bench` could find "their" nodes ready, though those were about to exit on a busy port.
- **Found by:** reading the code; it was not seen in a run.
- **Cause:** readiness is asked over HTTP, and only the lock of the first home was checked beforehand.
- **Fix:** every home and every API port must be vacant before anything starts.
- **Test:** `TestDevnetStopsOnCtrlCAndGoesOnWithTheSameChain`.

## Honest validators banned each other for a list of votes

- **Symptom:** "banned a peer: malformed votes frame", three times in four minutes on 31 validators. Every promise held.
- **Found by** reading the logs of `barge chaos`, which now fails on a ban.
- **Cause:** a frame had room for two votes a validator, but help for a peer that is rounds behind holds more.
- **Fix:** a frame has room for as many votes as the decoder accepts.
- **Test:** `TestEveryKindRoundTripsWithinItsLimit`.

## A misspelt `barge token revoke` succeeded

- **Symptom:** `barge token revkoe acme` printed the help and exited with 0, so a script would take the token as revoked.
- **Found by** trying a wrong word after each command.
- **Cause:** cobra answers with help for a command that does no work of its own, whatever follows it.
- **Fix:** `token` takes no arguments, so an unknown word exits with 2.
- **Test:** `test/testdata/usage.txt`.

## A long namespace pushed the explorer off a phone's screen

- **Symptom:** the page of a namespace of 32 letters was 650 pixels wide on a screen of 360.
- **Found by** and **test:** `TestManyValidatorsFitAPhoneInLightAndDark`.
- **Cause and fix:** its heading could not break inside a word; now it can.

## A follower refused a post just after it had said that it was ready

- **Symptom:** 503 `unavailable` for a post, from a new follower that had said `live` less than 200 ms before.
- **Found by:** `TestARealLaunchAndALaterFollower`, once, on a machine whose disk was busy.
- **Cause:** one commit took 170 ms, which left the follower two heights behind for 50 ms, and a node that was behind at all refused posts.
- **Fix:** a node takes its clients' posts while it is up to eight heights behind. If the blob is in one of those, committing it gives the receipt.
- **Test:** `TestOnlyANodeThatIsFarBehindRefusesPosts`.

## Shards went round twice

- **Symptom:** on 40 VMs, with seven validators a region, a validator received 3.4 bytes for each byte of blob instead of 2.1.
- **Found by:** the traffic figures of `barge bench`. On loopback there is one region, and with 24 a region it was rare.
- **Cause:** a far relay could pick the origin as the second relay for the origin's own region. The origin's neighbours took
  what it passed on for a first hop, and each sent it round the world again.
- **Fix:** the origin is never picked, and never relays its own shards.
- **Test:** `TestEachShardReachesEachValidatorOnce`.

## Offers without bytes shut out every post

- **Symptom:** with a validator that offered blobs and never sent them, every node answered `overloaded` for good, while the chain committed empty blocks.
- **Found by** the simulator's first hundred seeds (46 and 81), and again with 39 such validators of 120 (seed 24190).
- **Cause:** a distrusted validator's offers lost their place at the front of the queue, but still counted toward the backlog. And only a validator with posts of its own, or on its turn, ever looked at the front.
- **Fix:** offers whose bytes are not expected do not count when a post is admitted, distrust lasts as long as the empty offer does, and every validator looks at every commit. Each liar still holds the front once, for a second and a half.
- **Test:** `TestOffersWithoutBytesDoNotShutOutPosts`, and the seeds.

## Three lying standbys could drop a follower's posts for ever

- **Symptom:** a follower was live and well fed, and its posts were never saved.
- **Found by** the simulator, seed 1194.
- **Cause:** posts went round the follower's three standbys, all of which accepted them and withheld the bytes. It tried other contacts only while it got no blocks.
- **Fix:** it also roams once every standby has disappointed it.
- **Test:** `TestAFollowerLeavesGatewaysThatAreAllLiars`.

## A clock jump stranded a repeated post

- **Symptom:** a post of bytes that were already committed got no answer, and held its room in the pool, until the retry window had passed.
- **Found by** the simulator, seeds 368, 625, 1827, 2387 and 2390.
- **Cause:** the entry node's clock was far ahead for a moment, so it took the post for a new one. The validators knew it for a repeat and dropped its offers.
- **Fix:** after each commit, posts that have needed a second attempt are looked up again.
- **Test:** `TestAClockJumpDoesNotStrandARepeatedPost`.

## A retried batch got a receipt that had expired

- **Symptom:** one receipt of a batch named a block from before the retry window.
- **Found by** the simulator, seed 6881.
- **Cause:** the retry joined the first attempt, which was still waiting for its other blobs, and inherited the receipts that it had gathered.
- **Fix:** a retry looks its blobs up afresh.
- **Test:** `TestARetriedBatchGetsNoReceiptFromBeforeTheWindow`.

## A far validator trailed a fast chain for good

- **Symptom:** with blocks every 100 or 200 ms, a validator 120 ms from the others never voted again once it had fallen behind. It stayed some seven heights back, and called itself live.
- **Found by** the simulator, seeds 1862, 17470, 21229 and 21971, as soon as it drew short block intervals.
- **Cause:** near the tip, sync asked for two heights a round trip, and never for more than a peer had claimed. Live messages count for only two heights above the tip, so they were always too early.
- **Fix:** a peer that is a little ahead is asked for 16 heights beyond its claim, and owes only what it claimed. Its reply then arrives together with the live messages that follow it.
- **Test:** `TestAPeerThatIsJustAheadIsAskedForMoreThanItClaimed`. `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip` showed it too, until early messages were postponed.

## A busy processor shrank the sync pipeline

- **Symptom:** when checking a reply took over a second, only two were ever under way, and their senders were benched.
- **Found by** reading the code after a slow benchmark, then reproduced with scripted peers.
- **Cause:** a reply was timed until it had been checked, not until it arrived.
- **Fix:** only the wait for the peer counts.
- **Test:** `TestSlowChecksDoNotShrinkThePipeline`.

## A restart waited for a compaction

- **Symptom:** with 18 days of heights, a node served 2.9 s after `kill -9`, and other times within 0.1 s.
- **Found by** `BenchmarkRestartWith18Days`.
- **Cause:** Pebble's `Open` flushes its log, and then waits for any compaction that the flush sets off.
- **Fix:** the index is opened once without compactions, so the real start has nothing to flush.
- **Test:** the benchmark only.

## Damage that only a syncing peer met was not repaired

- **Symptom:** a follower whose one contact had a damaged block stayed below that block, until the contact's scrub or a client should come by.
- **Found by** the simulator, seed 1095.
- **Cause:** a sync reply stopped short at a block that could not be read, and nobody was told why.
- **Fix:** a node repairs a block that it holds and could not serve.
- **Test:** `TestDamageThatOnlyASyncingPeerMeetsIsRepaired`.

## One broken link cost a round

- **Symptom:** with two validators unable to hear each other, 40 of 120 simulated runs of 20 heights lost a round, most of them with exactly a quorum alive. None did with the link whole.
- **Found by** a test written for an independent review.
- **Cause:** four things. Each of the two waited 350 ms for the other's prevote and again for its precommit, and so opened its own turn too late. It could ask the very validator that it did not hear. A stream that had to be asked for got no more time than one that came directly. And clocks that were within their bound could use up the whole wait for a seal, the more so since a block's sixth part moved that deadline back to the tick, which could be in the past.
- **Fix:** a validator asks at once when at most one live fellow is left to hear from, and asks a live one. The wait for a seal covers the clock bound, doubles for a stream at second hand, and never starts before the last part. In healthy simulated networks of 4, 16 and 40, the asking went from 10, 58 and 156 messages in 20 s to 16, 58 and 160.
- **Test:** `TestOneBrokenLinkCostsNoRound`. It leaves out the height at which the link breaks: a session that closes then looks like a proposer's death.

## A few liars could fill every relay's uplink

- **Symptom:** five validators of 16 repeated one shard each, within their rations. After 8 s an honest validator had 13 s of sending queued.
- **Found by** an independent review, then reproduced in the simulator.
- **Cause:** each sender was rationed, but one shard in is many out, and the rations added up.
- **Fix:** all relaying shares one budget, of eight times the chain's bytes. Liars can still use it up, and then blobs are pulled.
- **Test:** `TestLiarsTogetherCannotFillTheRelaysUplinks`.

## A follower could have a block sent again with each tiny request

- **Symptom:** after 3 s of repeated `Follow`, a validator had 28 s of sending queued.
- **Found by** the same review.
- **Cause:** each request made the follower a new child, which is sent the current blobs.
- **Fix:** one request a second.
- **Test:** `TestAFollowerThatKeepsAskingIsNotFedAgainAndAgain`.

## One message could hold a validator's loop for 80 ms

- **Symptom:** 2,048 votes of one liar, each a round later than the last, took 74 to 82 ms. Peers take turns by the message.
- **Found by** the same review.
- **Cause:** each was its signer's latest, and so was verified.
- **Fix:** an honest message has at most three votes of one signer. More is a ban.
- **Test:** `TestAMessageStuffedWithOneValidatorsVotesGetsItsSenderBanned`.

## Tiny blobs kept a node sorting

- **Symptom:** once some 6,000 blobs of four bytes had filled the cache of uncommitted blobs, each further one cost 1.7 ms. Any follower can send them.
- **Found by** the same review.
- **Cause:** the cache was sorted to evict just enough for one blob.
- **Fix:** it frees a block's worth at a time.
- **Test:** `TestAFloodOfTinyBlobsSeldomSortsTheHold`.

## A liar could choose what a recovery locked on

- **Symptom:** the handshake took a commit for a polka, and a polka from a height that no answer's tip led to. By our reading, `barge recover` would then have logged a lock that crashes the node, or have voted without the lock that honest peers showed it.
- **Found by** the same review.
- **Cause:** the certificate's signatures were checked, but not its step or its height.
- **Fix:** it must be of prevotes, and at most one above the highest tip in the answers.
- **Since 2027-01-05** a recovery takes no lock from a peer at all: see [recovery.md](recovery.md).
- **Test:** `TestALiarCannotChooseARecoveredLock`.

## Anyone could weaken a re-proposal

- **Symptom:** a locked validator prevoted nil for a block although it knew a polka that released its lock.
- **Found by** the same review.
- **Cause:** a seal's signature does not cover its polka, so whoever passes it on first can attach an older one.
- **Fix:** the latest polka known for the block counts.
- **Test:** the end of `TestTranscripts/lock`.
## A lone validator that was behind its schedule stopped listening

- **Symptom:** with one validator and blocks due faster than it could write them, it committed 9,328 blocks while its followers
  stayed at 258, and took 30 s to obey SIGTERM.
- **Found by** an independent review, with the least block interval lowered to 2 ms. The allowed 10 ms did not show it, but a slower disk would.
- **Cause:** `Advance` went on while it could commit. A validator that is a quorum by itself, and late, always can.
- **Fix:** `Advance` returns after 50 ms, and asks to be called again at once.
- **Test:** `TestALoneValidatorThatIsAlwaysLateStillYields`.

## Events from height 0 skipped the whole chain

- **Symptom:** `/v1/events?from=0`, and `Last-Event-ID: 0`, began at the next block, while a list from 0 began at the first.
- **Found by** an independent review, with curl.
- **Cause and fix:** 0 was taken for "not given". Now only an absent value is.
- **Test:** `TestEventsFromZeroSkipNothing`.

## Followers did not get over the loss of their validators

- **Symptom:** with a region's validators down, its followers could neither post nor read for over 20 s, and never came back. Rolling restarts left trees 9 deep.
- **Found by** the first tests of `internal/protocol/followtree`.
- **Cause:** standbys were tried three at a time for 3 s each, nearest first, and nothing ever looked for a better place.
- **Fix:** see [followers.md](followers.md).
- **Tests:** `TestARegionOutlivesItsValidatorsAndReturnsToThem`, `TestFollowersStayWithNearValidatorsThroughRollingRestarts`, `TestFollowersAreFedAgainWhenAThirdOfAllNodesFail`.

## During a flood, three lying standbys could drop a post for good

- **Symptom:** not saved in ten simulated minutes.
- **Found by** `TestWhatAFailingIngressCostsAPost`.
- **Cause:** a follower looked further only if all three had failed it within 30 s, and behind full blocks its attempts were further apart than that.
- **Fix:** any standby that disappoints is replaced, and full blocks can show that a post is lost.
- **Test:** the same.

## Slow validators were chosen as relays

- **Symptom:** three of ten validators behind slow links raised the median wait by 0.3 s.
- **Found by** `TestWrongClocksAndSlowLinksDoNotSetThePace`.
- **Cause:** being heard lately counted as being fit.
- **Fix:** a relay must also have voted at the latest height.
- **Test:** the same.

## Many flooders delayed a polite namespace, and one got timeouts instead of refusals

- **Symptom:** a p99 of 7.5 s beside 40 flooders; 504 after 30 s for a lone one.
- **Found by** `TestOverload`.
- **Cause:** a namespace with nothing waiting took the last turn, and a single one could fill the queue.
- **Fix:** see [overload.md](overload.md).
- **Tests:** the same, `TestANamespaceThatPostsLittleGoesAheadOfItsAuthorsFloods` and `TestOneAuthorCannotFillTheQueue`.

## A follower under a follower stayed unfed for seconds after a start

- **Symptom:** it fetched every block, though its only contact could have fed it.
- **Found by** `TestFollowersFeedFollowers`, which failed in two runs of three on a busy machine.
- **Cause:** a follower that has just caught up offers no place until a block has been fed to it, and the one that it refused asked again only a second later.
- **Fix:** a standby is asked as soon as its heartbeat shows that it is fed.
- **Test:** `TestAGatewayIsAskedTheMomentThatItIsFedItself`.

## A layout could list any number of blobs

- **Symptom:** decoding a 2,629-byte layout took 175 KB. No node writes such a record, and the index checksums it, so none was harmed.
- **Found by** the store's `FuzzDecoders`, eight seconds after it got a cap on allocation.
- **Cause:** the decoder read numbers for as long as there were bytes.
- **Fix:** it stops at a block's most blobs, and refuses what is longer.
- **Test:** a seed of `FuzzDecoders`.
## A link that had only just gone silent could cost a round

- **Symptom:** one round lost within two seconds of the break, in 4 of 1,440 runs.
- **Found by** running `TestOneBrokenLinkCostsNoRound` with 120 seeds instead of 10.
- **Causes:** three waits that each fitted a healthy network. A validator that lacked the seal waited until it was overdue, though others
  were voting on it. The next proposer backed off between requests for a missing vote, and opened late. A pull could go to the same silent peer three times.
- **Wrong guess:** that the next proposer's *first* request came too late. Making it earlier changed nothing.
- **Fix:** ask for the seal once a third have prevoted; no back-off before one's own turn; never ask the same peer twice running.
- **Test:** the same, which passed with 120 seeds on 4 and 7 validators. `make test` runs 10.
  That was only half of it: the last blocks of its own catch-up also counted against its new upstream, which it then shunned.
- **Fix:** a standby is asked as soon as its heartbeat shows that it is fed, and blocks fetched within a second of joining or catching up do not count.
- **Test:** `TestAGatewayIsAskedTheMomentThatItIsFedItself`, `TestBlocksFetchedJustAfterJoiningAreNotTheUpstreamsFault`.

## A burst of heights left a far validator a round trip behind, again and again

- **Symptom:** with blocks every 100 ms, a validator 120 ms from the others trailed for 1.6 s at a stretch and missed its turns. Each missed turn caused the next burst.
- **Found by** `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip`, after an unrelated change moved its schedule.
- **Cause:** the others make up lost time with several heights in a few milliseconds. One peer's messages then overtake another's by more than two heights, and were dropped.
- **Fix:** each peer may have 64 small messages postponed, for up to eight more heights.
- **Test:** the same, unchanged. It still failed on 2 of 12 other seeds, for the reasons below.

## A burst of heights swept away blobs that had come before their names

- **Symptom:** the same far validator committed some blocks 0.2 to 0.5 s after the others, where its distance explains 0.15 s. Its test had been loosened instead, on the wrong guess that light was the only cause.
- **Found by** timing each of its commits against the first.
- **Cause:** shards can overtake their offer. Unnamed bytes were kept for one height, and in a burst a height lasts a few milliseconds. The blob then had to be pulled.
- **Fix:** a validator keeps them for at least 500 ms. (At first every node did, and the test of half-finished streams failed; a follower gets names before bytes, and needs no grace.) And a blob that is posted again is looked for on the node's own disk before it is pulled.
- **Test:** `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip`, again with a cap of three heights, from one second after the restart. That also took a
  [cap on bursts](sealing.md#bursts-and-a-far-validator) and the next fix.

## A peer that asked for more at a time got most of the sync replies

- **Symptom:** a peer that kept 16 requests waiting got 170 of 200 replies, and one that kept the usual three got 30.
- **Cause:** the readers took requests in the order of arrival.
- **Fix:** the askers take turns. One that is alone still has all four readers.
- **Test:** `TestAGreedyPeerGetsNoMoreRepliesThanAnother`.

## Sync ended a round trip short of the live messages

- **Symptom:** a restarted validator that had synced to its peer's claim was still five or six heights behind, and needed another request.
- **Cause:** only a peer that was at most 16 heights ahead was asked for more than it claimed, and live messages more than 10 heights ahead were dropped.
- **Fix:** the last request always reaches past the claim, and each peer's newest 64 messages are kept however far ahead they are. At 120 ms from the others,
  the slowest of 24 seeds is back 1.0 s after its start instead of 1.3 s.
- **Test:** the same.

## A post made while the clock was ahead was committed again and again

- **Symptom:** with a retry window shorter than a commit takes, a post was in many blocks and never got its receipt.
- **Found by** the simulator, seed 152162 of the first run of 200,000.
- **Cause:** a block answers a post only if it is not much older than the post. The post's time came from a wall clock that had jumped, so the check fell back on the present.
- **Fix:** the post's time is kept on the monotonic clock, and converted when it is needed.
- **Test:** the seed, and `TestABlockSealedAfterThePostAnswersItHoweverLateItCommits`.

## Validators that withheld blobs could spoil honest rounds

- **Symptom:** three liars of six, with under a third of the power, slowed the chain to a block in four seconds.
- **Found by** the simulator, seed 134666 of the same run.
- **Cause:** as relays they starved the spread, and pulls then went to random neighbours and voters, mostly the liars. The one validator sure to hold the blob was no likelier than they.
- **Fix:** the second request, and every fourth after it, goes to the proposer.
- **Test:** the seed.

## A sync reply outlived its asker

- **Symptom:** an honest node banned another for ten seconds, for a reply that started at the wrong height.
- **Found by** the simulator, seed 108690, in the second long run.
- **Cause:** the asker restarted while the reply was being read from disk, and gave the same ID to a different request. The reply was sent on the new session.
- **Fix:** a reply goes only to the session that asked for it.
- **Test:** the seed.

## A validator that always learned the decision first never voted

- **Symptom:** of two validators with power 5 and 1, the smaller committed every block and signed nothing, so it counted as silent and got no turn.
- **Found by** the simulator, seed 196914, in the third long run.
- **Cause:** the seal and a whole quorum arrived together, and a decided height needs no vote.
- **Fix:** after eight such heights a validator prevotes nil, to show that it is alive.
- **Test:** the seed.

## A receipt that was not the newest

- **Symptom:** in 32 of 19,077 lookups, `/receipt` gave an older receipt although the same bytes already had a newer one in another namespace.
- **Found by** an independent review's own client.
- **Cause:** `17f195f` answered at once inside the retry window, to save the caller a second or two, and weakened the documents to match.
- **Fix:** reverted. A fault may cost time, never a right answer.

## A stall of the chain counted as time in which followers went unfed

- **Symptom:** at the first commit after a stall of 10 s, a validator could give its honest child's place away, if most of its followers were unfed at that one moment.
- **Found by** an independent review.
- **Cause:** it looks at its followers only when it commits, and counted the time for which they had been unfed from the last look at which all was well.
- **Fix:** that time begins with the first look that shows them unfed.
- **Test:** None. It went with the trees.

## A token's default share was less than a block

- **Symptom:** on a chain of 60 blobs a block, 42 valid batches got 413 at the node that took tokens.
- **Found by** an independent review's own client.
- **Cause:** `barge token add` defaulted to 24 blobs, which is four blocks only if a block has six.
- **Fix:** the default is four full blocks of the home's genesis.
- **Test:** the end of `test/testdata/client.txt`.

## An origin that delivered slowly kept its posts

- **Symptom:** a lying validator held a follower's posts for ten minutes, where 20 s had been the limit.
- **Found by** an independent review of `bff2607`.
- **Cause and fix:** see [overload.md](overload.md#a-follower-that-blamed-honest-validators).
- **Since 2027-01-05** [one rule](signed-posts.md) sends a post again, whatever its origin says.
- **Test:** `TestEveryGatewayIsSentAPostOnceWhateverTheyAnswer`.

## A rebase waited for the node's own child

- **Symptom:** on fast chains with a window of a few blocks, a follower trailed the tip by 12 to 60 heights for good.
- **Found by** ten seeds of the first 180,000, at `8fdffca`. The first was 44663, so the 2,000 of `make test` saw nothing.
- **Cause:** before a rebase, a node waits up to 3 s for any peer that is not benched and may still have the next block. Since `0b9aaa3` a peer that lacks
  what it never claimed is not benched, so a child that was just as far behind counted. By the end of the wait the new edge had expired too.
- **Fix:** a peer that has just said that it lacks the block is not waited for.
- **Test:** `TestAPeerThatIsBehindDoesNotHoldUpAFastForward`, and four of the seeds.

## A repeat that joined a waiting post got an expired receipt

- **Symptom:** a follower was cut off, and was posted the same bytes twice: inside the retry window of a block that it lacked, and after it. When it caught up it gave both
  that block's receipt, which with a retention of 12 s had expired. It was one answer in 2.4 million.
- **Found by** an independent review's own client, at `e8c53e1`. Our audit could not see it: it measured the window from the answering node's own tip, which was stale.
  It now measures by the clock too. With the bug planted again, a seed below 1,000 fails, so the simulator had been making this mistake unseen all along.
- **Cause:** the second post joined the first in the pool, and the block was judged by when the first had arrived.
- **First fix:** joining a post renewed its time of arrival. That moved the mistake to the first request, which had come inside the window and now got a new receipt.
  We wrote this down as an edge for a while. But no single answer is right for both, so the flaw was in sharing one.
- **Fix:** requests for the same bytes share the sending, and each gathers its own receipts by its own time of arrival.
- **Tests:** `TestABlockMustBeAnAnswerToTheLastWaiterToo`, `TestEachRequestIsAnsweredByItsOwnRetryWindow`, and the planted bug `repeat-inherits-an-old-window`.

## A batch was split as the window of one of its blobs ended

- **Symptom:** A had been committed an hour before, and the batch [A, B] came just as its retry window ended. B was committed first, and A anew two blocks later. No fault was needed.
- **Found by** an independent review, in 31 of 1,000 simulated posts around that moment. The audit excuses a blob that was also posted in other company, so it cannot see this.
- **Cause:** three parties each left out what they took for a repeat: the follower and the origin by their clocks, and the queue by its tip. For a moment they disagree.
- **Tried:** a margin of the clock bound in the queue. It mended posts at validators, and left 12 at followers. A margin only moves the moment.
- **Fix:** one party decides. The node that has the client sends only the blobs that it finds new, and the others take that list whole or not at all.
- **Wrong guess:** that this would cost a second or two for a batch that overlaps a block just committed. With full blocks nothing showed that it had been ignored, and a second review measured 22 s.
  A post is now sent again as soon as a part of it is committed, which brought that back to 2 or 3 s, as before the fix.
- **Left:** a repeat posted within a second after its window ends is ignored by validators whose tip is still inside it. With full blocks, one of five such posts waited 22 s for its next attempt.
- **Test:** `TestABatchIsNotSplitAsTheWindowOfOneOfItsBlobsEnds`, which fails without either half of the fix, and `TestABatchThatOverlapsAFreshBlockIsSentAgainAtOnce`.

## A receipt for a block that a rebase had only crossed

- **Symptom:** a follower with a clock a minute slow, cut off for longer than the retention, gave a receipt for block 3 although its first block was 19.
- **Found by** the same review, by reading.
- **Cause:** a rebase fetches the headers of the last retry window, to judge repeats. The search for an earlier receipt took such a header for a commit.
- **Fix:** only a block inside the node's own window answers a post.
- **Test:** `TestARepeatAfterAFastForwardGetsNoReceiptForACrossedBlock`.

## With a slow clock, a syncing node said 404

- **Symptom:** a node whose clock was behind its own tip denied a saved blob at once, even while it knew that it was syncing or stalled.
- **Found by** an independent review. Clocks are assumed to be within the bound, but a machine that boots with an old date is common, and its own chain shows it.
- **Cause:** the tip was already past the horizon, so the read never came to ask whether the node was live.
- **Fix:** the horizon counts from the tip if that is later than the clock.
- **Test:** `TestASlowClockDoesNotLetALaggingNodeDenyAReceipt`.

## Half of two nodes is one liar

All found by the same review, in the Go client. Our tests had one bad node and one good one, but the good one always answered at once. The tests are in `client/failover_test.go`.

| Symptom | Fix |
|---|---|
| Given two nodes, the client believed a liar's "not found" or "expired" if the other said 503 once | A refusal needs more than half. With one of two nodes down, a true 404 is now a timeout |
| A batch that one node had taken was reported as refused, because others had a smaller share for its token | Once any node has said "pending", that is the answer |
| A node that sent one true block every 3.9 s kept a follower of the chain until its blocks had expired | A block earns the node only the time that it covers |
| If the first three nodes said 429 and then died, a fourth was never asked | A node's first failure that is not a 429 brings in the next |
| Behind a redirect to HTTPS, `Node.Post` became a GET and returned an empty receipt | A changed method is an error |

The fixes were reviewed in turn, and had faults of their own. Any end of a stream, even a pause of the chain, moved the client's posts off its nearest node. One liar could call a *read* pending.
A post whose answer was lost was still reported as refused. That review also found that reads carried the token to any node, and that an upload could outlast its token's revocation.

Still open: a node that serves each blob just inside the 3 s hedge stays preferred. That costs time.

## A rebase dropped what `storage.keep` was to keep

- **Symptom:** a node set to keep 30 days, and away for a little over the chain's retention, came back with none of its blobs. It may have had the only copies.
- **Found by** an independent review of what is durable, by reading. The simulator never sets `keep`.
- **Cause:** a rebase gives up every block below the edge, and asked only whether the *chain* had expired them.
- **Options:** keep the old blobs beside a gap, which breaks the one contiguous range that every answer relies on; warn in the docs; or wait.
- **Fix:** it waits like an archive, says why, and jumps by itself once its own window has passed. That can be days of downtime, but the operator can end it by lowering the setting, and could not have undone the deletion.
- **The first fix was not enough:** a validator that far behind hears of no new block, so its window never passed. It now asks again when that should have happened. And an edge that it had found earlier could still be used.
- **Tests:** `TestAFastForwardDropsNothingInsideALongerKeep`. The wait has since been [replaced](bugs/a-keeper-fetched-only-the-chains-window.md).

## `barge recover` did not wait for a validator that was still connecting

- **Symptom:** a validator that started with the order to recover signed a prevote twice, although a running, honest peer held the first.
- **Found by** the same review.
- **Cause:** it waited only for silent peers that it was connected to, and just after a start the far ones are not. The 2 s also ran from the order, so a slow quorum left none.
- **Fix:** any validator of the genesis that has not answered is waited for, and from the moment that a quorum has.
- **Test:** `TestARecoveryWaitsForAFellowThatIsStillConnecting`.

The review found four smaller faults. `barge verify` took a file that it might not read for damage, and advised removing the store. An order to recover, given as root under a strict umask,
stopped the node at every start. One that came together with the last answer of the handshake was dropped. And the names of a new key and of the first token were not synced. The last two have no test.

## One liar could halt the chain

- **Symptom:** with four validators on a perfect network, one liar kept every round from committing: 104 rounds in five minutes, until the test gave up.
- **Found by** an independent review, by comparing our rules with the paper's proof of termination. Every long run had passed, because none of the simulator's liars times its messages by its victims' timers.
- **Cause:** our own shortcut. A quorum of nil precommits ended a round at once, since no block can then be decided in it. That is safe, but the wait that it skips is when the next proposer hears of a late lock.
  The liar splits the prevotes, shows the polka to one validator just before its timeout, and precommits nil. That one locks, and refuses the next proposal. So the prevotes are split again, for ever.
- **Fix:** a round ends at once only if the prevotes had a quorum for nil too, so that nobody can have locked. A dead proposer's round is as short as before. One with split prevotes costs 300 ms more.
- **Test:** `TestALiarCannotHideAPolkaInEveryRound` now commits after 1.6 s. Two transcripts of the machine that had pinned the shortcut now have the wait.

## Three more ways to hide a lock

An independent review of that fix went through our other departures from the paper. The proof needs every lock to be known to the next proposer, and gets that from gossip, which we only imitate.
The attacks are in `internal/protocol/replica/collusion_test.go` and `relay_test.go`. The network loses nothing, and each message takes 10 ms.

**A lock at the very end of a round.** A lying proposer gives its victim another header, whose blob never comes. The victim does not prevote, so its wait for prevotes never starts,
and it can be made to lock just as the round ends, however long the waits have grown. That spoils the next round too. With equal power two honest turns in a row always come. With unequal power
they need not: five liars with 10 of 35 had every other turn, and nothing was committed in five minutes and 71 rounds.
Now a validator that has seen a third precommit nil does not lock, which could decide nothing. No wait for precommits starts before an honest third has precommitted, so every lock is about that whole wait old
when the round ends. The same attack now ends in round 1. Starting the wait for prevotes before one's own prevote was not built: it would give up on slow blobs sooner.

**Asking is too slow among many.** The first `Progress` goes out after 350 ms, to two others, and the first waits are shorter than that. So a lock taken as the wait for prevotes ends stayed hidden until the waits had grown.
Now whoever has the round's polka sends it to the next proposer while its wait for precommits runs. That wait does not start if the first quorum of precommits agrees.
Five orders each, a liar first; times count from the start of the height, whose block is due after a second:

| Validators, liars | Committed in round, before | After | Seconds, before | After |
|---|---|---|---|---|
| 31, 10 | 8, 8, 5, 13, 4 | 1, 2, 1, 1, 3 | 3.6 to 16.8 | 1.2 to 2.7 |
| 120, 39 | 10, 3, 16, 22, 14 | 1, 1, 1, 1, 1 | 2.8 to 37.5 | 1.2 |

Each is now the first honest proposer's round. The price is up to a polka from every validator to one, about 0.6 MB at 120, in a round whose first quorum of precommits is split.
Still open, from reading: in their own round, liars can keep the wait of the one that locked from starting. The lock then spreads by asking alone, which can cost the next round until the waits have grown.

**A swapped polka.** A liar passes on an honest re-proposal with an older polka for the same block, and overtakes the proposer. A validator that locked between the two prevoted nil, and dropped the true seal as a repeat.
Now it ignores a passed-on seal whose polka is older than its lock, even if it knows a later one. If the true seal would be refused too, and the link to the proposer is broken, its nil prevote waits for the timeout.
The test shows one lost prevote. That liars with every other turn could repeat it for ever is from reading.

## A repeat that waited at a cut-off node took a second slot

- **Symptom:** a node that lacked a block was posted its blob again, inside the retry window, and was reconnected after the window. The blob was committed anew: 67 times in one run with 8 s of retention.
  Mostly the client still got the first receipt. Where the node had to rebase it got a new one.
- **Found by** the independent check at `e99604d`, once it asked whether each second slot had a post that came after the window. Our audit asks only that the two be a window apart.
- **Cause:** the node sent its waiting posts as soon as it had a session, before it knew what it had missed. By then the validators took them for new.
- **Fix:** a node whose tip is over half a window old, and that is behind or has heard nothing for as long, holds its posts back. Holding them whenever it is behind was not built: it would slow every post at a node that lags a little.
  A rebase ends the waiting posts with 503, since it cannot give a crossed block's receipt. A post that then spends half a window on its way can still take a second slot.
- **That left a hole,** in 20 of 80 staged runs: the node first met another stale one, committed its old blocks, and so seemed current. Now the doubt lasts for half a window after a silence.
  The tip's age alone would be simpler, but failed old seeds. The price: a node whose clock is over half a window fast holds its posts for that long after each start.
- **Tests:** `TestARepeatThatWaitsAtACutOffNodeTakesNoSecondSlot` and `TestARepeatIsStillHeldBackAfterOldBlocksFromAStalePeer`.

## The simulator's check was a stroboscope

- **Symptom:** seed 192299, alone of 200,000 at `e99604d`, said that a validator never got back to the tip. It had been voting for over 80 s.
- **Cause:** the check, not the node. That validator was 120 ms from the others, with a block every 100 ms, so for two fifths of each interval it was two behind. The check looked every 100 ms, always in that part: 877 times.
- **Fix:** it looks every 113 ms, which is fewer times, with the same limits. The seed passes with only that change. An independent review checked that it is as strict.

## What the independent review of `d4fbc82` found

2027-01-05. Most of these needed a new mechanism, so each has an entry of its own, with its cause, the options and the reason why the long runs had missed it.

| What happened | Entry |
|---|---|
| Clocks that stepped 19 days ahead for 3 s deleted every blob, and halted the chain | [clocks.md](clocks.md) |
| A rollup's pointer meant nothing at first, and bytes later | [pointers.md](pointers.md) |
| Posts that had been refused with 429 were committed | [refusals.md](refusals.md) |
| A frozen validator committed its posts a second time, and any follower could post in a rollup's namespace | [signed-posts.md](signed-posts.md), [registry.md](registry.md) |
| Validators that were restored from backups forked the chain, and nobody noticed | [forks.md](forks.md) |
| A passing I/O error was called corruption, a full disk could not prune, a lack of file descriptors ended the node, and `barge verify` took hours | [disk-errors.md](disk-errors.md) |
| A damaged or lost index stranded an archive, or filled the disk | [rebuild.md](rebuild.md) |
| Liars held one height for up to 14 minutes | [progress.md](progress.md), [adversary.md](adversary.md) |
| `barge recover` could halt the chain for good | [recovery.md](recovery.md#a-recovery-that-could-halt-the-chain), [checker.md](checker.md) |
| Liars made honest proposers' rounds fail, and so built 61% of the blocks | [availability.md](availability.md) |
| One member's junk shut out every honest post | [slots.md](slots.md) |
| Followers that synced without end tripled the p99 | [uplink.md](uplink.md) |
| Strangers' silent sockets, or a wrong clock at its start, kept a node from its peers | [peer-port.md](peer-port.md) |
| Strangers locked token holders out of the API | [api-limits.md](api-limits.md) |

The bugs below were found in those new mechanisms.

## Copies of one waiting post took all of a node's memory for posts

- **Symptom:** one sender had a node answer 429 to every other post, with or without a token, for 30 s at a time. It sent one signed post 228 times, or 41 times as a full batch.
  Any writer could do that to the other rollups, and any validator too, since its key signs in the commons and a post that is dated ahead waits.
- **Found by** an independent review, from reading.
- **Cause:** a request's memory was pinned once the post was handed on, on the assumption that the pool's room bounds such requests. But a repeat joins the post that is there and takes no room.
- **Fix:** nothing is pinned any more. An evicted request stops waiting, and the pool, which has its own bound, keeps the one copy.
- **Test:** `TestCopiesOfAWaitingPostKeepNoOtherPostOut`.

## A replayed registry was the protocol's work, or was told that it had lost

- **Symptom:** a stranger could post the registry in force, which is public, 1,000 times a second from each address. Each time the protocol's one goroutine signed and verified a post, and after the retry window
  also checked every writer's key, in turn with the peers' messages. And a retry of a change that had been committed and then replaced got 409, on which the client makes its edit again and may undo the later one.
- **Found by** an independent review, from reading. The test shows both answers; the load was not measured.
- **Fix:** the API answers from the store for every sequence number that has come into force. A change still reaches the protocol in the three blocks for which it is pending.
- **Test:** `TestAReplayedRegistryNeverReachesTheBackend`.

## A node that was rebuilding its index hid the chain that it held

- **Symptom:** three restored validators forked the chain while connected to a follower that had all of it. And a wiped validator set its floor at 2 where it should have been 11, so it could have signed twice.
- **Found by** an independent review of how the rebuild meets the fork guard.
- **Cause:** during a rebuild the store's tip is the genesis. The commit that begins each session, and the one in an answer to a starting validator, were both read from the tip. The answer still counted toward the quorum.
  The long runs missed it because the simulator counts such a node among the f, and no script restored a quorum during a rebuild.
- **Fix:** the guard starts from the store's last commit, which the catalog gives even then, and both messages carry the guard's highest commit.
- **Tests:** `TestAQuorumRestoredFromBackupsBelievesAFollowerThatIsRebuilding` and `TestTheAnswerOfARebuildingValidatorSetsTheFloor`.

## A rebuild took back what a start had pruned

- **Symptom:** a node was started with a shorter window, which deleted its old blobs, and lost its index before its next commit. With the longer window again, it came back with `earliest_height` 1 in place of 79, and so claimed blocks whose blobs were gone.
- **Found by** the same review. The simulator never changes a node's window.
- **Cause:** a rebuild takes its bounds from the catalog's last entry, which only a commit wrote. Pruning at the start was added beside it, and moves the bounds without a commit.
- **Fix:** the start writes that entry again, and syncs it before it deletes anything.
- **Test:** `TestARebuildDoesNotTakeBackWhatAStartHasPruned`.

## A read ignored a small correction of the wall clock

- **Symptom:** a node started 0.9 s slow, and its wall clock was then brought within the clock bound. For the 45 s in which its time caught up, it could take a block from before a read for a newer one, and so give a wrong 404.
  The test shows the wrong horizon. A wrong answer also takes a lagging node and blocks that are dated early, and was not staged.
- **Found by** the same review.
- **Cause:** a read goes by the later of the node's two clocks, but the reading held the wall clock only after a step.
- **Fix:** it always holds it.
- **Test:** a read no longer goes by any clock: `TestNotFoundWaitsUntilTheNodeHasAllThatWasCommittedBeforeTheRead`.

## One host with many knocks kept every follower out

- **Symptom:** with 128 handshakes hanging under 128 keys, every other follower lost its place the moment that it took it. One host can do that with replayed knocks, and a lying follower
  can collect them, by naming its own address as a node's. With four sites and 32 knocks it kept out those 32. The test shows this on the stage alone, not over sockets.
- **Found by** the same review. The tests had replayed one knock only.
- **Cause:** places were shared by key first, and a replayed key costs nothing. Among equal keys the stage evicted one whose work had not begun, which was always the newcomer.
- **Fix:** among equal groups it evicts the one whose site holds the most places under any key.
- **Test:** `TestReplaysOfManyKnocksFromFewSitesKeepNobodyOut`.

## A lying standby took over a post by signing the same bytes

- **Symptom:** one validator that was a follower's first standby kept a change to the registry, or a post in the commons, out of the chain for as long as it liked. It dropped the post, and handed the same bytes
  back under its own signature, dated ahead. With a signature dated now it sent the post to the back of the queue, behind its own flood. An offer of the same bytes did that too, since the honest standbys then confirmed the post.
- **Found by** an independent review, from reading. The simulator's liars signed only junk of their own, or bytes in a registered namespace.
- **Cause:** pools, replies and queries knew a post by its blobs alone, and a pool kept whichever signature ended last. But any member can sign in those two places, and a post waits for its signed time and its author's turn.
- **Fix:** a post's ID covers its author. A change has no owner, so each node that takes one on signs it itself. And a pool, like the queue, ignores a peer's post that is dated ahead, which had held room that no block could free.
- **Tests:** `TestAPeersSignatureDatedAheadHoldsNoPostBack`, `TestAFloodersSignatureTakesNoPostToTheBackOfTheQueue` and `TestNoPoolKeepsAPeersPostThatIsDatedAhead`.
- **Tried without success:** offering a change first with a signature near its end, so that the queue keeps that one. It cost no block at five moments of an interval.

## Posts that were about to end held the front of the queue

- **Symptom:** three namespaces with a share of 0.01 each raised the longest wait of another, which kept within its share, from 1.2 to 3.1 s in the simulator. One namespace, or the commons, had no effect.
- **Found by** an independent review. The floods of the long runs had only fresh signatures, and one hostile writer.
- **Cause:** no proposer picks a post whose signature ends within an interval and a half. Such a post spends no token, so its namespace stayed within its share and went first, and nothing behind it was spread.
- **Fix:** such a post is not at the front. The longest wait is 1.13 s again, also if the signatures last 0.8 s longer.
- **Test:** `TestPostsThatAreAboutToEndDelayNoOther`.

## Followers that sent large frames slowly delayed everybody's batches

- **Symptom:** behind 95 followers that each began a large frame and never finished it, a prompt batch waited 8.9 s.
- **Found by** reading the code. The one test of it had no slow sender waiting in line.
- **Cause:** the memory for large frames went first come, first served, and every frame had 3 s of grace, whatever its sender had done before.
- **Fix:** it goes by what each key has lately held, and for how long. Charging bytes only as they arrive would not do: an attacker can send all but the last byte at once.
- **Test:** `TestSlowLargeFramesDoNotDelayAPromptOne`, `TestStartingAfreshGainsAKeyNoMemory`.

## A proposer that kept hanging up kept its round

- **Symptom:** a proposer that reconnected and hung up every 150 ms was not given up on in a minute.
- **Found by** an independent review. The tests had ended its session only once.
- **Cause:** the end of its session replaced the wait for its proposal with one of 200 ms, even if that ended later.
- **Fix:** the wait ends at the earlier of the two times.
- **Test:** `TestAProposerGainsNoTimeByHangingUp`.

## A clock that stepped past 2157 spent every budget for 136 years

- **Symptom:** after all clocks had been in 2163 for 8 s, every node said `live`, but a restarted validator never voted, and three of four could not commit.
- **Found by** an independent review, which changed Go's `time.Now` under real processes. Our wrong clocks were simulated, and at most a century off.
- **Cause:** `time.Now` has no monotonic reading after March 2157, so budgets, bans and the pacing of the uplink were timed by the wall clock.
- **Fix:** they all use package `monotonic`, and a node that starts at such a date waits for the correction. [clocks.md](clocks.md#dates-at-which-go-has-no-monotonic-clock) has the options.
- **Tests:** `TestAClockThatIsAnEraAheadLeavesNoTrace` and `TestANodeMeasuresTimeMonotonically`.
## A rebuild did not fetch the certificates that it had lost

- **Symptom:** an archive lost its index and one catalog file. It rebuilt the index, said `live`, and lost 1,023 certificates for good, though four peers had them for another minute. A second archive could not sync past them.
- **Found by** an independent review. The simulator's clients and the tests read every block, and a read asks for a repair.
- **Cause:** only a read or the scrub asked for a repair, and the scrub starts at a random height and takes days for a full window.
- **Siblings:** a missing or short segment waited for the scrub too, and so did a missing catalog file, whose certificates the next rebuild would have lost. The search around a repaired block stopped at an empty block and ignored certificates.
  Repairs went one block to a request, 4,096 were remembered at most, and one that the connected peers had pruned was forgotten, although an archive might connect later.
  And one pass of the scrub over an old archive can outlast the peers' window, so that window now gets passes of its own (`TestAnArchiveScrubsWhatItsPeersStillHoldApart`).
- **Fix:** the index records the blocks that await a repair, and a [survey](../docs/storage.md#finding-damage) at every start and after a rebuild adds what the files' lengths show. The syncer holds them as runs of heights until they are fetched or pruned.
  Finding lost certificates without a record would have meant reading all 8.4 GB of them at every start.
- **Tests:** `TestANodeFetchesWhatItsDiskHasLostWithoutBeingAsked`, `TestOneReadRepairsAStretchThatHasEmptyBlocks` and `TestARunIsRepairedAsFarAsPeersHoldItAndTheRestWhenAnArchiveConnects`.

## A full disk could not prune while its index was damaged

- **Symptom:** the error said to lower `storage.keep`, but with a damaged or missing index every start then failed with the same error.
- **Found by** an independent review. The tests had filled disks and damaged indexes, but never both.
- **Cause:** only the index said what had expired, a rebuild pruned in its last step, and the rebuild needed room.
- **Fix:** without a whole index the catalog says what has expired. Those segments go before any rebuild, since a disk can have room for a start and still fill halfway.
- **Test:** `TestAFullDiskIsPrunedWithoutItsIndex`.

## A stranger who stalled TLS shut the API

- **Symptom:** one stranger with two connections kept token holders, `/livez` and `/metrics` out for 63 s. One connection could keep a node from stopping.
- **Found by** an independent review. Our strangers had never used TLS.
- **Cause:** a request's turn ended at the socket, and TLS's lock on writing lies above that. A client can keep the lock held by making TLS send an alert that it does not read.
- **Fix:** the turn ends in the handler's writer and body, above HTTP and TLS. [api-limits.md](api-limits.md#clients-that-stall-tls) has the options, and three faults of the same kind.
- **Tests:** `TestAClientThatBlocksItsTLSHoldsNoTurn`, `TestAClientThatBlocksItsTLSKeepsNoNodeFromStopping`, `TestStrangersWhoHoldOnePlaceEachKeepNobodyOut` and `TestEachCostlyFlightOfAHandshakeTakesATurn`.

## After a false 409, the client said that a change would never be in force

- **Symptom:** a node said that another change had taken the sequence number, and kept or committed the change all the same. `ChangeRegistry` then gave an error other than `ErrPending`, or made the edit a second time.
- **Found by** an independent review, from reading. No test had a node lie on that route.
- **Cause:** the client took the 409 as proof that its change had lost, and began again as if nothing had been sent.
- **Fix:** whatever the node says, the client follows certified headers until the registry is replaced, and sees by which. Any error before that is `ErrPending`.
- **Tests:** `TestAChangeThatIsInForceAfterAFalse409IsReportedSo` and `TestAChangeThatALiarKeepsAfterAFalse409IsPending`.
## An abandoned branch could still stop a node

- **Symptom:** after a fork had been settled, a peer that answered a repair with the abandoned block ended the node with "cannot repair block 16 with another block". And one abandoned certificate stopped a node that was
  still fetching those heights with `fork:`.
- **Found by** an independent review, from reading. The tests confirmed both.
- **Cause:** the guard only declined to call a settled rival evidence, and still let the replica act on it. Above the tip it had nothing by which to tell the branches apart.
- **Fix:** the guard refuses such a commit, and a sync reply that holds one counts as empty. A node that is below the settled height [first links the headers](forks.md#the-way-back) down from a commit above it.
  A node that was left on the abandoned branch used to stop at the first block that did not follow from its tip. It now stops at those headers, because that block alone does not say which of the two is abandoned.
- **Tests:** `TestARepairThatIsAnsweredWithAnAbandonedBlockAsksAnotherPeer`, `TestANodeThatJoinsAfterAForkIsSettledFollowsTheChosenBranch` and `TestANodeThatWasLeftOnTheAbandonedBranchStops`.

## Some nodes did not stop at a fork

- **Symptom:** the runbook said that every node soon stops, but one or two of six ran on, in each of six runs.
- **Found by** an independent review. Our test had one follower, and that one brought the other branch.
- **Cause:** the first node to return stopped all its peers within milliseconds. They kept their network open for a second, but had sent the evidence only to the sessions that they had then. The other returning nodes connected just after, and were told nothing.
- **Fix:** a stopping node shows the evidence to each peer that connects, for two seconds. A node that comes later still cannot know, and the runbook now says so.
- **Test:** `TestANodeThatConnectsToOneThatIsStoppingForAForkStopsToo`.

## A retry left the standbys with a signature that ended

- **Symptom:** a client posted again shortly before its first signature ended. The standbys then dropped the post, and the follower did not hand it over again until blocks had passed it by and it replaced an honest standby.
- **Found by** the model checker's first search of a post's life.
- **Cause:** the retry renewed the follower's signature, and the follower went by that one to tell whether the post could still be committed.
- **Fix:** it remembers which signature it handed over, and starts again when that one is ending. Doing so at every retry would have sent the bytes three more times for each.
- **Tests:** `TestGatewaysGetARetrysSignatureOnceTheirsIsEnding` and `TestEveryLifeOfAPost`.

## A request with an older signature got a receipt from before its retry window

- **Symptom:** on a node that was a whole retry window behind, a request that joined a post with an older signature was given the receipt that was owed to an earlier request.
- **Found by** the same search.
- **Cause:** a finished post gave its receipts to all who waited, on the ground that its own request was the latest. One with an older signature does not become the post's own.
- **Fix:** only earlier requests get them. A later one is told that its signature has lapsed.
- **Test:** `TestALaterRequestWithAnOlderSignatureGetsNoReceiptFromBeforeItsWindow`.

## Each rebuild of a batch allocated 8 MiB

- **Symptom:** with 120 validators a rebuild allocated 8.5 MB and a split 4.6 MB, even for a blob of 19 bytes.
- **Found by** the cap on allocation in `FuzzAssembly`, when that was ported to the new shards.
- **Cause:** the library pools its working memory for each coder, and we make a coder for each call.
- **Fix:** all coders share one pool. Those two calls now allocate 0.2 and 0.4 MB.
- **Test:** `FuzzAssembly`.

## A rollup's backlog from an outage counted as beyond its share

- **Symptom:** 5 s after a stall of 46 s, and under a flood, 14 honest blocks passed over a post of a rollup that had never exceeded its share. Three are allowed.
- **Found by** an independent check of clients' records.
- **Cause:** a share's bucket held two blocks, so it lost nearly all that it earned in the stall. The chain made up the lost slots, and gave them by turns to the backlog and the flood.
- **Fix:** a bucket also holds what its share has earned for the slots that the chain still owes (`1c24f76`).
- **That was not enough:** idle and greedy namespaces got those tokens too. While the tokens gave a post age, a flood could pass over a lawful post for 98 blocks an hour later. Once they gave none (`61bfbfa`), it did so for 10 to 16 blocks just after the outage.
- **What could not work:** every rule that reads only the committed blocks, since a rollup's backlog and a flood look the same there. Judging the waiting posts by their ages fails too: refusals thin a flood until what waits keeps to the share.
  Charging each blob as of its arrival would need ages in the seal, and one lying proposer could then wipe out a rollup's tokens.
- **Second fix:** only an entry node sees the arrivals, refused ones included. So it marks a post whose namespace has exceeded its share there, as a network marks packets at its edge, and such a namespace gets no tokens from an outage.
  A made-up slot no longer fills the buckets either, since that gave a flood its share several times a second.
- **Two more leaks** showed once the test ran on thirty seeds. A proposer counted a share's tokens without the blobs that it had just named, or that its parent was about to take, so one token paid for a blob in every plan.
  And it looked an interval ahead while the commit did not, so with blocks in quick succession that token was never charged. Junk also spent the outage's credit as fast as the machines allowed; a block that it fills now waits for its tick.
- **A wrong guess:** we tried three orders among the posts with such tokens before we saw that the checker was counting a rollup's own backlog as passing it over. It now leaves out the earlier posts of the same namespace.
  The new test also found a lawful post refused behind its own backlog, because only the first two blocks' worth could have tokens.
- **Tests:** `TestAShareKeepsWhatItEarnsInAnOutageThatTheChainWillMakeUp`, `TestNoFloodKeepsANamespaceFromItsShareAfterAnOutage`.

## Posts that nobody waited for held up those that somebody did

- **Symptom:** after a flood in new names had ended, ordinary posts at the same nodes were refused, and then waited, for up to 25 s in all. `TestChaos` ran into its limit of 90 s.
- **Cause:** the flood's clients had gone, but their posts filled each node's ration, and were older than any new post. Our first fix changed nothing, because the API went on waiting for a client that had hung up, so the pool never learned of it.
- **Fix:** a hang-up ends the wait. The post goes on, but does not count toward the ration, and the node's new posts are dated before it (`c481c3a`, `192dd6f`). The same run then took 78 s, where it had taken 99.
- **Tests:** `TestAbandonedPostsNeitherUseTheRationNorGoAheadOfANewPost` and `TestChaos`.

## A blob that was spread again was swept with its older copy

- **Symptom:** in the simulator a far validator fell five heights behind a fast chain.
- **Cause:** the same bytes were spread for a later height while the cache still held them for the last block. They counted as here, so nothing was done, and the next commit swept them.
- **Fix:** a blob that arrives again stays for as long as a new one.
- **Tests:** `TestARowThatComesAgainOutlastsOneMoreSweep` and `TestAFarValidatorRejoinsAChainThatIsFasterThanItsRoundTrip`.

## The bound on work had no term for new sessions

- **Symptom:** seed 24190 exceeded the bound when a validator restarted four times in 1.5 s, and each time got a commit and an answer about its signatures from 119 peers.
- **Fix:** the first frame of each of those two kinds in a session is left out. **That makes the check looser.** An independent review found that it cannot hide work that grows with lateness,
  but that it exempts more than it must, since neither frame's size is checked.
- **Since tightened:** the bound allows one commit for each session and one recollection from each peer for each start, each up to the size that a full block gives it. That seed and 2,000 others pass.
- **Test:** `TestTheMeterAllowsOneCommitASessionAndOneRecoveryResponseAStart`.

## Whether the commons took turns changed from plan to plan

- **Symptom:** behind one flooding node, two light users who posted at the same moment were saved two blocks apart, after up to 5 s. `TestAFollowerGetsPostsPastAnUpstreamThatDropsThem` failed in about one run of ten.
- **Cause:** we believe that the proposer saw the flood's whole offer in some plans, and in others only what the last block had left of it. We did not trace it.
- **Fix:** an author that has lately had three blocks' worth crowds the commons with any post. The test then passed 24 times of 24. What this costs a heavy but honest author in the commons has not been measured.

## A block that was fetched twice held up the next one's shards

The saved attack `block-for-just-enough` began to cost an honest round among 120 validators when an unrelated change altered the order of turns. The liar's block had reached only some validators.
The rest pulled its blobs, and after 150 ms also asked for the whole block by sync, from the first to show that it had it: the next proposer. Amid the liars' flood those replies took over two seconds,
and the proposer's shards waited behind them in the same lane. Thirteen validators could not relay, which left too few. A validator that knows the block now leaves it to the pull for a second longer.

## No seed let a message wait

- **Symptom:** none. An independent review made the replica say of every single vote that it can wait, which loses the wake-up at each quorum, and `TestTheWaitInFiveRegions` still passed.
- **Cause:** the simulator skipped the replica's turn only on machines with endless cores, and every seed has limited ones. Also, 99 seeds in 100 have too few validators to check votes in batches, and work in the background was never more than 80 ms late.
- **Fix:** a limited machine skips the turn as a node does. With that mistake the test now fails at both paces (a mean of 0.83 s against 0.66 s with the eager one). The node itself proved sound:
  in 150 seeds, with batches among any number of validators, a turn after each of 90,928 messages that could wait sent something twice, and both times a request for sync that the batch's alarm would have sent within 20 ms.
- **Tests:** that one, `TestStormsWhileVotesAreCheckedInBatches` and `TestStormsWhileWorkInTheBackgroundIsLate`.
## A client that closed its sending half got a 504 at once

- **Symptom:** a post followed by `shutdown(SHUT_WR)`, as `nc -N` sends it, was answered `pending` before any block.
- **Cause:** `net/http` ends a request's context when its input ends, and the API took that for a hang-up.
- **Fix:** the node [asks with an interim response](failover.md#a-client-that-closes-its-sending-half). `TestAClientThatStopsSendingGetsItsReceiptAndOneThatLeavesIsForgotten` guards both sides.

## Every new session was sent the open rounds' shards

- **Symptom:** seed 644 exceeded the bound on work, with 83 of 200 timings. A validator started three times within one slow round.
- **Cause:** each peer sent it the shards of that round and of the next height in every new session, although it had the first blob on its disk. So the work grew with the number of restarts, and a liar could have had the same by hanging up.
- **Fix:** a validator is sent shards again once in a round. After that it pulls what it lacks. The bound is unchanged, and the seed passes with 400 timings.
- **Test:** `TestAValidatorThatKeepsConnectingIsSentARoundsShardsAgainOnlyOnce`.

## The bound on work had no term for what a restart forgets

- **Symptom:** seed 1743 exceeded the bound on work by up to 19%, once a change to recovery had given it another path. A validator lost its power three times before its turn came.
- **Cause:** the check. A proposer fetches posts before its turn and holds them in memory, so each life fetched the same ones again. The bound allowed for that once, however often the validator started.
- **Fix:** each restart adds what the ended life had really fetched, up to one turn's worth, as far as a later life fetches those blobs again. For a validator that never restarts the bound is unchanged, and so is the node. An independent review found the old check wrong, and made the new one this narrow.
- **Test:** that seed, which is among those of `make test`.

## A peer that announced blocks could stop another's sync for good

- **Symptom:** in seeds 1308 and 1436 a follower behind the pruning edge asked a neighbour for the same headers every 12 ms, and never anybody else. The neighbour held those blocks above its tip, and so had no headers to serve.
- **Cause:** an announcement made a peer the first choice for any request, but only a false claim of a *tip* got it benched. One liar could do the same with blocks. And while blocks were shared, a prompt
  refusal cost only a rest of 2 s, so eight liars passed the next block around for the ten minutes of a test, although an honest peer of the region had it.
- **Fix:** announcements count only for shared requests. A peer that fails one is not relied on for as long as a bench would last.
- **Tests:** `TestHeadersAreNotAskedOfAPeerThatOnlyHoldsTheirBlocks`, `TestAPeerThatAnnouncesBlocksAndSendsNoneDoesNotStopSync` and `TestLiarsOfTheRegionCannotPassASharedBlockAroundForEver`.

## A flood's first posts outwaited their clients

- **Symptom:** `TestOverload`, with one namespace at every node, had a post that was taken on and not saved within 30 s.
- **Cause:** an entry node takes on all of a flood until one post has waited through five full blocks. Since blocks that only a flood fills are [held open](sealing.md), those five take longer,
  and each node had about two posts more to save at less than half a blob a second. Over twelve simulated seeds the longest wait had gone from 23 to 29 s (`e09bd9a`) to 26 to 37 s.
- **Fix:** rationing begins after four full blocks, which gives 21 to 25 s. The price is that a light user behind the longest backlog that goes oldest first can now be rationed too.
- **Test:** `TestAPostThatIsTakenOnAmidAFloodIsSavedBeforeItsClientGivesUp`, of whose four seeds three failed before.

## A full batch of the commons lost its turn

- **Symptom:** the planted bug `batches-first`, which lets a batch go first far too often, did no harm any more.
- **Cause:** since `0626386` a block that had a rollup's post waited for no other kind. The rollup's post was named at once, so a batch whose turn it was no longer fitted when its bytes came.
  No test saw that honest batches lost their turn too, since the bytes in those tests arrive at once.
- **Fix:** the block also waits for the batch that has been put first, which happens at one height in eight.
- **Test:** `TestABlockWithARollupsPostWaitsForABatchWhoseTurnItIs`.

## One follower of a returning region fell behind the others

- **Symptom:** `TestARegionReturns` with 24 validators had its last follower at the tip after 11.5 s, where its limit is 10.
- **Cause:** since `2590fd4`, a peer that had declined a shared block was not asked again for 10 s while another peer had the block. But honest validators decline while they catch up themselves.
  That follower got four blocks a second while the others got fifteen, probably because it had asked most of its peers too early.
- **Fix:** such a peer still gets first requests. Only a second request for a height must go to a peer that has not failed, so liars still cannot pass it around.
- **Result:** 9.6, 9.7, 9.9, 9.4 and 10.6 s for seeds 1 to 5. The test runs the first. The limit is close to what the followers' links allow, and the fifth seed misses it.
