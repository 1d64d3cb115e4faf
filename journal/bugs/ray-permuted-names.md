# After Ray has given every host another name, the folder's `status` reaches no machine (open)

**Found by** the testing of the last fixes to Ray. The build before them does the same.

**How it shows.** After a blackout the same three hosts come back, and the detached run trains on in about 10 s. In all 3 blackouts in which no host kept its name, `status RUN` said that no machine could be reached, for 50 s or more. `--join` worked. No epoch was wrong.

**Cause.** A guess: the folder's roster pairs each name with its old address, and an agent of another name there is not asked for the others.

**Why it stays.** No fix was tried.

**Test.** None, as Ray chooses the names.
