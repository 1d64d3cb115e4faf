package main

import (
	"os"
	"strconv"
	"syscall"
	"time"
)

const (
	tcpThinLinearTimeouts = 16
	tcpRtoMaxMs           = 44
)

// insist has every connection send a lost packet again without waiting longer and longer, as Stratum's own connections
// do. etcd has no hook for its sockets, so they are looked for once a second.
func insist() {
	for range time.Tick(time.Second) {
		open, _ := os.ReadDir("/proc/self/fd")
		for _, entry := range open {
			// These fail for what is no TCP socket, and for options that the kernel lacks.
			socket, _ := strconv.Atoi(entry.Name())
			_ = syscall.SetsockoptString(socket, syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
			_ = syscall.SetsockoptInt(socket, syscall.IPPROTO_TCP, tcpThinLinearTimeouts, 1)
			_ = syscall.SetsockoptInt(socket, syscall.IPPROTO_TCP, tcpRtoMaxMs, 1000)
		}
	}
}
