# A writer got 403 when the limits shrank

- **Bug:** 4100
- **State:** fixed
- **Found by:** a model that checked a record of requests
- **Tests:** `TestABatchThatHasOutgrownTheLimitsDoesNotBlameItsWriter`

**How it showed.** A signed batch was being uploaded as a charter began whose blocks were too small for it. Its registered writer was told that the key was no writer.

**Cause.** A post is verified again under the replica's charter, and every failure of that was called forbidden.

**Fix.** Such a post gets 503. Its next try is judged at the door, by the new charter, and gets the true reason.

**Cost.** One more try.
