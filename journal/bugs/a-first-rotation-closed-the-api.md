# A new network key closed the node's API

- **Bug:** 924
- **State:** fixed
- **Found by:** reading the rules for charters against their design
- **Tests:** `TestAValidatorRotatesBothItsKeysWhileItRuns`

**How it showed.** At its first rotation a validator started afresh within its process. Posts that waited there lost their connections, and without a folder for the mark the start counted as a reboot.

**Fix.** The network takes the new key in place, and the next replica begins as at any boundary. The store, the record and the API stay.

**Cost.** Its sessions are still opened anew, since each is known by the key that opened it.
