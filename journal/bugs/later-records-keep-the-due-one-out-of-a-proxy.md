# Later records keep the due one out of a proxy

- **Bug:** 10701
- **State:** open
- **Found by:** a model that followed the manual as a newcomer
- **Tests:** `TestLaterRecordsLeaveTheDueOneRoomInAProxy`

**How it showed.** A sequencer with 600 small records in flight saved about 235 a second. After one restart of its proxy, three runs saved 13, 51 and 144 in 45 s. A pause of the chain for 12 s did the same. With 320 in flight the restart passed. With 16 records of 8 MB in flight it needed no fault: 15 to 20 of 32 were saved in 70 s, where 4 in flight saved all in 28 s.

**Cause.** A proxy has room for 256 small records, or 32 MiB, and the Go appender's window is 1,024 or 64 MiB. `Append` takes that memory in the order of arrival, and keeps it while the record waits behind a gap. The due record queues behind those, and gets 429 after 5 s. The retries come in random order, so the state keeps itself up.

**What a fix needs.** Admit a namespace's records by number, and let a lower one send the highest waiting one away. Room for only the due record would give one record a block, so the whole next run must get in. Numbers of an old epoch must not go first, and chunked bodies pay as they arrive.
