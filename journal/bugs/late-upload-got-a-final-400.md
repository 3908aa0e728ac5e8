# A cut or a pause during an upload got a valid post a final 400

- **Bug:** 79
- **State:** fixed
- **Found by:** an independent test with rollups' load
- **Tests:** `TestARequestThatIsHeldUpIsNotCalledMalformed`

**How it showed.** After a cut or a pause of 20 s in the middle of a body, the node answered 400, and the client gave the post up as malformed.

**Cause.** A read that had timed out was reported like a body that was malformed.

**Fix.** If a body is late the answer is 429, whatever a parser made of the part that came. That too means that nothing was taken, and clients try again. A header that is late gets a hang-up, and never a 400.

**Cost.** None.
