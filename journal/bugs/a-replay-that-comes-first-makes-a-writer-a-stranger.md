# A replay that comes first makes a writer a stranger

- **Bug:** 7153
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAReplayThatComesFirstDoesNotMakeAWriterAStranger`

**How it shows.** A Byzantine validator sees a signed post, and shows the signature at a second node. If the writer moves there before the post is committed, its request counts as a stranger's. It is still served, unless strangers crowd it out.

**Cause.** One request at a time counts as the writer's for each signature (A4).

**No fix for today's signatures.** The two requests have the same bytes, so the node cannot tell which is the writer's. [A second signature](../signed-posts.md#replays-at-the-api) over the node's key would, for clients that send one. That was not tried.

**Why it stays.** That signature would be a new capability of the API and of every client, and no fix for those that exist. The writer's request is still served, and its first node still has the post.
