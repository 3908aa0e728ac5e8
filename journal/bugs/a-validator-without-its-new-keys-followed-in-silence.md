# A validator without its new keys followed in silence

- **Bug:** 1121
- **State:** fixed
- **Found by:** following the manual as a newcomer
- **Tests:** `TestAValidatorRestoredFromBeforeItsRotationSaysWhichKeyItLacks`, `TestARotationThatIsNotWaitedForStillAsksForABackup`

**How it showed.** A validator had rotated its keys, and was started without `keys/`, as from an older backup. Its status said `alice (follower) is live` and `down alice`, and gave no reason. Nor did its log.

**Cause.** A node goes by the last network key that it has. With the retired one it is a follower, just like a validator that has been removed.

**Fix.** While the charter in force lists the node's name with a key that the home lacks, the status and the log name the missing file. The node stays `live`, since it does serve posts and reads.
An interrupted `barge charter rotate` now asks for the backup too. It used to say `no node gave a good answer`, though the rotation went on.
