# A body had no deadline after the clock stepped back

- **Bug:** 7146
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestABodyHasADeadlineAlsoIfTheClockStepsBackByAnEra`

**How it showed.** By reading. If the clock stepped back from beyond 2157 while a header arrived, the body could take 136 years.

**Cause.** Go's HTTP server computes that deadline from `time.Now`, which has no monotonic reading at such a date.

**Fix.** The connection replaces a deadline for reading that lies further ahead than any of its timeouts.

**Cost.** None.
