# A node that is behind approves a removed writer

- **Bug:** 2804
- **State:** open
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestANodeThatIsBehindDoesNotApproveARemovedWriter`

**How it shows.** A writer is replaced while a node is down. Until it has caught up, `/v1/namespaces/NAME/writers/OLD` gets 200 there. The client then signs in vain. No post gets in, since validators judge it again.

**Cause.** `getWriter` checks that the node is current only before a refusal.

**Suggested fix, untried.** Say 503 unless the node is live. A client may still choose to sign after that.
