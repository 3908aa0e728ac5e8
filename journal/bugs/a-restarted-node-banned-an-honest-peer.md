# A node that restarted while syncing banned an honest peer

- **Bug:** 57
- **State:** fixed
- **Found by:** a long run of the simulator
- **Tests:** `TestAReplyToAnEarlierRunIsNotExpected`

**How it showed.** A busy server sent the reply to a request of the previous run on the new session. The asker took it for a false reply to another request.

**Cause.** Requests were numbered from 1 in every run.

**Fix.** Each request has a random ID.

**Cost.** Up to nine bytes more in a request and in a reply.
