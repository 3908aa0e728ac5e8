package replica

// MaySign has the guard look at the clock, as it otherwise does only when voting is about to begin.
func (r *Replica) MaySign() bool { return r.guard.MaySign() }
