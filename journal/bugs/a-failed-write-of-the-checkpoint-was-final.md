# A failed write of the checkpoint was not tried again

- **Bug:** 7181
- **State:** fixed
- **Found by:** a model that followed up leads
- **Tests:** `TestACheckpointThatCouldNotBeWrittenIsWrittenLater`

**How it showed.** A client learned a charter while its checkpoint could not be written. It ran on after the disk was mended, and its next run still began with the retired validators.

**Cause.** It noted what it had tried to save as saved.

**Fix.** After a failure it tries again with later verified answers, at most once a second. It logs only the first failure.

**Cost.** None.
