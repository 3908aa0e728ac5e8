# Later records take the token's share that the due one's pieces need

- **Bug:** 10502
- **State:** open
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestLaterRecordsLeaveTheDueOnesPiecesRoomInATokensShare`

**How it showed.** The Go appender had a token with `--share 3`, and a record of over 128 KiB that small ones followed. Four runs of four saved nothing for 50 s, on an idle chain. Shares of 6 and 12 stalled too, and so did the default share in two runs of four with several namespaces on the token.

**Cause.** The later records hold the token's places while they wait, and take them again after each 504. The due record has a share of its own (`forMarked`), but only a request with a number can use that. The client sends the pieces to `/pieces`, without one, so they get 429. `barge post` and the proxy post through the same client.

**What a fix needs.** Give marked pieces a share of their own, as manifests have. The test passes with that, in three lines. But it raises what one token can hold, and pieces of later records would share those places, so it was left until that has been judged.
