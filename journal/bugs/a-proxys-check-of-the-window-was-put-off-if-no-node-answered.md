# A proxy's check of the window was put off if no node answered

- **Bug:** 12500
- **State:** fixed
- **Found by:** a model that tested the proxy, by reading
- **Tests:** `TestACheckOfTheWindowThatNoNodeAnswersIsMadeUpFor`

**How it showed.** In the test, the nodes are away for the 10 s in which the check is due. A damaged blob then stayed so until the next check, which by default is six days later, and one of only three before it expires.

**Cause.** The check needs the nodes' word of where their window begins, and counted as done without it.

**Fix.** It stays due, and is tried again every 5 s.
