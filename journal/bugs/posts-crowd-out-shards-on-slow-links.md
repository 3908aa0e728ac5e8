# Followers' posts crowd out the shards on slow links

- **Bug:** 1063
- **State:** fixed
- **Found by:** playing `TestSaturatedLinksCarryFewCopies` on other seeds
- **Tests:** `TestSaturatedLinksCarryFewCopiesOnOtherSeeds`, `TestABacklogIsUploadedOnceAndItsNeighboursKeepTheirBackups`, `TestAGatewayThatWithholdsABacklogOnlyDelaysIt`

**How it showed.** Ten simulated validators have links of 50 Mbit/s, which could carry about 43 blobs a second, and five followers keep 512 blobs waiting. Over a minute, eight seeds committed 5.8 to 13.4 blobs a second, and lost up to 9 rounds of 35.
The test's own 12 s broke its limit on 5 of seeds 1 to 20, so an unrelated change could make it fail.

**Cause.** In one trace the followers' posts took over a third of all validators' downlinks without a pause, packets were dropped, and a round's shards came up to 8 s after its seal.
Each post went to three gateways, again to each new gateway, and again with each new signature: up to 19 uploads for each committed blob. A slower chain made more of both.

**Fix.** A follower's backlog takes the route of a payload's pieces: one gateway gets each post, and gives it to one turn. A proposer fetches through a window that shrinks while its downlink is busy, and keeps its round while its shards come.

**Tried, and left out.** A draft sent a new signature without the bytes. Over 40 seeds that gave 20.7 blobs a second against 19.3, and one seed failed either way. A gateway of 1.0.0 would ban a follower for such a message.

**Cost.** A Byzantine gateway can hold its part of a backlog for 6 blocks, or for 16 if it lets some through. Bursts within a share keep their backups, unless they have over 12 full blobs while blocks are full. With large blocks, a Byzantine proposer that keeps shards coming can hold its round for up to 3 s longer before it opens. [The figures](../full-links.md) are in the journal.

**A slip.** At first a single batch of 256 tiny blobs counted as a backlog. It then missed the heights at which a batch goes first, and waited 8.3 s. `TestBatchesOfTinyBlobsAreNoBacklog` covers that.

**What is left.** Seeds 1 to 40 pass, at a mean of 19 blobs a second where it was 9. But the worst came to 1.45 of the 1.5 copies allowed, and each of two close drafts failed one seed of 40.
