// The etcd server that Stratum ships as `stratum-etcd`: etcd's own main, with a smaller log, quicker retries and a door against strangers.
package main

import (
	"crypto/rand"
	"os"
	"os/signal"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

func main() {
	// A run writes little, and a member would take two files of 64 MB from the start.
	wal.SegmentSizeBytes = 1 << 20
	keepPacketsSmall()
	go insist()
	go outlastNotices()
	if key := knockKey(os.Getenv("STRATUM_KNOCK")); len(key) > 0 {
		rand.Reader = knocker{rand.Reader, key}
		guardPorts(key)
	}
	etcdmain.Main(os.Args)
}

// Slurm and systemd give notice to every process of a machine, and its agent still needs this one. etcd takes the signal
// for itself once it is ready, and does not say when that is.
func outlastNotices() {
	for range time.Tick(250 * time.Millisecond) {
		signal.Ignore(syscall.SIGTERM)
	}
}
