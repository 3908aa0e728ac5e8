# A new validator could not join from peers that had just joined

- **Bug:** 10105
- **State:** fixed
- **Found by:** a model that tested the core
- **Tests:** `TestANewNodeJoinsFromAPeerThatHasOnlyTheHeadersThatItNeeds`

**How it showed.** Three disks were replaced, and the fourth validator went down after two had joined. The third stayed at height 0, and the chain stood.

**Cause.** Headers are asked for in runs of a reply's size, so the last run begins below what a joined peer has. That peer stopped at the first header that it lacked, and sent none.

**Fix.** It sends the upper part, as a rebuilding node does. Every reply that begins late says that it withholds, so a peer whose tip jumps during the read is no longer banned for that.
