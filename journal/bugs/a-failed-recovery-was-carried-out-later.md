# A recovery that had failed was carried out later

- **Bug:** 106
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestAnOrderToRecoverThatIsWithdrawnIsNotCarriedOutLater`, `TestAnOrderToRecoverThatStillStandsIsNotReportedAsFailed`

**How it showed.** `barge recover` failed for want of a quorum. When the others returned, the validator gave up its floor all the same.

**Cause.** The node reported the failure after 10 s, but nothing ended the recovery.

**Fix.** The node withdraws the order before it reports a failure. One that was left before the start has ten minutes.
A tester who attacked the fixes of voting then ran the command while the node was starting. The order got the ten minutes, and the command took the silence for a failure. It now says that the order stands, and exits with 5.

**Cost.** A recovery that needs over 10 s, as one that must first catch up does, has to be ordered again. The command says the same, and exits with 5, if the node dies just after it has taken the order.
