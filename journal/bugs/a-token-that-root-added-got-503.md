# A token that root had added got 503

- **Bug:** 490
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestATokenBelongsToTheOwnerOfTheHome`

**How it showed.** `barge token add` succeeded as root, and the node could not read the token.

**Cause.** The file belonged to root, with mode 0600.

**Fix.** Root gives the file and its folder to the owner of the home.

**Cost.** None.

**Checked.** A model-written second reading found nothing. The test fails without the fix.
