# A large record that outlives its pieces blocks its streams

- **Bug:** 10601
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestARecordThatOutlivesItsPiecesBlocksNoStream`, `TestAStreamThatMeetsAnExpiredPayloadSaysWhereToGoOn`, `TestAProxyThatBeganAfterARecordsPiecesSaysSoAndStreamsTheRest`

**How it showed.** A charter raised the retention while records of over 128 KiB were in flight. Once the old window had passed, one record got 503 at a live node, between others with 410 and 200. That lasts until the new window ends. `records?from_height=0` got 503 and no event, so it never reached the later records. An archive that first started while the window's edge was amid such a record did the same, for good.

**Cause.** That of [7621](a-celestia-height-outlasts-its-pieces-after-a-raise.md). A record lasts with its manifest's block, and its pieces with their own. The API's `readWith` then says 503, although they will never come, and a stream ends at the first record that fails. By reading, this also holds for payloads in a plain namespace's stream, for a proxy that starts late, and for a retry that reuses pieces which are older than the store's grace.

**Fix.** A record ends with its oldest piece, as its receipt always said. A node answers 410 once that piece is past the other nodes' grace and no contact has it. A proxy does so if the piece lies before its archive's first block and the nodes have expired it. A piece that is owed or still sought stays 503.

A stream from the first height begins after the last such record of its first page, and in a plain namespace leaves out only those payloads. Any other stream ends there, with the next number or the id to resume with. So does the Go client's.

**Cost.** The log's readable part begins up to a retry window later than the raise. The first page's manifests are read twice.

**Rejected.** A rule that validators take no manifest whose pieces have a shorter retention. Those pieces would have to stop being repeats, so the retry window would depend on the mark and on later charters, in the store, the pool, the API and the client. It would not help a late archive or proxy, which need the answers above anyway. It was not built.
