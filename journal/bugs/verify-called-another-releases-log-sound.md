# barge verify called another release's signing log sound

- **Bug:** 457
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestVerifyCallsNoSigningLogSoundThatTheNodeWouldRefuse`

**How it showed.** After a downgrade, `barge verify` said that the signing log was sound, while the node refused it. The runbook says that both name an unknown format.

**Cause.** It checked the log's name and checksums, but not the entries inside.

**Fix.** It makes the same check of them as a start does.

**Cost.** None. Earlier releases still call this one's log sound, and their nodes still refuse it.
