# A damaged file of the reserve was deleted before it could be judged

- **Bug:** 6250
- **State:** fixed
- **Found by:** a model that read all that deletes or overwrites a file
- **Tests:** `TestADamagedFileOfTheReserveWaitsForTheCharterOfItsBlocks`

**How it showed.** In a test of the store, an archive lacked the charter of some reserved blocks, and their file had a damaged byte. It deleted the file, with the sound blocks after that byte.

**Cause.** [An earlier fix](a-restored-node-threw-its-index-away.md) worked out whether every block had been judged, and then returned true. That part had no test.

**Fix.** It returns what it has worked out.

**Cost.** None.
