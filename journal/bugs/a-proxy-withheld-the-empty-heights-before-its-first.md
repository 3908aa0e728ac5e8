# A proxy withheld the empty heights before its first

- **Bug:** 7624
- **State:** fixed
- **Found by:** a model that tested the connectors and the proxy
- **Tests:** `TestAProxyAnswersForEmptyHeightsFromLongBeforeItsFirstBlock`

**How it showed.** A proxy started in time for a rollup's first blob, but over 256 earlier heights had expired. It answered 503 for those for good, where a node answers that they are empty. So ev-node could not get from its `da_start_height` to that blob.

**Cause.** The archive fetches no headers for a long gap before its first block, and a read took the nodes' "expired" for the end.

**Fix.** The read then follows the headers down from the latest block. It answers if that header, or its traces, show no blob of the namespace.

**Cost.** A few requests to a node for each such read. Nothing of it is stored, so those heights need a node.
