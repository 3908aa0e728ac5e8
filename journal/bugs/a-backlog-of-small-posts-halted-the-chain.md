# A backlog of small posts halted the chain

- **Bug:** 8300
- **State:** fixed
- **Found by:** a model that tested gray failures over real TCP
- **Tests:** `TestABacklogOfSmallPostsSlowsItsSendersAndIsSaved`, `TestHowTheLimitsOfOutboxesRelate`, `TestAFullLaneSlowsItsSenderAndEndsNoSession`, `TestAVotePassesAnOfferThatIsHalfSent`, `TestASessionOutlivesAFrameThatGaveWay`, `TestUnfinishedLargeFramesMakeRoom`, `TestAnOfferWaitsForRoomInItsProposersQueue`, `TestAPostWaitsForRoomInItsGatewaysQueue`, `TestARequestWaitsWhileItsPeersQueueIsFull`

**How it showed.** Seven validators took 1 MB/s of posts under 32 KiB, and were split for 15 s. After the heal they dropped each other again and again, and the chain all but stopped.

**Cause.** Small posts travel inside offers, up to 1.5 MiB for one proposer at once. Offers shared the votes' lane, which held about 1.4 MB and ended the session when it overflowed. A new session had everything offered again.

**Fix.** No outbox ends a session any more. `p2p.Room` has the limits, and the simulator uses the same.

- Offers have a lane of their own, which votes cut into. In the bulk lane they would have waited behind rows and for the pacer.
- Offers, a follower's posts and sync replies ask `Host.CanSend` first, and wait where they are kept anyway.
- Any other message that finds its lane full is left out, and the usual repairs ask for it.
- When all outboxes together are full, the heaviest peer's frames are dropped, and no longer its session. A new chunk tells it to forget a half-sent one.
- When the memory for arriving large frames is full, the slowest sender likewise loses its frame, and no longer its session.

On real TCP, none of the 432 posts made 15 to 25 s after the heal was saved before the fix, and validators dropped 428 sessions. After it no such post waited over 12 s, also when only the followers were cut off.

A larger buffer alone also ends this halt, but moves it to the next size, and leaves votes behind the offers. The first version of the fix was just that by mistake: it sized the new lane by the largest offer, 11 MB at 4,096 blobs. The simulator's test showed it, because no sender ever waited. The test of the limits found that a full list of addresses nearly filled the urgent lane, which is now 2 MiB.

**Cost.** The new lane and chunk change the wire protocol. A sender that waits looks again every 50 ms. A frame of over 160 KiB is copied once more as it arrives. A follower that reads too slowly keeps its session and its share of the outboxes, and must ask for the rows that were left out. The simulator does not model the bound on all outboxes together.
