# A large record that outlives its pieces blocks its streams

- **Bug:** 10601
- **State:** open
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestARecordThatOutlivesItsPiecesBlocksNoStream`

**How it showed.** A charter raised the retention while records of over 128 KiB were in flight. Once the old window had passed, one record got 503 at a live node, between others with 410 and 200. That lasts until the new window ends. `records?from_height=0` got 503 and no event, so it never reached the later records. An archive that first started while the window's edge was amid such a record did the same, for good.

**Cause.** That of [7621](a-celestia-height-outlasts-its-pieces-after-a-raise.md). A record lasts with its manifest's block, and its pieces with their own. The API's `readWith` then says 503, although they will never come, and a stream ends at the first record that fails. By reading, this also holds for payloads in a plain namespace's stream, for a proxy that starts late, and for a retry that reuses pieces which are older than the store's grace.

**What a fix needs.** Say 410, with the next number or height, once the pieces are gone for good, and begin a stream from the start after the last such record. A piece that a filling node or a searching archive still owes must stay 503. A small record can lie between the pieces and the manifest, and is then readable below the hole. To avoid the hole itself, validators must take no manifest whose pieces have a shorter retention. That needs a version, and a way to post those pieces anew.
