# Nitro stores waited for a dead archive node

- **Bug:** 7620
- **State:** partly fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestNitroGetsItsPointerWhileAnArchiveNodeIsDown`, `TestASlowArchiveNodeRefutesADenialOfTheDeclaration`, `TestNitroGetsItsFirstPointerWhileOneOfTwoNodesIsDown`

**How it showed.** A new proxy had a harmless gap, one live node, and an `--archive-node` that was down. It refused every Nitro store without a scope. So it did with two ordinary nodes, of which one was down. 1.0.0 stored them.

**Cause.** A pointer may be given only while the namespace has no declaration. The proxy takes that from most of its nodes, until its archive can carry their last answer on. It counted the archive nodes among them.

**Fix.** Once every node has answered or failed, most of the ordinary nodes suffice too. An archive node that answers can still prove them wrong.

**What remains.** With one of two ordinary nodes down, a proxy with a gap refuses such stores until both have answered once in the era.

**Why.** The live node says the same whether it is honest or hides a declaration, and in that case the contract would skip the batch for good. Only the traces of every block in the gap could prove that there is none. On an old chain those are millions, so that was not built.

**Cost.** While its archive nodes are down, a proxy trusts its ordinary nodes for this, as one does that has none.
