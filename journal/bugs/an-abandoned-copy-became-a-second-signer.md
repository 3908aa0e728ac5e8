# An abandoned copy became a second signer

- **Bug:** 7327
- **State:** fixed
- **Found by:** a model that read the signer's set-up
- **Tests:** `TestAnAbandonedCopyBecomesNoSecondSigner`

**How it showed.** `barge signer init` was interrupted just after copying, and then run with another folder. A third run, with the first folder, made that a signer too, with an old record. A test showed this.

**Cause.** The fix of bug 7068 knew the signer's folder by the link key, and both folders had the same.

**Fix.** Each new folder gets a new link key, so the node fits only the last.

**Cost.** None.
