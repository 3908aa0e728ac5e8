# A new payload expires with a piece that it shares with an older one

- **Bug:** 95
- **State:** open
- **Found by:** a tester of the clients and connectors
- **Tests:** `TestANewPayloadLastsForTheRetentionWhateverItSharesWithAnOlderOne`
- **Known issue:** A payload that shares a 128 KiB piece with a blob from the last hour in its namespace expires with that blob, so it can lose up to an hour of its window. With a retention of about an hour or less that can be nearly all of it, and Alt-DA and Nitro do not show `expires_at`.

**How it showed.** With a retention of 40 s, a frame that had the same 128 KiB of padding as one from 34 s before was confirmed through Alt-DA, and got 410 five seconds later.

**Cause.** The shared piece is a repeat, and keeps its old receipt. A payload expires with its oldest piece.

**Fix.** None yet. A feeder cannot tell a shared piece from one of its own earlier try, which must take no second slot. Waiting for the piece's window to end can hold a put for up to an hour, and a shorter retry window only bounds the loss and weakens another promise. The fix is to make every piece depend on its whole payload, for instance by masking it with a stream that the manifest names. That changes the format of payloads and all their readers.

**Cost.** None.
