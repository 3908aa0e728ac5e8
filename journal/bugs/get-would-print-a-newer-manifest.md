# `barge get` would print a newer manifest as the data

- **Bug:** 7264
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestGetPrintsWhatMayBeANewerManifestOnlyIfItIsProvedPlain`

**How it showed.** After each new format of manifests, the older `barge get` printed the manifest in place of the payload, and exited with 0. This release would have done so with the next.

**Cause.** Bytes that it could not decode were a blob. A read by commitment needs no header, so it never met the newer version.

**Fix.** Bytes with the tag of any format are printed only with `--blob`, or once a receipt proves them plain. Nodes need no change: a new format raises the protocol's version, and an older node stops before it holds such a block. Released programs cannot be mended.

**Cost.** Such a plain blob needs a quorum or `--blob`.
