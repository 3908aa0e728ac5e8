# A filling node dropped the bytes of a repeat that it owed

- **Bug:** 12355
- **State:** fixed
- **Found by:** a model that read the design
- **Tests:** `TestAFillingNodeKeepsTheBytesOfARepeatThatItOwes`

**How it showed.** By reading: a repeat got its receipt from a node that still owed the block, and the bytes were thrown away. They may have been the last copy.

**Cause.** A repeat restored only blobs that read as damaged.

**Fix.** It also stores those of an owed block, if that has its place. The block then awaits a repair for the rest.
