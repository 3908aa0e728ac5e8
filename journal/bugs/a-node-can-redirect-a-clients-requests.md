# A node can redirect a client's requests to any address

- **Bug:** 2615
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestANodeCannotRedirectAPostToAnotherServer`

**How it showed.** A node answered a proxy's post with a 307 to a second proxy on the loopback. That one signed the bytes with its writer's key, and they were committed in its registered namespace. The node chooses the address, but not the bytes.

**Cause.** Neither the client's nor the proxy's `http.Client` has a `CheckRedirect`. The client notices only a changed method.

**Fix.** Every request follows a redirect only to the same host and port, or from there to HTTPS. A program's own `CheckRedirect` still stands.

**Cost.** A node's URL that redirects to another host must be replaced by that host's.
