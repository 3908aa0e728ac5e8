# The Python example hung in silence on a wrong URL

- **Bug:** 10711
- **State:** fixed
- **Found by:** a model that used Barge as a newcomer would
- **Tests:** `TestThePythonExampleSaysWhatIsWrongWithItsURL`

**How it showed.** With a wrong port, no `http://`, or a secret in the URL, it printed nothing and tried again for ever.

**Cause.** It took every failure to connect for one that passes.

**Fix.** It prints each new failure once, and refuses wrong arguments at its start.
