# The corners of the charters under ten times their capacity

2027-01-10

## The problem

Twice a backlog of small posts had halted the chain, each time with a charter that no test had flooded. And the simulator only counted it when an honest peer had to wait for its budget: two tests looked at the count.

## The test

The simulator now fails any run in which an honest peer is throttled, which is after about half a second of such waits. `TestTenTimesTheCapacity` floods one corner after another, on machines with one core and the real budgets:

```sh
go test ./internal/lab/sim -run 'TestTenTimes/default,.*,4v' -sweep 2m -v -timeout 0
```

Clients post at all nodes, at ten times the capacity, within the API's limits on connections and memory, and give up after 30 s. One post in four is a registered writer's, far beyond its share. A rollup posts within its share at each node in turn. A corner passes if

- every 10 s save at least half of the capacity, and no client is told of a stall;
- at most three blocks pass over any post of the rollup, and none gets 429;
- the pools are empty 90 s after the flood, and a lone post then waits at most 2 s longer than before it.

CI plays four corners for 10 s each.
