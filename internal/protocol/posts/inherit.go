package posts

// Succeed goes on where the intake of the last replica has ended.
func (in *Intake) Succeed(last *Intake) {
	in.pool.Inherit(last.pool)
	in.world.liveSince, in.world.liveFrom, in.world.lastDate = last.world.liveSince, last.world.liveFrom, last.world.lastDate
	if !in.Shares().Inherit(last.Shares(), in.world.Tip()) {
		in.RecallOutages()
	}
}
