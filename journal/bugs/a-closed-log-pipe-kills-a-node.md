# A closed log pipe kills a node

- **Bug:** 2910
- **State:** fixed
- **Found by:** a model that tested the design's assumptions
- **Tests:** `TestANodeOutlivesTheReaderOfItsLog`

**How it showed.** A node logs into a pipe, and the reader ends. The node dies of SIGPIPE at its next line, though it survives a log on a full disk. By reading, the proxy and the signer do the same.

**Cause.** Go ends a program whose standard output or error is a broken pipe, unless it ignores the signal.

**Fix.** The node, the proxy and the signer ignore SIGPIPE.

**Cost.** Their log's further lines are lost.
