# A stream from now skipped records when it reconnected

- **Bug:** 10702
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestAStreamThatHasHadNoEventResumesWithoutAGap`

**How it showed.** A listener without `from` lost its node before the first record. It reconnected as a browser does, and got record 4 of 4, with 200 both times.

**Cause.** No id was sent before the first event, so the second request began at a later block than the first.

**Fix.** The anchor's id leaves with the status. See [A stream is anchored](../anchored-streams.md).

**Cost.** A stream has ids without data. Parsers that follow the standard, or pair each id with the next data, are not affected.
