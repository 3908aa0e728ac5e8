# An old fast disk took a half-repaired cold file for whole

- **Bug:** 13253
- **State:** fixed
- **Found by:** the seeded test of operators' actions
- **Tests:** `TestAFastDiskFromAnEarlierDayTakesNoHalfRepairedColdFileForWhole`

**How it showed.** A cold file was cut short, and the node repaired its last block first, which gave it its full length. The fast disk was then put back to a snapshot. The node said that it was whole, with holes in that file. No release had the bug.

**Cause.** Only the fast disk records which blocks await a repair. A start compares names and lengths, and those were right again.

**Fix.** Before a write makes or lengthens a cold file, the folder gets an empty note with the file's name and the stamp's serial number. A store that has missed that stamp sets the file aside, and repairs its blocks from it and from its peers.

**Cost.** One empty file and one more stamp for each cold file that a run makes or lengthens in place. Moves have none.

**Wrong guess.** A first version took a lost serial number for an old one, and set a whole sound folder aside (`TestALostSerialNumberSetsNoColdFileAside`).

**Weighed.** To read the whole folder after any missed stamp would keep a node `filling` for a day, and its folder closed to moves.
