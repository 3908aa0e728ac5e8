# A rotated validator does not start without its state folder

- **Bug:** 2512
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARotatedValidatorStartsWithoutItsStateFolder`, `TestAFollowerThatOnlyALaterCharterAdmitsLoads`

**How it showed.** A validator with `storage.state_dir` is backed up a window after its rotation, when the new network key has become `node.key`. Restored from that home alone, it exits with "the key is not a validator's in genesis.json". The runbook's optional backup of blocks has the charters that it lacks.

**Cause.** Both copies of the charters are outside the home's backup, and `home.Load` needs one to know the key.

**Fix.** `home.Load` no longer judges membership. A node that its own charters do not admit starts as a follower, and fetches the later ones from its peers, who do know its key.
The same mistake kept out a newcomer that had replaced its ticket's key, and a follower whose ticket a later operator had signed.

**Cost.** A follower with a wrong genesis or ticket no longer exits. Its status and log say what to check. `barge join` still refuses both, and a start still refuses a home that has no ticket, no validator's key and no `keys/`.
