# A damaged charter in an archive was mended only by a restart

- **Bug:** 7149
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestARunningProxyMendsTheCharterInItsArchive`

**How it showed.** A charter's object was damaged while the proxy ran. However long that had run since, one that started without nodes and without a checkpoint could prove no later block.

**Cause.** The charters were written once in a run, and no sweep covered them.

**Fix.** They are written again with each sweep of the window, so three times in a retention.

**Cost.** One put for each charter then. The damage is mended without being counted.
