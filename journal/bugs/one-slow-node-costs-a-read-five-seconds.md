# One slow node of three costs a read 5 s

- **Bug:** 2616
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestOneSlowNodeCostsAReadUnderThreeSeconds`

**How it showed.** The first node gave its status at once, and each read after 2.5 s. A payload of 1 MB took 5.0 s at the proxy and 5.5 s with `barge get`. Without the slow node it took 0.1 s.

**Cause.** Each step of a read gets its own 3 s, and a node that answers within that stays preferred.

**Fix.** That of [2605](one-slow-node-costs-the-archive-its-blobs.md): a slow read is raced at a second node.

**Cost.** The same.
