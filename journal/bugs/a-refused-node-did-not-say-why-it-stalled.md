# A revoked follower's status did not say why it had stalled

- **Bug:** 100
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestCommandLine`

**How it showed.** It said that no upstream feeds it, for which the runbook says to check the firewall. Only its log had the refusal.

**Cause.** Nothing carried a peer's refusal to the status. The same held for another protocol, another genesis and a name that is taken.

**Fix.** A node that has no peer adds the latest refusal to its reason. `test/testdata/registry.txt` has the case.

**Cost.** None.
