package blobs

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// tripBytes is how many bytes of small jobs go to the background together. The way there and back waits twice for a busy core,
// however little there is to do, so a block of many tiny batches would otherwise outlast its round.
const tripBytes = chain.MaxBlobSize

// inPlaceBytes is the size of a job that takes less time than the way to another goroutine and back.
const inPlaceBytes = 16 << 10

// worker runs jobs in the background, one at a time and in order. So a large block
// takes one more core and one job's memory, and its first batch is not held up by its last.
type worker struct {
	env  *host.Env
	jobs []job // The first are running.
}

type job struct {
	bytes int
	run   func() (then func())
}

func (w *worker) isIdle() bool { return len(w.jobs) == 0 }

// isWorthATrip reports whether a job on so many bytes should go to the background. All
// the work on a small block takes about 2 ms, and on a busy core the way there and back can take longer.
func (w *worker) isWorthATrip(bytes int) bool {
	return bytes > inPlaceBytes && w.env.Charter.BlockBytes > shard.SmallBlock
}

// do is [worker.add], but runs a job at once unless it is worth a trip or others are ahead of it.
func (w *worker) do(bytes int, run func() (then func())) {
	if w.isWorthATrip(bytes) || !w.isIdle() {
		w.add(bytes, run)
	} else {
		run()()
	}
}

// add queues a job on so many bytes. It must touch nothing that the replica changes, and leave that to what it returns.
func (w *worker) add(bytes int, run func() (then func())) {
	if w.jobs = append(w.jobs, job{bytes, run}); len(w.jobs) == 1 {
		w.start()
	}
}

func (w *worker) start() {
	count := 1
	for bytes := w.jobs[0].bytes; count < len(w.jobs) && bytes+w.jobs[count].bytes <= tripBytes; count++ {
		bytes += w.jobs[count].bytes
	}
	trip := slices.Clone(w.jobs[:count])
	w.env.Background(w.env.AtTip.Count(func() func() {
		var results []func()
		for _, j := range trip {
			results = append(results, j.run())
		}
		return func() {
			if w.jobs = slices.Delete(w.jobs, 0, count); !w.isIdle() {
				w.start()
			}
			for _, then := range results {
				then()
			}
		}
	}))
}
