# K28: Credentials never expire, Ray's users can use a run, and two links may be plain

One of the four is fixed. `docs/operations.md` says whom Stratum trusts.

**The report's token travelled in plain HTTP.** `report --serve` now speaks HTTPS with `--cert` and `--key` (`test_the_report_keeps_its_token_from_the_network`). That is not
the default, since it would stop every Prometheus that scrapes a run today, and the default address is loopback.

**Credentials never expire.** A date can stop no thief. A machine that joins days later, with no command attached, must certify its own address, so every holder has the authority's key
and can sign a certificate with any date. A date on the authority would end the run itself. What a leak needs is new credentials: a stopped run resumes with those, and the old ones then open
nothing (`test_credentials_that_were_replaced_open_nothing`, which passed before too).

**Ray's users can use the run.** Tried on Ray 2.61, as a second driver beside a run. It read the credentials in two ways: from the agents' folders, with a task, and from the actors' memory,
through `__ray_call__`, which runs any function inside any actor. Ray offers no way to refuse that, so keeping them off the disk would gain nothing. A driver without Ray's own token
could not connect, and Stratum's tests run under that token. The documents now point to it.

**`tls = false`.** TLS is the default between real machines. Giving it up for speed is all that the setting is for.

**Tried again.** By reading the report's relay for callers who never read, never end a handshake or are pushed out: each stays within the bound on strangers. HTTPS brings no new crate into the build.
