# A real chain passed for a devnet

- **Bug:** 10910
- **State:** fixed
- **Found by:** a model that followed up what the journal admits
- **Tests:** `TestARealChainThatIsNamedLikeADevnetIsNoTestNetwork`

**How it showed.** `b8d36700` launched a chain as `devnet-public`. After the upgrade its node signed a local post without a token, in a registered namespace.

**Cause.** The fix of [bug 8000](a-current-nginx-lent-strangers-the-key.md) knew a test network by its ID alone. Only the releases since then refuse such an ID for a real chain.

**Fix.** The ID suffices only if the genesis has version 3 or later, which no earlier release wrote. An older genesis must lie in the folder that `barge init` wrote for that chain, or in a home there. That folder has a `network.json`, which no launch writes. The rule holds for nodes and proxies. The validators' names would not tell, since a launch may choose those of a devnet.

**Cost.** A test network from before `5fd37a32` needs tokens once its homes have left that folder.
