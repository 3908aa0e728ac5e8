# Later records take the token's share that the due one's pieces need

- **Bug:** 10502
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestLaterRecordsLeaveTheDueOnesPiecesRoomInATokensShare`

**How it showed.** The Go appender had a token with `--share 3`, and a record of over 128 KiB that small ones followed. Four runs of four saved nothing for 50 s, on an idle chain. Shares of 6 and 12 stalled too, and so did the default share in two runs of four with several namespaces on the token.

**Cause.** The later records hold the token's places while they wait, and take them again after each 504. The due record has a share of its own (`forMarked`), but only a request with a number can use that. The client sends the pieces to `/pieces`, without one, so they get 429. `barge post` and the proxy post through the same client.

**Fix.** Marked pieces have a share of their own, as manifests do. Those of later records share it, but a piece waits for no record, so they leave it again.

**Cost.** A token of an ordered namespace can have twice its share of full blobs waiting. The namespace's room in the pool still bounds them.

**Rejected.** Admission by number, as for [memory](later-records-keep-the-due-one-out-of-a-proxy.md). Pieces carry no number, and a later record stays in the pool, and in the share, after its request has ended.
