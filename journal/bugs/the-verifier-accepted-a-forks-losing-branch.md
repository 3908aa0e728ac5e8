# The verifier accepted a fork's losing branch

- **Bug:** 6300
- **State:** fixed
- **Found by:** a model that compared the documents with each other
- **Tests:** `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`, `TestTheVerifierTakesTheHeadersThatTheCommandPrints`

**How it showed.** One page said to settle a fork by keeping the chosen branch's highest block. Another said to keep the last shared one, for the verifier's sake. After the first, the verifier accepted the losing branch up to the kept height, for good.

**Cause.** It judged by era and height, which both branches share.

**Fix.** `obey` keeps the order's hash. Anybody can give `trace` the headers below it, each of which proves its parent's hash, and `barge contract trace` prints them. Any other block at those heights is then given up, with any charter that it announced.
Keeping only the shared block would lose confirmed posts of both branches. A list signed by the operator could be forestalled by whoever sends the plain order first.

**Cost.** One more call after a fork. A verifier that is deployed lacks it, and must be replaced after such an order.
