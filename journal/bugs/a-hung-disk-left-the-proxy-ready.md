# A hung disk left the proxy ready and silent

- **Bug:** 2619
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchiveThatFallsBehindSaysSo`

**How it showed.** The file system stopped answering for longer than the window. `/readyz` passed, no height counted as missing, and ten frames were lost.

**Cause.** A failure was noted only when a call returned, and nothing compared the archive with the chain.

**Fix.** Heights above the archive that the proxy saw over 10 s and ten intervals ago count as missing, fail `/readyz` and are logged. That shows any cause of delay.

**Cost.** A proxy whose archive lags that far is not ready, although it can still post. `barge_proxy_archive_up` stays 1 while a call hangs.
