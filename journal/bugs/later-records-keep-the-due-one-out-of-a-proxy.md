# Later records keep the due one out of a proxy

- **Bug:** 10701
- **State:** fixed
- **Found by:** a model that followed the manual as a newcomer
- **Tests:** `TestLaterRecordsLeaveTheDueOneRoomInAProxy`, `TestAWholeRunOfRecordsGetsIntoAFullProxy`

**How it showed.** A sequencer with 600 small records in flight saved about 235 a second. After one restart of its proxy, three runs saved 13, 51 and 144 in 45 s. A pause of the chain for 12 s did the same. With 320 in flight the restart passed. With 16 records of 8 MB in flight it needed no fault: 15 to 20 of 32 were saved in 70 s, where 4 in flight saved all in 28 s.

**Cause.** A proxy has room for 256 small records, or 32 MiB, and the Go appender's window is 1,024 or 64 MiB. `Append` takes that memory in the order of arrival, and keeps it while the record waits behind a gap. The due record queues behind those, and gets 429 after 5 s. The retries come in random order, so the state keeps itself up.

**Fix.** One rule for nodes and proxies, in `records.Usher`. A sender's records in a namespace get their room by number, those of a newer epoch first. One that finds none sends away the latest that holds such room, which gets 503 and may still be committed. At a proxy only the earliest record that lacks room waits in the queue for it, so the whole next run gets in. A chunked body does the same for each step.

**Cost.** A record that is sent away is uploaded again. Nothing changes while there is room.
