# One start without its setting deleted an archive

- **Bug:** 62
- **State:** fixed
- **Found by:** an independent review of the store
- **Tests:** `TestAShorterWindowDeletesNothingUntilItIsConfirmed`, `TestAnArchiveIsGuardedBeforeAnyOfItsBlocksHasExpired`, `TestALostLabelIsWrittenAgain`

**How it showed.** An archive's `config.toml` was written again by `barge join`, with `archive = false`. The next start deleted every expired blob, though that start then failed, and logged nothing.

**Cause.** The store did not record the window that it was kept with, and pruned by the options of each start.

**Fix.** A file `label` in the store records the window. A start with a shorter one is refused before anything is written. `barge prune` confirms it, also on a full disk and without an index. If the label is lost, a start that would give up any block is refused.

**Cost.** One more file, and one more command for an operator who lowers `storage.keep`.
