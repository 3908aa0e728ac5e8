# A restore turned a linked certificate into a copy that was never renewed

- **Bug:** 10708
- **State:** fixed
- **Found by:** a model that followed the manual as a newcomer
- **Tests:** `TestARestoredNodeHasTheCertificateThatItsSettingsName`, `TestACertificateIsLinkedAgainToAFileOfTheHome`

**How it showed.** `api.tls_cert` was a link to a file that a tool renews. The restored node served the old certificate for good.

**Cause.** A backup had what its links led to, and no word of the links.

**Fix.** The manifest has them. A restore links the certificate and its key again if their targets are there. It names every other link that has become a copy. A node's key is never linked again, since a copy of a home could then erase the original's.

**Cost.** None.
