# A client stayed on a dead HTTP/2 connection

- **Bug:** 520
- **State:** fixed
- **Found by:** a comparison of the code's assumptions with its libraries' documentation
- **Tests:** `TestADeadHTTP2ConnectionIsReplaced`, `TestTheDefaultClientChecksItsHTTP2Connections`

**How it showed.** A client had one node, behind a TLS proxy. A relay silenced the open connections and passed new ones. With HTTP/1.1 posts worked again after 11 s. With HTTP/2 every post failed, and `Blocks` stood still, for all 200 s of the run.

**Cause.** Retries relied on a cancelled request closing its connection. HTTP/2 keeps it, and Go checks its health only if asked to. Nodes speak HTTP/1, but a CDN in front of them need not.

**Fix.** The default HTTP client is a copy of Go's that pings a connection after 5 s of silence, and closes it 5 s later. In the same run posts worked after 11 s.

**Cost.** A ping every 5 s on an idle HTTP/2 connection. A program that passes its own HTTP client must set this itself, and changes to the fields of `http.DefaultTransport` after the first request have no effect.
