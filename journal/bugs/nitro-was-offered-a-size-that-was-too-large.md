# Nitro was offered a size that was then too large

- **Bug:** 8254
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestNitroIsOfferedASizeThatTheChainCarries`

**How it showed.** With a retention of 15 s, nodes and proxies offered 16 MiB, and refused that size as too large. By its source, Nitro's poster then asks again and rebuilds, without end.

**Cause.** The offer ignored that all pieces must lie within one retry window.

**Fix.** The offer is what the chain carries in half of that window, under the charter in force and a pending one. The whole window would pass the check, but only with no other post and no lost round.
No other route offers a size. Celestia's refusal makes ev-node send fewer blobs, and Alt-DA's frames have the size that their batcher is given.

**Cost.** With default blocks, a retention of under about 40 s gives smaller batches.
