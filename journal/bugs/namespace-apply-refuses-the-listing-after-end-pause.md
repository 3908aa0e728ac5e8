# `namespace apply` refuses the listing after `end-pause`

- **Bug:** 3121
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestApplyTakesTheListingAfterAPauseWasEnded`

**How it showed.** The operator has ended a pause, and later lists the registry as JSON in order to edit it. `namespace apply` exits with 2: "a registry has no field /ends_pause". By reading, `genesis --registry` does the same.

**Cause.** The listing has that field, and the file's format does not.

**Fix.** The file may have that field, which asks for nothing.

**Cost.** None.
