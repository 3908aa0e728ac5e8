# A node that was behind closed an EventSource for good

- **Bug:** 7145
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAnEventSourceThatResumesAtANodeThatIsBehindIsToldToReturn`

**How it showed.** A browser resumed its stream at a node that was behind, got 503, and never tried again.

**Cause.** That was the cost of [bug 414](a-listener-waited-for-the-new-branch-to-grow.md).

**Fix.** A request with `Last-Event-ID` and `Accept: text/event-stream`, as an `EventSource` sends, gets a stream with the reason as a comment and a time to retry. That ends at once. Other listeners still get 503, and can ask another node.

**Cost.** Any other program that sends both headers sees a stream end where it saw 503.
