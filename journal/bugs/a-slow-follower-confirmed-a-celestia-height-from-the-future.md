# A slow follower confirmed a Celestia height from the future

- **Bug:** 10413
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestASubmitAtALaggingFollowerWaitsForItsPeriod`

**How it showed.** At a follower whose fsyncs took 2 s, or at its proxy, a Submit under `/every/5s` was answered within 0.4 s. A validator called that height "from the future".

**Cause.** The wait for the period's end stopped at any failure to get the latest block, and as soon as the host seemed stalled. With early receipts a host that lags gets that far.

**Fix.** Such a host follows the certified headers one by one. The wait ends early only if it is stalled and the next header does not come.

**Cost.** If the chain stalls within a period, its Submit is answered a few seconds later than before.
