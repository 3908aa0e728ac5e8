//go:build !linux

package node

import "time"

func setTimerSlack(time.Duration) {}

func scheduleInBatches() {}
