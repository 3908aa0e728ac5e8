# Tokens crossed the network in the clear by default

- **Bug:** 486
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestNoTokenIsHonouredThatOthersCouldRead`, `TestCommandLine`

**How it showed.** A node on a public address took tokens over plain HTTP, and only the runbook advised against it.

**Cause.** Nothing tied tokens to TLS.

**Fix.** There `barge token add` refuses, and the node answers 403, until TLS or `api.plain_tokens` is set.

**Cost.** A node behind a proxy on another machine needs one more setting.

**Checked.** A model-written second reading found no route that honours a token without the setting. The test fails without the fix.
