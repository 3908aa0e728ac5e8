package attest

// The members of a charter that has a successor may leave for good, and then nobody can sign for its blocks again.
// So such an attestation is on disk before a client gets it. Those from before the announcement are written at the next tick.

// secure makes them durable, and reports whether that of a height may be served. It costs nothing unless one is only in memory.
func (c *Config) secure(height uint64) (mayServe bool, _ error) {
	replaceable := c.Genesis.NewestCharter().From
	err := c.Slots.FlushBelow(replaceable)
	return err == nil || height >= replaceable || !c.Slots.IsWaiting(height), err
}

// secureOrWarn is [Config.secure] on the attester's goroutine.
func (a *Attester) secureOrWarn(height uint64) (mayServe bool) {
	mayServe, err := a.secure(height)
	a.warn("cannot store an attestation", err)
	return mayServe
}
