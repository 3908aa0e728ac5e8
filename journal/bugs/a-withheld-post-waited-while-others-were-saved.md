# A node that withheld one post and saved the others held it for 47 s

- **Bug:** 53
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestAWithheldPostMovesOnWhileLaterOnesAreSaved`

**How it showed.** While blocks were full, the withheld post moved only at the attempt's timeout.

**Cause.** Any saved post started the 8 s anew for all that waited.

**Fix.** Only a post that was ahead of this one does. One that came more than a block later shows no backlog, but that this one was passed over.

**Cost.** A post that an honest chain passes over for 8 s, in favour of the same client's later ones, is sent to a second node. The client cannot tell that from withholding.
