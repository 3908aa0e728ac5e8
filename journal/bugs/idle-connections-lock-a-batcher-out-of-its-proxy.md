# Idle connections lock a batcher out of its proxy

- **Bug:** 3006
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestIdleConnectionsLockNobodyOutOfAProxy`

**How it showed.** One reader forgets to close 1,100 connections. A put with the token, a read and `/livez` then get no answer in 30 s. Twenty idle connections do the same to a node's admin port.

**Cause.** The listener stops accepting at 1,024, and an idle connection lasts two minutes.

**Fix.** A proxy and the admin port serve through `api.Door`, the node's own server. A new connection takes the place of the oldest of whoever has the most, and those who may post always have half.
