# A node's URL with a query counts as a silent node

- **Bug:** 3302
- **State:** fixed
- **Found by:** a model that wrote none of the code
- **Tests:** `TestANodesURLWithAQueryWorksOrIsRefusedForIt`

**How it showed.** A provider's URL ends with `?key=abc`. Without `--genesis`, `barge post` says that no node answers and that this is not the URL of a node. It exits with 5, which means to try again.

**Cause.** `resolveNodes` lets the URL pass. The client refuses it at each request, and `loadGenesis` takes that for silence.

**Fix.** The commands check each URL with the client's own parser, which names the query as the reason. They exit with 2.

**Cost.** None.
