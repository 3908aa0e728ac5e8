# A keeper did not ask a twin that was back with the blocks

- **Bug:** 202
- **State:** fixed
- **Found by:** a tester who attacked the filling in of older blocks
- **Tests:** `TestAContactThatLackedTheOlderBlocksIsAskedAgainWhenItConnects`

**How it showed.** A twin ran with an empty store, and was then restarted with its real one. For 65 s more the keeper said 410 and "no contact has them".

**Cause.** The rest between two sweeps of a contact, which doubles up to an hour, outlasted its session.

**Fix.** A new session ends the rest, and a contact that says that it is rebuilding counts as one that may have the blocks. A contact that does not connect is still visited only when its rest is over, so the runbook says how to have it asked at once.

**Cost.** A contact is swept once more for each session. With real processes the keeper served the blob 20 s after the twin was back.
