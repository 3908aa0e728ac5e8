# A new payload expires with a piece that it shares with an older one

- **Bug:** 95
- **State:** fixed
- **Found by:** a tester of the clients and connectors
- **Tests:** `TestANewPayloadLastsForTheRetentionWhateverItSharesWithAnOlderOne`, `TestPayloadsShareNoPieceHoweverShort`, `TestShortPayloadsAndThoseOfTheFirstFormatAreReadOnEveryRoute`

**How it showed.** With a retention of 40 s, a frame that had the same 128 KiB of padding as one from 34 s before was confirmed through Alt-DA, and got 410 five seconds later.

**Cause.** The shared piece is a repeat, and keeps its old receipt. A payload expires with its oldest piece.

**Fix.** Every piece depends on its whole payload: the payload's SHA-256 is XORed into its first 32 bytes, and the manifest names that mask. A retry makes the same pieces, and another payload makes others. A piece of under 32 bytes is filled up first, since one byte would still repeat once in 256 times.

Nothing less would do. A feeder cannot tell a shared piece from one of its own earlier try, which must take no second slot. A prefix instead of a mask would make 8 MiB take 65 pieces.

**Cost.** A new format, `barge/2/manifest`, which is 32 bytes longer. Older manifests are still read, but older programs do not know the new ones, and do not say so: an older node answers 404, that there never will be such a payload, and an older `barge get` without `--payload` prints the manifest as a blob. So upgrade all nodes and readers before any client that posts. Whoever joins pieces by hand must remove the mask. Somebody who still cuts payloads in the older format still shares pieces. A retry across the upgrade takes new slots, and so do pieces that two payloads have in common. Posting hashes each byte three times, and not once.
