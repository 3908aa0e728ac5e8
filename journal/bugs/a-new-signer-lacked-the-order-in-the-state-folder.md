# A new signer lacked the order in the state folder

- **Bug:** 6302
- **State:** fixed
- **Found by:** a model that read the code for common causes
- **Tests:** `TestASignedCopyInTheStateFolderCountsAndGoesToTheSigner`

**How it showed.** By reading. The signer of a node that has `storage.state_dir` began without the order that a peer had passed on.

**Cause.** `barge signer init` copied only the home's own `order.json`.

**Fix.** It copies the state folder's too.

**Cost.** None.
