# An older release opened a newer store

- **Bug:** 12300
- **State:** fixed
- **Found by:** a model that reviewed the design, by reading
- **Tests:** `TestTheNewLabelIsTheFirstWriteToAStoreOfTheLastRelease`, `TestAFullDiskMovesNothingToAColdFolderUnderAnOldLabel`, `TestTheStoredEncodingsArePinnedToTheirLabel`

**How it showed.** It was not reproduced. After a downgrade, `5fd37a32` would take a marked reference for a corrupt index, and discard that. It would take the segments in cold folders for lost, and repair them into partial files that later hide the whole ones.

**Cause.** The store had kept the name `barge.store.10`, so that a full store needed no migration.

**Fix.** A start first writes the label `barge.store.11`, and the index's state has that name too. On a full disk no segment moves to a cold folder until the label has been overwritten. The real `5fd37a32` and `b8d36700` refuse such a store, also without its label, and change no byte of the home.

**Cost.** A node cannot go back after its first start.
