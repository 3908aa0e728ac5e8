# A filled block hid lost entries of the catalog

- **Bug:** 205
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks, by reading
- **Tests:** `TestAFilledBlockHidesNoLostEntryFromTheSurvey`

**How it showed.** A file of the catalog was lost, and an older block in its range was filled in. The survey then did not write the entries below that block again.

**Cause.** The survey goes by the lengths of files. A mended entry first has those before it written, and a filled block's did not.

**Fix.** Both are written by the same function.

**Cost.** None.
