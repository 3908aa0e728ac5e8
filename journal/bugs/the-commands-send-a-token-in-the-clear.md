# The commands send a token in the clear

- **Bug:** 3112
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestATokenIsNotSentInTheClearToAPublicAddress`, `TestATokenGoesUnencryptedOnlyWhereThatIsPrivateOrAskedFor`

**How it showed.** A user still has the `http://` URL of a node that has since got TLS. `barge post` and `barge proxy` put the secret on the wire, and a post with a copy of it is saved. Nothing tells the user.

**Cause.** The client sends its token to any URL. The commands' guard covers only an address without a scheme.

**Fix.** `client.New` refuses a token for an `http://` node, unless that is localhost, or a loopback or private IP address. `Config.PlainTokens` and `--plain-tokens` allow it. Commands that only read do not load the token.

**Cost.** A host name in a private network needs that setting, since the client cannot tell where a name leads.
