# Behind a default nginx, an abandoned opening fenced

- **Bug:** 13309
- **State:** fixed
- **Found by:** a model that tested the clients and connectors, with real processes
- **Tests:** `TestAnOpeningByHTTP10EndsIfItsClientClosesLate`

**How it showed.** Through nginx with a bare `proxy_pass`, a proxy's only sequencer was fenced by its own abandoned opening in 5 of 8 takeovers.

**Cause.** nginx speaks HTTP/1.0 there, which has no interim answer to probe with. So the close was taken for that of the sending half, and the opening went on.

**Fix.** A client that closes its sending half does so right after its request. For an opening by HTTP/1.0, a close after more than 250 ms counts as a hang-up.

**Cost.** A client that sends an opening by HTTP/1.0, and closes its sending half that late, must send it again.
