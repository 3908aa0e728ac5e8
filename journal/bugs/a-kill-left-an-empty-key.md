# A kill left an empty key

- **Bug:** 7722
- **State:** fixed
- **Found by:** a model that read the fixes of the keys
- **Tests:** `TestAKillLeavesNoEmptyKey`, `TestAnEmptySpareKeyCostsNoForward`, `TestACreatedFileHasItsNameOnlyOnceItIsWhole`, `TestACreatedFileReplacesNoneThatCameMeanwhile`

**How it showed.** A process that was killed while it wrote a key left an empty file under the key's name. That kept the next try out. An empty spare key also kept a node that had rotated from signing its forwards.

**Cause.** The file was made under its name, so as never to replace a key, and filled afterwards. Tokens were written in the same way. A home's other files are replaced whole, or appended to.

**Fix.** `durable.Create` writes a draft, and renames it by a call that replaces nothing. Root gives the draft to the home's owner before that. A key that cannot be read costs no other its forward.

**Cost.** A kill can leave a draft, which the next write of that name removes. Where the system has no such call, as on macOS and NFS, an empty file still has the name for the moment between two calls.
