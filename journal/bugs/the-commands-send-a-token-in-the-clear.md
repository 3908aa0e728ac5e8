# The commands send a token in the clear

- **Bug:** 3112
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestATokenIsNotSentInTheClearToAPublicAddress`

**How it shows.** A user still has the `http://` URL of a node that has since got TLS. `barge post` and `barge proxy` put the secret on the wire, and a post with a copy of it is saved. Nothing tells the user.

**Cause.** The client sends its token to any URL. The commands' guard covers only an address without a scheme.

**Suggested fix, untried.** Refuse a token for a public `http://` node, unless a flag allows it.
