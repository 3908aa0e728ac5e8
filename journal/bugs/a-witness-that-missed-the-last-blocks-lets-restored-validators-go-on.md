# A witness that has missed the last blocks lets restored validators go on

- **Bug:** 12450
- **State:** open
- **Found by:** the fix of [bug 10904](restored-validators-went-on-with-no-witness.md), of which it is the rest
- **Tests:** `TestRestoredValidatorsDoNotGoOnBesideAWitnessThatHasMissedBlocks`

**How it shows.** One validator is down while the others commit blocks. Those are restored, and the follower that has the blocks is away, and is not remembered or is in a minority. Every validator answers, and one has no note. So `barge recover` lets them replace those blocks.

**Cause.** A node without a note shows how far it had come, and not how far the chain had. It looks just like one that was there until the end.

**Tried on paper.** The witness could be made to hold a third of the power, so that it meets every quorum. Then every restore of a quorum needs a rollback, even beside a follower with every block. To wait for all remembered followers does not cover one that joined later. Step 3 of "Restoring many validators" avoids the case, but no program enforces it.

**By reading,** a validator whose store was copied in by hand, without its record, passes for a witness too, unless a peer shows it a vote of its own. It could find that vote in its last commit, and does not look.
