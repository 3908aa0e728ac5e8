# A proxy loses the last frames that it confirmed

- **Bug:** 4201
- **State:** partly fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAFrameIsInTheArchiveWhenItsPutIsAnswered`, `TestAFrameIsInASlowArchiveWhenItsPutIsAnswered`

**How it showed.** A proxy was stopped within a second of some puts, and stayed down for the window and 256 blocks more. 7 to 13 of 24 confirmed frames got 503. The gap was reported.

**Cause.** A put was answered up to a second before its block was saved, and the headers of a long gap are not fetched after they have expired.

**Fix.** The answer waits until the archive has the block, which is then saved at once. It waits for a second at most, and not for a store that has failed, since the proxy must go on posting without its store.

**What is left.** A frame that the archive has not taken within that second is answered as before. It is lost if the proxy then stops and stays down for the window. Mending that, and the gaps that this bug has left, takes segments that prove a header by landmarks.

**Cost.** A post takes one save longer. There is up to one save for each block with a post, where there was one a second.
