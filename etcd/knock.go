package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"runtime"
	"strings"
)

// A knock shows in a caller's first bytes that it has the run's secret. It stands in for the random bytes of a TLS hello:
// half are random, and the rest are their HMAC. So any etcd takes it, and it opens nothing that the handshake does not.
const (
	nonceBytes = 16
	knockBytes = 2 * nonceBytes
	// Where it ends in what a caller sends, after the headers of the record and of the hello, and the version.
	knockEnd = 5 + 4 + 2 + knockBytes
)

type knockKey []byte

func (key knockKey) sign(nonce []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(nonce)
	return mac.Sum(nil)[:knockBytes-nonceBytes]
}

// knocker is a source of random bytes that has this member knock at the others. etcd has no hook for its hellos.
type knocker struct {
	random io.Reader
	key    knockKey
}

func (it knocker) Read(into []byte) (int, error) {
	count, err := io.ReadFull(it.random, into)
	if count == knockBytes && isMakingHello() {
		copy(into[nonceBytes:], it.key.sign(into[:nonceBytes]))
	}
	return count, err
}

// Nothing else may be a knock: a key would be the weaker for it, and a server's hello would hand one to a stranger.
func isMakingHello() bool {
	// Above this are Read, io.ReadAtLeast and io.ReadFull.
	var callers [1]uintptr
	frame, _ := runtime.CallersFrames(callers[:runtime.Callers(5, callers[:])]).Next()
	return strings.HasSuffix(frame.Function, "tls.(*Conn).makeClientHello")
}
