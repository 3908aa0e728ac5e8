# Nobody was paged when every node was down

- **Bug:** 74
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestPromtoolPassesTheAlerts`

**How it showed.** With every node killed, a real Prometheus raised only `BargeNodeDown`, which does not page.

**Cause.** `BargeChainStalled` compared the maximum of a series with zero, and with no node left there is no series.

**Fix.** It fires when no series says that a node is live. `deploy/alerts_test.yml` has the case.

**Cost.** It also pages if Prometheus can scrape no node at all.
