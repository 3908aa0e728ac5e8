# A late slice banned an honest peer

- **Bug:** 13204
- **State:** fixed
- **Found by:** a model that tested the guards against bad input, by reading
- **Tests:** `TestALateSliceWithoutItsTableBansNobody`

**How it showed.** Only in its test. A follower gives up a request for a slice after 3 s. If the row is dropped and wanted again, it asks the same peer anew, now with the table. The answer to the first request has none.

**Cause.** An answer is matched to its request by row and index, and one without the table that was asked for counted as a lie.

**Fix.** From a peer whose requests have ever been given up on this connection, such an answer is only dropped.

**Cost.** A liar that has let a request lapse can send useless slices without a ban, one for each request.
