# A backup silently left out a TLS key in `data/`

- **Bug:** 10314
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestARestoredNodeHasTheCertificateThatItsSettingsName`

**How it showed.** With `api.tls_key = "data/tls/key.pem"`, the backup and the restore exited with 0, and the node did not start.

**Cause.** Every unknown folder of `data/` was taken for a store that had been moved aside.

**Fix.** Each file of the home that a setting names is copied, and is needed for exit code 0. The command names the folders that it leaves out, and the settings' files outside the home.

**Cost.** None.
