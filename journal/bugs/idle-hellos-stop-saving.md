# F4: Idle connections stopped a run from saving

**How it showed.** 200 connections that sent a TLS hello and then nothing kept an agent from being fetched from (`security/idle_hellos_stop_saving.py`).

**Cause.** A hello needs no secret, and earned one of 64 places for two seconds. So strangers made a queue that was longer than a caller's patience.

**Fix.** A caller's first 40 bytes are a *knock*: a nonce and its HMAC under the run's token (`wire/src/knock.rs`). Only a caller with a
right knock, not heard before, gets a place or any of TLS's work. A wrong one is hung up on. One that is silent waits at the door, and can be pushed
out 200 ms after it connected. The time counts from the kernel's own record, so a backlog full of strangers delays a caller by 200 ms in all.

**A failed attempt.** `TCP_DEFER_ACCEPT` would have left silent callers with the kernel. But the kernel does not hang up on those when the listener closes,
and `strangers_learn_nothing_and_hold_up_nobody` waited for ever.

**Test.** `hellos_without_credentials_hold_no_place` in `crates/wire/tests/links.rs`.

**Cost.** The handshake has changed, so all of a run's machines must be upgraded together. It has 40 more bytes and no more round trips.
A listener remembers 8 kB of nonces.

**Tried again.** 3,000 idle connections, redialled at once, to each agent's port and the coordinator's, and to each node's, with a limit of 2,048 descriptors,
while a node and the coordinator were killed: saving went on. [etcd's port for clients](idle-connections-fill-etcd.md) did not hold, and has been fixed since.
