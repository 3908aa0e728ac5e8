# `barge verify` passed a store without a file of whole headers

- **Bug:** 13257
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAMissingFileOfWholeHeadersIsDamageUntilItIsWrittenAgain`

**How it showed.** With `headers/N.refs` removed, `barge verify` and `barge backup` exited with 0, and the scrub never wrote it again. A rebuild needs that file for a block whose entry is damaged.

**Cause.** The file is rightly absent once its blocks have expired, and for blocks that were fetched later. So its absence never counted.

**Fix.** It is damage if the file's last block is unexpired, was committed in order, and has version 4. Releases before that version may not have written one.

**The other files.** Each of the 55 files of a stopped validator was in turn given a flipped bit, cut in half and removed. `barge verify` still passes:

| Passes | Why |
|---|---|
| One copy of `followers.json`, of a charter's files or of the signing log that is missing, or one `followers.json` or list of proposals that is damaged | The other copy serves, and the node writes both again |
| `run`, `witness`, `addresses.json`, a cold folder's stamp and serial number, and what Pebble no longer reads | The node writes them anew |
| A bit in a part of a segment or of the catalog that no block's check reads | No blob, header or certificate is there |
| The attestations of the newest 256 blocks | Any stop can take those |
| `contact.json` | No node reads it |
