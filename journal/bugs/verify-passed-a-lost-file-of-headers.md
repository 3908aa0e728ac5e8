# barge verify passed a store that had lost a file of headers

- **Bug:** 169
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 123
- **Tests:** `TestAFileOfHeadersThatIsLostIsFoundAndRepaired`

**How it showed.** A file of headers was deleted after its part of the catalog had been pruned. `barge verify` passed, although the index then had the only copy of those headers.

**Cause.** The files are written some time after their commits, and after a jump there may be years of them to write. So a missing file was never taken for damage.

**Fix.** Each commit records how many of the files have been written. Verify reports one of those that is missing, and the scrub writes it again, as a start already did. A file that was written after the last commit is not yet covered.

**Cost.** Eight bytes more in the store's state.
