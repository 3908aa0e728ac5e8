//go:build !linux

package node

import "time"

func useHugePages(uint64) {}

func setTimerSlack(time.Duration) {}
