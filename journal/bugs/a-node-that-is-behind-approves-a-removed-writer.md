# A node that is behind approves a removed writer

- **Bug:** 2804
- **State:** fixed
- **Found by:** a model that tested a record of clients' requests against the promises
- **Tests:** `TestANodeThatIsBehindDoesNotApproveARemovedWriter`

**How it showed.** A writer is replaced while a node is down. Until it has caught up, `/v1/namespaces/NAME/writers/OLD` gets 200 there. The client then signs in vain. No post gets in, since validators judge it again.

**Cause.** `getWriter` checks that the node is current only before a refusal.

**Fix.** The route waits until the node is current, for an approval as for a refusal.

**Cost.** A client's first signed post to a namespace waits for one more round trip to the validators.
