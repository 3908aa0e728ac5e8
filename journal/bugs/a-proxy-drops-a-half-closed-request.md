# A proxy fails requests whose client has closed its sending half

- **Bug:** 4208
- **State:** open
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAProxyAnswersAPutWhoseClientHasClosedItsSendingHalf`

**How it shows.** A client sent its whole request, and then closed the sending half of its connection. Every put got 504, and some gets of an archived frame a false 429. A node answers 200.

**Cause.** The proxy goes by the request's context, which Go ends at the end of the input. It lacks the node's watch for a real hangup.

**Suggested fix, untried.** Use that watch in the proxy too.
