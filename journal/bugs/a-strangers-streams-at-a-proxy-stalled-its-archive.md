# A stranger's streams at a proxy stalled its archive

- **Bug:** 11004
- **State:** fixed
- **Found by:** a model that tested what strangers can do
- **Tests:** `TestManyListenersCostTheNodesNoMoreThanOne`

**How it showed.** One address held 900 streams of records at a proxy. Its archive fell up to 204 blocks behind in 40 s, and its sequencer's records took 2.7 s in place of 0.05 s.

**Cause.** Each listener had a stream of its own at a node, and read each new blob there. The nodes charged all that to the proxy's address, so the archive and the posts waited behind it.

**Fix.** All listeners of a namespace share one stream, which keeps the last 32 blocks and waits for nobody. One that lags reads as any other caller does. Reads of one blob at the same time share a request.
