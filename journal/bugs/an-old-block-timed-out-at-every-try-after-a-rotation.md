# After a rotation, a read of an old block timed out at every try

- **Bug:** 7036
- **State:** fixed
- **Found by:** a model that tested the upgrade, with real processes
- **Tests:** `TestHeadersOfVersion0AreNotFetchedOnePageAtATime`, `TestALaterRunDoesNotFetchTheHeadersOfVersion0Again`, `TestNoStretchOfAnotherBranchProvesABlock`

**How it showed.** A chain of b930fe78 with 150,000 blocks was upgraded, and one validator rotated its keys. `barge get 100/0` at a node 80 ms away then exited with 5 after 30 s, each time.

**Cause.** The new charter overrules the old certificate, so the client needs [every header of version 0](a-block-of-version-0-needs-every-header-above-it.md) above the block. It fetched one page in each round trip, and each run began anew.

**Fix.** It fetches up to 32 stretches of 512 headers at once, and checks that they join. It keeps the hashes between them in a file beside the checkpoint, also if it is cut short. A later run uses those only below one that it has proved again, so a file of another branch proves nothing.
The case now takes 3.6 s, and 0.6 s the second time.

**Cost.** That file has 40 bytes for each stretch. The first read still moves all those headers.
