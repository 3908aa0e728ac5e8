# A node can redirect a client's requests to any address

- **Bug:** 2615
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestANodeCannotRedirectAPostToAnotherServer`

**How it shows.** A node answered a proxy's post with a 307 to a second proxy on the loopback. That one signed the bytes with its writer's key, and they were committed in its registered namespace. The node chooses the address, but not the bytes.

**Cause.** Neither the client's nor the proxy's `http.Client` has a `CheckRedirect`. The client notices only a changed method.

**Suggested fix, untried.** Follow no redirect to another host or port.
