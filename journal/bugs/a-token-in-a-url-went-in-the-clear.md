# A token in a URL went in the clear

- **Bug:** 7101
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 3112](the-commands-send-a-token-in-the-clear.md)
- **Tests:** `TestATokenInAURLIsNotSentInTheClearToAPublicAddress`, `TestATokenInAURLGoesUnencryptedOnlyWhereThatIsPrivateOrAskedFor`

**How it showed.** With `--node http://TOKEN@host`, every command sent the token unencrypted to a public address, with reads too.

**Cause.** The guard looked only at `Config.Token`. And the commands ask for the genesis or a status before they make a client.

**Fix.** `Node.CheckPrivate` covers both forms. `client.New` applies it to nodes and archives, and the commands before their first request. Every command that asks a node has `--plain-tokens`.

**Cost.** Such a URL with a host name in a private network needs that flag.
