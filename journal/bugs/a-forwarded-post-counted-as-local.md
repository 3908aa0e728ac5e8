# Behind a reverse proxy, strangers posted with the rollup's key

- **Bug:** 3108
- **State:** fixed
- **Found by:** a model that followed the manual as a user
- **Tests:** `TestANodeWithoutTokensTakesNoPostThatWasForwarded`, `TestAProxyWithoutATokenSignsNoPostThatWasForwarded`

**How it showed.** An nginx with only `proxy_pass` and `X-Forwarded-For` stood before a node and a proxy, both with default settings. Both signed a stranger's frame into a registered namespace.

**Cause.** Posts and the admin port went by `Host` alone, and nginx's default `Host` is the upstream's address. Only the list of peers looked at forwarding headers.

**Fix.** One function, `api.IsLocal`, decides for all four. A request is not local if it has any header that reverse proxies add, or if it is of HTTP/1.0, which nginx speaks when it is given `proxy_pass` alone.

**Cost.** A local client of HTTP/1.0, such as `ab`, needs a token to post. The API has always been documented for HTTP/1.1.

**What leaves no trace.** A relay that speaks HTTP/1.1 and adds no header, such as an SSH tunnel, sends the very bytes that a local `curl` does, from the same address. Only a token by default would stop it, and the README's first post has none.

nginx 1.29.7 became such a relay. [Bug 8000](a-current-nginx-lent-strangers-the-key.md) asks for a secret outside test networks, and drops the rule about HTTP/1.0.
