// Package mesh has only tests. They run a few real replicas on a simulated clock, and script every
// session, disk and lie, for the cases that need one exact order of events and that random faults do not find.
// Only random_test.go draws its faults.
package mesh
