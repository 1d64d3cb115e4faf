package main

import (
	"syscall"
	_ "unsafe"
)

// What fits the least packet that IPv6 must carry.
const smallSegmentBytes = 1220

// Every listener in the process begins through this. etcd has no hook of its own.
//
//go:linkname listen net.listenFunc
var listen func(socket, backlog int) error

// keepPacketsSmall has every connection to this member use small packets, both ways. Where a switch drops large ones, a
// leader's heartbeats would still pass while its entries did not, and no other member would take over.
func keepPacketsSmall() {
	listen = func(socket, backlog int) error {
		_ = syscall.SetsockoptInt(socket, syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, smallSegmentBytes)
		return syscall.Listen(socket, backlog)
	}
}
