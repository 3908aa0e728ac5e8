# Idle connections lock a batcher out of its proxy

- **Bug:** 3006
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestIdleConnectionsLockNobodyOutOfAProxy`

**How it shows.** One reader forgets to close 1,100 connections. A put with the token, a read and `/livez` then get no answer in 30 s. Twenty idle connections do the same to a node's admin port.

**Cause.** The listener stops accepting at 1,024, and an idle connection lasts two minutes.

**Suggested fix, untried.** Close the oldest idle connection to make room, as a node's API does.
