# A gateway that gives no credit holds a follower's payloads

- **Bug:** 13201
- **State:** fixed
- **Found by:** a model that tested the core with a lying validator
- **Tests:** `TestAGatewayThatWithholdsCreditHoldsUpNoPayload`

**How it showed.** A follower's only near gateway never said how far it had read, and was honest in all else. Each payload of 8 MiB then took 16 to 17 s on an idle chain, in place of 1.7 s, and the gateway was never replaced.

**Cause.** A piece goes to one gateway, the near one with the least to push. If it could not be sent yet it was taken back, and then meant for the same gateway again. No block counts against a gateway for a piece that has not left.

**Fix.** A gateway at which posts have waited for [credit](a-flood-at-many-followers-throttles-them.md) for half a second goes last, and no longer counts as near, for as long as a post would still have to wait. That holds whether it is silent, short or only slow to answer. An answer counts for at least the credit that an honest gateway would give.

**Cost.** If a follower's near gateways are all short of credit and a far one is not, pieces go to the far one.
