# A node that was rebuilding its index answered some reads with 200

- **Bug:** 216
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestANodeThatRebuildsItsIndexAnswersNoRead`, and W11 of the black box

**How it showed.** In seeds 48 and 50 of the black box. Throughout a rebuild, `GET /v1/events?from=N` got 200 and a silent stream, so a plain listener stayed at that node. In the last 20 ms of one, blocks and blobs were served while the status still had no range. No byte was wrong.

**Cause.** Each route was left to notice the rebuild by itself, mostly from the store's empty range. A stream takes that for a height that is still to come, and the store has its range again a moment before the rebuild ends.

**Fix.** Every read waits for a height or a lookup, or asks whether a block is held. Both now answer 503 during a rebuild.
The first fix was a gate before all routes. It gave a malformed request 503 and not 400, which broke W13 in seeds 60 and 61 of the black box.

**Cost.** Each such request reads the node's status once more.
