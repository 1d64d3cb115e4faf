# K28: Credentials never expire, Ray's users can use a run, and two links may be plain

**No change of code.** None of the four lets a stranger in unless the user has let them. `docs/operations.md` now says whom Stratum trusts.

| limit | why it stays |
|---|---|
| Credentials never expire | They open one run, and no port once its agents have ended. Every holder has the authority's key and can sign a new certificate, so a date would stop no thief, only a long run or a machine with a wrong clock. What a leak needs is new credentials, and a stopped run resumes with those: `test_a_stopped_run_goes_on_under_new_credentials`, on emulated machines. |
| Ray's users can use the run | Ray runs every user's tasks under the same account as the agents, so they can read an agent's files and memory. Nothing that runs under Ray can keep a secret from them. |
| The report's token travels in plain HTTP | It listens on loopback unless `--listen` says otherwise, and `ssh -L` carries it further. The token opens only the page and the metrics. |
| `tls = false` | TLS is the default between real machines. Giving it up for speed is all that the setting is for. |
