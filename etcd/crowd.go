package main

import (
	"sync"
	"syscall"
	"time"
	_ "unsafe"

	"golang.org/x/sys/unix"
)

// Every listener in the process accepts through this. etcd has no hook of its own.
//
//go:linkname accept4 internal/poll.Accept4Func
var accept4 func(listener, flags int) (int, syscall.Sockaddr, error)

const (
	// A caller has shown credentials if it has been sent more than any handshake, or has outlived etcd's 10 s for one.
	handshakeBytes = 4096
	handshakeTime  = 11 * time.Second
	// How many of a port's callers may not have, unless that is over a quarter of the files that may be open.
	mostUnproven = 4096
	// A caller keeps its place for a moment, and for longer since it connected or etcd last said something to it.
	moment     = 25 * time.Millisecond
	patienceMs = 200
)

type caller struct {
	socket   int
	inode    uint64
	accepted time.Time
}

// thinCrowds keeps callers without credentials from taking etcd's files and memory: where a port has too many, the
// one that came first makes way for the next.
func thinCrowds() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// For each listener, its latest callers. One goroutine accepts on each.
	var queues sync.Map
	room := int(min(limit.Cur/4, mostUnproven))
	accept4 = func(listener, flags int) (int, syscall.Sockaddr, error) {
		entry, _ := queues.LoadOrStore(listener, new([]caller))
		queue := entry.(*[]caller)
		for ; len(*queue) >= room; *queue = (*queue)[1:] {
			for !(*queue)[0].makeWay() {
				time.Sleep(time.Millisecond)
			}
		}
		socket, address, err := syscall.Accept4(listener, flags)
		// After any error etcd would never accept on this port again.
		for err == unix.EMFILE || err == unix.ENFILE {
			time.Sleep(moment)
			socket, address, err = syscall.Accept4(listener, flags)
		}
		if err == nil {
			*queue = append(*queue, caller{socket, inodeOf(socket), time.Now()})
		}
		return socket, address, err
	}
}

// makeWay hangs up, unless the caller has gone or has shown credentials. It returns false if it is too soon for that.
func (it caller) makeWay() bool {
	tcp, err := unix.GetsockoptTCPInfo(it.socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	age := time.Since(it.accepted)
	if err != nil || inodeOf(it.socket) != it.inode || tcp.Bytes_acked >= handshakeBytes || age > handshakeTime {
		return true
	}
	if age < moment || (tcp.Last_data_sent < patienceMs && age < time.Second) {
		return false
	}
	_ = unix.Shutdown(it.socket, unix.SHUT_RDWR)
	return true
}

func inodeOf(socket int) uint64 {
	var found unix.Stat_t
	_ = unix.Fstat(socket, &found)
	return found.Ino
}
