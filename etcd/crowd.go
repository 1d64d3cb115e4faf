package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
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
	// On the port for peers each byte puts that limit off, so only so many are taken for members by their age.
	mostElders = 32
	// How many of a port's callers may not have, unless that is over a quarter of the files that may be open. Each can
	// take 140 kB with half a hello.
	mostUnprovenClients, mostUnprovenPeers = 2048, 512
	// A caller keeps its place for a moment, and for longer since it connected or etcd last said something to it.
	moment     = 25 * time.Millisecond
	patienceMs = 200
)

type caller struct {
	socket   int
	inode    uint64
	accepted time.Time
}

// A port's latest callers, and for the port for peers the older ones that may be strangers all the same.
type port struct {
	latest, elders []caller
	room           int
	isForPeers     bool
}

// thinCrowds keeps callers without credentials from taking etcd's files and memory: where a port has too many, the
// one that came first makes way for the next.
func thinCrowds() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// By listener. One goroutine accepts on each.
	var ports sync.Map
	accept4 = func(listener, flags int) (int, syscall.Sockaddr, error) {
		entry, isKnown := ports.LoadOrStore(inodeOf(listener), new(port))
		here := entry.(*port)
		if !isKnown {
			here.room = int(min(limit.Cur/4, mostUnprovenClients))
			if here.isForPeers = isForPeers(listener); here.isForPeers {
				here.room = min(here.room, mostUnprovenPeers)
			}
		}
		// Handshakes take the processor, so the next begins only once those who wait for it have had their turn.
		runtime.Gosched()
		for ; len(here.latest) >= here.room; here.latest = here.latest[1:] {
			for !here.makeWay(here.latest[0]) {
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
			here.latest = append(here.latest, caller{socket, inodeOf(socket), time.Now()})
		}
		return socket, address, err
	}
}

// makeWay hangs up, unless the caller has gone or has shown credentials. It returns false if it is too soon for that.
func (here *port) makeWay(it caller) bool {
	tcp, age := it.ifUnproven(), time.Since(it.accepted)
	if tcp == nil || (age > handshakeTime && (!here.isForPeers || here.takeAsElder(it))) {
		return true
	}
	if age < moment || (tcp.Last_data_sent < patienceMs && age < time.Second) {
		return false
	}
	_ = unix.Shutdown(it.socket, unix.SHUT_RDWR)
	return true
}

func (here *port) takeAsElder(it caller) bool {
	here.elders = slices.DeleteFunc(here.elders, func(elder caller) bool { return elder.ifUnproven() == nil })
	hasRoom := len(here.elders) < mostElders
	if hasRoom {
		here.elders = append(here.elders, it)
	}
	return hasRoom
}

// ifUnproven is the connection's state, or nil if it has ended or has been sent more than a handshake.
func (it caller) ifUnproven() *unix.TCPInfo {
	tcp, err := unix.GetsockoptTCPInfo(it.socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || inodeOf(it.socket) != it.inode || tcp.Bytes_acked >= handshakeBytes {
		return nil
	}
	return tcp
}

func isForPeers(listener int) bool {
	number := 0
	switch address, _ := unix.Getsockname(listener); address := address.(type) {
	case *unix.SockaddrInet4:
		number = address.Port
	case *unix.SockaddrInet6:
		number = address.Port
	}
	return slices.ContainsFunc(os.Args, func(word string) bool {
		return strings.HasPrefix(word, "--listen-peer-urls=") && strings.HasSuffix(word, fmt.Sprint(":", number))
	})
}

func inodeOf(socket int) uint64 {
	var found unix.Stat_t
	_ = unix.Fstat(socket, &found)
	return found.Ino
}
