# The manual left out two alerts that page

- **Bug:** 7301
- **State:** fixed
- **Found by:** a model that compared the documents
- **Tests:** `TestTheManualSaysWhichAlertsPage`

**How it showed.** `docs/metrics.md` said that five alerts should page, and `deploy/alerts.yml` has seven. An operator who routed by the page would sleep through `BargeAwaitsValidator`.

**Cause.** The test compared only the alerts' names.

**Fix.** The table gives each severity, and a test compares them.

**Cost.** None.
