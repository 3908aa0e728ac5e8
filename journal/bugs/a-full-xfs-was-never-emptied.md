# A full XFS was never emptied into the cold folder

- **Bug:** 10203
- **State:** fixed
- **Found by:** a model that tested the disks
- **Tests:** `TestAStartOnADiskThatIsTooFullForAMarkerMakesRoomByMoving`

**How it showed.** The fast disk filled while the cold one was away. With that back, eight starts in a row ended with "the disk is full". No release had the bug.

**Cause.** A move makes a marker before it removes its source. We took an empty file to need no room, but XFS refused to make one with 88 KiB free.

**Fix.** A node with cold folders keeps a spare file beside the markers, and spends it when a start must move segments.

**Cost.** 1 MiB.
