# Two proxies shared the default archive

- **Bug:** 13403
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `TestOnlyOneProxyKeepsANamespaceInAnArchive`, and `proxy.txt` of `TestCommandLine`

**How it showed.** Two proxies for one namespace, started in one folder, both ran on `./barge-archive`. By the code, each takes the other's stamp for a swapped store and checks everything again, and both write an object through one temporary file.

**Cause.** Only the manual said that each proxy needs its own.

**Fix.** A proxy locks a file beside its checkpoint, for each namespace and archive. A second one exits with 2, unless the first [is stopping](a-restarted-proxy-was-refused-by-its-predecessor.md). Proxies for different namespaces may still share a folder.

**Rejected.** A lock in the archive would keep its disk from being unmounted, which a running proxy is to survive, and a bucket has no locks.

**Limit.** Proxies with different checkpoints, as on two machines, do not see each other. They share an archive only if told to.

**Cost.** Two empty files for each namespace.
