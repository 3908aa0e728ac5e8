# A checkpoint makes the public folder unreadable

- **Bug:** 3125
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestACheckpointLeavesThePublicFolderReadable`

**How it shows.** After the first charter the operator runs `barge charter show --checkpoint` on the public folder. A follower then joins as another user, and gets "cannot read the charters: permission denied".

**Cause.** `KeepCheckpoint` makes `charters/` with mode 700, like the folders of a home.

**Fix.** The folder is opened to whoever can read the genesis beside it. Running the command again also mends a folder that 1.0.0 made.

**Cost.** None. Charters are public.
