# An old `barge post` saves nothing after the upgrade

- **Bug:** 3102
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** none now

**How it showed.** A chain of b930fe78 is upgraded. That release's `barge post` exits with 5, which the changelog explained as "still posts". But a signed post is never sent, and a payload of 3 MB gets no manifest.

**Cause.** The old client needs a verified block to date a signature, and verified receipts to go on with a payload. It cannot verify a new header.

**Fix.** Only the changelog's claim could be mended, since no new node can make that program verify a new header. It now says what is not saved, and to update the clients before the nodes start.
A test built that release from a copy of its source. Both were deleted with [version 3](../version-3.md), since that program is now two releases old.

**Cost.** None.
