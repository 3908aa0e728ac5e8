# A current nginx lent strangers the key

- **Bug:** 8000
- **State:** fixed
- **Found by:** a model that reviewed the known issues
- **Tests:** `TestNoRelayLendsStrangersARealNetworksKey`, `TestARealNodeSignsForNoLocalCallerWithoutAToken`, `TestARealProxyLendsItsKeyOrTokenOnlyForItsSecret`, `TestARealNodeShowsAddressesOnlyForAFreshProofOfItsKey`

**How it showed.** An nginx with `proxy_pass` and `proxy_http_version 1.1`, which is the default since 1.29.7, stood before a node and a proxy. Both signed a stranger's frame, and the node showed its peers' addresses.

**Cause.** The fix of [bug 3108](a-forwarded-post-counted-as-local.md) told a relay from a local program by its headers and by HTTP/1.0. Such a relay sends the same bytes as a local `curl`.

**Fix.** Outside test networks, being local earns nothing. A node signs only for a token. A proxy that has a key or a token, also one in a node's URL, takes only posts that show its secret. The guess from HTTP/1.0 is gone. The headers by which a relay announces itself still count where no secret is asked: on test networks, at a proxy that lends nothing, and at the admin port.

**What is a test network.**

| Option | Verdict |
|---|---|
| A setting that `barge init` writes | Test homes of earlier releases lack it, a copied `config.toml` opens a real node, and a proxy has no settings |
| `network.json` beside the home | Lost when a home is moved |
| The chain's ID, `devnet-` and six random characters | Chosen. Every release has written it, it is part of the genesis, and an upgrade writes nothing. `barge genesis` now refuses the form |

**How the owner sees addresses.**

| Option | Verdict |
|---|---|
| A secret in the home, which commands send | It goes to whatever holds the port while the node is stopped. Old and read-only homes lack it |
| A new secret at each start | A stopped node's is worthless, but a live one goes astray if `api.listen` was edited, or the home is mounted from a container |
| A Unix socket in the home | Its path may have about 100 bytes, and tools that copy a home trip over it |
| A MAC of the time under the node's key | Chosen. Nothing secret is sent. It holds for 10 s, only at a run that began before it, and lets nobody post. One that goes astray while the node runs can show the addresses for those seconds |

**A proxy that lacks its secret still starts,** logs an error, and refuses posts. If it exited, an upgrade would also stop the rollup's reads and its archive. It makes no secret by itself, since the batcher's URL must change anyway, and its only sure folders are the public genesis's and the archive.

**Cost.** A local batcher on a real network needs a token and a new URL, and `barge peers` needs `--home` for addresses. A test network behind an nginx older than 1.29.7 with `proxy_pass` alone is now as open as behind a newer one, and so is the admin port.
