# A proxy fails requests whose client has closed its sending half

- **Bug:** 4208
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAProxyAnswersAPutWhoseClientHasClosedItsSendingHalf`

**How it showed.** A client sent its whole request, and then closed the sending half of its connection. Every put got 504, and some gets of an archived frame a false 429. A node answers 200.

**Cause.** The proxy goes by the request's context, which Go ends at the end of the input. It lacks the node's watch for a real hangup.

**Fix.** A proxy serves through `api.Door`, which has that watch.
