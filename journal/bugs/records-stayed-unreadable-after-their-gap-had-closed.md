# Records stayed unreadable after their gap had closed

- **Bug:** 10402
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestRecordsOutliveTheLossOfTheirHeaders`, `TestAnotherProxysPacksBringItsRecords`

**How it showed.** A proxy was given another's `blobs/packs`, as the manual says. Its gap closed, and all 20 records in it got 503. So did those of an expired segment whose headers were lost.

**Cause.** Nodes keep headers and traces for good, but no sections. A segment's parts were the only copy of those, and the height counted as held without them.

**Fix.** Each segment has a second copy of its sections beside its packs. Without either, its heights are a gap. See [What a proxy holds](../what-a-proxy-holds.md).

**Cost.** One more put for every 32 blocks that have a blob of the namespace, with about 50 bytes for each blob and 100 to 400 for each block.
