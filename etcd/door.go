package main

import (
	"crypto/hmac"
	"runtime"
	"slices"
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
	// A caller may be silent for this long since it connected, and if others need its place only for the shorter time.
	longestSilence, shortestSilence = 10 * time.Second, 100 * time.Millisecond
	// Of the callers that do not knock, such as curl with the run's certificate, one is let in this often.
	guestEvery = 20 * time.Millisecond
	// The most callers in each of a door's lists, unless that is over a sixteenth of the files that may be open.
	mostCallers = 256
	// The silent may have an eighth. They cost little else, and may be all the machines of a busy host.
	mostSilent       = 2048
	knocksRemembered = 1 << 16
)

type caller struct {
	socket    int
	inode     uint64
	address   syscall.Sockaddr
	connected time.Time
}

// A door stands before a port, so that a stranger costs no more than a look at its first bytes. Lists begin with the oldest.
type door struct {
	key              knockKey
	room, silentRoom int
	// Who waits, by what it has said.
	silent, knocked, unknown []caller
	// Who was let in without a knock, and when the last was.
	guests    []caller
	lastGuest time.Time
	// A knock that was overheard counts only once.
	heard map[[nonceBytes]byte]bool
}

func guardPorts(key knockKey) {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	room, silentRoom := int(min(limit.Cur/16, mostCallers)), int(min(limit.Cur/8, mostSilent))
	// By listener. One goroutine accepts on each.
	var doors sync.Map
	accept4 = func(listener, flags int) (int, syscall.Sockaddr, error) {
		found, _ := doors.LoadOrStore(inodeOf(listener), &door{key: key, room: room, silentRoom: silentRoom})
		it, err := found.(*door).next(listener, flags)
		return it.socket, it.address, err
	}
}

// next waits for a caller to let in. When nobody is there it fails with EAGAIN, and Go waits instead.
func (here *door) next(listener, flags int) (caller, error) {
	for {
		isDrained := len(here.knocked) == 0 && here.take(listener, flags)
		switch {
		case len(here.knocked) > 0:
			it := here.knocked[0]
			here.knocked = here.knocked[1:]
			return it, nil
		case len(here.unknown) > 0 && time.Since(here.lastGuest) >= guestEvery:
			return here.nextGuest(), nil
		case isDrained && len(here.silent)+len(here.unknown) == 0:
			return caller{socket: -1}, unix.EAGAIN
		}
		runtime.Gosched()
		here.listen(listener)
	}
}

// take accepts some callers, and returns whether they were all.
func (here *door) take(listener, flags int) bool {
	for count := 0; count < here.room && here.hasRoom(); count++ {
		socket, address, err := syscall.Accept4(listener, flags)
		if err == unix.EMFILE || err == unix.ENFILE {
			time.Sleep(guestEvery)
		}
		// If etcd heard of any other error, it would never accept on this port again.
		if err != nil {
			return err == unix.EAGAIN
		}
		it := caller{socket: socket, address: address, connected: time.Now()}
		if here.hear(it) {
			continue
		}
		// Its time in the backlog counts, so any number of silent callers hold the next up for no longer than one.
		if tcp, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			it.connected = it.connected.Add(-time.Duration(tcp.Last_data_sent) * time.Millisecond)
		}
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, knockEnd)
		here.silent = push(here.silent, it, here.silentRoom)
	}
	return false
}

func (here *door) hasRoom() bool {
	return len(here.silent) < here.silentRoom || time.Since(here.silent[0].connected) > shortestSilence
}

// listen waits a moment for the silent to speak, or for another caller.
func (here *door) listen(listener int) {
	var events []unix.PollFd
	for _, it := range here.silent {
		events = append(events, unix.PollFd{Fd: int32(it.socket), Events: unix.POLLIN})
	}
	if here.hasRoom() {
		events = append(events, unix.PollFd{Fd: int32(listener), Events: unix.POLLIN})
	}
	_, _ = unix.Poll(events, int(guestEvery.Milliseconds()))
	still := here.silent[:0]
	for place, it := range here.silent {
		if events[place].Revents == 0 && time.Since(it.connected) < longestSilence {
			still = append(still, it)
		} else if !here.hear(it) {
			_ = unix.Close(it.socket)
		}
	}
	here.silent = still
}

// hear sorts a caller by its first bytes, which it leaves unread. It returns false if they have not come.
func (here *door) hear(it caller) bool {
	var first [knockEnd]byte
	if count, _, _ := unix.Recvfrom(it.socket, first[:], unix.MSG_PEEK|unix.MSG_DONTWAIT); count < knockEnd {
		return false
	}
	_ = unix.SetsockoptInt(it.socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	knock := first[knockEnd-knockBytes:]
	nonce := [nonceBytes]byte(knock)
	if !hmac.Equal(knock[nonceBytes:], here.key.sign(nonce[:])) || here.heard[nonce] {
		here.unknown = push(here.unknown, it, here.room)
		return true
	}
	if len(here.heard)%knocksRemembered == 0 {
		here.heard = map[[nonceBytes]byte]bool{}
	}
	here.heard[nonce], here.knocked = true, append(here.knocked, it)
	return true
}

// push hangs up on the oldest if the list is full.
func push(list []caller, it caller, room int) []caller {
	if len(list) == room {
		_ = unix.Close(list[0].socket)
		list = list[1:]
	}
	return append(list, it)
}

// nextGuest takes the latest to come, who is the likeliest still to wait. The oldest guest makes way if it must.
func (here *door) nextGuest() caller {
	it := here.unknown[len(here.unknown)-1]
	here.unknown, it.inode = here.unknown[:len(here.unknown)-1], inodeOf(it.socket)
	here.guests = slices.DeleteFunc(here.guests, func(guest caller) bool { return inodeOf(guest.socket) != guest.inode })
	if len(here.guests) == here.room {
		_ = unix.Shutdown(here.guests[0].socket, unix.SHUT_RDWR)
		here.guests = here.guests[1:]
	}
	here.guests, here.lastGuest = append(here.guests, it), time.Now()
	return it
}

func inodeOf(socket int) uint64 {
	var found unix.Stat_t
	_ = unix.Fstat(socket, &found)
	return found.Ino
}
