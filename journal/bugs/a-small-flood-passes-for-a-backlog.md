# A small flood passes for a backlog

- **Bug:** 13411
- **State:** open
- **Found by:** a model that read the cost of an earlier fix
- **Tests:** `TestAFloodAsLargeAsABacklogIsHeldToItsBucket`

**How it shows.** In the last second of an outage of two minutes, a rollup posts 90 blobs, which is what its share has earned. Another has posted evenly, within its share. 72 of the first one's blobs are saved before that backlog is, where its usual bucket pays for 21.

**Why it stays.** Swap the two, and let the nodes be frozen meanwhile: every node then receives the same bytes. [Bug 44](backlog-was-marked-as-a-flood.md) has the argument. The flood gets no more than its share has earned in the outage, and five minutes of it at most.
