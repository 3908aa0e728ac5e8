package blobs

import "github.com/barge-chain/barge/internal/protocol/host"

// worker runs jobs in the background, one at a time and in order. So a large block
// takes one more core and one job's memory, and its first batch is not held up by its last.
type worker struct {
	env  *host.Env
	jobs []func() (then func()) // The first is running.
}

func (w *worker) isIdle() bool { return len(w.jobs) == 0 }

// add queues a job. It must touch nothing that the replica changes, and leave that to what it returns.
func (w *worker) add(job func() (then func())) {
	if w.jobs = append(w.jobs, job); len(w.jobs) == 1 {
		w.start()
	}
}

func (w *worker) start() {
	job := w.jobs[0]
	w.env.Background(func() func() {
		then := job()
		return func() {
			if w.jobs[0], w.jobs = nil, w.jobs[1:]; !w.isIdle() {
				w.start()
			}
			then()
		}
	})
}
