# A stopped proxy's packs lacked the sections of its last records

- **Bug:** 12723
- **State:** fixed
- **Found by:** a model that tried to break the fix of 10402
- **Tests:** `TestAStoppedProxysPacksHaveItsLastRecords`

**How it showed.** A proxy was stopped just after its last records. Its successor began after the window and was given its packs. The last 12 of 68 records stayed a gap. No release had the bug.

**Cause.** A segment's second copy of sections was put only once the segment was finished.

**Fix.** A proxy that stops puts the copy for its last segment. One that is killed and never runs again has those sections only in `headers/`, so the manual now says to copy that too.

**Cost.** A stop can take 2 s longer.
