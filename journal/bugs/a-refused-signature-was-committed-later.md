# A signed post that was called refused was committed later

- **Bug:** 164
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestAPostIsNotCalledRefusedOnceItsSignatureHasLeft`, `TestAPostThatIsRedirectedToAClosedPortIsPending`

**How it showed.** A key that was no writer got 403 from all three nodes, and `barge post` exited with 6. The operator made it a writer. One node had kept the request, sent it on within its minute, and it was committed.

**Cause.** The client took a node's refusal to mean that the post had gone nowhere. But a signature is good in the hands of whoever has seen it.

**Fix.** Once a signature has left, every error is `ErrPending`. So that a wrong key still gets a prompt and final 403, the client asks a node whether the key may write before it first signs in a namespace. That has a route of its own, because a read of the registry waits for an inquiry and fails in an outage.
A tester who attacked this fix had the liar answer with a redirect to a closed port, which the client took for a post that had never left. Now a failure to connect counts so only if no connection was made before it. The first form of that hid the kind of error, and `barge chaos` took a killed node's silence for an unclear answer.

**Cost.** One more route, and a round trip before a client's first signed post in a namespace. An older node refuses that request with 400, so a client that signs needs nodes of this version. A running client whose key is removed gets `ErrPending` once, and then `ErrForbidden`. A liar can turn any such 403 into `ErrPending`.
