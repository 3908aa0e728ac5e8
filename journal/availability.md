# Blobs that reach everybody in time

2027-01-05

An independent review showed that liars could make honest rounds fail by handing blobs to the proposer alone. After a slow or failed round
a proposer now names only blobs that a quorum says it has; [docs/protocol.md](../docs/protocol.md#getting-them-there-in-time) has the rules.
