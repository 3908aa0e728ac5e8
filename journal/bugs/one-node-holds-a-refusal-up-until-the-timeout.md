# One node holds a refusal up until the timeout

- **Bug:** 5035
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPostWithAWrongTokenEndsThoughANodeIsUnavailable`, `TestAReadOfAnExpiredBlobEndsThoughAnArchiveStaysSilent`, `TestAPostOutwaitsAnOutageAtTheOnlyNodeThatTakesIt`

**How it shows.** Two nodes of three refuse a post for its token while the third keeps saying 503. Or two say that a blob has expired while the third, which has called itself an archive, is frozen. Either call lasts until its context ends, where one failed node should cost under 3 s.

**Cause.** `unlessAnotherMayTake` and `judgeExpiry` wait without a limit for a node that may yet take the post or have the blob.

**Fix.** A node's own word holds the others' refusal up for 15 s at most. The call then ends with `ErrUnavailable`, which names that node and quotes the refusal. That is true whatever the node would have said. A post is `ErrPending` too, as after any 503.

There is no limit where the caller or the client has a reason to wait: for an archive in `Config.Archives`, a node that has taken the token, an answer that is arriving, an outage of the whole chain, or a stream, which says for whom it waits.

The limit is not 3 s, since a call should outwait the restart of the only node that can serve it. That such a call gets no final answer at all is [bug 161](a-silent-node-holds-up-expired.md).

**Cost.** To outwait a longer restart the caller must ask again, or name the archive.
