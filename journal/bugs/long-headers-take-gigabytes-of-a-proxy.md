# Long headers take gigabytes of a proxy

- **Bug:** 3005
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestAProxyRefusesHeadersThatTakeMegabytes`

**How it showed.** Connections without a token send 1 MB of short header lines each, and hold back their bodies. About 260 of them take a proxy past 2 GiB, and it accepts 1,024.

**Cause.** The proxy's server has the standard library's limit on the bytes of headers, and none on their lines.

**Fix.** A proxy serves through `api.Door`, the node's own server, and so has its bounds on a header's bytes and lines.

**Cost.** A header of over 64 lines may be refused, as at a node.
