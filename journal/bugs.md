# Bugs

Every bug that a test or a check found in the system.

## A refused post got "broken pipe" instead of its reason

- **Symptom:** now and then an oversized blob ended in a write error at the client, not in 413 `too_large`. The same could hide a 401 or a 429.
- **Found by:** `TestBadPostsAreRefusedAndTakeNoSlot` on real processes, in one of two runs under the race detector.
- **Cause:** the API refuses before it reads the body. If the request says `Connection: close`, or the body is over 256 KiB, Go's server then closes on unread bytes, which resets the connection.
- **Fix:** a refused body of a declared length, up to 8 MiB, is read and discarded first.
- **Test:** `TestARefusalReachesAClientThatIsStillSending`.
