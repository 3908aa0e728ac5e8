# Bugs

Every bug that a test or a check found in the system.

## A refused post got "broken pipe" instead of its reason

- **Symptom:** now and then an oversized blob ended in a write error at the client, not in 413 `too_large`. The same could hide a 401 or a 429.
- **Found by:** `TestBadPostsAreRefusedAndTakeNoSlot` on real processes, in one of two runs under the race detector.
- **Cause:** the API refuses before it reads the body. If the request says `Connection: close`, or the body is over 256 KiB, Go's server then closes on unread bytes, which resets the connection.
- **Fix:** the refusal is sent at once, and then up to 8 MiB of the body is read and discarded.
- **Test:** `TestARefusalReachesAClientThatIsStillSending`.

## A sync reply could get its honest sender banned

- **Symptom:** with 20 blobs a block, a reply of two blocks took 3.8 MB; a receiver accepts 2.7 MB and bans for more.
- **Found by** reading the server's limits against the codec's, then reproduced in a test.
- **Cause:** a reply ended with the block that passed 1.25 MiB, which fits only if a block has at most six blobs.
- **Fix:** a block that would pass the frame's limit is left out, unless it is the first.
- **Test:** `TestAReplyOfLargeBlocksFitsItsFrame`.

## Many QUIC nodes on one machine ran out of threads

- **Symptom:** 120 nodes that dialed each other never completed their mesh, and some died for lack of threads.
- **Found by** measuring the transports; see [transport.md](transport.md).
- **Cause:** libp2p looked up a route in the kernel for every dial, and each lookup blocked a thread.
- **Fix:** the lookup is turned off.
- **Test:** none. Checked by hand with 50 nodes.
