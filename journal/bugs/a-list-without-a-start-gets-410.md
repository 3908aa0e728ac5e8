# A list without a start gets 410

- **Bug:** 2302
- **State:** fixed
- **Found by:** a model that tested blocks and their rows
- **Tests:** `TestAListWithoutAStartIsServedWhileBlobsExpire`

**How it showed.** A namespace's oldest blob has a size that an older manifest could have, and is about to expire. A list of the whole window then gets 410. With a retention of 30 s, 71 of 117 lists did.

**Cause.** `manifestsAmong` reads such a blob, and the read itself moves the window past it. That happens after `page` has had its chance to begin again.

**Fix.** A page that starts with the window drops the blocks that expire while its manifests are read. Beginning again could go on without end on a busy namespace.

**Cost.** None.
